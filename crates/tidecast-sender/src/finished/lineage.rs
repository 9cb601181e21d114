//! One unbroken count of finished downloads, as one edge has it.
//!
//! A repeat follows its report within seconds, so only the latest records are kept. Older ones are added to a
//! *checkpoint*, which has only their sums. These rules keep a download from being counted twice:
//!
//! - No record is taken from before the checkpoint's `horizon`, since the sums may have it.
//! - The checkpoint names its latest IDs, and every one of which a later record is kept.
//! - A copy that has been behind adds nothing to its checkpoint until it has had time to hear of every repeat.
//! - A checkpoint is taken whole or not at all. Of two, the one with more downloads stands.
//!
//! Each copy has a clock of its own, which runs only while its edge is in touch with a majority, and moves up to any
//! later one that it hears. So edges that return from an outage have a minute to compare their records, and a wrong
//! time of day changes nothing.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};

use super::record::{FinishedId, Place, Record};
use super::sums::Sums;

/// The seconds for which a record is kept, so that every edge gets it.
const KEPT_SECONDS: u32 = 60;
/// The horizon moves by so many seconds at a time, so that edges have the same.
const STEP_SECONDS: u32 = 20;
/// The seconds before its horizon whose IDs a checkpoint names. A console repeats its report for 8.
const NAMED_SECONDS: u32 = 20;
/// Beyond so many records, the oldest go into the checkpoint early. It names at most as many IDs.
const MOST_RECORDS: usize = 300_000;
/// Sets that both have some of the latest seconds don't compare them, since
/// records are still on their way.
const UNSETTLED_SECONDS: u32 = 2;
/// A set whose clock is put forward by more than this has been out of touch.
const LONGEST_LAG: Duration = Duration::from_secs(5);
/// An answer takes no further second once it has so many records.
const RECORDS_IN_AN_ANSWER: usize = 20_000;

/// A copy of a count, which can be merged with any other copy of the same.
#[derive(Debug, Default)]
pub(super) struct Lineage {
    clock: Duration,
    /// How far other clocks have put it forward since time last passed here.
    gained: Duration,
    /// The second since which it has kept up with the other sets' clocks.
    in_touch_since: u32,
    checkpoint: Checkpoint,
    seconds: BTreeMap<u32, Second>,
    /// How often each ID is in `seconds` and the checkpoint.
    copies: HashMap<FinishedId, u32>,
    /// Whether another copy is known to have downloads.
    is_used_elsewhere: bool,
    places: HashSet<Arc<Place>>,
    sums: Sums,
    /// The records that [`Self::take_unsaved`] has yet to give, unless it must give everything.
    unsaved: Option<Vec<Record>>,
}

/// What one copy tells another, or its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(super) struct News {
    #[n(0)]
    clock: Duration,
    #[n(1)]
    horizon: u32,
    #[n(2)]
    checkpoint: Option<Checkpoint>,
    #[n(3)]
    records: Vec<Record>,
    /// Asks for whatever the sender lacks.
    #[n(4)]
    digest: Option<Digest>,
    /// Whether any copy is known to have downloads.
    #[n(5)]
    is_in_use: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
struct Checkpoint {
    /// It stands for the records from before this second.
    #[n(0)]
    horizon: u32,
    #[n(1)]
    sums: Sums,
    /// Some of their IDs, each with its second, in the order in which they were added.
    #[n(2)]
    named: Vec<(u32, FinishedId)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
struct Digest {
    /// The downloads in the checkpoint.
    #[n(0)]
    downloads: u64,
    #[n(1)]
    checksums: BTreeMap<u32, u64>,
}

/// The records of one second.
#[derive(Debug, Default)]
struct Second {
    /// By their IDs and repeats.
    records: BTreeMap<(FinishedId, u8), Record>,
    checksum: u64,
}

impl Lineage {
    /// What its downloads add up to.
    pub fn sums(&self) -> &Sums {
        &self.sums
    }

    /// Lets time pass, and adds the records that are then old to the checkpoint.
    pub fn advance(&mut self, elapsed: Duration) {
        // What it has heard meanwhile covers some of the same time. Counted again, that would add up among the edges.
        let unheard = elapsed.saturating_sub(std::mem::take(&mut self.gained));
        self.clock = self.clock.saturating_add(unheard);
        let old = self.second().saturating_sub(KEPT_SECONDS);
        if old >= self.in_touch_since {
            self.move_horizon(old - old % STEP_SECONDS);
        }
    }

