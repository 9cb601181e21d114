//! A disk in memory that can lose power.
//!
//! A power cut keeps the unsynced changes of names up to some point, as a journalling file system
//! does. Of the unsynced changes to files it keeps any, and may tear a write.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::ops::Range;

use rand::prelude::*;
use tidecast_builds::Error;
use tidecast_builds::internals::{
    Change, Disk, FileStat, Marks, Proven, Room, Stat, Traces, Uncopyable, User,
};

use crate::tree::Node;

#[derive(Clone, Default)]
pub struct MemoryDisk {
    now: State,
    durable: State,
    renames: Vec<Rename>,
    edits: Vec<(usize, Edit)>,
    record: Vec<u8>,
    pub traces: Traces,
    pub has_no_holes: bool,
    /// It then says that it has too little room to unpack an update beside the old build, though it never fills.
    pub is_tight: bool,
    /// The room that it then says it has, if that is less.
    pub free: Option<u64>,
    /// A file's stamps then show only which it is.
    pub has_no_times: bool,
    /// If it has a change time, what that counts for each inode besides its edits: moves, and writes that keep their time.
    pub change_times: Option<BTreeMap<usize, u64>>,
    /// It then keeps each name's first spelling.
    pub ignores_case: bool,
    /// It then has no links, no `?` in a name, and no name `aux`.
    pub is_like_fat: bool,
    /// No name is then tried.
    pub takes_any_name: bool,
    /// A file then leaves the work folder only by a copy, or by a rename that replaces.
    pub moves_by_copy: bool,
    /// The inodes that a running game has open.
    pub in_use: BTreeSet<usize>,
    /// The inodes that have a name outside the folder too.
    pub linked: BTreeSet<usize>,
    /// Paths that can be neither moved nor read.
    pub stuck: BTreeSet<String>,
    /// An inode, and a byte of it that can't be read even once it has been written anew.
    pub worn: Option<(usize, u64)>,
}

#[derive(Clone, Default)]
struct State {
    names: BTreeMap<String, usize>,
    /// Each with the number of its changes.
    inodes: Vec<(Node, u64)>,
}

#[derive(Clone)]
struct Rename {
    from: Option<String>,
    to: Option<(String, usize)>,
}

#[derive(Clone)]
enum Edit {
    Write(usize, Vec<u8>),
    Resize(usize),
    Punch(Range<u64>),
    SetMode(u16),
}

impl MemoryDisk {
    pub fn cut_power(&mut self, random: &mut StdRng) {
        self.renames.truncate(random.random_range(0..=self.renames.len()));
        self.edits.retain_mut(|(_, edit)| {
            if let Edit::Write(_, bytes) = edit
                && random.random_bool(0.2)
            {
                bytes.truncate(random.random_range(0..=bytes.len()));
            }
            random.random()
        });
        self.sync().unwrap();
        self.now = self.durable.clone();
    }

    /// Makes one file durable, and so every change of a name.
    pub fn sync_file(&mut self, path: &str) {
        let inode = self.inode(path);
        let others = self.edits.extract_if(.., |edit| Some(edit.0) != inode).collect();
        self.sync().unwrap();
        self.edits = others;
    }

    /// Writes as through a mapping on tmpfs, which changes no time.
    pub fn write_unseen(&mut self, path: &str, offset: usize, bytes: &[u8]) {
        self.edit(path, Edit::Write(offset, bytes.into()));
        self.now.inodes[self.now.names[path]].1 -= 1;
    }

    pub fn note_change_time(&mut self, path: &str) {
        let inode = self.now.names[path];
        self.change_times.iter_mut().for_each(|times| *times.entry(inode).or_default() += 1);
    }

    pub fn inode(&self, path: &str) -> Option<usize> {
        self.now.names.get(&self.spell(path)).copied()
    }

    /// What a hard link or an open file leads to, whatever has become of its name.
    pub fn by_inode(&self, inode: usize) -> &Node {
        &self.now.inodes[inode].0
    }

    fn rename(&mut self, from: Option<&str>, to: Option<(&str, usize)>) {
        if let Some((parent, _)) = to.and_then(|(path, _)| path.rsplit_once('/')) {
            assert!(matches!(self.node(parent), Some(Node::Folder(_))), "{to:?} is in no folder");
        }
        let rename = Rename { from: from.map(Into::into), to: to.map(|it| (it.0.into(), it.1)) };
        self.now.rename(&rename);
        self.renames.push(rename);
    }

    fn create(&mut self, path: &str, node: Node) {
        assert_eq!(self.node(path), None, "{path} exists");
        self.now.inodes.push((node.clone(), 0));
        self.durable.inodes.push((node, 0));
        self.rename(None, Some((path, self.now.inodes.len() - 1)));
    }

