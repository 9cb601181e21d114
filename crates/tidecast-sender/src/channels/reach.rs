//! Finds an edge whose channel packets leave its interface and reach no console.
//!
//! Only consoles can show that, and one that hears nothing may be at fault itself. So an edge that
//! some console can't hear, and none can, is at first only *unheard*: it passes its channels on,
//! which costs nobody anything. It is to blame once those consoles hear the next sender. A packet
//! that any console acknowledges clears it, so a liar can't accuse an edge that has members.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidecast_wire::message::{CALM_REPORTS, PROMPT_REPORTS};
use tidecast_wire::time::Time;

use super::regions::{BLAMED, Miss};

/// The longest that a report takes to reach the sender through the console's edge.
const RELAY: Duration = Duration::from_millis(600);
/// A console that hears a channel says so within this long.
const ACK_LAG: Duration = CALM_REPORTS.saturating_add(RELAY);
/// So does one that has just begun to, within this long.
const FIRST_ACK_LAG: Duration = PROMPT_REPORTS.saturating_add(RELAY);
/// How long an edge stays unheard. Homes with no multicast can cause this, so it is short.
const SUSPECTED: Duration = Duration::from_secs(60);
/// How long it does once a console has heard its successor. Each new try costs a silence.
const MISSED: Duration = Duration::from_secs(600);
/// How many consoles must miss an edge before the operator is told.
const CONSOLES: u32 = 3;

/// What consoles have shown of one edge's channels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Reach {
    /// Whether any acknowledged a packet.
    #[cbor(n(0), default)]
    pub heard: bool,
    /// How many found them silent, and then heard the next sender at once.
    #[cbor(n(1), default)]
    pub missed_by: u32,
    /// Whether any found them silent.
    #[cbor(n(2), default)]
    pub silent: bool,
}

/// The sender that one console last found silent, and when.
#[derive(Default)]
pub(crate) struct SilentSenders(Option<(IpAddr, Time)>);

/// What the fleet's consoles have shown of this edge's own channels.
#[derive(Default)]
pub(crate) struct OwnReach {
    /// Until when the last acknowledgement shows that it is heard.
    heard_until: Time,
    doubt: Option<Doubt>,
    /// A link that it misses, and until when that is believed.
    unreached: Option<(Miss, Time)>,
}

/// A run of reports of silence, with no acknowledgement among them.
struct Doubt {
    /// The time in which it makes the edge unheard.
    from: Time,
    until: Time,
    missed_by: u32,
}

impl SilentSenders {
    /// Notes that the console hears nothing of a channel that `source` sends.
    pub fn note_silence(&mut self, now: Time, source: IpAddr, reach: &mut BTreeMap<IpAddr, Reach>) {
        reach.entry(source).or_default().silent = true;
        self.0 = Some((source, now));
    }

    /// Notes that the console has acknowledged a packet of a channel that `source` sends.
    pub fn note_block(&mut self, now: Time, source: IpAddr, reach: &mut BTreeMap<IpAddr, Reach>) {
        reach.entry(source).or_default().heard = true;
        let missed =
            self.0.take().filter(|(silent, at)| *silent != source && now - *at < SUSPECTED);
        if let Some((missed, _)) = missed {
            reach.entry(missed).or_default().missed_by += 1;
        }
    }
}

impl OwnReach {
    pub fn hear(&mut self, now: Time, Reach { heard, missed_by, silent }: Reach) {
        self.doubt.take_if(|doubt| heard || now >= doubt.until);
        if heard {
            self.heard_until = now + ACK_LAG;
        } else if silent && self.doubt.is_none() {
            let from = self.heard_until.max(now + FIRST_ACK_LAG);
            self.doubt = Some(Doubt { from, until: from + SUSPECTED, missed_by: 0 });
        }
        if let Some(doubt) = self.doubt.as_mut().filter(|doubt| missed_by > 0 && now >= doubt.from)
        {
            (doubt.until, doubt.missed_by) =
                (now + MISSED, doubt.missed_by.saturating_add(missed_by));
        }
    }

    pub fn hear_unreached(&mut self, now: Time, miss: &Miss) {
        // An edge that nobody hears passes its channels on, and its successor shows who is at fault.
        if !miss.is_only_sender || now < self.heard_until {
            self.unreached = Some((miss.clone(), now + BLAMED));
        }
    }

    /// A link that it misses.
    pub fn unreached(&self, now: Time) -> Option<&Miss> {
        self.unreached.as_ref().filter(|(_, until)| now < *until).map(|(miss, _)| miss)
    }

    /// Whether other edges should send its channels.
    pub fn is_unheard(&self, now: Time) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| (doubt.from..doubt.until).contains(&now))
    }

    /// How many consoles have missed it, if they are enough to show that it reaches none.
    pub fn missed_by(&self, now: Time) -> Option<u32> {
        let doubt = self.doubt.as_ref().filter(|_| self.is_unheard(now))?;
        (doubt.missed_by >= CONSOLES).then_some(doubt.missed_by)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUSPECT: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
    const OTHER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 2));
    const SILENT: Reach = Reach { heard: false, missed_by: 0, silent: true };
    const HEARD: Reach = Reach { heard: true, missed_by: 0, silent: false };

    fn at(seconds: u64) -> Time {
        Time(Duration::from_secs(seconds))
    }

    /// How often a console counts against the suspect, after its silences and then its packets.
    fn missed_by(silences: &[IpAddr], packets: &[IpAddr]) -> u32 {
        let (mut console, mut reach) = (SilentSenders::default(), BTreeMap::new());
        silences.iter().for_each(|from| console.note_silence(at(0), *from, &mut reach));
        packets.iter().for_each(|from| console.note_block(at(2), *from, &mut reach));
        reach[&SUSPECT].missed_by
    }

    #[test]
    fn a_console_counts_once_and_only_if_it_hears_the_next_sender_at_once() {
        assert_eq!(missed_by(&[SUSPECT, SUSPECT], &[OTHER, OTHER]), 1);
        assert_eq!(missed_by(&[SUSPECT, OTHER], &[]), 0, "a home with no multicast");
        assert_eq!(missed_by(&[SUSPECT, OTHER], &[OTHER]), 0, "a line that was down");
        assert_eq!(missed_by(&[SUSPECT], &[SUSPECT, OTHER]), 0, "a passing fault");
    }

    #[test]
    fn one_console_that_hears_an_edge_outweighs_any_that_miss_it() {
        let mut own = OwnReach::default();
        for second in 0..100 {
            let accusers = Reach { missed_by: 900, ..SILENT };
            own.hear(at(second), if second % 5 == 0 { HEARD } else { accusers });
            assert_eq!((own.is_unheard(at(second)), own.missed_by(at(second))), (false, None));
        }
    }

    #[test]
    fn silence_alone_makes_an_edge_unheard_for_a_minute_and_only_a_successor_convicts_it() {
        let after = |missed_by| {
            let mut own = OwnReach::default();
            own.hear(at(0), SILENT);
            assert_eq!([2, 3].map(|second| own.is_unheard(at(second))), [false, true]);
            own.hear(at(5), Reach { missed_by, ..Reach::default() });
            (own.is_unheard(at(70)), own.missed_by(at(6)))
        };
        assert_eq!([0, 2, 3].map(after), [(false, None), (true, None), (true, Some(3))]);
    }
}
