//! Makes an export's public tree what its catalogue says.
//!
//! It takes down first, so that no other trouble holds a withdrawal up. It then adds parts, and only then the branch
//! files that lead to them. Each file and each part's folder gets its name when it is whole and durable.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tidecast_builds::{Index, Part};
use tidecast_trust::MirrorSigner;
use tidecast_wire::code::{Coding, HashList};
use tidecast_wire::ids::Name;
use tidecast_wire::mirror::{
    self, BranchFile, CHUNK_BYTES, HASHES, MARKER, MARKER_PATH, NAMES, NameMark, TITLES,
};
use tidecast_wire::proof::{Node, block_hash, lone_block_hash};

use super::access::Access;
use super::catalogue::{Catalogue, Entry, Release};
use super::clearing::{clear_names, clear_titles, paths_of};
use super::{Export, last_step};
use crate::branches::AS_LISTED;

/// Where a file or a folder is made. Like all else in the tree, it only ever has what players may have.
const UNFINISHED: &str = ".unfinished";

/// What players may have of one build.
enum Showing {
    Nothing,
    /// They have known of it.
    Withdrawal,
    /// Its preview and its encrypted parts.
    Preload,
    Everything,
}

/// What a name stands for.
#[derive(Clone, Copy)]
enum Target<'a> {
    Withdrawal,
    Preview(&'a Name),
    Index(&'a Name),
}

struct Tree<'a> {
    root: PathBuf,
    catalogue: &'a Catalogue,
    signer: &'a MirrorSigner,
}

pub fn update(export: &Export, catalogue: &Catalogue, signer: &MirrorSigner) -> Result<()> {
    let tree = Tree { root: export.public(), catalogue, signer };
    if !tree.root.exists() {
        fs::create_dir(&tree.root)?;
        Access::of(&export.private())?.give_owner_at(&tree.root)?;
    }
    let access = Access::of(&tree.root)?;
    [NAMES, TITLES].iter().try_for_each(|it| access.create_folder(&tree.root.join(it)))?;
    let names = names(catalogue);
    let (mut indexes, mut first_error) = (BTreeMap::new(), tree.take_down(&names));
    let last_step = last_step::text(export, catalogue)?;
    first_error = first_error.and(tree.write(last_step::PATH, last_step.as_bytes()));
    tree.write_marker(MARKER_PATH)?;
    for build in &catalogue.builds {
        match tree.add_parts(export, build).with_context(|| format!("can't export {}", build.name))
        {
            Ok(index) => indexes.extend(index.map(|index| (&build.name, index))),
            // The other builds' branch files must not expire for this.
            Err(error) => first_error = first_error.and(Err(error)),
        }
    }
    for (name, target) in &names {
        let index = match *target {
            Target::Withdrawal => None,
            Target::Preview(build) => indexes.get(build).map(Index::preview),
            Target::Index(build) => indexes.get(build).cloned(),
        };
        index.map_or(Ok(()), |index| tree.write_name(name, Some(index.encode())))?;
    }
    sync(&tree.root.join(NAMES))?;
    sync(&tree.root)?;
    first_error
}

/// Fails if a later catalogue has changed the tree. This one would undo that, and perhaps a withdrawal.
pub fn check_not_ahead(export: &Export, catalogue: &Catalogue) -> Result<()> {
    let (names, folder) = (names(catalogue), export.public().join(NAMES));
    let mut last_signed = 0;
    let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    for path in files {
        let read = fs::read(&path).ok().and_then(|bytes| BranchFile::read(&bytes, &[]).ok());
        let Some(later) = read.filter(|file| file.signed > catalogue.signed) else { continue };
        last_signed = last_signed.max(later.signed);
        let implied = match names.get(&later.name) {
            None => None,
            Some(Target::Withdrawal) => Some(None),
            Some(Target::Preview(build)) => {
                Some(Some(export.bundle(build)?.index.preview().encode()))
            }
            Some(Target::Index(build)) => Some(Some(export.bundle(build)?.index.encode())),
        };
        ensure!(
            implied == Some(later.index),
            "{} has changed since the private folder was saved. Restore a newer one. \
             Or delete that file, and repeat the lost commands before the tree is served",
            path.display()
        );
    }
    last_step::check_none_is_lost(export, catalogue, last_signed)
}

