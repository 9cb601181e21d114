//! A file that is updated where it is. No fleet takes part.

use std::cell::Cell;
use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use rustix::fs::{XattrFlags, fsetxattr, setxattr};
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};
use tempfile::TempDir;
use tidecast_builds::InPlaceSink;
use tidecast_console::{FileSink, Layout, ProvenBlock, Sink, SinkError, index_mark};
use tidecast_wire::proof::{lone_block_hash, prove_all};

const BLOCK: usize = 1 << 14;
const OLD: &[u8] = &[1; 4 * BLOCK];
const NEW: &[u8] = &[2; 4 * BLOCK - 9];

fn installed() -> (TempDir, PathBuf) {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("game");
    fs::write(&path, OLD).unwrap();
    (folder, path)
}

fn title(bytes: &[u8]) -> (Layout, Vec<ProvenBlock>) {
    let layout = Layout::new(lone_block_hash(bytes), bytes.len() as u64, 14).unwrap();
    (layout, prove_all(&layout, bytes).unwrap())
}

fn hand_over(sink: &mut dyn Sink, bytes: &[u8], count: usize) -> Result<(), SinkError> {
    let (layout, blocks) = title(bytes);
    sink.open(&layout)?;
    let mut blocks = blocks.iter().take(count);
    blocks.try_for_each(|block| sink.write(layout.block_range(block.index()).start, block))
}

fn download(sink: &mut dyn Sink, bytes: &[u8]) -> Result<(), SinkError> {
    hand_over(sink, bytes, usize::MAX)?;
    assert!(sink.confirm()?);
    sink.finish()
}

#[test]
fn an_indexer_that_keeps_setting_attributes_fails_no_download() {
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (path, marks) = (folder.path().join("game"), Cell::new(0u8));
    let mark = || {
        // A file's times move in steps of up to 10 ms.
        std::thread::sleep(Duration::from_millis(30));
        let files = [path.clone(), path.with_extension("partial")];
        let value = [marks.replace(marks.get() + 1)];
        let set = |file| setxattr(file, "user.indexer", &value, XattrFlags::empty()).is_ok();
        assert!(files.map(set).contains(&true));
    };
    for (is_in_place, bytes) in [(false, OLD), (false, OLD), (true, NEW)] {
        let mut sink: Box<dyn Sink> = match is_in_place {
            true => Box::new(InPlaceSink::new(&path).unwrap()),
            false => Box::new(FileSink::new(&path).unwrap()),
        };
        // The second finds the file finished.
        let is_finished = fs::read(&path).is_ok_and(|found| found == bytes);
        hand_over(&mut *sink, bytes, if is_finished { 0 } else { usize::MAX }).unwrap();
        mark();
        assert!(sink.confirm().unwrap());
        mark();
        sink.finish().unwrap();
        assert!(fs::read(&path).unwrap() == bytes);
    }
}

/// A known issue. Only a lease can show that no mapping has changed the bytes, and a reader prevents that.
#[test]
#[should_panic(expected = "the indexer failed it")]
fn an_indexer_that_holds_the_file_open_fails_no_download() {
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut sink = FileSink::new(folder.path().join("game")).unwrap();
    hand_over(&mut sink, NEW, usize::MAX).unwrap();
    let held = File::open(folder.path().join("game.partial")).unwrap();
    assert!(sink.confirm().unwrap());
    // A file's times move in steps of up to 10 ms.
    std::thread::sleep(Duration::from_millis(30));
    fsetxattr(&held, "user.indexer", b"seen", XattrFlags::empty()).unwrap();
    sink.finish().expect("the indexer failed it");
}

#[test]
fn an_index_replaces_no_file_but_may_be_a_new_one() {
    let (folder, path) = installed();
    let mut index = index_mark::MAGIC.to_vec();
    index.resize(index_mark::LENGTH_UNIT as usize, 0);
    let in_place = download(&mut InPlaceSink::new(&path).unwrap(), &index);
    let by_a_copy = download(&mut FileSink::new(&path).unwrap(), &index);
    for refusal in [in_place, by_a_copy] {
        assert!(refusal.unwrap_err().to_string().contains("is a build"));
    }
    assert!(fs::read(&path).unwrap() == OLD && fs::read_dir(&folder).unwrap().count() == 1);
    download(&mut FileSink::new(folder.path().join("new")).unwrap(), &index).unwrap();
    download(&mut FileSink::new(&path).unwrap(), &NEW[..index.len()]).unwrap();
}

#[test]
fn a_file_that_is_opened_linked_or_replaced_during_the_download_is_left_alone() {
    for cause in ["in use", "other names", "replaced"] {
        let (folder, path) = installed();
        let (mut sink, other) = (InPlaceSink::new(&path).unwrap(), folder.path().join("other"));
        hand_over(&mut sink, NEW, usize::MAX).unwrap();
        let _game = (cause == "in use").then(|| File::open(&path).unwrap());
        match cause {
            "other names" => fs::hard_link(&path, &other).unwrap(),
            "replaced" => fs::write(&other, OLD).and_then(|()| fs::rename(&other, &path)).unwrap(),
            _ => {}
        }
        let error = sink.confirm().unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
        assert!(sink.finish().is_err() && fs::read(&path).unwrap() == OLD);
    }
}

