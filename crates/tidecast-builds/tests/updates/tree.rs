//! Folders as plain values, to compare with what is on a disk.

use std::collections::BTreeMap;
use std::fmt;

use rand::prelude::*;
use tidecast_builds::internals::{Change, Disk, Stat};

use crate::player::RECORD;

pub const MIB: usize = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tree(pub BTreeMap<String, Node>);

#[derive(Clone, PartialEq)]
pub enum Node {
    Folder(u16),
    File(u16, Vec<u8>),
    Link(String),
}

/// Bytes that don't compress.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

impl Tree {
    /// Files of noise that depends on their names.
    pub fn of(files: &[(&str, usize)]) -> Self {
        files.iter().fold(Self::default(), |tree, (path, length)| {
            let seed = u64::from_le_bytes(
                *blake3::hash(path.as_bytes()).as_bytes().first_chunk().unwrap(),
            );
            tree.file(path, noise(seed, *length))
        })
    }

    pub fn file(self, path: &str, bytes: impl Into<Vec<u8>>) -> Self {
        self.with(path, Node::File(0o644, bytes.into()))
    }

    /// Puts `node` in place of whatever is there, with the folders that it needs.
    pub fn with(mut self, path: &str, node: Node) -> Self {
        if let Some((parent, _)) = path.rsplit_once('/')
            && !matches!(self.0.get(parent), Some(Node::Folder(_)))
        {
            self = self.with(parent, Node::Folder(0o755));
        }
        self = self.without(path);
        self.0.insert(path.into(), node);
        self
    }

    pub fn without(mut self, path: &str) -> Self {
        let inside = format!("{path}/");
        self.0.retain(|other, _| other != path && !other.starts_with(&inside));
        self
    }

    pub fn edit(mut self, path: &str, edit: impl FnOnce(&mut Vec<u8>)) -> Self {
        let Some(Node::File(_, bytes)) = self.0.get_mut(path) else { panic!("no file {path}") };
        edit(bytes);
        self
    }

    pub fn bytes(&self, path: &str) -> &[u8] {
        let Node::File(_, bytes) = &self.0[path] else { panic!("no file {path}") };
        bytes
    }

    /// The next build, with a few changes of every kind.
    pub fn evolve(mut self, random: &mut StdRng) -> Self {
        for _ in 0..8 {
            let files = self.0.iter().filter(|(_, node)| matches!(node, Node::File(..)));
            let file = files.map(|(path, _)| path.clone()).choose(random).unwrap();
            let other = *["a", "a/b", "a/b/c", "d", "d/é", "f"].choose(random).unwrap();
            let bytes = self.bytes(&file).to_vec();
            let at = random.random_range(0..=bytes.len());
            let fresh = noise(random.random(), random.random_range(0..30_000));
            self = match random.random_range(0..10) {
                0 | 1 => self.edit(&file, |bytes| drop(bytes.splice(at..at, fresh))),
                2 => self.edit(&file, |bytes| {
                    bytes[at..].iter_mut().zip(fresh).for_each(|(a, b)| *a = b)
                }),
                3 => self.edit(&file, |bytes| bytes.rotate_left(at)),
                4 => self.edit(&file, |bytes| bytes.truncate(at.max(bytes.len() * 3 / 4))),
                5 => self.with(&file, Node::File(*[0o755, 0o444].choose(random).unwrap(), bytes)),
                6 if !file.ends_with(".pak") => self.without(&file).file(other, bytes),
                7 => self.with(other, Node::Link(format!("to-{}", at % 3))),
                8 => self.with(other, Node::Folder(0o750)),
                _ => self.file(other, fresh),
            };
        }
        self
    }

    pub fn write_to(&self, disk: &mut dyn Disk) {
        for (path, node) in &self.0 {
            let changes = match node {
                Node::Folder(_) if disk.stat(path).unwrap().is_some() => vec![],
                Node::Folder(mode) => vec![Change::MakeFolder, Change::SetMode(*mode)],
                Node::File(mode, bytes) => vec![Change::Write(0, bytes), Change::SetMode(*mode)],
                Node::Link(target) => vec![Change::Link(target)],
            };
            changes.into_iter().for_each(|change| disk.change(path, change).unwrap());
        }
    }

    /// It leaves out the record, and the work folder if that has nothing else.
    pub fn read_from(disk: &mut dyn Disk) -> Self {
        let (mut tree, mut paths) = (Self::default(), disk.list("").unwrap());
        let has_only_record = disk.list(".tidecast").unwrap() == ["installed"];
        paths.retain(|path| path != ".tidecast" || !has_only_record);
        while let Some(path) = paths.pop() {
            if path == RECORD {
                continue;
            }
            let node = match disk.stat(&path).unwrap().unwrap() {
                Stat::Folder(mode) => {
                    paths.extend(disk.list(&path).unwrap().iter().map(|it| format!("{path}/{it}")));
                    Node::Folder(mode)
                }
                Stat::File(file) => {
                    let mut bytes = vec![0; file.size as usize];
                    disk.read(&path, 0, &mut bytes).unwrap();
                    Node::File(file.mode, bytes)
                }
                Stat::Link(target) => Node::Link(target),
                Stat::Special => panic!("{path} is special"),
            };
            tree.0.insert(path, node);
        }
        tree
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(mode) => write!(f, "folder {mode:o}"),
            Self::File(mode, bytes) => {
                write!(f, "file {mode:o} {} {:.8}", bytes.len(), blake3::hash(bytes).to_hex())
            }
            Self::Link(target) => write!(f, "link to {target}"),
        }
    }
}
