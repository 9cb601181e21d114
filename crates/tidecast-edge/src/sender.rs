//! The threads that send channels: one decides which and exchanges heartbeats, one divides the links,
//! and the others each send some of the packets.

use std::io;
use std::net::SocketAddr;
use std::thread::sleep;
use std::time::Duration;

use bytes::Bytes;
use tidecast_net::{Socket, now};
use tidecast_sender::{ChannelOutput, ChannelSender, LinkWorker, Transmitter, Unsent};
use tidecast_wire::catalogue::Epoch;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::{LOWER_EFFORT_DSCP, NetworkMap};
use tidecast_wire::time::Time;
use tokio::sync::mpsc;

use crate::context::{Context, View};
use crate::disk::Disk;
use crate::key_log::KeyLog;

/// Packets that were sealed longer ago than this are dropped, so that none outlasts the lockout's 25 s.
const STALE: Duration = Duration::from_millis(400);
/// The deadline that enforces that is moved only this often, as it takes system calls.
const DEADLINE_STEP: Duration = Duration::from_millis(50);
/// A port that keeps up has sent a transmitter's packets this long after it was given them.
const PORT_DELAY: Duration = Duration::from_micros(300);
/// One that has not, at every wake for this long, has a standing queue.
const STANDING_QUEUE: Duration = Duration::from_millis(4);

pub(crate) fn run_channel_sender(
    context: &Context,
    mut channel_sender: ChannelSender,
    mut disk: Disk,
    mut heartbeats: mpsc::Receiver<(EdgeId, Bytes)>,
) {
    let (mut view, mut impaired) = (View::new(&context.fleet), false);
    while !context.is_stopping() {
        if *context.draining.borrow() {
            channel_sender.drain();
        }
        let moment = view.moment();
        while let Ok((from, heartbeat)) = heartbeats.try_recv() {
            channel_sender.hear(moment.now, from, &heartbeat);
        }
        let due =
            channel_sender.run(moment, &mut disk, &mut |beat| context.fleet.broadcast(beat.into()));
        match (std::mem::replace(&mut impaired, channel_sender.is_impaired()), impaired) {
            (false, true) => {
                let causes = context.stats.faults.causes();
                tracing::warn!(
                    ?causes,
                    "can't keep up; channels go to any edge that is better off"
                );
            }
            (true, false) => tracing::info!("offering to send channels again"),
            _ => {}
        }
        sleep(due - now());
    }
}

pub(crate) fn run_link_worker(context: &Context, mut worker: LinkWorker) {
    let mut view = View::new(&context.fleet);
    while !context.is_stopping() {
        let due = worker.run(view.moment(), &mut |edge, beat| match edge {
            Some(edge) => context.fleet.send_datagram(edge, beat.into()),
            None => context.fleet.broadcast(beat.into()),
        });
        sleep(due - now());
    }
}

pub(crate) fn run_transmitter(
    context: &Context,
    mut transmitter: Transmitter,
    mut disk: Disk,
    mut socket: ChannelSocket,
) -> io::Result<()> {
    let (mut view, mut last_ended, mut last_clear) = (View::new(&context.fleet), now(), now());
    while !context.is_stopping() {
        let moment = view.moment();
        if moment.now - last_ended < PORT_DELAY || !socket.is_queueing() {
            last_clear = moment.now;
        } else if moment.now - last_clear >= STANDING_QUEUE {
            context.shared.note_port_queue();
        }
        socket.note_lease_checked(moment.now)?;
        socket.follow_map(moment.catalogue.network.as_deref())?;
        let due = transmitter.run(moment, &mut disk, &mut socket);
        last_ended = now();
        sleep(Transmitter::wake_time(moment.now, due) - now());
    }
    Ok(())
}

/// Where one transmitter's packets and keys go.
pub(crate) struct ChannelSocket {
    /// The main one, then any for IPv6, each with the failures that the transmitter has been told of.
    sockets: Vec<(Socket, u64)>,
    /// The code point that the operator set, and the one that packets have.
    own_dscp: u8,
    dscp: u8,
    key_log: Option<KeyLog>,
    lease_checked: Time,
}

impl ChannelSocket {
    pub fn new(sockets: Vec<Socket>, dscp: u8, key_log: Option<KeyLog>) -> Self {
        let sockets = sockets.into_iter().map(|socket| (socket, 0)).collect();
        Self { sockets, own_dscp: dscp, dscp, key_log, lease_checked: Time::default() }
    }

    /// Marks packets for the map's lower-effort links, unless the operator has set a code point.
    fn follow_map(&mut self, map: Option<&NetworkMap>) -> io::Result<()> {
        let is_lower = self.own_dscp == 0 && map.is_some_and(NetworkMap::has_lower_effort);
        let dscp = if is_lower { LOWER_EFFORT_DSCP } else { self.own_dscp };
        if std::mem::replace(&mut self.dscp, dscp) == dscp {
            return Ok(());
        }
        self.sockets.iter().try_for_each(|(socket, _)| socket.set_dscp(dscp))
    }

    fn note_lease_checked(&mut self, at: Time) -> io::Result<()> {
        if at - self.lease_checked < DEADLINE_STEP {
            return Ok(());
        }
        self.lease_checked = at;
        self.sockets.iter_mut().try_for_each(|(socket, _)| socket.set_send_deadline(at + STALE))
    }

    fn is_queueing(&self) -> bool {
        self.sockets.iter().any(|(socket, _)| socket.is_queueing())
    }

    /// Whether the thread was frozen since then. Its keys may have gone out of use meanwhile.
    fn is_stale(&self) -> bool {
        now() - self.lease_checked > STALE
    }
}

impl ChannelOutput for ChannelSocket {
    fn send(&mut self, group: SocketAddr, packets: &[u8], packet_len: usize) -> Result<(), Unsent> {
        if self.is_stale() {
            let cause = "they were sealed before a pause".to_owned();
            return Err(Unsent { packets: packets.len() / packet_len, cause });
        }
        let index = if group.is_ipv6() { self.sockets.len() - 1 } else { 0 };
        let (socket, failures) = &mut self.sockets[index];
        socket.send(group, packets, packet_len);
        let counters = socket.counters();
        let failed = counters.send_failures - std::mem::replace(failures, counters.send_failures);
        if failed == 0 {
            return Ok(());
        }
        let error = io::Error::from_raw_os_error(counters.last_send_error);
        let cause = format!("{error}, for {packet_len} bytes of UDP to {group}");
        Err(Unsent { packets: failed as usize, cause })
    }

    fn flush(&mut self) {
        if self.is_stale() {
            self.sockets.iter_mut().for_each(|(socket, _)| socket.discard());
        }
        self.sockets.iter_mut().for_each(|(socket, _)| socket.flush());
    }

    fn key_in_use(&mut self, descriptor: &Descriptor, epoch: &Epoch) {
        self.key_log.iter_mut().for_each(|log| log.note(descriptor, epoch));
    }
}
