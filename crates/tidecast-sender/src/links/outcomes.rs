//! How downloads ended, on each link and for each title.
//!
//! An edge can't see why a console left unfinished: it may have given up, or gone on at another edge.
//! So the edge asks the others, in its heartbeats, whether that console has asked for that title
//! again. The download counts as failed only while none says that it has.
//!
//! A console that gets no answer to its report of completion repeats that to another edge, which
//! counts it. That edge asks in the same way whether the first did too, and if so drops its own.
//! The edge that has the first one's copy answers for it, so its death changes nothing.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::network_map::{LinkIndex, NetworkMap};
use tidecast_wire::time::{FleetTime, Time};
use tidecast_wire::title_id::TitleId;
use twox_hash::XxHash3_64;

use crate::census::Provisional;
use crate::census::stays::StayId;

/// The downloads that fit in a heartbeat.
pub(crate) const ASKED_AT_ONCE: usize = 60;
/// The heartbeats in a round for downloads that are not counted yet, and for those that are.
const HEARTBEATS: [usize; 2] = [16, 4];
/// A download has failed once so many rounds have not found it. That is 3 s at the least.
const ROUNDS: u32 = 7;
/// How long a console can take to come back and be taken out of the count.
const AWAITED: Duration = Duration::from_mins(10);
/// An edge remembers the downloads that began in the last [`AWAITED`], up to this many, and awaits as many.
const MOST_DOWNLOADS: usize = 500_000;
/// The most departures that it goes on asking about after a restart.
const MOST_SAVED: usize = 10_000;

/// A hash of a console's identity and its title.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode, Serialize, Deserialize)]
pub struct DownloadId {
    /// The XXH3 of the identity, seeded with the title's number.
    #[n(0)]
    hash: u64,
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
    /// Those from before the edge last started.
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
    /// The reports of completion that are in no copy of the counts yet, and the links above them.
    pub uncopied: (Vec<DownloadId>, Vec<Name>),
}

#[derive(Debug)]
struct Awaited {
    title: Name,
    began: Time,
    left: Time,
    links: Links,
    rounds: u32,
    /// Whether it is a completion that another edge may have counted, and so no failure.
    is_complete: bool,
    /// The time that such a download took.
    took: Option<Provisional>,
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
        // Edges of 0.5 must get the same hash, so it has only the number.
        let seed = title.number().on_the_wire().into();
        Self { hash: XxHash3_64::oneshot_with_seed(seed, console.as_str().as_bytes()) }
    }

    /// Names its stay at the edge whose offer had this time.
    pub(crate) fn of_stay(self, offered: FleetTime) -> StayId {
        StayId(XxHash3_64::oneshot_with_seed(self.hash, &offered.0.as_micros().to_le_bytes()))
    }

    /// Names the report of its completion that followed so many `tries`.
    pub(crate) fn of_completion(self, elapsed_ms: u64, tries: u8) -> Self {
        let report = [elapsed_ms, tries.into()].map(u64::to_le_bytes);
        Self { hash: XxHash3_64::oneshot_with_seed(self.hash, report.as_flattened()) }
    }
}

impl OutcomeCounter {
    pub fn begin(&mut self, now: Time, id: DownloadId) {
        if now >= self.period_ends || self.began[0].len() >= MOST_DOWNLOADS {
            self.began = [HashMap::new(), std::mem::take(&mut self.began[0])];
            self.period_ends = now + AWAITED;
        }
        self.began[0].insert(id, now);
        self.awaited.remove(&id);
    }

    /// Counts a `report` of completion, unless this edge has had the `previous` try.
    pub fn complete(
        &mut self,
        now: Time,
        (report, previous): (DownloadId, Option<DownloadId>),
        (title, took): (&Name, Option<Provisional>),
        (map, link): (&Arc<NetworkMap>, LinkIndex),
    ) {
        let (began, left) = (now - AWAITED, self.now);
        self.begin(now, report);
        if previous.is_some_and(|id| self.has_begun_since(id, began)) {
            return;
        }
        let (title, links) = (title.clone(), Links::Above(map.clone(), link));
        let download = Awaited { title, began, left, links, rounds: 0, is_complete: true, took };
        match previous.filter(|_| self.has_room()) {
            Some(id) => self.await_news(id, download),
            None => download.settle(&mut self.settled),
        }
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
            self.await_news(
                id,
                Awaited { title, began, left, links, rounds: 0, is_complete: false, took: None },
            );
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
                        .for_each(|it| it.settle(&mut self.settled));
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
        departed.iter().filter(move |it| self.has_begun_since(it.id, began(it))).map(|it| it.id)
    }

