//! The downloads that failed, on each link and for each title.
//!
//! An edge can't see why a console left unfinished: it may have given up, or gone on at another edge.
//! So the edge asks the others, in its heartbeats, whether that console has asked for that title
//! again. The download counts as failed only while none says that it has.
//!
//! An edge of 0.6 counts its finished downloads outside the fleet's [set](crate::finished). While one may be running,
//! so do the others, and each asks in the same way whether another has counted a report that a console repeats.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::network_map::{LinkIndex, NetworkMap};
use tidecast_wire::time::Time;
use tidecast_wire::title_id::TitleId;
use twox_hash::XxHash3_64;

use crate::finished::{Place, Record};

/// The downloads that fit in a heartbeat.
pub(crate) const ASKED_AT_ONCE: usize = 60;
/// The heartbeats in a round for downloads that are not counted yet, and for those that are.
const HEARTBEATS: [usize; 2] = [16, 4];
/// A download has failed once so many rounds have not found it. That is 3 s at the least.
const ROUNDS: u32 = 7;
/// A repeated report counts once so many rounds in which all edges answer have not found it at any.
const REPEAT_ROUNDS: u32 = 3;
/// Any try of a report may be lost, so one is checked against so many others. A console has time for no more.
const TRIES: u8 = 16;
/// How long a console can take to come back and be taken out of the count.
const AWAITED: Duration = Duration::from_mins(10);
/// An edge remembers the downloads that began in the last [`AWAITED`], up to this many, and awaits as many.
const MOST_DOWNLOADS: usize = 500_000;
/// How long after its download has finished a console's handshake may still end.
const LATE_HANDSHAKE: Duration = Duration::from_secs(10);
/// The most departures that it goes on asking about after a restart.
const MOST_SAVED: usize = 10_000;

/// A hash of a console's identity and its title.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Serialize, Deserialize,
)]
pub struct DownloadId {
    /// The XXH3 of the identity, seeded with the title's number.
    #[n(0)]
    hash: u64,
}

/// One try of a console's report that it has finished.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Completion {
    pub download: DownloadId,
    pub elapsed_ms: u64,
    /// How many tries went before it.
    pub tries: u8,
}

/// A download that left an edge unfinished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Departed {
    /// Which.
    #[n(0)]
    id: DownloadId,
    /// The milliseconds since it came to that edge.
    #[n(1)]
    age_ms: u32,
}

/// The downloads that have ended on one edge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Outcomes {
    /// Those that finished, for each title.
    pub titles: BTreeMap<Name, u64>,
    /// Those that finished, below each link.
    pub completed: BTreeMap<Name, u64>,
    /// Those that failed, below each link.
    pub failed: BTreeMap<Name, u64>,
    /// Those that failed, for each title.
    pub failed_titles: BTreeMap<Name, u64>,
}

/// What an edge keeps on disk.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SavedOutcomes {
    #[serde(flatten)]
    total: Outcomes,
    /// The failures among those that may yet be taken back, and the departures that are not counted yet.
    #[serde(default)]
    awaited: Vec<SavedFailure>,
}

#[derive(Debug, Serialize, Deserialize)]
struct SavedFailure {
    id: DownloadId,
    title: Name,
    links: Vec<Name>,
    /// When it began and when it left, since 1970.
    times: [Duration; 2],
    is_counted: bool,
}

/// Works out an edge's [`Outcomes`].
#[derive(Debug, Default)]
pub(crate) struct OutcomeCounter {
    /// Those from before the edge last started, and any that have finished outside the set.
    pub earlier: Outcomes,
    /// Those since, but for those that may yet be taken back. These counts only rise.
    pub settled: Outcomes,
    /// When downloads last began here, in the present period and the one before.
    began: [HashMap<DownloadId, Time>; 2],
    period_ends: Time,
    awaited: HashMap<DownloadId, Awaited>,
    /// The order in which those are asked about, each with when it left. The first have had under [`ROUNDS`].
    turns: [VecDeque<(DownloadId, Time)>; 2],
    now: Time,
    /// The repeated reports that may have been counted outside the set, by the names of their previous tries.
    repeats: BTreeMap<DownloadId, Repeat>,
    /// The tries that could follow those which came here, lately and before that. An edge of 0.6 asks only about the
    /// try before its own, which may have been lost.
    later_tries: [HashSet<DownloadId>; 2],
    /// Whether an edge is down or cut off, and so can't say yet what it has counted.
    pub lacks_an_edge: bool,
}

