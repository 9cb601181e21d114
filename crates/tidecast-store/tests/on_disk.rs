//! Copies on disk, with no fleet: import, reading, rot and files that change.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tidecast_wire::studio::CopyId;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;
use tidecast_net::Network;
use tidecast_store::{Error, OpenFile, ReadError, SourceFile, Store, import};
use tidecast_trust::{EdgeConfig, EdgeSpec, FleetDir, FleetSpec};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::code::HashList;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::layout::{Layout, LayoutError, MAX_OBJECT_BYTES};

const BLOCK_LOG2: u8 = 14;
const BLOCK: usize = 1 << BLOCK_LOG2;

struct Disk {
    dir: TempDir,
    config: EdgeConfig,
}

impl Disk {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let edge = EdgeSpec {
            console_address: ([127, 0, 0, 1], 1).into(),
            peer_address: ([127, 0, 0, 1], 2).into(),
            metrics_listen: None,
            ipv6_address: None,
        };
        let provider = Provider {
            slowest_line_bps: 10_000_000,
            fastest_line_bps: 100_000_000,
            backbone_bps: 1_000_000_000,
            narrowest_link_bps: 1_000_000_000,
        };
        let spec = FleetSpec {
            edges: vec![edge],
            network: Network::Kernel { interface: None, ttl: 1 },
            provider,
        };
        let fleet = FleetDir::create(dir.path().join("fleet"), &spec).unwrap();
        let mut config = EdgeConfig::load(fleet.edge_config_path(EdgeId(0))).unwrap();
        config.shared_objects = Some(dir.path().join("objects"));
        Self { dir, config }
    }

    fn objects(&self) -> &Path {
        self.config.shared_objects.as_ref().unwrap()
    }

    fn copies(&self) -> Vec<PathBuf> {
        fs::read_dir(self.objects().join("v1")).unwrap().map(|e| e.unwrap().path()).collect()
    }

    fn import(&self, bytes: &[u8]) -> Layout {
        let read = |offset: u64, out: &mut [u8]| {
            out.copy_from_slice(&bytes[offset as usize..][..out.len()]);
            Ok(())
        };
        import(self.objects(), bytes.len() as u64, BLOCK_LOG2, &read).unwrap()
    }

    fn file(&self, name: &str) -> File {
        File::options().read(true).write(true).open(self.copies()[0].join(name)).unwrap()
    }

    fn store(&self) -> Store {
        Store::open(&self.config).unwrap()
    }
}

fn random(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes
}

#[test]
fn every_shape_of_tree_gives_the_blake3_hash_and_proves_every_block() {
    let disk = Disk::new();
    // Around one block, one group of 128 blocks, and odd numbers of groups.
    let blocks = [1, 2, 3, 5, 127, 128, 129, 256, 257, 384, 641];
    for length in blocks.into_iter().flat_map(|n| [n * BLOCK, (n - 1) * BLOCK + 1]) {
        let bytes = random(length);
        let layout = disk.import(&bytes);
        assert_eq!(layout.object().0, *blake3::hash(&bytes).as_bytes(), "{length} bytes");
        let object = disk.store().object(&CopyId::common(layout)).unwrap();
        let mut buffer = vec![0xff; 3 * BLOCK];
        for (index, expected) in (0..).zip(bytes.chunks(BLOCK)) {
            let block = object.read(index, buffer).unwrap();
            assert_eq!(block.data(), expected);
            buffer = block.into_buffer();
        }
        assert!(matches!(object.read(layout.blocks(), buffer), Err(ReadError::NoSuchBlock(_))));
    }
}

#[test]
fn a_flipped_bit_in_either_file_costs_exactly_one_block() {
    let disk = Disk::new();
    let layout = disk.import(&random(300 * BLOCK));
    let store = disk.store();
    let object = store.object(&CopyId::common(layout)).unwrap();
    // The last byte of a proof is in the node next to the root, on which half the object rests.
    for (name, offset) in [("data", 7 * BLOCK + 5), ("proofs", 21 * layout.proof_len() - 1)] {
        let (file, mut byte) = (disk.file(name), [0]);
        file.read_exact_at(&mut byte, offset as u64).unwrap();
        file.write_all_at(&[byte[0] ^ 4], offset as u64).unwrap();
    }
    let bad = |&block: &u32| object.read(block, Vec::new()).is_err();
    assert_eq!((0..layout.blocks()).filter(bad).collect::<Vec<_>>(), [7, 20]);
    assert_eq!(store.status().damaged_blocks, 2);
}