fn showing(build: &Entry) -> Showing {
    let is_released = build.release == Release::Done;
    match () {
        () if !is_released && !build.is_preload => Showing::Nothing,
        () if build.is_withdrawn => Showing::Withdrawal,
        () if is_released => Showing::Everything,
        () => Showing::Preload,
    }
}

fn names(catalogue: &Catalogue) -> BTreeMap<Name, Target<'_>> {
    fn index(build: &Entry) -> Option<Target<'_>> {
        match showing(build) {
            Showing::Nothing | Showing::Preload => None,
            Showing::Withdrawal => Some(Target::Withdrawal),
            Showing::Everything => Some(Target::Index(&build.name)),
        }
    }
    fn preview(build: &Entry) -> Option<Target<'_>> {
        let target =
            if build.is_withdrawn { Target::Withdrawal } else { Target::Preview(&build.name) };
        build.is_preload.then_some(target)
    }
    let builds = catalogue.builds.iter().map(|build| (&build.name, Some(build), Some(build)));
    let branches = catalogue.branches.iter().map(|(name, branch)| {
        let current = branch.current(AS_LISTED).and_then(|build| catalogue.build(build));
        (name, current, branch.next.as_ref().and_then(|next| catalogue.build(&next.build)))
    });
    let mut names = BTreeMap::new();
    for (name, current, coming) in builds.chain(branches) {
        names.extend(current.and_then(index).map(|target| (name.clone(), target)));
        names.extend(name.preview().zip(coming.and_then(preview)));
    }
    names
}

