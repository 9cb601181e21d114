//! How downloads ended, on each link and for each title.
//!
//! An edge can't see why a console left unfinished: it may have given up, or gone on at another edge.
//! So the edge asks the others, in its heartbeats, whether that console has asked for that title
//! again. The download counts as failed only while none says that it has.
//!
//! A console that gets no answer to its report of completion repeats that to another edge, which
//! counts it. That edge asks in the same way whether the first did too, and if so takes its own back.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::network_map::{LinkIndex, NetworkMap};
use tidecast_wire::time::Time;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The downloads that are asked about in one round. They fit in a heartbeat.
const ASKED_AT_ONCE: usize = 60;
/// A download has failed once so many rounds have not found it. That is 3 s at the least.
const ROUNDS: u32 = 7;
/// How long a console can take to come back and be taken out of the count.
const AWAITED: Duration = Duration::from_mins(10);
/// An edge remembers the downloads that began in the last [`AWAITED`], up to this many, and awaits as many.
const MOST_DOWNLOADS: usize = 500_000;

/// A hash of a console's identity and its title.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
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

/// Works out an edge's [`Outcomes`].
#[derive(Debug, Default)]
pub(crate) struct OutcomeCounter {
    /// Those from before the edge last started.
    pub earlier: Outcomes,
    /// Those since, but for failures that may yet be taken back. These counts only rise.
    pub settled: Outcomes,
    /// The completions among those that another edge has counted too.
    repeated: Outcomes,
    /// When downloads last began here, in the present period and the one before.
    began: [HashMap<DownloadId, Time>; 2],
    period_ends: Time,
    awaited: HashMap<DownloadId, Awaited>,
    /// The order in which those are asked about, each with when it left.
    turns: VecDeque<(DownloadId, Time)>,
    now: Time,
}

#[derive(Debug)]
struct Awaited {
    title: Name,
    began: Time,
    left: Time,
    map: Arc<NetworkMap>,
    link: LinkIndex,
    rounds: u32,
    /// Whether it is a completion that another edge may have counted, and so no failure.
    is_complete: bool,
}

impl DownloadId {
    pub(crate) fn new(console: &ConsoleId, title: u32) -> Self {
        Self { hash: xxh3_64_with_seed(console.as_str().as_bytes(), title.into()) }
    }