#[derive(Debug)]
struct Repeat {
    record: Record,
    earlier_tries: Vec<DownloadId>,
    came: Time,
    rounds: u32,
}

#[derive(Debug)]
struct Awaited {
    title: Name,
    began: Time,
    left: Time,
    links: Links,
    rounds: u32,
}

/// The links above a download.
#[derive(Debug)]
enum Links {
    Above(Arc<NetworkMap>, LinkIndex),
    Named(Vec<Name>),
}

impl Outcomes {
    pub(crate) fn add(&mut self, Self { titles, completed, failed, failed_titles }: Self) {
        let sums =
            [&mut self.titles, &mut self.completed, &mut self.failed, &mut self.failed_titles];
        for (sums, counts) in sums.into_iter().zip([titles, completed, failed, failed_titles]) {
            for (name, count) in counts {
                let sum = sums.entry(name).or_default();
                *sum = sum.saturating_add(count);
            }
        }
    }
}

impl DownloadId {
    pub(crate) fn new(console: &ConsoleId, title: TitleId) -> Self {
        // Every edge must get the same hash, and the rest of the ID is secret.
        let seed = title.number().on_the_wire().into();
        Self { hash: XxHash3_64::oneshot_with_seed(seed, console.as_str().as_bytes()) }
    }
}

impl Completion {
    /// What an edge of 0.6 calls the try of this report that followed so many others.
    fn name_of(self, tries: u8) -> DownloadId {
        let report = [self.elapsed_ms, tries.into()].map(u64::to_le_bytes);
        let hash = XxHash3_64::oneshot_with_seed(self.download.hash, report.as_flattened());
        DownloadId { hash }
    }
}

impl OutcomeCounter {
    pub fn begin(&mut self, now: Time, id: DownloadId) {
        if now >= self.period_ends || self.began[0].len() >= MOST_DOWNLOADS {
            self.began = [HashMap::new(), std::mem::take(&mut self.began[0])];
            self.period_ends = now + AWAITED;
        }
        let began = self.began[0].entry(id).or_default();
        *began = now.max(*began);
        self.awaited.remove(&id);
    }

    /// Notes that a download has finished by its pass. A handshake that it had begun may yet give it
    /// a session at some edge, which it then leaves without a word.
    pub fn finish_by_pass(&mut self, now: Time, id: DownloadId) {
        self.begin(now, id);
        self.began[0].insert(id, now + LATE_HANDSHAKE);
    }

    /// Lets edges of 0.6 find a `report` here. It returns the record, unless an earlier try may have been counted.
    /// So of all the tries that reach any edge, only the first counts.
    pub fn check_with_old_edges(
        &mut self,
        now: Time,
        record: Record,
        report: Completion,
    ) -> Option<Record> {
        let Completion { tries, .. } = report;
        let name = |tries| report.name_of(tries);
        let earlier_tries = Vec::from_iter((tries.saturating_sub(TRIES)..tries).map(name));
        let is_known = earlier_tries.iter().any(|id| self.has_had(*id, now - AWAITED));
        self.begin(now, name(tries));
        if self.later_tries[0].len() >= MOST_DOWNLOADS {
            self.later_tries = [HashSet::new(), std::mem::take(&mut self.later_tries[0])];
        }
        for id in (tries..=tries.saturating_add(TRIES)).map(name) {
            self.later_tries[0].insert(id);
            // A later try has overtaken this one.
            self.repeats.remove(&id);
        }
        match earlier_tries.last().filter(|_| self.repeats.len() < MOST_SAVED) {
            _ if is_known => None,
            None => Some(record),
            Some(&previous) => {
                let repeat = Repeat { record, earlier_tries, came: now, rounds: 0 };
                self.repeats.insert(previous, repeat);
                None
            }
        }
    }