    /// Adds a record that this edge has made, and sets its time.
    pub fn insert_new(&mut self, record: &mut Record) {
        if record.repeats == 0 && self.has_another_download_as(record.id) {
            record.id = FinishedId(rand::random());
        }
        record.second = self.second().max(self.checkpoint.horizon);
        self.insert(record.clone());
    }

    /// A console that fetches a small title twice can make the same report twice. Each download has one first try,
    /// so another is a new download, unless it has only been overtaken by its own repeat.
    fn has_another_download_as(&self, id: FinishedId) -> bool {
        let tries = self.seconds.values().flat_map(|it| it.records.range((id, 0)..=(id, u8::MAX)));
        self.has(id) && tries.map(|((_, repeats), _)| *repeats).min().unwrap_or(0) == 0
    }

    /// Whether any copy is known to have downloads.
    pub fn is_in_use(&self) -> bool {
        self.is_used_elsewhere || self.sums.downloads > 0
    }

    /// Whether it has counted this download lately.
    pub fn has(&self, id: FinishedId) -> bool {
        self.copies.contains_key(&id)
    }

    /// Tells another set of some records.
    pub fn offer(&self, records: Vec<Record>) -> News {
        let (horizon, is_in_use) = (self.checkpoint.horizon, self.is_in_use());
        News { clock: self.clock, horizon, records, is_in_use, ..News::default() }
    }

    /// Asks another set for what this one lacks.
    pub fn question(&self) -> News {
        let checksums = self.seconds.iter().map(|(second, it)| (*second, it.checksum)).collect();
        let digest = Digest { downloads: self.checkpoint.sums.downloads, checksums };
        News { digest: Some(digest), ..self.offer(Vec::new()) }
    }

    /// Takes in an offer or a question, and returns the answer.
    pub fn answer(&mut self, mut update: News) -> News {
        let (digest, their_horizon) = (update.digest.take(), update.horizon);
        self.merge(update);
        let mut answer = self.offer(Vec::new());
        let Some(Digest { downloads, checksums }) = digest else { return answer };
        if self.checkpoint.rank() > (downloads, their_horizon) {
            answer.checkpoint = Some(self.checkpoint.clone());
        }
        let settled = self.second().saturating_sub(UNSETTLED_SECONDS);
        for (second, own) in &self.seconds {
            let is_wanted = answer.checkpoint.is_some() || *second >= their_horizon;
            let differs = checksums
                .get(second)
                .is_none_or(|theirs| *theirs != own.checksum && *second < settled);
            if is_wanted && differs && answer.records.len() < RECORDS_IN_AN_ANSWER {
                answer.records.extend(own.records.values().cloned());
            }
        }
        answer
    }

    /// Takes in an answer, or what was saved.
    pub fn merge(&mut self, update: News) {
        self.is_used_elsewhere |= update.is_in_use;
        let lag = update.clock.saturating_sub(self.clock);
        self.clock += lag;
        self.gained = self.gained.saturating_add(lag);
        if lag > LONGEST_LAG {
            self.in_touch_since = self.second();
        }
        if let Some(theirs) = update.checkpoint.filter(|it| it.rank() > self.checkpoint.rank()) {
            self.adopt(theirs);
        }
        update.records.into_iter().for_each(|record| self.insert(record));
        self.shed();
    }

    /// What has changed since the last call. One that [is whole](News::is_whole) replaces all before it.
    pub fn take_unsaved(&mut self) -> Option<News> {
        match self.unsaved.replace(Vec::new()) {
            Some(records) if records.is_empty() => None,
            Some(records) => Some(self.offer(records)),
            None => {
                let records =
                    self.seconds.values().flat_map(|it| it.records.values()).cloned().collect();
                let checkpoint = Some(self.checkpoint.clone());
                Some(News { checkpoint, ..self.offer(records) })
            }
        }
    }

    pub fn needs_saving_whole(&self) -> bool {
        self.unsaved.is_none()
    }

    /// Has the next call of [`Self::take_unsaved`] give everything.
    pub fn forget_saved(&mut self) {
        self.unsaved = None;
    }

    /// Whether it has this record, and knows of no other report of that download.
    pub fn has_only(&self, record: &Record) -> bool {
        record.second >= self.checkpoint.horizon && self.copies.get(&record.id) == Some(&1)
    }

