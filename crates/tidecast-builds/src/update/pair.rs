//! The builds on either side of a step, and which of their entries share a place on the disk.

use std::collections::{HashMap, HashSet};

use crate::disk::Disk;
use crate::error::Result;
use crate::manifest::{Entry, Manifest, folded, name_of, parent};

/// Entries share a place if they have the same path, or if the target only *respells* it, as from
/// `Data` to `data`, and the disk takes both for one. The old spelling then stays on the disk.
pub struct Pair<'a> {
    pub base: &'a Manifest,
    pub target: &'a Manifest,
    /// Each spelling of a respelled path, with the other.
    respelled: HashMap<&'a str, &'a str>,
}

impl<'a> Pair<'a> {
    pub fn on(disk: &mut dyn Disk, base: &'a Manifest, target: &'a Manifest) -> Result<Self> {
        let dropped = base.entries().filter(|old| target.find(old.path).is_none());
        let dropped: HashMap<_, _> = dropped.map(|old| (folded(old.path), old.number)).collect();
        let mut pair = Self { base, target, respelled: HashMap::new() };
        if dropped.is_empty() {
            return Ok(pair);
        }
        let mut listings = HashMap::new();
        for new in target.entries().map(|new| new.path) {
            let Some(old) = dropped.get(&folded(new)).map(|it| base.entry(*it).path) else {
                continue;
            };
            let mut is_there = |path| matches!(disk.stat(path), Ok(Some(_)));
            if pair.other_spelling(parent(old)) != parent(new) || !is_there(old) || !is_there(new) {
                continue;
            }
            if !listings.contains_key(parent(new)) {
                listings.insert(parent(new), HashSet::<String>::from_iter(disk.list(parent(new))?));
            }
            let names = [old, new].map(name_of);
            if names[0] == names[1] || !names.iter().all(|it| listings[parent(new)].contains(*it)) {
                pair.respelled.extend([(old, new), (new, old)]);
            }
        }
        Ok(pair)
    }

    /// What the base has in the place of this path.
    pub fn old_at(&self, path: &str) -> Option<Entry<'a>> {
        self.base.find(path).or_else(|| self.base.find(self.respelled.get(path)?))
    }

    /// What the target has in the place of this path.
    pub fn new_at(&self, path: &str) -> Option<Entry<'a>> {
        self.target.find(path).or_else(|| self.target.find(self.respelled.get(path)?))
    }

    fn other_spelling(&self, path: &'a str) -> &'a str {
        self.respelled.get(path).unwrap_or(&path)
    }
}