    /// Counts a finished download as 0.6 does.
    pub fn count_finished(&mut self, place: &Place) {
        let completed = place.links.iter().map(|link| (link.clone(), 1)).collect();
        let titles = [(place.title.clone(), 1)].into();
        self.earlier.add(Outcomes { titles, completed, ..Outcomes::default() });
    }

    /// The repeated reports that no other edge has claimed.
    pub fn take_unclaimed(&mut self) -> Vec<Record> {
        let unclaimed = self.repeats.extract_if(.., |_, it| it.rounds >= REPEAT_ROUNDS);
        unclaimed.map(|(_, repeat)| repeat.record).collect()
    }

    /// Notes that a download which `began` here has left unfinished.
    pub fn leave(
        &mut self,
        (id, title): (DownloadId, Name),
        began: Time,
        map: Arc<NetworkMap>,
        link: LinkIndex,
    ) {
        if self.has_room() && !self.has_begun_since(id, began) {
            let (left, links) = (self.now, Links::Above(map, link));
            self.await_news(id, Awaited { title, began, left, links, rounds: 0 });
        }
    }

    fn has_room(&self) -> bool {
        self.turns.iter().map(VecDeque::len).sum::<usize>() < MOST_DOWNLOADS
    }

    fn await_news(&mut self, id: DownloadId, download: Awaited) {
        self.turns[usize::from(download.rounds >= ROUNDS)].push_back((id, download.left));
        self.awaited.insert(id, download);
    }

    /// Begins a round, and returns the downloads to ask about. An edge that is not `in_touch` with
    /// the others learns nothing from their silence.
    pub fn ask(
        &mut self,
        now: Time,
        in_touch: bool,
        is_listed: impl Fn(&Name) -> bool,
    ) -> Vec<Departed> {
        self.now = now;
        let mut asked = Vec::new();
        for Repeat { earlier_tries, came, rounds, .. } in self.repeats.values_mut() {
            if asked.len() + earlier_tries.len() > HEARTBEATS[0] * ASKED_AT_ONCE {
                break;
            }
            let must_wait = self.lacks_an_edge && now - *came < AWAITED;
            *rounds = if must_wait { 0 } else { *rounds + 1 };
            let age_ms = AWAITED.as_millis() as u32;
            asked.extend(earlier_tries.iter().map(|&id| Departed { id, age_ms }));
        }
        for queue in [1, 0].into_iter().filter(|_| in_touch) {
            let mut turns = Vec::new();
            while let Some((id, left)) =
                self.turns[queue].pop_front_if(|_| turns.len() < HEARTBEATS[queue] * ASKED_AT_ONCE)
            {
                let Some(download) = self.awaited.get_mut(&id).filter(|it| it.left == left) else {
                    continue;
                };
                // Its publish was lost, so its ID would next stand for a download of another title.
                let is_lost = !is_listed(&download.title);
                if !is_lost && (now - left < AWAITED || download.rounds < ROUNDS) {
                    download.rounds += 1;
                    let age_ms = (now - download.began).as_millis().try_into().unwrap_or(u32::MAX);
                    asked.push(Departed { id, age_ms });
                    turns.push(((id, left), download.rounds));
                } else {
                    download.rounds = ROUNDS;
                    self.awaited
                        .remove(&id)
                        .into_iter()
                        .for_each(|it| it.count(&mut self.settled, u64::saturating_add));
                }
            }
            // Those that are not counted yet keep their places, so that a crowd's first show at once.
            for (turn, rounds) in turns {
                if rounds < ROUNDS {
                    self.turns[0].push_front(turn)
                } else {
                    self.turns[1].push_back(turn)
                }
            }
        }
        asked
    }

