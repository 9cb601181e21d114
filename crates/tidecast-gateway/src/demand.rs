//! What the responses that read one object ask of its download.
//!
//! Channels bring no byte before they have brought them all, and unicast brings just the bytes that
//! are asked for. So the object is fetched *whole*, by channels, only while that costs at most about
//! twice what its clients want. Otherwise each response's bytes are fetched in order, by unicast.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::ops::Range;
use std::time::{Duration, Instant};

use hyper::header::HeaderValue;
use tidecast_console::Progress;

use crate::limit::Limit;

/// While the object is fetched whole, short ranges still come at once, until they add up to this
/// share of the object, or these bytes.
const SHORT_RANGES: (u64, u64) = (400, 512 << 10);
/// Adjoining requests are taken for a client that reads the object in pieces once there are this
/// many, and they add up to this share of it, or these bytes.
const SCAN_REQUESTS: u32 = 4;
const SCAN: (u64, u64) = (400, 8 << 20);
/// Runs of adjoining requests that are remembered.
const MAX_RUNS: usize = 64;
/// Channels go on this long after the last response that needed them, for a client's next request.
const LINGER: Duration = Duration::from_secs(3);
/// Bytes that clients were told to come back for, and that are fetched meanwhile.
const MAX_PROMISED: usize = 16;
/// A want this short is for about one block.
const BRIEF: u64 = 256 << 10;
/// Clients whose limits are remembered. Any more are served as if they had none.
const MAX_CLIENTS: usize = 64;

pub(crate) struct Demand {
    length: u64,
    /// By lease, oldest first.
    needs: BTreeMap<u64, Need>,
    next_id: u64,
    last_left: Instant,
    lingers_until: Instant,
    /// The first bytes of responses that were refused for want of them. The latest is last.
    promised: Vec<u64>,
    /// Whether it fetches only wanted ranges, so that other titles get their first bytes.
    pub makes_way: bool,
    /// Whether the object has no room in the store, so that it is never fetched whole.
    pub is_in_memory: bool,
    short_ranges_left: u64,
    /// The latest is last.
    runs: Vec<Run>,
    limits: HashMap<ClientName, Limit>,
}

/// What one response asks for now.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Need {
    /// The bytes that it wants by unicast.
    pub wants: Vec<Range<u64>>,
    /// Since when those have been queueing behind others', unless they are urgent.
    pub queued: Option<Instant>,
    /// The bytes that its client is waiting for, or will ask for next. A slow client waits for none.
    pub awaited: u64,
    /// Whether it has yet to get its first byte.
    pub is_beginning: bool,
    /// The most that its client lets the line carry.
    pub cap_bps: Option<u64>,
}

/// A client's address and `User-Agent`. A limit on its rate is usually for all its connections.
pub(crate) type ClientName = (IpAddr, Option<HeaderValue>);

/// The bytes that some adjoining requests have asked for.
struct Run {
    bytes: Range<u64>,
    requests: u32,
}

impl Demand {
    pub fn new(length: u64) -> Self {
        let now = Instant::now();
        Self {
            length,
            needs: BTreeMap::new(),
            next_id: 0,
            last_left: now,
            lingers_until: now,
            promised: Vec::new(),
            makes_way: false,
            is_in_memory: false,
            short_ranges_left: (length / SHORT_RANGES.0).max(SHORT_RANGES.1),
            runs: Vec::new(),
            limits: HashMap::new(),
        }
    }

    pub fn join(&mut self) -> u64 {
        self.next_id += 1;
        self.needs.insert(self.next_id, Need::default());
        self.next_id
    }

    /// Returns whether that is a change.
    pub fn change(&mut self, id: u64, change: impl FnOnce(&mut Need)) -> bool {
        let need = self.needs.entry(id).or_default();
        let old = need.clone();
        change(need);
        *need != old
    }

    pub fn leave(&mut self, id: u64, progress: &Progress) {
        self.last_left = Instant::now();
        if self.is_whole(progress) {
            self.lingers_until = self.last_left + LINGER;
        }
        self.needs.remove(&id);
    }

    /// Since when nobody has been reading the object.
    pub fn idle_since(&self) -> Option<Instant> {
        self.needs.is_empty().then_some(self.last_left)
    }

    /// Whether responses are to wait for channels. What unicast has brought counts too, so that many
    /// small requests turn to channels in the end.
    pub fn is_whole(&self, progress: &Progress) -> bool {
        let awaited = self.needs.values().fold(0, |sum, need| need.awaited.saturating_add(sum));
        let unreceived = self.length.saturating_sub(progress.received_bytes);
        !self.is_in_memory
            && awaited > 0
            && awaited.saturating_add(progress.unicast_bytes) >= unreceived / 2
    }

    /// Whether the download is to fetch more than the wanted ranges.
    pub fn needs_all(&self, progress: &Progress) -> bool {
        !self.makes_way && (self.is_whole(progress) || Instant::now() < self.lingers_until)
    }

    /// Whether a request is waiting for its first byte.
    pub fn has_beginner(&self) -> bool {
        self.needs.values().any(|need| need.is_beginning)
    }

