//! The fleet's finished downloads, as one edge has them.
//!
//! They are nearly always in one [`Lineage`], which an edge with a new disk takes from the others. But edges that all
//! have new disks begin another, since they can't tell that any went before. When an old disk returns, the set has
//! both, and adds them up.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use minicbor::{Decode, Encode};

use super::lineage::{Lineage, News};
use super::record::Record;
use super::sums::Sums;

/// A set of finished downloads that can be merged with any other.
#[derive(Debug)]
pub struct FinishedSet {
    /// By their random names. New records go to the last, and one with no download stays only while it is alone.
    lineages: BTreeMap<u64, Lineage>,
}

/// What one set tells another, or its disk.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Update {
    #[n(0)]
    lineages: BTreeMap<u64, News>,
}

impl Default for FinishedSet {
    fn default() -> Self {
        Self { lineages: [(rand::random(), Lineage::default())].into() }
    }
}

impl FinishedSet {
    /// What its downloads add up to.
    pub fn sums(&self) -> Cow<'_, Sums> {
        let mut all = self.lineages.values().map(Lineage::sums);
        let mut sums = Cow::Borrowed(all.next().expect("a set has a lineage"));
        all.for_each(|more| sums.to_mut().add_all(more));
        sums
    }

    /// Lets time pass, after which only the sums of old records are kept.
    pub fn advance(&mut self, elapsed: Duration) {
        self.lineages.values_mut().for_each(|lineage| lineage.advance(elapsed));
    }

    /// Adds records that this edge has made, and sets their time.
    pub fn insert_new(&mut self, records: &mut [Record]) {
        for record in records {
            let name = self.lineage_of(record);
            self.lineages.entry(name).or_default().insert_new(record);
        }
        self.lineages.values_mut().for_each(Lineage::shed);
    }

    /// Tells another set of some of its records.
    pub fn offer(&self, records: Vec<Record>) -> Update {
        let mut sorted = BTreeMap::<_, Vec<_>>::new();
        records.into_iter().for_each(|it| sorted.entry(self.lineage_of(&it)).or_default().push(it));
        self.update(|name, lineage| lineage.offer(sorted.remove(&name).unwrap_or_default()))
    }

    /// Asks another set for what this one lacks.
    pub fn question(&self) -> Update {
        self.update(|_, lineage| lineage.question())
    }

    /// Takes in an offer or a question, and returns the answer. That names any lineage which the other lacks, so
    /// that its next question can ask for it.
    pub fn answer(&mut self, update: Update) -> Update {
        let mut answer = self.offer(Vec::new());
        for (name, news) in update.lineages {
            answer.lineages.insert(name, self.lineages.entry(name).or_default().answer(news));
        }
        self.drop_empty_lineages();
        answer
    }

    /// Takes in an answer, or what was saved.
    pub fn merge(&mut self, update: Update) {
        for (name, news) in update.lineages {
            self.lineages.entry(name).or_default().merge(news);
        }
        self.drop_empty_lineages();
    }

    /// What has changed since the last call. One that [is whole](Update::is_whole) replaces all before it.
    pub fn take_unsaved(&mut self) -> Option<Update> {
        if self.lineages.values().any(Lineage::needs_saving_whole) {
            self.forget_saved();
        }
        let unsaved =
            self.lineages.iter_mut().filter_map(|(name, it)| Some((*name, it.take_unsaved()?)));
        Some(Update { lineages: unsaved.collect() }).filter(|it| !it.lineages.is_empty())
    }

    /// Has the next call of [`Self::take_unsaved`] give everything.
    pub fn forget_saved(&mut self) {
        self.lineages.values_mut().for_each(Lineage::forget_saved);
    }

    /// Whether it has this record, and knows of no other report of that download.
    pub(super) fn has_only(&self, record: &Record) -> bool {
        self.lineages[&self.lineage_of(record)].has_only(record)
    }

    /// The one that has a download already, or else the last.
    fn lineage_of(&self, record: &Record) -> u64 {
        let holder = self.lineages.iter().find(|(_, lineage)| lineage.has(record.id));
        *holder.or(self.lineages.last_key_value()).expect("a set has a lineage").0
    }

    fn update(&self, mut news: impl FnMut(u64, &Lineage) -> News) -> Update {
        Update {
            lineages: self.lineages.iter().map(|(name, it)| (*name, news(*name, it))).collect(),
        }
    }

    fn drop_empty_lineages(&mut self) {
        let has_any_in_use = self.lineages.values().any(Lineage::is_in_use);
        let last = self.lineages.last_key_value().map(|(name, _)| *name);
        self.lineages.retain(|name, lineage| match has_any_in_use {
            true => lineage.is_in_use(),
            false => Some(*name) == last,
        });
    }
}

impl Update {
    /// Whether it has all of a set.
    pub fn is_whole(&self) -> bool {
        self.lineages.values().any(News::is_whole)
    }

    /// Whether the set that gave this answer is sure to pass on the records of the `offer`.
    pub fn keeps(&self, offer: &Self) -> bool {
        let keeps = |(name, offer)| self.lineages.get(name).is_some_and(|it| it.keeps(offer));
        offer.lineages.iter().all(keeps)
    }

    /// Its bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        minicbor::to_vec(self).expect("a vector takes any value")
    }

    /// Reads those.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, minicbor::decode::Error> {
        minicbor::decode(bytes)
    }
}