    /// Those of another edge's departed downloads that have begun here since they began there.
    pub fn find(&self, now: Time, departed: &[Departed]) -> impl Iterator<Item = DownloadId> {
        let began = move |it: &Departed| now - Duration::from_millis(it.age_ms.into());
        departed.iter().filter(move |it| self.has_had(it.id, began(it))).map(|it| it.id)
    }

    /// Notes that another edge has taken these downloads on.
    pub fn note_found(&mut self, found: &[DownloadId]) {
        for id in found {
            self.awaited.remove(id);
        }
        let found = HashSet::<_>::from_iter(found);
        let asked = self.repeats.iter().take(HEARTBEATS[0] * ASKED_AT_ONCE);
        let claimed = asked.filter(|(_, it)| it.earlier_tries.iter().any(|id| found.contains(id)));
        for id in Vec::from_iter(claimed.map(|(id, _)| *id)) {
            self.repeats.remove(&id);
        }
    }

    /// What to keep through a restart. `origin` is when the edge's clock began, since 1970.
    pub fn save(&self, origin: Duration) -> SavedOutcomes {
        let departed =
            |is_counted| self.awaited.iter().filter(move |(_, it)| it.has_failed() == is_counted);
        let awaited =
            departed(true).chain(departed(false)).take(MOST_SAVED).map(|(id, it)| SavedFailure {
                is_counted: it.has_failed(),
                id: *id,
                title: it.title.clone(),
                links: it.links.names(),
                times: [it.began, it.left].map(|time| origin + time.0),
            });
        SavedOutcomes { total: self.total(), awaited: awaited.collect() }
    }

    /// Takes that up again.
    pub fn restore(&mut self, saved: SavedOutcomes, origin: Duration, now: Time) {
        self.earlier = saved.total;
        for SavedFailure { id, title, links, times, is_counted } in saved.awaited {
            let ([began, left], links) =
                (times.map(|time| Time(time.saturating_sub(origin))), Links::Named(links));
            let download =
                Awaited { title, began, left, links, rounds: if is_counted { ROUNDS } else { 0 } };
            // The other edges may have forgotten by now that it came to them.
            if !is_counted && now - left >= AWAITED {
                continue;
            }
            download.count(&mut self.earlier, u64::saturating_sub);
            self.await_news(id, download);
        }
    }

    /// Every outcome as it stands, through restarts.
    pub fn total(&self) -> Outcomes {
        let mut total = self.earlier.clone();
        total.add(self.settled.clone());
        self.awaited.values().for_each(|download| download.count(&mut total, u64::saturating_add));
        total
    }

    /// Whether a download has begun here since then, or a report has come by this try or an earlier one.
    fn has_had(&self, id: DownloadId, since: Time) -> bool {
        self.has_begun_since(id, since) || self.later_tries.iter().any(|it| it.contains(&id))
    }

    fn has_begun_since(&self, id: DownloadId, since: Time) -> bool {
        self.began.iter().any(|period| period.get(&id).is_some_and(|began| *began > since))
    }
}

impl Awaited {
    fn has_failed(&self) -> bool {
        self.rounds >= ROUNDS
    }

    /// Adds it to the counts or takes it away, if it has failed.
    fn count(&self, outcomes: &mut Outcomes, sum: fn(u64, u64) -> u64) {
        if !self.has_failed() {
            return;
        }
        let (titles, links) = (&mut outcomes.failed_titles, &mut outcomes.failed);
        for (counts, names) in [(titles, vec![self.title.clone()]), (links, self.links.names())] {
            for name in names {
                let count = counts.entry(name).or_default();
                *count = sum(*count, 1);
            }
        }
    }
}

