//! No accepted manifest leads out of its folder, and an accepted table reads only the old build.

#![no_main]

use tidecast_builds::internals::{Copy, Draft, Extent, Kind, Manifest, Recipe, Table, compress};
use tidecast_builds::{Index, Product};
use tidecast_fuzz::{Edit, edited};

/// Few names, so that paths and links often meet.
const NAMES: [&str; 8] = ["a", "b", "c", "A", "é", "..", ".", ""];

#[derive(Debug, arbitrary::Arbitrary)]
enum Entry {
    Folder,
    File(u16),
    Link(Vec<u8>),
}

#[derive(Debug, arbitrary::Arbitrary)]
struct Input<'a> {
    entries: Vec<(Vec<u8>, Entry)>,
    edits: Vec<Edit<'a>>,
    old_size: u16,
    literals: u16,
    copies: Vec<(u8, u16, u8)>,
    table_edits: Vec<Edit<'a>>,
    index: &'a [u8],
}

libfuzzer_sys::fuzz_target!(|input: Input<'_>| {
    let mut title = [b"\x89tidecast build\r\n\x1a\0\x01", input.index].concat();
    title.resize(Index::MAX_BYTES as usize, 0);
    let _never_panics = Product::stated_in(&title);
    if let Ok(index) = Index::decode(&title) {
        index.patches.iter().for_each(|patch| drop(patch.part.name()));
        // Edges and consoles must agree on it.
        assert_eq!(Product::stated_in(&title), index.product);
    }

    let Some(valid) = manifest(&input.entries) else { return };
    let Ok(manifest) = Manifest::decode(&edited(&valid.encode(), &input.edits)) else { return };
    assert_eq!(Manifest::decode(&manifest.encode()).unwrap().id(), manifest.id());
    manifest.entries().for_each(|entry| follow(&manifest, entry.path));

    let frames = compress(&vec![7; input.literals.into()], &[], 1);
    let copies = Vec::from_iter(input.copies.iter().map(|&(after, start, len)| Copy {
        after_literals: after.into(),
        from: Extent::new(start.into(), len.into()),
    }));
    let (pieces, context) = (Vec::from([0..1]), Vec::from_iter(copies.first().map(|it| it.from)));
    let mut recipes = Vec::new();
    Recipe { pieces, copies, context, packed_len: frames.len() as u32 }.append_to(&mut recipes);
    let recipes = compress(&edited(&recipes, &input.table_edits), &[], 1);
    let old_size = input.old_size.into();
    let Ok(table) = Table::decode(&recipes, 0..frames.len() as u64, old_size, &manifest) else {
        return;
    };
    for frame in table.frames() {
        let packed = &frames[frame.at.start as usize..frame.at.end as usize];
        let read_old = |at, bytes: &mut [u8]| assert!(at + bytes.len() as u64 <= old_size);
        let _ = frame.recipe.follow(packed, &manifest, &mut Default::default(), read_old);
    }
});

/// Has those of the entries that the rules allow.
fn manifest(entries: &[(Vec<u8>, Entry)]) -> Option<Manifest> {
    let spell = |path: &[u8]| Vec::from_iter(path.iter().map(|n| NAMES[*n as usize % 8])).join("/");
    let mut draft = Draft::default();
    for (path, entry) in entries {
        let (path, mode) = (spell(path), 0o755);
        let _ = match entry {
            Entry::Folder => draft.push(&path, Kind::Folder { mode }, &[]),
            &Entry::File(size) => {
                draft.push(&path, Kind::File { mode, size: size.into() }, &[[0; 16]])
            }
            Entry::Link(target) => draft.push(&path, Kind::Link { target: &spell(target) }, &[]),
        };
    }
    draft.finish().ok()
}

/// Walks a path as the kernel would, through up to 40 links.
fn follow(manifest: &Manifest, path: &str) {
    let (mut at, mut rest, mut links) = (Vec::new(), Vec::from_iter(path.rsplit('/')), 0);
    while let Some(name) = rest.pop().filter(|_| links <= 40) {
        match name {
            "" | "." => {}
            ".." => assert!(at.pop().is_some(), "{path} leads out"),
            name => at.push(name),
        }
        if let Some(Kind::Link { target }) = manifest.find(&at.join("/")).map(|entry| entry.kind) {
            assert!(!target.starts_with('/'), "{path} leads out");
            at.pop();
            rest.extend(target.rsplit('/'));
            links += 1;
        }
    }
}