impl Tree<'_> {
    fn take_down(&self, names: &BTreeMap<Name, Target>) -> Result<()> {
        let has_parts = |it: &&Entry| matches!(showing(it), Showing::Preload | Showing::Everything);
        let owners = self.catalogue.builds.iter().filter(has_parts).map(|build| &build.name);
        // On a full disk, only this makes room for the files that follow.
        let builds = self.catalogue.builds.iter().map(|build| &build.name);
        let cleared = clear_titles(&self.root.join(TITLES), owners, builds)
            .and(clear_names(&self.root.join(NAMES), names.keys()));
        let withdrawn = names.iter().filter(|(_, it)| matches!(it, Target::Withdrawal));
        withdrawn.map(|(name, _)| self.write_name(name, None)).fold(cleared, Result::and)
    }

    /// Adds those of a bundle's parts that players may have, and returns its index if they have any.
    fn add_parts(&self, export: &Export, build: &Entry) -> Result<Option<Index>> {
        let is_released = build.release == Release::Done;
        let is_public = |part: &Part| match showing(build) {
            Showing::Preload if part.owner == build.name => part.key.is_some(),
            // A patch back serves the older build, but it tells of this one.
            _ => is_released && self.catalogue.build(&part.owner).is_some_and(Entry::is_out),
        };
        let bundle = match (showing(build), export.bundle(&build.name)) {
            (Showing::Nothing, _) | (Showing::Withdrawal, Err(_)) => return Ok(None),
            (_, bundle) => bundle?,
        };
        ensure!(*bundle.name() == build.name, "its bundle is that of {}", bundle.name());
        for (part, file) in bundle.parts().iter().filter(|(part, _)| is_public(part)) {
            self.add_part(part, file).with_context(|| format!("can't copy {}", file.display()))?;
        }
        if !build.is_withdrawn {
            self.write_marker(&mirror::build_marker_path(&build.name))?;
        }
        Ok(Some(bundle.index))
    }

    fn add_part(&self, part: &Part, source: &Path) -> Result<()> {
        let layout = mirror::layout(part.object, part.length)?;
        let folder = self.root.join(mirror::part_folder(&part.owner, part.object));
        let length_of = |chunk: u64| CHUNK_BYTES.min(part.length - chunk * CHUNK_BYTES);
        let chunks = 0..part.length.div_ceil(CHUNK_BYTES);
        let has =
            |name: &str, length| folder.join(name).metadata().is_ok_and(|it| it.len() == length);
        if has(HASHES, 32 * HashList::len_of(&layout) as u64)
            && chunks.clone().all(|chunk| has(&chunk.to_string(), length_of(chunk)))
        {
            return Ok(());
        }
        let (source, unfinished) = (File::open(source)?, self.unfinished()?);
        let access = Access::of(&self.root.join(TITLES))?;
        access.create_folder(&unfinished)?;
        let write_durably = |name: &str, bytes: &[u8]| {
            let mut file = access.create_file(&unfinished.join(name))?;
            file.write_all(bytes).and_then(|()| file.sync_all())
        };
        let span_length = Coding::new(&layout).span_len(0);
        let copy = |bytes: &mut Vec<u8>, chunk: u64| -> Result<Vec<Node>> {
            bytes.resize(length_of(chunk) as usize, 0);
            source.read_exact_at(bytes, chunk * CHUNK_BYTES)?;
            write_durably(&chunk.to_string(), bytes)?;
            if HashList::len_of(&layout) == 0 {
                ensure!(lone_block_hash(bytes) == part.object, "it is damaged");
                return Ok(Vec::new());
            }
            let offsets = (chunk * CHUNK_BYTES..).step_by(span_length);
            Ok(offsets
                .zip(bytes.chunks(span_length))
                .map(|(at, span)| block_hash(at, span))
                .collect())
        };
        let nodes: Result<Vec<_>> = chunks.into_par_iter().map_init(Vec::new, copy).collect();
        let hashes = HashList::prove(&layout, nodes?.concat()).context("it is damaged")?;
        write_durably(HASHES, hashes.nodes().as_flattened())?;
        sync(&unfinished)?;
        let owner = folder.parent().expect("it is in its build's folder");
        access.create_folder(owner)?;
        remove(&folder)?;
        fs::rename(unfinished, &folder)?;
        Ok(sync(owner).and_then(|()| sync(&self.root.join(TITLES)))?)
    }

    fn write_name(&self, name: &Name, index: Option<Vec<u8>>) -> Result<()> {
        let (signed, expires) = (self.catalogue.signed, self.catalogue.expires);
        let marks = |names: Vec<&Name>| {
            Vec::from_iter(names.into_iter().map(NameMark::of).take(BranchFile::MAX_BRANCHES))
        };
        let branches = marks(self.catalogue.branches_with(name));
        let peers = marks(self.catalogue.peers_of(name));
        let file = BranchFile { name: name.clone(), signed, expires, index, branches, peers };
        let bytes = self.signer.sign(&file);
        paths_of(name).try_for_each(|path| self.write(&path, &bytes))
    }

    fn write_marker(&self, path: &str) -> Result<()> {
        let is_there = fs::read(self.root.join(path)).is_ok_and(|bytes| bytes == MARKER);
        if is_there { Ok(()) } else { self.write(path, MARKER) }
    }

    fn write(&self, path: &str, bytes: &[u8]) -> Result<()> {
        let (unfinished, path) = (self.unfinished()?, self.root.join(path));
        let replace = || {
            let access = Access::of(path.parent().expect("it is in the tree"))?;
            let mut file = access.create_file(&unfinished)?;
            file.write_all(bytes)?;
            file.set_modified(self.time_for(&path))?;
            file.sync_all().and_then(|()| fs::rename(&unfinished, &path))
        };
        replace().with_context(|| format!("can't write {}", path.display()))
    }

    /// Two versions of a file mostly have one length. rsync and nginx then tell them apart by the second of this
    /// time, and `aws s3 sync` by whether it is later than the last upload.
    fn time_for(&self, path: &Path) -> SystemTime {
        let at = |second| SystemTime::UNIX_EPOCH + Duration::from_secs(second);
        let next_second = path.metadata().map_or(0, |last| last.mtime().max(0) as u64 + 1);
        SystemTime::now().max(at(self.catalogue.signed.max(next_second)))
    }

    /// That path, with nothing there.
    fn unfinished(&self) -> io::Result<PathBuf> {
        let path = self.root.join(UNFINISHED);
        remove(&path).map(|()| path)
    }
}

/// Removes a file or a folder, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Ok(found) if found.is_dir() => fs::remove_dir_all(path),
        _ => fs::remove_file(path),
    }
}

pub fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