impl Links {
    fn names(&self) -> Vec<Name> {
        match self {
            Self::Above(map, link) => {
                map.path(*link).map(|link| map.link(link).name.clone()).collect()
            }
            Self::Named(names) => names.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::catalogue::Provider;

    use super::*;

    fn simplest_map() -> Arc<NetworkMap> {
        let provider = Provider {
            slowest_line_bps: 1,
            fastest_line_bps: 1,
            backbone_bps: 1,
            narrowest_link_bps: 1,
        };
        Arc::new(NetworkMap::simplest(&provider).unwrap())
    }

    /// An edge that so many downloads have left, after so many rounds of half a second.
    fn after_failures(downloads: u64, rounds: u32) -> OutcomeCounter {
        let (mut counter, map) = (OutcomeCounter::default(), simplest_map());
        for hash in 0..downloads {
            counter.leave(
                (DownloadId { hash }, "patch".parse().unwrap()),
                Time::default(),
                map.clone(),
                0,
            );
        }
        (0..rounds).for_each(|round| {
            _ = counter.ask(Time(Duration::from_millis(500) * round), true, |_| true)
        });
        counter
    }

    #[test]
    fn a_crowd_that_fails_shows_as_soon_as_one_console_would() {
        let failed =
            |rounds| after_failures(3000, rounds).total().failed_titles.into_values().sum::<u64>();
        assert_eq!([failed(ROUNDS), failed(4 * ROUNDS)], [960, 3000]);
    }

    #[test]
    fn a_console_that_returns_after_its_edge_has_restarted_leaves_the_count() {
        let (before, mut after) = (after_failures(2, ROUNDS), OutcomeCounter::default());
        after.restore(
            before.save(Duration::from_secs(100)),
            Duration::from_secs(110),
            Time::default(),
        );
        assert_eq!(after.total(), before.total());
        assert_eq!(after.ask(Time::default(), true, |_| true).len(), 2);
        after.note_found(&[DownloadId { hash: 1 }]);
        assert_eq!(after.total(), after_failures(1, ROUNDS).total());
    }

    #[test]
    fn a_failure_of_a_lost_publish_is_not_taken_back_for_the_title_that_has_its_number() {
        let mut counter = after_failures(1, 1);
        counter.ask(Time::default(), true, |_| false);
        counter.begin(Time::default(), DownloadId { hash: 0 });
        assert_eq!(counter.total(), after_failures(1, ROUNDS).total());
    }

    #[test]
    fn a_download_that_ends_just_before_its_edge_is_counted_after_the_restart() {
        let mut after = OutcomeCounter::default();
        after.restore(after_failures(1, 0).save(Duration::ZERO), Duration::ZERO, Time::default());
        (0..ROUNDS).for_each(|_| _ = after.ask(Time::default(), true, |_| true));
        assert_eq!(after.total(), after_failures(1, ROUNDS).total());
    }

    #[test]
    fn a_crowd_that_never_returns_is_asked_about_a_few_heartbeats_at_a_time_and_then_forgotten() {
        let map = simplest_map();
        let (mut counter, start) = (OutcomeCounter::default(), Time(Duration::from_hours(9)));
        counter.ask(start, true, |_| true);
        (0..1000).for_each(|id| {
            let download = (DownloadId { hash: !id }, "patch".parse().unwrap());
            counter.leave(download, Time::default(), map.clone(), 0)
        });
        for second in 0..=AWAITED.as_secs() {
            let asked = counter.ask(start + Duration::from_secs(second), true, |_| true);
            assert!(asked.len() <= HEARTBEATS.iter().sum::<usize>() * ASKED_AT_ONCE);
            assert!(
                asked.chunks(ASKED_AT_ONCE).all(|it| minicbor::to_vec(it).unwrap().len() < 1000)
            );
        }
        assert_eq!(Vec::from_iter(counter.settled.failed.values()), [&1000]);
        assert_eq!(
            (counter.total(), counter.turns.iter().flatten().count()),
            (counter.settled.clone(), 0)
        );
    }
}
