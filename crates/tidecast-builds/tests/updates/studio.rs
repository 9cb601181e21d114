//! Publishes trees, and keeps their titles in memory.

use std::collections::HashMap;
use std::fs;

use tempfile::TempDir;
use tidecast_builds::internals::Folder;
use tidecast_builds::{Build, Index, OutwardLinks, Release, Report};
use tidecast_console::Refusal;
use tidecast_wire::ids::Name;

use crate::tree::Tree;

pub const QUIET: Report = &|_, _, _| {};

#[derive(Default)]
pub struct Studio {
    pub titles: HashMap<Name, Vec<u8>>,
    pub indexes: Vec<Index>,
    pub trees: Vec<Tree>,
    /// The number of the index that a look-up gives. Other names are not released.
    pub answers: HashMap<Name, Result<usize, Refusal>>,
}

impl Studio {
    /// Each tree gets patches from `depth` earlier ones, and one back.
    pub fn publish(trees: &[&Tree], depth: usize) -> Self {
        Self::with_preload(trees, depth, None)
    }

    /// The same, but the build with this number is encrypted.
    pub fn with_preload(trees: &[&Tree], depth: usize, preload: Option<usize>) -> Self {
        let names = Vec::from_iter((0..trees.len()).map(|number| format!("v{number}")));
        let named = names.iter().map(String::as_str).zip(trees.iter().copied());
        Self::with_names(&Vec::from_iter(named), depth, preload)
    }

    /// As if `publish` had guessed the bases.
    pub fn with_names(trees: &[(&str, &Tree)], depth: usize, preload: Option<usize>) -> Self {
        Self::new(trees, depth, preload, false)
    }

    /// As if each was published `--from` so many earlier ones.
    pub fn declaring(trees: &[(&str, &Tree)], depth: usize) -> Self {
        Self::new(trees, depth, None, true)
    }

    fn new(trees: &[(&str, &Tree)], depth: usize, preload: Option<usize>, declares: bool) -> Self {
        let (mut studio, spool) = (Self::default(), TempDir::new().unwrap());
        let name = |number: usize| trees[number].0.parse::<Name>().unwrap();
        let mut builds = Vec::new();
        for (number, (_, tree)) in trees.iter().enumerate() {
            let path = spool.path().join(number.to_string());
            tree.write_to(&mut Folder::lock(&path).unwrap());
            builds.push(Build::scan(&path, OutwardLinks::Refuse, QUIET).unwrap());
            let make = if preload == Some(number) { Release::encrypted } else { Release::new };
            let mut release = make(&name(number), &builds[number], spool.path(), QUIET).unwrap();
            for earlier in (0..number).rev().take(depth) {
                let index = &studio.indexes[earlier];
                if declares {
                    release.declare_version_of(index.build, Some(index));
                }
                release.follow(index);
                release.patch_from(&builds[earlier]).unwrap();
                if earlier + 1 == number {
                    release.patch_back_to(&builds[earlier], &name(earlier)).unwrap();
                }
            }
            let parts = release.parts().iter();
            studio.titles.extend(parts.map(|(part, path)| (part.name(), fs::read(path).unwrap())));
            studio.indexes.push(Index::decode(&release.index().encode()).unwrap());
            studio.trees.push((*tree).clone());
        }
        studio
    }

    pub fn patch_bytes(&self, from: usize, to: usize) -> u64 {
        let [from_id, to_id] = [from, to].map(|number| self.indexes[number].build);
        let mut patches = self.indexes[from.max(to)].patches.iter();
        patches.find(|patch| (patch.from, patch.to) == (from_id, to_id)).unwrap().part.length
    }

    pub fn withdraw(&mut self, number: usize) {
        self.titles.retain(|name, _| name.whole() != format!("v{number}"));
    }
}
