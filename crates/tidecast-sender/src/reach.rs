//! Finds an edge whose channel packets leave its interface and reach no console.
//!
//! Only consoles can show that. One that leaves a silent channel may be at fault itself, so it
//! counts against the channel's sender only while it goes on receiving from other edges. A block
//! that any console acknowledges clears the sender, so a liar can't accuse an edge that has members.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidecast_wire::time::Time;

/// One silent channel may be a group too many for the gateway.
const SILENT_CHANNELS: u8 = 2;
/// A console acknowledges a block within this long.
const ACK_LAG: Duration = Duration::from_secs(3);
/// A console's silences are forgotten after this long, and so are consoles that miss an edge.
const MEMORY: Duration = Duration::from_secs(30);
/// How many consoles must miss an edge.
const CONSOLES: u32 = 3;

/// What consoles have shown of one edge's channels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Reach {
    /// Whether any acknowledged a block.
    #[cbor(n(0), default)]
    pub heard: bool,
    /// How many found them silent, while they received from other edges.
    #[cbor(n(1), default)]
    pub missed_by: u32,
}

/// The senders whose channels one console has found silent.
#[derive(Default)]
pub(crate) struct SilentSenders(Vec<SilentSender>);

struct SilentSender {
    source: IpAddr,
    since: Time,
    channels: u8,
    counted: bool,
}

/// What the fleet's consoles have shown of this edge's own channels.
#[derive(Default)]
pub(crate) struct OwnReach {
    /// When the first console missed it since any heard it, and how many have.
    missed: Option<(Time, u32)>,
}

impl SilentSenders {
    /// Notes that the console left a channel of `source` because nothing came.
    pub fn note_silence(&mut self, now: Time, source: IpAddr) {
        self.0.retain(|sender| now - sender.since < MEMORY);
        match self.0.iter_mut().find(|sender| sender.source == source) {
            Some(sender) => sender.channels = sender.channels.saturating_add(1),
            None => self.0.push(SilentSender { source, since: now, channels: 1, counted: false }),
        }
    }

    /// Notes that the console has a block from `source`, and adds what that shows to `reach`.
    pub fn note_block(&mut self, now: Time, source: IpAddr, reach: &mut BTreeMap<IpAddr, Reach>) {
        reach.entry(source).or_default().heard = true;
        self.0.retain(|sender| sender.source != source && now - sender.since < MEMORY);
        for sender in &mut self.0 {
            let is_missed = sender.channels >= SILENT_CHANNELS && now - sender.since > ACK_LAG;
            if is_missed && !std::mem::replace(&mut sender.counted, true) {
                reach.entry(sender.source).or_default().missed_by += 1;
            }
        }
    }
}

impl OwnReach {
    pub fn hear(&mut self, now: Time, Reach { heard, missed_by }: Reach) {
        self.missed.take_if(|(since, _)| heard || now - *since > MEMORY);
        if !heard && missed_by > 0 {
            let (_, consoles) = self.missed.get_or_insert((now, 0));
            *consoles = consoles.saturating_add(missed_by);
        }
    }

    /// How many consoles miss this edge, once they show that it reaches none. It then counts afresh.
    pub fn take_verdict(&mut self, now: Time) -> Option<u32> {
        let is_shown =
            |(since, consoles): &mut (Time, u32)| *consoles >= CONSOLES && now - *since > ACK_LAG;
        self.missed.take_if(is_shown).map(|(_, consoles)| consoles)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUSPECT: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
    const OTHER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 2));

    fn at(seconds: u64) -> Time {
        Time(Duration::from_secs(seconds))
    }

    /// How often a console counts against the suspect, after its silences and then its blocks.
    fn missed_by(silences: u8, blocks: &[(u64, IpAddr)]) -> u32 {
        let (mut console, mut reach) = (SilentSenders::default(), BTreeMap::new());
        (0..silences).for_each(|_| console.note_silence(at(0), SUSPECT));
        blocks.iter().for_each(|(second, from)| console.note_block(at(*second), *from, &mut reach));
        reach.get(&SUSPECT).map_or(0, |reach| reach.missed_by)
    }

    #[test]
    fn a_console_counts_once_and_only_while_it_receives_from_others() {
        assert_eq!(missed_by(9, &[(4, OTHER), (6, OTHER)]), 1);
        assert_eq!(missed_by(9, &[]), 0, "a home with no multicast");
        assert_eq!(missed_by(9, &[(2, OTHER)]), 0, "a line that has just failed");
        assert_eq!(missed_by(1, &[(4, OTHER)]), 0, "a gateway at its limit");
        assert_eq!(missed_by(9, &[(2, SUSPECT), (4, OTHER)]), 0, "a passing fault");
    }

    #[test]
    fn one_console_that_hears_an_edge_outweighs_any_that_miss_it() {
        let verdict = |missed_by, heard| {
            let mut own = OwnReach::default();
            own.hear(at(0), Reach { heard: false, missed_by });
            assert_eq!(own.take_verdict(at(2)), None);
            own.hear(at(2), Reach { heard, missed_by: 0 });
            own.take_verdict(at(4))
        };
        assert_eq!(
            [verdict(3, false), verdict(2, false), verdict(900, true)],
            [Some(3), None, None]
        );
    }
}
