//! Reads the folder that is to be published, and refuses one that is unfinished or has what players must not get.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tidecast_builds::{Build, Error, Listing, OutwardLinks, Report};
use tidecast_wire::ids::ObjectId;

use super::FolderOptions;
use crate::note;
use crate::output::counted;
use crate::source::{Source, writers};
use crate::stray_keys::{self, Owner, Searched};

const STILL_WRITTEN: &str = "a program is still writing it";
/// Where systems of version control keep their history, which may have passwords and removed files.
const VERSION_CONTROL: [&str; 12] = [
    ".git",
    ".hg",
    ".svn",
    ".bzr",
    ".jj",
    ".sl",
    ".pijul",
    "_darcs",
    ".fslckout",
    "_fossil_",
    ".plastic",
    "$tf",
];

impl FolderOptions {
    pub(super) fn scan(&self, folder: &Path, report: Report) -> Result<Build> {
        self.read(self.list(folder)?, report)
    }

    fn list(&self, folder: &Path) -> Result<Listing> {
        Ok(Listing::of(
            folder,
            if self.omit_version_control { is_version_control } else { |_| false },
        )?)
    }

    fn read(&self, listing: Listing, report: Report) -> Result<Build> {
        let links = if self.omit_outward_links { OutwardLinks::Omit } else { OutwardLinks::Refuse };
        match Build::read(listing, links, report) {
            Err(error @ Error::LinkLeadsOut { .. }) => {
                bail!("{error}. --omit-outward-links leaves such links out")
            }
            build => Ok(build?),
        }
    }

    pub(super) fn read_folder(
        &self,
        source: &Source,
        owner: Owner,
        report: Report,
    ) -> Result<(Build, Searched)> {
        let folder = source.folder().context("it is gone")?.canonicalize()?;
        let (keys, whose) = match owner {
            Owner::Fleet(fleet, _) => (fleet.open()?.path().canonicalize()?, "fleet"),
            Owner::Export(export) => (resolve(export)?, "export"),
        };
        ensure!(
            !keys.starts_with(&folder) && !folder.starts_with(&keys),
            "it overlaps the {whose}'s folder, whose private keys every player would get"
        );
        let listing = self.list(&folder)?;
        if !self.keep_version_control
            && let Some(path) = listing.paths().find(|it| it.split('/').any(is_version_control))
        {
            bail!(
                "it holds {path:?}, whose history and passwords every player would get. \
                 --omit-version-control leaves it out, and --keep-version-control publishes it"
            );
        }
        // A writer that comes later, or that is between two files now, changes what a second listing shows.
        if source.expect_hash.is_none() && !source.unchecked {
            ensure!(
                listing.files().next().is_some(),
                "it has no files. --unchecked publishes it all the same"
            );
            listing.check_finished().context("it may not be whole. --unchecked takes that risk")?;
            writers::check_files(listing.files())?;
        }
        let build = self.read(listing, report)?;
        if let [first, ..] = build.omitted() {
            let links = counted(build.omitted().len() as u64, "outward link");
            note!("Left out {links}, such as {first:?}");
        }
        let (hash, size) = (ObjectId(build.id().0), build.size());
        if let Some(expected) = source.expect_hash {
            ensure!(hash == expected, "it is the build {hash}, and {expected} was expected");
        }
        if let Some(expected) = source.expect_size {
            ensure!(size == expected, "it has {size} bytes, and {expected} were expected");
        }
        let searched = stray_keys::check_folder(owner, &build);
        if source.expect_hash.is_none() {
            build.listing().check_unchanged().context(STILL_WRITTEN)?;
        }
        Ok((build, searched?))
    }

    /// Fails unless the build is still what its folder holds. Patches have read earlier builds' bytes there too.
    pub(super) fn check_unchanged(&self, source: &Source, build: &Build) -> Result<()> {
        // With a hash to go by, its files' times don't matter.
        let has_same_bytes = || {
            let folder = source.folder().filter(|_| source.expect_hash.is_some());
            let again = folder.and_then(|folder| self.scan(folder, &|_, _, _| {}).ok());
            again.is_some_and(|again| again.id() == build.id())
        };
        match build.listing().check_unchanged() {
            Err(_) if has_same_bytes() => Ok(()),
            outcome => outcome.context(STILL_WRITTEN),
        }
    }
}

/// The canonical form of a path whose last folders may not exist yet.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let existing = path.ancestors().find(|it| it.exists()).expect("the root exists");
    Ok(existing.canonicalize()?.join(path.strip_prefix(existing).expect("it is an ancestor")))
}

fn is_version_control(name: &str) -> bool {
    VERSION_CONTROL.iter().any(|known| known.eq_ignore_ascii_case(name))
}