    fn edit(&mut self, path: &str, edit: Edit) {
        if self.node(path).is_none() && matches!(edit, Edit::Write(..) | Edit::Resize(_)) {
            self.create(path, Node::File(0o644, Vec::new()));
        }
        let inode = self.now.names[path];
        self.now.edit(inode, &edit);
        self.edits.push((inode, edit));
    }

    /// The path as this disk spells it.
    fn spell(&self, path: &str) -> String {
        let mut known = self.now.names.keys().filter(|_| self.ignores_case);
        match (known.find(|it| it.eq_ignore_ascii_case(path)), path.rsplit_once('/')) {
            (Some(known), _) => known.clone(),
            (None, Some((parent, name))) => format!("{}/{name}", self.spell(parent)),
            (None, None) => path.into(),
        }
    }

    fn worn_byte(&self, path: &str) -> Option<u64> {
        self.worn.filter(|it| Some(it.0) == self.inode(path)).map(|it| it.1)
    }

    fn node(&self, path: &str) -> Option<&Node> {
        Some(&self.now.inodes[*self.now.names.get(path)?].0)
    }
}

fn covers(byte: Option<u64>, offset: u64, length: usize) -> bool {
    byte.is_some_and(|it| (offset..offset + length as u64).contains(&it))
}

impl State {
    fn rename(&mut self, rename: &Rename) {
        rename.from.iter().for_each(|from| _ = self.names.remove(from).unwrap());
        self.names.extend(rename.to.clone());
    }

    fn edit(&mut self, inode: usize, edit: &Edit) {
        self.inodes[inode].1 += 1;
        match (&mut self.inodes[inode].0, edit) {
            (Node::File(mode, _) | Node::Folder(mode), Edit::SetMode(new)) => *mode = *new,
            (Node::File(_, bytes), Edit::Resize(size)) => bytes.resize(*size, 0),
            (Node::File(_, bytes), Edit::Write(at, new)) => {
                bytes.resize(bytes.len().max(at + new.len()), 0);
                bytes[*at..][..new.len()].copy_from_slice(new);
            }
            (Node::File(_, bytes), Edit::Punch(range)) => {
                let [start, end] = [range.start, range.end].map(|at| bytes.len().min(at as usize));
                bytes[start..end].fill(0);
            }
            (node, _) => panic!("{node:?} can't take that change"),
        }
    }
}

impl Disk for MemoryDisk {
    fn stat(&mut self, path: &str) -> Result<Option<Stat>, Error> {
        Ok(self.now.names.get(&self.spell(path)).map(|inode| match &self.now.inodes[*inode] {
            (Node::Folder(mode), _) => Stat::Folder(*mode),
            (Node::Link(target), _) => Stat::Link(target.clone()),
            (Node::File(mode, bytes), changes) => {
                let blocks = bytes.chunks(4096).filter(|block| **block != [0; 4096][..block.len()]);
                let changes = if self.has_no_times { 0 } else { *changes };
                let changed =
                    *self.change_times.as_ref().and_then(|it| it.get(inode)).unwrap_or(&0);
                Stat::File(FileStat {
                    mode: *mode,
                    size: bytes.len() as u64,
                    allocated: blocks.count() as u64 * 4096,
                    is_shared: self.linked.contains(inode),
                    stamp: ((*inode as u64) << 32) + changes + changed,
                    written: changes,
                    marks: Marks {
                        inode: *inode as u64,
                        modified: changes as i64,
                        changed: changed as i64,
                    },
                })
            }
        }))
    }

    fn is_barred(&mut self, _: &str) -> bool {
        false
    }

    fn shares_blocks(&mut self, _: &str) -> bool {
        false
    }

    fn list(&mut self, path: &str) -> Result<Vec<String>, Error> {
        let path = self.spell(path);
        let split = self.now.names.keys().map(|it| it.rsplit_once('/').unwrap_or(("", it)));
        Ok(split.filter(|(parent, _)| *parent == path).map(|(_, name)| name.into()).collect())
    }

    fn read(&mut self, path: &str, offset: u64, buffer: &mut [u8]) -> Result<(), Error> {
        let path = &self.spell(path);
        let bytes = if let Some(Node::File(_, bytes)) = self.node(path) { &bytes[..] } else { &[] };
        let rest = bytes.get(offset as usize..).unwrap_or_default();
        let length = rest.len().min(buffer.len());
        buffer[..length].copy_from_slice(&rest[..length]);
        let cause = ErrorKind::UnexpectedEof.into();
        let short = Error::Disk { action: "read", path: path.into(), cause };
        let is_read = length == buffer.len() && !covers(self.worn_byte(path), offset, length);
        if is_read && !self.stuck.contains(path) { Ok(()) } else { Err(short) }
    }

