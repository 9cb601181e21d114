//! A crowd that has lost its relay, and dials another within a quarter of a second. Each stand-in
//! makes a real handshake, gives up and rests as a console would, and leaves once it is connected.
//! It prints how many were within each of some seconds.
//! They come from this machine's 256 addresses from `FIRST` on. `scripts/relay-speed` runs it.
//!
//!     newcomers RELAY_CONFIG COUNT FIRST

use std::error::Error;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use tidecast_receiver::relay_tls;
use tidecast_trust::RelayConfig;
use tidecast_wire::relay::RELAY_SERVER_NAME;
use tokio::net::TcpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_rustls::TlsConnector;

const SPREAD: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_millis(700);
const REST: Duration = Duration::from_secs(4);
const LONGEST: Duration = Duration::from_secs(60);

fn main() -> Result<(), Box<dyn Error>> {
    let [_, config, count, first] = &Vec::from_iter(env::args())[..] else {
        return Err("usage: newcomers RELAY_CONFIG COUNT FIRST".into());
    };
    let (config, count, first) =
        (RelayConfig::load(config)?, count.parse()?, first.parse::<Ipv4Addr>()?);
    let tls =
        TlsConnector::from(Arc::new(relay_tls(&config.profile()?.tls(), config.identity()?.key)));
    let waits = tokio::runtime::Runtime::new()?.block_on(async {
        let start = Instant::now() + Duration::from_secs(1);
        let dial = |index: u32| {
            let from = Ipv4Addr::from_bits(first.to_bits() + index % 256);
            timeout_at(start + LONGEST, dial(start, (from, config.listen), tls.clone()))
        };
        JoinSet::from_iter((0..count).map(dial)).join_all().await
    });
    let within = |seconds| waits.iter().flatten().filter(|wait| wait.as_secs() < seconds).count();
    for seconds in [1, 3, 10, 20, 40, LONGEST.as_secs()] {
        println!("{seconds} {}", within(seconds));
    }
    Ok(())
}

/// Returns how long it took to be connected.
async fn dial(
    start: Instant,
    (from, relay): (Ipv4Addr, SocketAddr),
    tls: TlsConnector,
) -> Duration {
    let connect = || async {
        let socket = TcpSocket::new_v4()?;
        socket.bind((from, 0).into())?;
        let name = RELAY_SERVER_NAME.try_into().map_err(io::Error::other)?;
        tls.connect(name, socket.connect(relay).await?).await
    };
    sleep_until(start + SPREAD.mul_f32(rand::random())).await;
    let mut rest = REST;
    while !matches!(timeout(PATIENCE, connect()).await, Ok(Ok(_))) {
        sleep(rest.mul_f32(rand::random_range(0.5..1.5))).await;
        rest = (2 * rest).min(8 * REST);
    }
    start.elapsed()
}
