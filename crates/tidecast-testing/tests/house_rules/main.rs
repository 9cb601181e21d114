//! Rules for the whole repository: how its modules depend on each other, and that its docs lead somewhere.

mod docs;
mod imports;

use std::fs;
use std::path::{Path, PathBuf};

const LONGEST_FILE: usize = 600;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

/// The files of one kind in a folder and below it.
fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let of_entry = |path: PathBuf| match path.is_dir() {
        true => files(&path, extension),
        false => Vec::from_iter(path.extension().is_some_and(|e| e == extension).then_some(path)),
    };
    entries(folder).flat_map(of_entry).collect()
}

#[test]
fn no_source_file_is_too_long() {
    let mut sources = files(&root().join("crates"), "rs");
    assert!(sources.len() > 100, "found only {} files", sources.len());
    sources.retain(|path| fs::read_to_string(path).unwrap().lines().count() > LONGEST_FILE);
    assert_eq!(sources, Vec::<PathBuf>::new());
}
