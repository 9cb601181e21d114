//! Consoles' sockets, and a count of what becomes of the packets for each.

use std::time::Duration;

use tidecast_fabric::edge_address;
use tidecast_wire::layout::IP_UDP_OVERHEAD;
use tidecast_wire::time::Time;

use super::homes::{Flow, Home};
use super::mailbox::Mailbox;
use super::{Arrival, Sent, console_at, facing};
use crate::traffic::is_bulk;

pub(crate) struct Sockets {
    pub mailboxes: Vec<Mailbox<Arrival>>,
    /// How often each console is handed its multicast.
    pub(super) handovers: Vec<Duration>,
    pub(super) meters: Vec<Meter>,
}

/// The channel packets and bulk unicast for one console, in bytes with their IP headers.
#[derive(Clone, Copy, Default)]
pub(crate) struct Meter {
    /// Sent to groups that it has joined and its home carries.
    pub multicast: u64,
    /// Sent to it alone.
    pub unicast: u64,
    /// Those of both that crossed the shared links.
    pub crossed: u64,
    /// Those that crossed its line too.
    pub arrived: u64,
    /// What else its line was offered: copies, and groups that nobody in its home is joined to.
    pub unwanted: u64,
}

impl Sockets {
    /// Counts a channel packet that was sent toward a home.
    pub(super) fn count_multicast(
        &mut self,
        home: &Home,
        (source, group): Flow,
        packet: &[u8],
        has_crossed: bool,
    ) {
        let bytes = ip_bytes(packet);
        let (crossed, mut wanted) = (if has_crossed { bytes } else { 0 }, 0);
        for &console in &home.consoles {
            if home.household.is_joined(console, source, group) {
                self.meters[console].multicast += bytes;
                self.meters[console].crossed += crossed;
                wanted = 1;
            }
        }
        for &console in &home.consoles {
            self.meters[console].unwanted += (home.copies - wanted) * crossed;
        }
    }

    pub(super) fn count_unicast(&mut self, console: usize, packet: &[u8], has_crossed: bool) {
        if is_bulk(packet) {
            self.meters[console].unicast += ip_bytes(packet);
            self.meters[console].crossed += if has_crossed { ip_bytes(packet) } else { 0 };
        }
    }

    /// Puts a packet that has reached a home in the sockets that it is for.
    pub(super) fn deliver(&mut self, home: &Home, arrives: Time, sent: &Sent) {
        match sent {
            Sent::ToGroup(source, group, packet) => {
                let is_joined = |it: &&usize| home.household.is_joined(**it, *source, *group);
                for &console in home.consoles.iter().filter(is_joined) {
                    let period = self.handovers[console];
                    let handed = Time(period * arrives.0.div_duration_f64(period).ceil() as u32);
                    self.mailboxes[console].put(handed, Arrival::Channel(arrives, packet.clone()));
                    self.meters[console].arrived += ip_bytes(packet) / home.copies;
                }
            }
            Sent::ToConsole(edge, to, packet) => {
                let (console, from) = (console_at(*to), facing(edge_address(*edge), *to));
                self.mailboxes[console].put(arrives, Arrival::Unicast(from, *to, packet.clone()));
                self.meters[console].arrived += if is_bulk(packet) { ip_bytes(packet) } else { 0 };
            }
        }
    }
}

fn ip_bytes(packet: &[u8]) -> u64 {
    (packet.len() + IP_UDP_OVERHEAD) as u64
}