    /// Brief ones first, so that no response is silent for long, and then the rest in their turn.
    pub fn wants(&self) -> Vec<Range<u64>> {
        let mut needs = Vec::from_iter(self.needs.values());
        needs.sort_by_key(|need| need.queued);
        let mut ranges: Vec<_> = needs.iter().flat_map(|need| need.wants.clone()).collect();
        ranges.extend(self.promised.iter().map(|offset| *offset..offset + 1));
        ranges.sort_by_key(|range| BRIEF.min(range.end - range.start));
        ranges
    }

    /// Goes on wanting a byte with no response, so that a block which takes longer than a request may
    /// wait is there when its client comes back.
    pub fn promise(&mut self, offset: u64) {
        self.promised.retain(|other| *other != offset);
        self.promised.drain(..self.promised.len().saturating_sub(MAX_PROMISED - 1));
        self.promised.push(offset);
    }

    /// Notes a request for `range`, and returns whether its client seems to read on to the end.
    pub fn note_request(&mut self, range: &Range<u64>) -> bool {
        let mut run = Run { bytes: range.clone(), requests: 1 };
        for other in self
            .runs
            .extract_if(.., |it| it.bytes.start <= range.end && range.start <= it.bytes.end)
        {
            let is_repeat = other.bytes.start <= range.start && range.end <= other.bytes.end;
            run.bytes = run.bytes.start.min(other.bytes.start)..run.bytes.end.max(other.bytes.end);
            run.requests += other.requests - u32::from(is_repeat);
        }
        let is_long = run.bytes.end - run.bytes.start >= (self.length / SCAN.0).max(SCAN.1);
        let is_scan = is_long && run.requests >= SCAN_REQUESTS;
        self.runs.drain(..self.runs.len().saturating_sub(MAX_RUNS));
        self.runs.push(run);
        is_scan
    }

    /// Takes `bytes` from the allowance for short ranges, and returns whether it had them.
    pub fn spend_on_short_ranges(&mut self, bytes: u64) -> bool {
        self.short_ranges_left
            .checked_sub(bytes)
            .map(|rest| self.short_ranges_left = rest)
            .is_some()
    }

    /// What is known of a client's limit.
    pub fn limit(&mut self, client: &ClientName) -> Option<&mut Limit> {
        if self.limits.len() == MAX_CLIENTS && !self.limits.contains_key(client) {
            self.limits.extract_if(|_, limit| limit.is_spent(Instant::now().into())).next()?;
        }
        Some(self.limits.entry(client.clone()).or_default())
    }

    /// The download's cap, if any response is asking for bytes. Those serve all, so the highest holds.
    pub fn cap_bps(&self) -> Option<Option<u64>> {
        let asking = self.needs.values().filter(|need| need.awaited > 0 || !need.wants.is_empty());
        asking.map(|need| need.cap_bps).max_by_key(|cap| cap.unwrap_or(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_long_want_is_not_overtaken_by_later_slices_and_an_urgent_one_by_none() {
        let (mut demand, now) = (Demand::new(100 * MIB), Instant::now());
        let wants = [(1, Some(3)), (9 * MIB, None), (8 * MIB, Some(1)), (MIB, Some(2))];
        for (bytes, second) in wants.into_iter().rev() {
            let (id, queued) = (demand.join(), second.map(|it| now + Duration::from_secs(it)));
            demand.change(id, |need| {
                need.wants.push(0..bytes);
                need.queued = queued;
            });
        }
        assert_eq!(demand.wants(), wants.map(|(bytes, _)| 0..bytes));
    }

    #[test]
    fn an_object_is_fetched_whole_once_half_of_what_it_lacks_is_asked_for() {
        let (mut demand, mut progress) = (Demand::new(100 * MIB), Progress::default());
        let ask = |demand: &mut Demand, awaited| {
            let id = demand.join();
            demand.change(id, |need| need.awaited = awaited);
            id
        };
        ask(&mut demand, 30 * MIB);
        assert!(!demand.needs_all(&progress));
        let second = ask(&mut demand, 20 * MIB);
        assert!(demand.is_whole(&progress));
        demand.leave(second, &progress);
        assert!(!demand.is_whole(&progress) && demand.needs_all(&progress), "channels linger");
        (progress.received_bytes, progress.unicast_bytes) = (14 * MIB, 14 * MIB);
        assert!(demand.is_whole(&progress));
    }

    #[test]
    fn adjoining_requests_in_any_order_are_a_scan_and_scattered_or_repeated_ones_are_not() {
        let scan_begins = |slices: &[u64]| {
            let mut demand = Demand::new(1000 * MIB);
            slices.iter().position(|at| demand.note_request(&(at * 2 * MIB..(at + 1) * 2 * MIB)))
        };
        assert_eq!(scan_begins(&[0, 1, 2, 3, 4]), Some(3));
        assert_eq!(scan_begins(&[1, 3, 0, 4, 2]), Some(4));
        assert_eq!(scan_begins(&Vec::from_iter((0..200).map(|at| 2 * at))), None);
        let mut demand = Demand::new(1000 * MIB);
        assert!((0..9).all(|_| !demand.note_request(&(0..50 * MIB))));
    }
}
