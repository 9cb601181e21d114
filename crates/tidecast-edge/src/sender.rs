//! The thread that sends channels and heartbeats. It is one thread so that an edge whose sending
//! hangs also falls silent, and its standbys take over.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use tidecast_fleet::Fleet;
use tidecast_net::{Socket, now};
use tidecast_sender::{Air, ChannelSender};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::keys::ChannelKey;
use tidecast_wire::time::Time;
use tokio::sync::mpsc;

use crate::context::{Context, View};
use crate::disk::Disk;
use crate::key_log::KeyLog;

/// Packets are sent in bursts at least this far apart, which a line's buffer does not notice.
const TICK: Duration = Duration::from_millis(2);
/// Packets that were sealed longer ago than this are dropped.
const STALE: Duration = Duration::from_millis(500);

pub(crate) struct Antenna {
    pub socket: Socket,
    pub fleet: Fleet,
    pub key_log: Option<KeyLog>,
    /// When the lease was last checked.
    pub checked: Time,
}

impl Antenna {
    /// Whether the thread was frozen since then. Its keys may have gone out of use meanwhile.
    fn is_stale(&self) -> bool {
        now() - self.checked > STALE
    }
}

pub(crate) fn run(
    context: &Context,
    mut channel_sender: ChannelSender,
    mut disk: Disk,
    mut antenna: Antenna,
    mut heartbeats: mpsc::Receiver<(EdgeId, Bytes)>,
) {
    let mut view = View::new(&context.fleet);
    while !context.is_stopping() {
        if *context.draining.borrow() {
            channel_sender.drain();
        }
        let moment = view.moment();
        while let Ok((from, heartbeat)) = heartbeats.try_recv() {
            channel_sender.hear(moment.now, from, &heartbeat);
        }
        antenna.checked = moment.now;
        let due = channel_sender.run(moment, &mut disk, &mut antenna);
        if antenna.is_stale() {
            antenna.socket.discard();
        }
        antenna.socket.flush();
        if due > moment.now {
            std::thread::sleep(due.max(moment.now + TICK) - now());
        }
    }
}

impl Air for Antenna {
    fn send(&mut self, group: SocketAddr, packets: &[u8], packet_len: usize) {
        if !self.is_stale() {
            self.socket.send(group, packets, packet_len);
        }
    }

    fn broadcast(&mut self, heartbeat: Vec<u8>) {
        self.fleet.broadcast(heartbeat.into());
    }

    fn key_in_use(&mut self, key: ChannelKey) {
        self.key_log.iter_mut().for_each(|log| log.note(&key));
    }
}
