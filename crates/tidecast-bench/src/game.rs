//! A game in the home, which shows how much lag a download causes.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use tidecast_testing::NetworkNamespace;

const TICK: Duration = Duration::from_millis(20);

pub struct Game {
    ended: Arc<AtomicBool>,
    delays: JoinHandle<Vec<f64>>,
}

impl Game {
    /// Leaves this thread in the home.
    pub fn start(
        server: &NetworkNamespace,
        home: &NetworkNamespace,
        address: &str,
    ) -> Result<Self> {
        server.enter();
        let from = UdpSocket::bind("0.0.0.0:0")?;
        home.enter();
        let player = UdpSocket::bind((address, 0))?;
        player.set_read_timeout(Some(TICK))?;
        from.connect(player.local_addr()?)?;

        let (ended, began) = (Arc::new(AtomicBool::new(false)), Instant::now());
        let [sending, receiving] = [(); 2].map(|()| Arc::clone(&ended));
        thread::spawn(move || {
            while !sending.load(Ordering::Relaxed) {
                let _ = from.send(&began.elapsed().as_secs_f64().to_le_bytes());
                thread::sleep(TICK);
            }
        });
        let delays = thread::spawn(move || {
            let (mut delays, mut sent) = (Vec::new(), [0; 8]);
            while !receiving.load(Ordering::Relaxed) {
                if player.recv(&mut sent).is_ok() {
                    delays.push(began.elapsed().as_secs_f64() - f64::from_le_bytes(sent));
                }
            }
            delays
        });
        Ok(Self { ended, delays })
    }

    /// The 99th percentile of the one-way delay of the packets that arrived, in seconds.
    pub fn end(self) -> Option<f64> {
        self.ended.store(true, Ordering::Relaxed);
        let mut delays = self.delays.join().unwrap();
        delays.sort_by(f64::total_cmp);
        delays.get(delays.len() * 99 / 100).copied()
    }
}