    fn second(&self) -> u32 {
        second_of(self.clock)
    }

    fn insert(&mut self, mut record: Record) {
        if record.second < self.checkpoint.horizon {
            return;
        }
        let second = self.seconds.entry(record.second).or_default();
        let key = (record.id, record.repeats);
        if second.records.contains_key(&key) {
            return;
        }
        match self.places.get(&record.place) {
            Some(place) => record.place = place.clone(),
            None => _ = self.places.insert(record.place.clone()),
        }
        let copies = self.copies.entry(record.id).or_default();
        *copies += 1;
        if *copies == 1 {
            self.sums.add(&record);
        }
        second.checksum =
            second.checksum.wrapping_add(record.id.0.rotate_left(record.repeats.into()));
        self.unsaved.iter_mut().for_each(|unsaved| unsaved.push(record.clone()));
        second.records.insert(key, record);
    }

    /// Keeps to the limit on records. It frees a quarter of them at a time, since each move is saved in full.
    pub fn shed(&mut self) {
        let mut records: usize = self.seconds.values().map(|it| it.records.len()).sum();
        if records <= MOST_RECORDS {
            return;
        }
        let last_to_go = self.seconds.iter().find(|(_, second)| {
            records -= second.records.len();
            records <= MOST_RECORDS / 4 * 3
        });
        let (last_to_go, _) = last_to_go.expect("no record is left after the last second");
        self.move_horizon(last_to_go.saturating_add(1));
    }

    /// Adds the records from before `horizon` to the checkpoint, if there are any.
    fn move_horizon(&mut self, horizon: u32) {
        if self.seconds.range(..horizon).next().is_none() {
            return;
        }
        let kept = self.seconds.split_off(&horizon);
        let old = std::mem::replace(&mut self.seconds, kept);
        let checkpoint = &mut self.checkpoint;
        let mut summed = HashSet::<_>::from_iter(checkpoint.named.iter().map(|(_, id)| *id));
        for record in old.into_values().flat_map(|second| second.records.into_values()) {
            if summed.insert(record.id) {
                checkpoint.sums.add(&record);
                // An edge whose clock was behind may have made it a moment ago.
                let is_overdue = record.second.saturating_add(STEP_SECONDS) < horizon;
                checkpoint
                    .named
                    .push((if is_overdue { horizon } else { record.second }, record.id));
            } else {
                self.copies.entry(record.id).and_modify(|copies| *copies -= 1);
            }
        }
        let mut excess = checkpoint.named.len().saturating_sub(MOST_RECORDS);
        checkpoint.named.retain(|(second, id)| {
            let is_old = excess > 0 || second.saturating_add(NAMED_SECONDS) < horizon;
            match self.copies.entry(*id) {
                Entry::Occupied(copies) if is_old && *copies.get() == 1 => {
                    copies.remove();
                    excess = excess.saturating_sub(1);
                    false
                }
                _ => true,
            }
        });
        checkpoint.horizon = horizon;
        self.copies.shrink_to_fit();
        self.places.retain(|place| Arc::strong_count(place) > 1);
        self.forget_saved();
    }

    fn adopt(&mut self, checkpoint: Checkpoint) {
        let seconds = std::mem::take(&mut self.seconds);
        self.copies = checkpoint.named.iter().map(|(_, id)| (*id, 1)).collect();
        self.sums = checkpoint.sums.clone();
        self.checkpoint = checkpoint;
        self.forget_saved();
        seconds
            .into_values()
            .flat_map(|it| it.records.into_values())
            .for_each(|record| self.insert(record));
    }
}

impl News {
    /// Whether it has a checkpoint.
    pub fn is_whole(&self) -> bool {
        self.checkpoint.is_some()
    }

    /// Whether its sender is sure to pass on the records of an `offer`. An old one may not reach every edge in time.
    pub fn keeps(&self, offer: &Self) -> bool {
        let first_kept = self.horizon.max(second_of(self.clock).saturating_sub(STEP_SECONDS));
        offer.records.iter().all(|record| record.second >= first_kept)
    }
}

impl Checkpoint {
    /// Downloads come first, so that an edge with a new disk can't replace the fleet's sums with its own.
    fn rank(&self) -> (u64, u32) {
        (self.sums.downloads, self.horizon)
    }
}

fn second_of(clock: Duration) -> u32 {
    clock.as_secs().try_into().unwrap_or(u32::MAX)
}