    /// Notes that another edge has taken these downloads on.
    pub fn note_found(&mut self, found: &[DownloadId]) {
        found.iter().for_each(|id| _ = self.awaited.remove(id));
    }

    /// What to keep through a restart. `origin` is when the edge's clock began, since 1970.
    pub fn save(&self, origin: Duration) -> SavedOutcomes {
        let departed = |is_counted| {
            self.awaited
                .iter()
                .filter(move |(_, it)| !it.is_complete && it.has_failed() == is_counted)
        };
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
            let download = Awaited {
                title,
                began,
                left,
                links,
                rounds: if is_counted { ROUNDS } else { 0 },
                is_complete: false,
                took: None,
            };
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
        self.total_of(Outcomes::clone)
    }

    /// The same for titles and only some `links`, which is quick however many there are.
    pub fn total_with(&self, links: &[Name]) -> Outcomes {
        let some = |all: &BTreeMap<Name, u64>| {
            links.iter().filter_map(|link| Some((link.clone(), *all.get(link)?))).collect()
        };
        let part = |all: &Outcomes| Outcomes {
            titles: all.titles.clone(),
            failed_titles: all.failed_titles.clone(),
            completed: some(&all.completed),
            failed: some(&all.failed),
        };
        part(&self.total_of(part))
    }

    fn total_of(&self, part: impl Fn(&Outcomes) -> Outcomes) -> Outcomes {
        let mut total = part(&self.earlier);
        total.add(part(&self.settled));
        self.awaited.values().for_each(|download| download.count(&mut total, u64::saturating_add));
        total
    }

    fn has_begun_since(&self, id: DownloadId, since: Time) -> bool {
        self.began.iter().any(|period| period.get(&id).is_some_and(|began| *began > since))
    }
}

impl Awaited {
    fn settle(self, settled: &mut Outcomes) {
        self.count(settled, u64::saturating_add);
        self.took.into_iter().for_each(Provisional::settle);
    }

    fn has_failed(&self) -> bool {
        self.rounds >= ROUNDS && !self.is_complete
    }

    /// Adds it to the counts or takes it away, if it has finished or failed.
    fn count(&self, outcomes: &mut Outcomes, sum: fn(u64, u64) -> u64) {
        let (titles, links) = match self.is_complete {
            true => (&mut outcomes.titles, &mut outcomes.completed),
            false if self.has_failed() => (&mut outcomes.failed_titles, &mut outcomes.failed),
            false => return,
        };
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

    #[test]
    fn a_completion_that_is_reported_again_counts_once() {
        let (map, now) = (simplest_map(), Time(Duration::from_hours(9)));
        let title: Name = "patch".parse().unwrap();
        let report = |tries| DownloadId { hash: 7 }.of_completion(5000, tries);
        // The first report is lost, or reaches the same edge as the second, or another.
        for first_edge in [None, Some(0), Some(1)] {
            let mut edges = [(); 2].map(|()| OutcomeCounter { now, ..Default::default() });
            if let Some(edge) = first_edge {
                edges[edge].complete(now, (report(0), None), (&title, None), (&map, 0));
            }
            edges[0].complete(now, (report(1), Some(report(0))), (&title, None), (&map, 0));
            for _ in 0..2 * ROUNDS {
                let asked = edges[0].ask(now, true, |_| true);
                let found = Vec::from_iter(edges[1].find(now, &asked));
                edges[0].note_found(&found);
            }
            let totals = edges.map(|edge| edge.total());
            assert_eq!(totals.iter().flat_map(|it| it.titles.values()).sum::<u64>(), 1);
            assert_eq!(totals.iter().flat_map(|it| it.completed.values()).sum::<u64>(), 1);
            assert!(totals.iter().all(|it| it.failed.is_empty()));
        }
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
