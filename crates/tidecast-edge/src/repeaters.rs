//! Probes the map's repeaters, since none reports to the fleet.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use prometheus::{IntGaugeVec, Opts, Registry};
use tidecast_amt::message::Nonce;
use tidecast_amt::probe;
use tidecast_fleet::Fleet;
use tidecast_net::now;
use tokio::net::UdpSocket;

use crate::Stats;

/// It sends so many probes so often at most, which is one to each repeater of the largest map in 1.6 s.
const PROBES_AT_ONCE: usize = 128;
const PROBE_EVERY: Duration = Duration::from_millis(50);

/// A socket on each address from which the edge sends channels, as those are what repeaters know it by.
pub(crate) struct Prober {
    sockets: Vec<(IpAddr, UdpSocket)>,
    nonce: Nonce,
}

impl Prober {
    pub async fn bind(sources: impl Iterator<Item = IpAddr>) -> io::Result<Self> {
        let mut sockets = Vec::new();
        for source in sources {
            sockets.push((source, UdpSocket::bind((source, 0)).await?));
        }
        Ok(Self { sockets, nonce: rand::random() })
    }

    pub async fn run(self, fleet: Fleet, stats: Arc<Stats>) {
        let answers = self.sockets.iter().map(|(_, socket)| self.keep_hearing(socket, &stats));
        tokio::join!(self.keep_asking(&fleet, &stats), join_all(answers));
    }

    async fn keep_asking(&self, fleet: &Fleet, stats: &Stats) {
        loop {
            let map = fleet.catalogue().borrow().network.clone();
            map.iter()
                .for_each(|map| stats.repeaters().follow(map, |it| self.socket_for(it).is_some()));
            let due = stats.repeaters().take_due(now(), PROBES_AT_ONCE);
            due.into_iter().for_each(|(repeater, unanswered)| self.ask(repeater, unanswered));
            tokio::time::sleep(PROBE_EVERY).await;
        }
    }

    fn ask(&self, repeater: SocketAddr, unanswered: u32) {
        // A router's own AMT relay may take only a plain discovery.
        let question = probe::question(self.nonce, unanswered.is_multiple_of(2));
        let _counts_as_unanswered =
            self.socket_for(repeater).map(|it| it.try_send_to(&question, repeater));
    }

    /// An edge names a repeater only to consoles of its family, so it has no use for one that it can't probe.
    fn socket_for(&self, repeater: SocketAddr) -> Option<&UdpSocket> {
        let of_family =
            self.sockets.iter().find(|(source, _)| source.is_ipv6() == repeater.is_ipv6());
        of_family.map(|(_, socket)| socket)
    }

    async fn keep_hearing(&self, socket: &UdpSocket, stats: &Stats) {
        let mut buffer = [0; 64];
        loop {
            match socket.recv_from(&mut buffer).await {
                Ok((length, from)) if probe::is_answer(&buffer[..length], self.nonce) => {
                    stats.repeaters().note_answer(now(), from);
                }
                Ok(_) => {}
                Err(_) => tokio::time::sleep(PROBE_EVERY).await,
            }
        }
    }
}

pub(crate) fn register_metrics(registry: &Registry, stats: &Stats) -> prometheus::Result<()> {
    let help = "1 if the repeater answers this edge's probes.";
    let gauges = IntGaugeVec::new(Opts::new("repeater_up", help), &["repeater", "link"])?;
    let states = stats.repeaters().states().unwrap_or_default();
    for (repeater, is_up) in states.into_iter().filter_map(|(it, is_up)| Some((it, is_up?))) {
        let labels = [&repeater.address.to_string(), repeater.link.as_str()];
        gauges.with_label_values(&labels).set(is_up.into());
    }
    registry.register(Box::new(gauges))
}
