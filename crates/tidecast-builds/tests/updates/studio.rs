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
    /// The builds of which the fleet knows whether they are versions of any that is asked for.
    pub versions: HashMap<&'static str, bool>,
    /// The products that older builds have been given.
    pub given: HashMap<&'static str, &'static str>,
    /// Edges of 0.6 know nothing of that.
    pub has_old_edges: bool,
}

impl Studio {
    /// Each tree gets patches from `depth` earlier ones, and one back.
    pub fn publish(trees: &[&Tree], depth: usize) -> Self {
        Self::with_preload(trees, depth, None)
    }

    /// The same, but the build with this number is encrypted.
    pub fn with_preload(trees: &[&Tree], depth: usize, preload: Option<usize>) -> Self {
        let names = Vec::from_iter((0..trees.len()).map(|number| format!("v{number}")));
        let named = names.iter().zip(trees).map(|(name, tree)| (&**name, "game", *tree));
        Self::new(&Vec::from_iter(named), depth, preload)
    }

    /// Each has a name and a product. They are patched from each other and declared kin, whatever their products.
    pub fn with_products(trees: &[(&str, &str, &Tree)], depth: usize) -> Self {
        Self::new(trees, depth, None)
    }

    /// As version 0.6 published them when it guessed their bases.
    pub fn of_0_6(trees: &[(&str, &Tree)], depth: usize) -> Self {
        let mut studio = Self::declaring(trees, depth);
        studio.indexes.iter_mut().for_each(|index| index.kin = None);
        studio
    }

    /// As 0.6 published them `--from` so many earlier ones.
    pub fn declaring(trees: &[(&str, &Tree)], depth: usize) -> Self {
        let trees = Vec::from_iter(trees.iter().map(|(name, tree)| (*name, "none", *tree)));
        let mut studio = Self::with_products(&trees, depth);
        studio.indexes.iter_mut().for_each(|index| index.product = None);
        studio
    }

    fn new(trees: &[(&str, &str, &Tree)], depth: usize, preload: Option<usize>) -> Self {
        let (mut studio, spool) = (Self::default(), TempDir::new().unwrap());
        let name = |number: usize| trees[number].0.parse::<Name>().unwrap();
        let mut builds = Vec::new();
        for (number, (_, product, tree)) in trees.iter().enumerate() {
            let path = spool.path().join(number.to_string());
            tree.write_to(&mut Folder::lock(&path).unwrap());
            builds.push(Build::scan(&path, OutwardLinks::Refuse, QUIET).unwrap());
            let make = if preload == Some(number) { Release::encrypted } else { Release::new };
            let (own, product) = (name(number), product.parse().unwrap());
            let mut release = make((&own, &product), &builds[number], spool.path(), QUIET).unwrap();
            for earlier in (0..number).rev().take(depth) {
                let index = &studio.indexes[earlier];
                release.declare_version_of(index.build, Some(index));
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