    fn prove(&mut self, path: &str) -> Result<Option<Proven>, Error> {
        let Some(Node::File(_, bytes)) = self.node(&self.spell(path)).cloned() else {
            return Ok(None);
        };
        let worn = self.worn_byte(path);
        Ok(Some(Box::new(move |offset, buffer| {
            let found = bytes.get(offset as usize..offset as usize + buffer.len());
            found.map(|found| buffer.copy_from_slice(found)).is_some()
                && !covers(worn, offset, buffer.len())
        })))
    }

    fn adopt(&mut self, _: &str) {}

    fn change(&mut self, path: &str, change: Change) -> Result<(), Error> {
        let is_folder = |disk: &Self, path| matches!(disk.node(path), Some(Node::Folder(_)));
        let made = if let Change::MoveTo(to) = change { to } else { path };
        if self.is_like_fat
            && (made.contains('?') || made.ends_with("aux") || matches!(change, Change::Link(_)))
            || self.stuck.contains(path)
            || matches!(change, Change::MoveTo(to) if self.inode(path).is_none() || self.inode(to).is_some())
            || matches!(change, Change::MakeFolder | Change::Link(_)) && self.inode(path).is_some()
        {
            let cause = ErrorKind::InvalidInput.into();
            return Err(Error::Disk { action: "make", path: made.into(), cause });
        }
        if self.moves_by_copy
            && matches!(change, Change::MoveTo(to) if !to.starts_with(".tidecast/"))
        {
            if self.inode(path).is_some_and(|it| self.in_use.contains(&it)) {
                return Err(Error::InUse { path: made.into(), program: "the game".into() });
            } else if self.worn_byte(path).is_some() {
                let cause = Uncopyable::Unreadable.into();
                return Err(Error::Disk { action: "make", path: made.into(), cause });
            }
        }
        let path = &*self.spell(path);
        match change {
            Change::Write(at, bytes) => self.edit(path, Edit::Write(at as usize, bytes.into())),
            Change::Resize(size) => self.edit(path, Edit::Resize(size as usize)),
            Change::Punch(range) => {
                assert!(!self.has_no_holes);
                let is_worn = self.worn_byte(path).is_some_and(|it| range.contains(&it));
                assert!(!is_worn, "the next file would get the bad sector of {path}");
                self.edit(path, Edit::Punch(range));
            }
            Change::SetMode(mode) => self.edit(path, Edit::SetMode(mode)),
            Change::MakeFolder => self.create(path, Node::Folder(0o700)),
            Change::Link(target) => self.create(path, Node::Link(target.into())),
            Change::MoveTo(to) | Change::Replace(to) => {
                let to = &*self.spell(to);
                assert!(!is_folder(self, path) && !is_folder(self, to), "{path} to {to}");
                self.rename(Some(path), Some((to, self.now.names[path])));
                self.note_change_time(to);
            }
            Change::Remove | Change::RemoveIfEmpty => {
                assert_eq!(is_folder(self, path), matches!(change, Change::RemoveIfEmpty));
                if self.list(path)?.is_empty() {
                    self.rename(Some(path), None);
                }
            }
        }
        Ok(())
    }

    fn sync(&mut self) -> Result<(), Error> {
        self.renames.drain(..).for_each(|rename| self.durable.rename(&rename));
        self.edits.drain(..).for_each(|(inode, edit)| self.durable.edit(inode, &edit));
        Ok(())
    }

    fn room(&mut self) -> Result<Room, Error> {
        Ok(Room {
            free: if self.is_tight { self.free.unwrap_or(127 << 20) } else { 1 << 40 },
            cluster: 0,
            entries: None,
            can_punch: !self.has_no_holes,
            moves_by_copy: self.moves_by_copy,
            can_name_files: true,
            takes_any_name: self.takes_any_name,
        })
    }

    fn is_known_to_punch(&self) -> bool {
        !self.has_no_holes && !self.moves_by_copy
    }

    fn user_of(&mut self, files: &[&str]) -> Option<User> {
        let path =
            files.iter().find(|it| self.inode(it).is_some_and(|it| self.in_use.contains(&it)))?;
        Some(User { path: (*path).into(), program: "the game".into(), is_writing: false })
    }

    fn set_label(&mut self, _: &[u8]) {}

    fn traces(&mut self) -> Result<Traces, Error> {
        Ok(self.traces.clone())
    }

    fn record(&mut self) -> Result<Vec<u8>, Error> {
        Ok(self.record.clone())
    }

    fn set_record(&mut self, record: &[u8]) -> Result<(), Error> {
        (self.record, self.traces) = (record.into(), Traces::default());
        Ok(())
    }
}
