//! One build's titles as plain files: its `index`, and each part under its hash. A bundle is as secret as its build.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidecast_builds::{Index, Part};
use tidecast_wire::ids::{Name, ObjectId};

/// The index's bytes, and then their hash.
const INDEX: &str = "index";
const HASH_BYTES: usize = 32;

pub struct Bundle {
    folder: PathBuf,
    pub index: Index,
}

impl Bundle {
    pub fn open(folder: &Path) -> Result<Self> {
        let read = || -> Result<Index> {
            let file = fs::read(folder.join(INDEX))?;
            let (index, hash) = file.split_at(file.len().saturating_sub(HASH_BYTES));
            ensure!(blake3::hash(index) == *hash, "its index is damaged");
            let decoded = Index::decode(index)?;
            ensure!(decoded.encode() == index, "a newer version of Tidecast made it");
            Ok(decoded)
        };
        let index =
            read().with_context(|| format!("can't read the bundle {}", folder.display()))?;
        Ok(Self { folder: folder.into(), index })
    }

    /// Makes a durable bundle in the new `folder`, and moves the parts' files there.
    pub fn create(folder: &Path, index: &Index, parts: &[(Part, PathBuf)]) -> Result<()> {
        fs::create_dir(folder)?;
        for (part, path) in parts {
            File::open(path)?.sync_all()?;
            fs::rename(path, file_of(folder, part.object))?;
        }
        let (path, bytes) = (folder.join(INDEX), index.encode());
        fs::write(&path, [&bytes[..], blake3::hash(&bytes).as_bytes()].concat())?;
        File::open(path)?.sync_all()?;
        Ok(File::open(folder)?.sync_all()?)
    }

    pub fn name(&self) -> &Name {
        &self.index.full.owner
    }

    pub fn is_preload(&self) -> bool {
        self.index.full.key.is_some()
    }

    /// The parts that were made with this build: its full title, the patches to it, and those back from it.
    pub fn parts(&self) -> Vec<(Part, PathBuf)> {
        let Index { build, full, patches, .. } = &self.index;
        // An index also lists earlier builds' patches, and one of those builds may have had the same files.
        let is_own = |part: &Part| part.owner == full.owner;
        let is_back = |from, part: &Part| from == *build && self.file(part).exists();
        let patches = patches.iter().filter(|it| is_own(&it.part) || is_back(it.from, &it.part));
        let parts = [full].into_iter().chain(patches.map(|patch| &patch.part));
        parts.map(|part| (part.clone(), self.file(part))).collect()
    }

    pub fn file(&self, part: &Part) -> PathBuf {
        file_of(&self.folder, part.object)
    }
}

fn file_of(folder: &Path, object: ObjectId) -> PathBuf {
    folder.join(object.to_string())
}