#[test]
fn the_hash_list_comes_from_the_proofs_despite_rot_in_one_of_them() {
    for length in [0, 9, 16 * BLOCK, 16 * BLOCK + 1, 37 * BLOCK, 64 * BLOCK, 100 * BLOCK - 1] {
        let (disk, bytes) = (Disk::new(), random(length));
        let layout = disk.import(&bytes);
        let read = || disk.store().object(&CopyId::common(layout)).unwrap().read_hashes().unwrap();
        assert_eq!(*read(), HashList::of(&layout, &bytes).unwrap(), "{length} bytes");
        disk.file("proofs").write_all_at(&vec![1; layout.proof_len()], 0).unwrap();
        assert_eq!(*read(), HashList::of(&layout, &bytes).unwrap(), "{length} bytes");
    }
}

#[test]
fn a_copy_cut_short_is_not_whole_after_a_restart() {
    let disk = Disk::new();
    let layout = disk.import(&random(9 * BLOCK));
    let object = disk.store().object(&CopyId::common(layout)).unwrap();
    disk.file("data").set_len(BLOCK as u64).unwrap();
    assert!(matches!(object.read(1, Vec::new()), Err(ReadError::Disk(1, _))));
    let store = disk.store();
    assert!(store.object(&CopyId::common(layout)).is_none());
    assert_eq!(store.status().partial_objects, 1);
}

#[test]
fn importing_twice_keeps_one_copy_and_a_failed_import_keeps_none() {
    let disk = Disk::new();
    let broken = |offset, _: &mut [u8]| match offset {
        0..3_000_000 => Ok(()),
        _ => Err(io::Error::other("the source broke")),
    };
    let error = import(disk.objects(), 8 << 20, BLOCK_LOG2, &broken).unwrap_err();
    assert!(error.to_string().contains("the source broke"), "{error}");
    assert!(disk.copies().is_empty());
    assert_eq!(disk.import(&random(BLOCK + 9)), disk.import(&random(BLOCK + 9)));
    assert_eq!(disk.copies().len(), 1);
}

#[test]
fn sizes_past_the_limits_are_refused() {
    let disk = Disk::new();
    let error = |length| import(disk.objects(), length, 18, &|_, _| Ok(())).unwrap_err();
    assert!(matches!(error(MAX_OBJECT_BYTES + 1), Error::Layout(LayoutError::TooLarge(_))));
}

#[test]
fn a_file_that_shrinks_or_grows_while_it_is_hashed_is_reported() {
    let disk = Disk::new();
    let path = disk.dir.path().join("patch");
    let changes: [fn(&File); 2] =
        [|file| file.set_len(10).unwrap(), |mut file| file.write_all(b"more").unwrap()];
    for change in changes {
        fs::write(&path, random(4 * BLOCK)).unwrap();
        let file = File::options().append(true).open(&path).unwrap();
        let hashed =
            SourceFile::hash(OpenFile::open(&path).unwrap(), BLOCK_LOG2, &|_| change(&file));
        assert!(matches!(hashed, Err(Error::Changed(_))), "{hashed:?}");
    }
}

#[test]
fn a_file_is_hashed_as_it_was_opened_or_not_at_all() {
    let disk = Disk::new();
    let path = disk.dir.path().join("patch");
    fs::write(&path, "whole").unwrap();
    let [grown, replaced] = [(); 2].map(|()| OpenFile::open(&path).unwrap());
    let mut writer = File::options().append(true).open(&path).unwrap();
    fs::remove_file(&path).and_then(|()| fs::write(&path, "ha")).unwrap();
    assert_eq!(SourceFile::hash(replaced, BLOCK_LOG2, &|_| {}).unwrap().layout().length(), 5);
    writer.write_all(b"more").unwrap();
    assert!(matches!(SourceFile::hash(grown, BLOCK_LOG2, &|_| {}), Err(Error::Changed(_))));
}

#[test]
fn open_files_do_not_grow_with_the_number_of_objects() {
    let disk = Disk::new();
    let layouts: Vec<_> = (1..=300).map(|length| disk.import(&random(length))).collect();
    let store = disk.store();
    for layout in layouts.iter().chain(&layouts) {
        let block = store.object(&CopyId::common(*layout)).unwrap().read(0, Vec::new()).unwrap();
        assert_eq!(block.data(), random(layout.length() as usize));
    }
    let open = fs::read_dir("/proc/self/fd").unwrap().flat_map(|fd| fd?.path().read_link());
    let open = open.filter(|path| path.starts_with(disk.objects())).count();
    assert!((1..=256).contains(&open), "{open} files are open");
}