    /// Names the report of its completion that followed so many `tries`.
    pub(crate) fn of_completion(self, elapsed_ms: u64, tries: u8) -> Self {
        let report = [elapsed_ms, tries.into()].map(u64::to_le_bytes);
        Self { hash: xxh3_64_with_seed(report.as_flattened(), self.hash) }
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

    /// Counts a `report` of completion, unless this edge has had the `previous` try. Returns whether it did.
    pub fn complete(
        &mut self,
        now: Time,
        (report, previous): (DownloadId, Option<DownloadId>),
        title: &Name,
        (map, link): (&Arc<NetworkMap>, LinkIndex),
    ) -> bool {
        let (began, left) = (now - AWAITED, self.now);
        self.begin(now, report);
        if previous.is_some_and(|id| self.has_begun_since(id, began)) {
            return false;
        }
        self.settled.count_completed(title, map, link);
        if let Some(id) = previous.filter(|_| self.turns.len() < MOST_DOWNLOADS) {
            let (title, map) = (title.clone(), map.clone());
            let awaited = Awaited { title, began, left, map, link, rounds: 0, is_complete: true };
            self.awaited.insert(id, awaited);
            self.turns.push_back((id, left));
        }
        true
    }

    /// Notes that a download which `began` here has left unfinished.
    pub fn leave(
        &mut self,
        (id, title): (DownloadId, Name),
        began: Time,
        map: Arc<NetworkMap>,
        link: LinkIndex,
    ) {
        if self.turns.len() < MOST_DOWNLOADS && !self.has_begun_since(id, began) {
            let left = self.now;
            let awaited = Awaited { title, began, left, map, link, rounds: 0, is_complete: false };
            self.awaited.insert(id, awaited);
            self.turns.push_back((id, self.now));
        }
    }

    /// Begins a round, and returns the downloads to ask about. An edge that is not `in_touch` with
    /// the others learns nothing from their silence.
    pub fn ask(&mut self, now: Time, in_touch: bool) -> Vec<Departed> {
        self.now = now;
        let mut asked = Vec::new();
        for _ in 0..if in_touch { self.turns.len() } else { 0 } {
            let Some((id, left)) = self.turns.pop_front_if(|_| asked.len() < ASKED_AT_ONCE) else {
                break;
            };
            let Some(download) = self.awaited.get_mut(&id).filter(|it| it.left == left) else {
                continue;
            };
            if now - left < AWAITED {
                download.rounds += 1;
                let age_ms = (now - download.began).as_millis().try_into().unwrap_or(u32::MAX);
                asked.push(Departed { id, age_ms });
                self.turns.push_back((id, left));
            } else {
                download.count_if_failed(&mut self.settled);
                self.awaited.remove(&id);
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
        for download in found.iter().filter_map(|id| self.awaited.remove(id)) {
            if download.is_complete {
                self.repeated.count_completed(&download.title, &download.map, download.link);
            }
        }
    }

    /// Every outcome as it stands, through restarts.
    pub fn total(&self) -> Outcomes {
        self.total_of(Outcomes::clone)
    }

    /// The same for titles alone, which is quick however many links there are.
    pub fn total_of_titles(&self) -> Outcomes {
        let of_titles = |all: &Outcomes| Outcomes {
            titles: all.titles.clone(),
            failed_titles: all.failed_titles.clone(),
            ..Outcomes::default()
        };
        of_titles(&self.total_of(of_titles))
    }

    fn total_of(&self, part: impl Fn(&Outcomes) -> Outcomes) -> Outcomes {
        let (mut total, Outcomes { titles, completed, failed, failed_titles }) =
            (part(&self.earlier), part(&self.settled));
        let sums =
            [&mut total.titles, &mut total.completed, &mut total.failed, &mut total.failed_titles];
        for (sums, counts) in sums.into_iter().zip([titles, completed, failed, failed_titles]) {
            for (name, count) in counts {
                let sum = sums.entry(name).or_default();
                *sum = sum.saturating_add(count);
            }
        }
        let repeats = [&self.repeated.titles, &self.repeated.completed];
        for (sums, repeats) in [&mut total.titles, &mut total.completed].into_iter().zip(repeats) {
            for (name, count) in repeats {
                sums.entry(name.clone()).and_modify(|sum| *sum -= count);
            }
        }
        self.awaited.values().for_each(|download| download.count_if_failed(&mut total));
        total
    }

    fn has_begun_since(&self, id: DownloadId, since: Time) -> bool {
        self.began.iter().any(|period| period.get(&id).is_some_and(|began| *began > since))
    }
}

impl Outcomes {
    fn count_completed(&mut self, title: &Name, map: &NetworkMap, link: LinkIndex) {
        *self.titles.entry(title.clone()).or_default() += 1;
        count_on_path(&mut self.completed, map, link);
    }
}

impl Awaited {
    fn count_if_failed(&self, outcomes: &mut Outcomes) {
        if self.rounds >= ROUNDS && !self.is_complete {
            count_on_path(&mut outcomes.failed, &self.map, self.link);
            let count = outcomes.failed_titles.entry(self.title.clone()).or_default();
            *count = count.saturating_add(1);
        }
    }
}

fn count_on_path(counts: &mut BTreeMap<Name, u64>, map: &NetworkMap, link: LinkIndex) {
    for link in map.path(link) {
        let count = counts.entry(map.link(link).name.clone()).or_default();
        *count = count.saturating_add(1);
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
                edges[edge].complete(now, (report(0), None), &title, (&map, 0));
            }
            edges[0].complete(now, (report(1), Some(report(0))), &title, (&map, 0));
            for _ in 0..2 * ROUNDS {
                let asked = edges[0].ask(now, true);
                let found = Vec::from_iter(edges[1].find(now, &asked));
                edges[0].note_found(&found);
            }
            let totals = edges.map(|edge| edge.total());
            assert_eq!(totals.iter().flat_map(|it| it.titles.values()).sum::<u64>(), 1);
            assert_eq!(totals.iter().flat_map(|it| it.completed.values()).sum::<u64>(), 1);
            assert!(totals.iter().all(|it| it.failed.is_empty()));
        }
    }

    #[test]
    fn a_crowd_that_never_returns_is_asked_about_a_heartbeat_at_a_time_and_then_forgotten() {
        let map = simplest_map();
        let (mut counter, start) = (OutcomeCounter::default(), Time(Duration::from_hours(9)));
        counter.ask(start, true);
        (0..1000).for_each(|id| {
            let download = (DownloadId { hash: !id }, "patch".parse().unwrap());
            counter.leave(download, Time::default(), map.clone(), 0)
        });
        for second in 0..=AWAITED.as_secs() {
            let asked = counter.ask(start + Duration::from_secs(second), true);
            assert!(minicbor::to_vec(asked).unwrap().len() < 1000);
        }
        assert_eq!(Vec::from_iter(counter.settled.failed.values()), [&1000]);
        assert_eq!((counter.total(), counter.turns.len()), (counter.settled.clone(), 0));
    }
}
