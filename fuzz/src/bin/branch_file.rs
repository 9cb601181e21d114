//! A branch file passes its key only unchanged, and any name in one has a path that stays in its folder.

#![no_main]

use aws_lc_rs::signature::Ed25519KeyPair;
use tidecast_builds::Index;
use tidecast_fuzz::{Edit, edited};
use tidecast_wire::mirror::{self, BranchFile, MirrorKey, NameMark};

libfuzzer_sys::fuzz_target!(|input: (Vec<Edit<'_>>, &str, Option<Vec<u8>>)| {
    let (edits, name, index) = input;
    let key = Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap();
    let name = name.parse().unwrap_or_else(|_| "live".parse().unwrap());
    let branches = vec![NameMark::of(&name)];
    let peers = branches.clone();
    let file = BranchFile { name, signed: 1, expires: 2, index, branches, peers };
    let signed = file.sign(&key);
    let changed = edited(&signed, &edits);
    let checked = BranchFile::read(&changed, &[MirrorKey::of(&key)]);
    assert_eq!(checked.ok(), (changed == signed).then_some(file));
    // Under a pin, nothing has vouched for it.
    let Ok(BranchFile { name, index, .. }) = BranchFile::read(&changed, &[]) else { return };
    let own = mirror::file_name(&name);
    assert!(!own.starts_with('.') && !own.contains(['/', '\\', '?', '#', '%']) && own.len() < 256);
    if let Some(Ok(index)) = index.map(|bytes| Index::decode(&bytes)) {
        _ = mirror::layout(index.full.object, index.full.length);
    }
});
