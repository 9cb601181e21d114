//! Finds what has rotted in an export, so that publishing a build again can mend it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidecast_builds::Part;
use tidecast_wire::code::HashList;
use tidecast_wire::ids::Name;
use tidecast_wire::mirror::{self, CHUNK_BYTES, HASHES};

use super::Export;
use super::access::Access;
use super::bundle::Bundle;
use super::public::{remove, sync};

impl Bundle {
    /// It reads them all.
    pub fn damaged_parts(&self) -> Vec<Part> {
        let parts = self.parts().into_iter();
        parts.filter(|(part, file)| !has_bytes_of(part, [file])).map(|(part, _)| part).collect()
    }

    /// Moves the files of parts that were `made` again into the place of the `damaged` ones.
    pub fn mend(&self, damaged: &[Part], made: &[(Part, PathBuf)]) -> Result<()> {
        for part in damaged {
            let (_, new) = made.iter().find(|(it, _)| it.object == part.object).with_context(|| {
                format!(
                    "{} is damaged, and these options make other patches. Give those of the first publish",
                    self.file(part).display()
                )
            })?;
            let (path, file) = (self.file(part), File::open(new)?);
            let folder = path.parent().expect("it is in the bundle");
            Access::of(folder)?.give_owner(&file);
            file.sync_all().and_then(|()| fs::rename(new, &path)).and_then(|()| sync(folder))?;
        }
        Ok(())
    }
}

impl Export {
    /// Removes the public copies of a build's parts that are wrong. Call it in a step, which then adds them again.
    pub fn remove_damaged_copies(&self, build: &Name) -> Result<()> {
        for (part, _) in self.bundle(build)?.parts() {
            let folder = self.public().join(mirror::part_folder(&part.owner, part.object));
            let chunks =
                (0..part.length.div_ceil(CHUNK_BYTES)).map(|it| folder.join(it.to_string()));
            let layout = mirror::layout(part.object, part.length)?;
            let has_hashes = fs::read(folder.join(HASHES))
                .is_ok_and(|bytes| HashList::prove(&layout, bytes.as_chunks().0.into()).is_ok());
            if !has_hashes || !has_bytes_of(&part, chunks) {
                remove(&folder)?;
            }
        }
        Ok(())
    }
}

fn has_bytes_of(part: &Part, files: impl IntoIterator<Item: AsRef<Path>>) -> bool {
    let mut hasher = blake3::Hasher::new();
    let read: io::Result<()> =
        files.into_iter().try_for_each(|it| hasher.update_reader(File::open(it)?).map(drop));
    read.is_ok() && hasher.finalize() == part.object.0
}