#[test]
fn a_download_in_place_and_one_by_a_copy_keep_each_other_out() {
    let (_folder, path) = installed();
    let first = InPlaceSink::new(&path).unwrap();
    assert_eq!(FileSink::new(&path).err().unwrap().kind(), ErrorKind::ResourceBusy);
    drop(first);
    let _first = FileSink::new(&path).unwrap();
    assert_eq!(InPlaceSink::new(&path).err().unwrap().kind(), ErrorKind::ResourceBusy);
}

#[test]
fn blocks_that_have_come_are_listed_offered_again_and_gone_at_the_end() {
    let (folder, path) = installed();
    hand_over(&mut InPlaceSink::new(&path).unwrap(), NEW, 2).unwrap();
    assert_eq!(tidecast_console::paused(&folder).unwrap()[0].path, path);
    download(&mut InPlaceSink::new(&path).unwrap(), OLD).unwrap();

    let (mut sink, mut found) = (InPlaceSink::new(&path).unwrap(), [0; BLOCK]);
    sink.open(&title(NEW).0).unwrap();
    assert!(sink.old_versions()[0].read_block(BLOCK as u64, &mut found) && found == NEW[..BLOCK]);
    download(&mut sink, NEW).unwrap();
    drop(sink);
    assert!(fs::read(&path).unwrap() == NEW && fs::read_dir(&folder).unwrap().count() == 1);

    hand_over(&mut InPlaceSink::new(&path).unwrap(), OLD, 2).unwrap();
    tidecast_console::discard(&path).unwrap();
    assert!(fs::read(&path).unwrap() == NEW && fs::read_dir(&folder).unwrap().count() == 1);
}

#[test]
fn an_atomic_update_changes_one_sector_or_nothing() {
    for (changes, is_atomic) in [([512, 1023], true), ([511, 512], false), ([0, BLOCK], false)] {
        let ((_folder, path), mut new) = (installed(), OLD.to_vec());
        changes.into_iter().for_each(|at| new[at] = 9);
        let outcome = download(&mut InPlaceSink::new(&path).unwrap().only_if_atomic(), &new);
        assert_eq!(outcome.is_ok(), is_atomic);
        assert!(fs::read(&path).unwrap() == if is_atomic { &new } else { OLD });
    }
}

fn with_one_byte_changed() -> Vec<u8> {
    [&[9], &OLD[1..]].concat()
}

fn as_a_plain_user(test: impl FnOnce() + Send) {
    let without_rights = || {
        let rights = capabilities(None).unwrap();
        set_capabilities(None, CapabilitySets { effective: CapabilitySet::empty(), ..rights })
            .unwrap();
        test();
    };
    std::thread::scope(|scope| drop(scope.spawn(without_rights)));
}

/// Linux tells only a file's owner whether anyone has it open.
#[test]
fn an_atomic_update_leaves_a_file_alone_unless_it_is_known_to_be_unused() {
    let (_folder, path) = installed();
    fs::set_permissions(&path, Permissions::from_mode(0o666)).unwrap();
    std::os::unix::fs::chown(&path, Some(1234), None).unwrap();
    as_a_plain_user(|| {
        let mut sink = InPlaceSink::new(&path).unwrap().only_if_atomic();
        assert!(download(&mut sink, &with_one_byte_changed()).is_err());
    });
    assert!(fs::read(&path).unwrap() == OLD);
}

#[test]
fn no_update_in_place_takes_a_programs_special_mode_away() {
    let (_folder, path) = installed();
    fs::set_permissions(&path, Permissions::from_mode(0o6755)).unwrap();
    let mode = || path.metadata().unwrap().permissions().mode() & 0o7777;
    as_a_plain_user(|| {
        let (sink, new) = (|| InPlaceSink::new(&path).unwrap(), with_one_byte_changed());
        assert!(download(&mut sink().only_if_atomic(), &new).is_err());
        assert!(fs::read(&path).unwrap() == OLD && mode() == 0o6755);
        download(&mut sink(), &new).unwrap();
        assert!(fs::read(&path).unwrap() == new && mode() == 0o6755);
    });
}

#[test]
fn an_atomic_update_spares_the_paused_download_of_another_version() {
    let (folder, path) = installed();
    hand_over(&mut InPlaceSink::new(&path).unwrap(), NEW, 2).unwrap();
    let waiting = || fs::read(folder.path().join("game.partial-new")).ok();
    let (before, mut other) = (waiting(), with_one_byte_changed());
    other[BLOCK] = 9;
    assert!(download(&mut InPlaceSink::new(&path).unwrap().only_if_atomic(), &other).is_err());
    assert!(before.is_some() && waiting() == before);
}

#[test]
fn a_folder_that_cannot_be_listed_takes_a_download_of_either_kind() {
    let (folder, path) = installed();
    let set_mode = |mode| fs::set_permissions(&folder, Permissions::from_mode(mode)).unwrap();
    set_mode(0o300);
    as_a_plain_user(|| {
        assert!(fs::read_dir(&folder).is_err());
        download(&mut InPlaceSink::new(&path).unwrap(), NEW).unwrap();
        assert!(fs::read(&path).unwrap() == NEW);
        download(&mut FileSink::new(&path).unwrap(), OLD).unwrap();
        assert!(fs::read(&path).unwrap() == OLD);
    });
    set_mode(0o700);
}
