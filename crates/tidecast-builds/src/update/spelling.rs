//! How the disk spells the builds' paths.
//!
//! A build may only *respell* a name, as from `Data` to `data`. A disk that ignores case takes both for
//! one place, and keeps the first. FUSE then caches each spelling as a file of its own, so only the one
//! that the disk lists is ever used.

use std::borrow::Cow;
use std::collections::HashMap;

use super::quick::Glance;
use crate::disk::{Disk, Stat, Walk};
use crate::error::Result;
use crate::manifest::{Entry, Manifest, folded, join, name_of, parent};

#[derive(Default)]
pub struct Spelling {
    /// Each path of a build that the disk spells otherwise, with that spelling.
    on_disk: HashMap<String, String>,
    in_builds: HashMap<String, Vec<String>>,
}

impl Spelling {
    pub fn learn(&mut self, disk: &mut dyn Disk, glance: &Glance, build: &Manifest) -> Result<()> {
        let (mut is_listed, mut strays) = (vec![false; build.entries().len()], HashMap::new());
        let mut walk = Walk::default();
        for entry in [None].into_iter().chain(glance.entries(build).map(Some)) {
            if let Some(entry) = entry {
                let may_differ = !strays.is_empty() && !is_listed[entry.number];
                let alike: Option<&String> =
                    may_differ.then(|| strays.get(&folded(entry.path))).flatten();
                let spelled = match alike {
                    Some(alike) if disk.stat(&self.of(entry.path))?.is_some() => alike.into(),
                    _ => self.of(entry.path),
                };
                if spelled != entry.path {
                    self.in_builds.entry(spelled.to_string()).or_default().push(entry.path.into());
                    self.on_disk.insert(entry.path.into(), spelled.into_owned());
                }
                if !entry.kind.is_folder()
                    || !glance.is_active(entry.path)
                    || !matches!(walk.stat(disk, entry)?, Some(Stat::Folder(_)))
                {
                    continue;
                }
            }
            let folder = entry.map_or("", |entry| entry.path);
            let spelled = self.of(folder);
            for name in disk.list(&spelled)? {
                let path = join(folder, &name);
                match build.find(&path) {
                    Some(entry) => is_listed[entry.number] = true,
                    None => drop(strays.insert(folded(&path), join(&spelled, &name))),
                }
            }
        }
        Ok(())
    }

    /// The *place* of a path. Two paths lead to one file just if their places are equal.
    pub fn of<'p>(&self, path: &'p str) -> Cow<'p, str> {
        match self.on_disk.get(path) {
            Some(spelled) => spelled.clone().into(),
            None if self.on_disk.is_empty() || !path.contains('/') => path.into(),
            None => join(&self.of(parent(path)), name_of(path)).into(),
        }
    }

    /// What `build` has in a place.
    pub fn entry_at<'b>(&self, build: &'b Manifest, place: &str) -> Option<Entry<'b>> {
        let mut others = self.in_builds.get(place).into_iter().flatten();
        build.find(place).or_else(|| others.find_map(|path| build.find(path)))
    }
}
