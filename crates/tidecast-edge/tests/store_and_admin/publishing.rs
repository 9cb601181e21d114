use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::thread;
use tidecast_wire::studio::CopyId;

use tidecast_edge::admin::{Client, Error, Progress, PublishOptions, Stage};
use tidecast_sender::plan;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::{Layout, MAX_OBJECT_BYTES};

use crate::harness::{TestFleet, eventually, id, name, random};

#[test]
fn a_file_reaches_every_edge_and_its_name_keeps_its_bytes() {
    let fleet = TestFleet::start(5);
    let bytes = random(5_000_001, 1);
    let options = PublishOptions { channels: Some(4), release_at: Some(2_000_000_000) };
    let published =
        fleet.client.publish(&fleet.file(&bytes), name("patch"), options, &mut |_| {}).unwrap();
    assert_eq!(published.title.object, blake3::hash(&bytes).to_string());
    assert!(published.title.held_by.len() >= 3 && published.title.channels <= 4);
    assert!(!published.repeated);
    eventually("all hold it", || fleet.client.list().unwrap()[0].held_by.len() == 5);
    (0..5).for_each(|edge| assert!(fleet.stored_bytes(edge) == bytes));

    let again = fleet.publish("patch", &bytes).unwrap();
    assert!(again.repeated);
    assert_eq!(again.title.release_at, options.release_at);
    for other in [random(bytes.len(), 2), random(10, 2)] {
        assert!(matches!(fleet.publish("patch", &other), Err(Error::NameTaken { .. })));
    }
    assert_eq!(fleet.copies(0).len(), 1);
}

#[test]
fn what_is_not_an_object_is_refused_with_its_cause() {
    let fleet = TestFleet::start(1);
    let error = |path: &std::path::Path, channels| {
        let options = PublishOptions { channels, release_at: None };
        fleet.client.publish(path, name("x"), options, &mut |_| {}).unwrap_err().to_string()
    };
    assert!(error(&fleet.file(b"x"), Some(0)).contains("one channel"));
    assert!(error(fleet.scratch.path(), None).contains("not a regular file"));
    assert!(error(&fleet.scratch.path().join("absent"), None).contains("absent"));
    let huge = fleet.file(b"");
    File::create(&huge).unwrap().set_len(MAX_OBJECT_BYTES + 1).unwrap();
    assert!(error(&huge, None).contains("the limit is"));
    assert!(matches!(fleet.client.withdraw(name("x")), Err(Error::Refused(_))));
    assert_eq!(fleet.publish("x", b"x").unwrap().title.held_by, [id(0)]);
}

#[test]
fn a_publish_goes_through_the_leaders_death() {
    let mut fleet = TestFleet::start(3);
    let leader = fleet.full_status().leader.unwrap();
    fleet.stop(leader.0.into());
    let published = fleet.publish("patch", &random(3_000_000, 3)).unwrap();
    assert_eq!(published.title.held_by.len(), 2);
    assert!(!published.title.held_by.contains(&leader));
}

#[test]
fn an_upload_goes_on_elsewhere_when_its_edge_dies() {
    let mut fleet = TestFleet::start(3);
    let (client, bytes) = (Client::new(&fleet.folder).unwrap(), random(40_000_000, 8));
    let (path, mut stopped) = (fleet.file(&bytes), None);
    let mut stop_the_best = |progress: Progress| {
        if progress.stage == Stage::Storing && progress.done_bytes > 0 && stopped.is_none() {
            // Peers only ever trail the edge that takes the upload.
            let written = |&edge: &usize| {
                let data =
                    fleet.copies(edge).pop().and_then(|copy| fs::read(copy.join("data")).ok());
                data.and_then(|data| data.iter().rposition(|&byte| byte != 0))
            };
            let edge = (0..3).max_by_key(written).unwrap();
            // An edge's runtime can't be stopped from within the client's.
            thread::scope(|scope| _ = scope.spawn(|| fleet.stop(edge)));
            stopped = Some(edge);
        }
    };
    client.publish(&path, name("patch"), Default::default(), &mut stop_the_best).unwrap();
    let survivors = (0..3).filter(|&edge| edge != stopped.unwrap());
    survivors.for_each(|edge| eventually("it has the bytes", || fleet.stored_bytes(edge) == bytes));
}

#[test]
fn a_file_that_changes_publishes_nothing_and_leaves_no_litter() {
    let fleet = TestFleet::start(3);
    let path = fleet.file(&random(4_000_000, 4));
    let file = File::options().write(true).open(&path).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    let mut change = |progress: Progress| {
        if progress.stage == Stage::Storing {
            file.write_all_at(b"changed", 3_000_000).unwrap();
            // So that only the proofs can tell.
            file.set_modified(modified).unwrap();
        }
    };
    let error = fleet.client.publish(&path, name("patch"), Default::default(), &mut change);
    assert!(matches!(error, Err(Error::Source(tidecast_store::Error::Changed(_)))), "{error:?}");
    assert!(fleet.client.list().unwrap().is_empty());
    eventually("the partial copies go", || (0..3).all(|edge| fleet.copies(edge).is_empty()));
    fleet.client.publish(&path, name("patch"), Default::default(), &mut |_| {}).unwrap();
}

#[test]
fn an_interrupted_publish_lists_nothing_and_can_be_run_again() {
    let fleet = TestFleet::start(3);
    let bytes = random(20_000_000, 5);
    let path = fleet.file(&bytes);
    let mut interrupt = |progress: Progress| {
        if progress.stage == Stage::Storing && progress.done_bytes > 0 {
            resume_unwind(Box::new("interrupted"));
        }
    };
    let run = || fleet.client.publish(&path, name("patch"), Default::default(), &mut interrupt);
    assert!(catch_unwind(AssertUnwindSafe(run)).is_err());
    assert!(fleet.client.list().unwrap().is_empty());
    fleet.publish_to_all("patch", &bytes);
    (0..3).for_each(|edge| assert!(fleet.stored_bytes(edge) == bytes));
}

#[test]
fn an_object_too_large_for_the_disks_is_refused_before_it_takes_room() {
    // A memory disk, which is smaller than the largest object.
    let disk = tempfile::tempdir_in("/dev/shm").unwrap();
    let fleet = TestFleet::start_with(3, |config| {
        config.shared_objects = Some(disk.path().join(config.id.to_string()));
    });
    let layout = Layout::new(ObjectId([7; 32]), MAX_OBJECT_BYTES, 18).unwrap();
    let error = fleet.client.publish_held(layout, name("patch"), Default::default()).unwrap_err();
    assert!(matches!(error, Error::NotStored { needed: 2, .. }));
    assert!(error.to_string().contains("is full: the object needs"), "{error}");
    eventually("no room is kept", || (0..3).all(|edge| fleet.copies(edge).is_empty()));
    fleet.publish("patch", b"this one fits").unwrap();
}

#[test]
fn edges_that_share_a_folder_keep_one_copy() {
    let disk = tempfile::tempdir().unwrap();
    let fleet = TestFleet::start_with(3, |config| config.shared_objects = Some(disk.path().into()));
    let uploaded = random(9_000_000, 6);
    fleet.publish_to_all("uploaded", &uploaded);
    assert!(fleet.stored_bytes(0) == uploaded);

    let block_log2 = plan::block_log2(1 << 20, &fleet.folder.provider());
    let ones = |_, bytes: &mut [u8]| {
        bytes.fill(1);
        Ok(())
    };
    let layout = tidecast_store::import(disk.path(), 1 << 20, block_log2, &ones).unwrap();
    fleet.client.publish_held(layout, name("imported"), Default::default()).unwrap();
    eventually("all use it", || {
        (0..3).all(|edge| fleet.edge(edge).store.object(&CopyId::common(layout)).is_some())
    });
    assert_eq!(fleet.copies(0).len(), 2);
}

#[test]
fn an_object_is_freed_once_its_last_name_is_withdrawn() {
    let fleet = TestFleet::start(3);
    let bytes = random(100_000, 7);
    let layout = fleet.publish_to_all("one", &bytes);
    fleet.publish_to_all("two", &bytes);
    fleet.client.withdraw(name("one")).unwrap();
    // A later title gives every edge's upkeep a turn.
    fleet.publish_to_all("three", b"other bytes");
    assert!((0..3).all(|edge| fleet.edge(edge).store.object(&CopyId::common(layout)).is_some()));
    fleet.client.withdraw(name("two")).unwrap();
    eventually("it is freed", || (0..3).all(|edge| fleet.copies(edge).len() == 1));
    assert!(matches!(fleet.publish("two", b"new bytes"), Err(Error::NameTaken { .. })));
    let restored = fleet.publish("two", &bytes).unwrap();
    assert!(!restored.repeated && !restored.title.withdrawn);
}

#[test]
fn publishing_again_does_what_it_is_asked_or_fails() {
    let fleet = TestFleet::start(3);
    let file = fleet.file(&random(20_000_000, 9));
    let publish = |channels, release_at| {
        fleet.client.publish(
            &file,
            name("patch"),
            PublishOptions { channels, release_at },
            &mut |_| {},
        )
    };
    let listed = || fleet.client.list().unwrap().remove(0);
    assert!(publish(None, Some(2_000_000_000)).unwrap().title.channels > 1);
    assert!(publish(None, Some(2_100_000_000)).unwrap().rescheduled);
    assert_eq!(listed().release_at, Some(2_100_000_000));

    let error = publish(Some(1), Some(1)).unwrap_err();
    assert!(error.to_string().contains("keeps its channels"), "{error}");
    assert_eq!(listed().release_at, Some(2_100_000_000));

    fleet.client.reschedule(name("patch"), 2_200_000_000).unwrap();
    assert_eq!(listed().release_at, Some(2_200_000_000));
    assert!(fleet.client.reschedule(name("other"), 1).is_err());
    fleet.client.withdraw(name("patch")).unwrap();
    assert!(
        fleet.client.reschedule(name("patch"), 1).unwrap_err().to_string().contains("withdrawn")
    );
}

#[test]
fn an_edge_that_is_removed_during_a_publish_does_not_count() {
    let fleet = TestFleet::start(3);
    let (client, mut removed) = (Client::new(&fleet.folder).unwrap(), false);
    let path = fleet.file(&random(1_000_000, 21));
    let mut remove_once = |_| {
        if !std::mem::replace(&mut removed, true) {
            // Another client's runtime can't be used from within this one's.
            thread::scope(|scope| _ = scope.spawn(|| fleet.client.remove_edge(id(0)).unwrap()));
        }
    };
    let published = client.publish(&path, name("patch"), Default::default(), &mut remove_once);
    assert_eq!(published.unwrap().title.held_by, [id(1), id(2)]);
}

#[test]
fn a_publish_whose_copies_go_while_it_is_paused_sends_them_again() {
    let (mut fleet, bytes) = (TestFleet::start(3), random(100_000, 1));
    let (client, file) = (Client::new(&fleet.folder).unwrap(), fleet.file(&bytes));
    let mut lose_copies = || {
        (0..3).for_each(|edge| fleet.stop(edge));
        (0..3).flat_map(|edge| fleet.copies(edge)).for_each(|it| fs::remove_dir_all(it).unwrap());
        (0..3).for_each(|edge| fleet.restart(edge));
    };
    let published = client.publish(&file, name("patch"), PublishOptions::default(), &mut |step| {
        if step.stage == Stage::Listing {
            thread::scope(|scope| _ = scope.spawn(&mut lose_copies));
        }
    });
    let held_by = published.unwrap().title.held_by;
    assert!(held_by.len() >= 2);
    held_by.iter().for_each(|edge| assert!(fleet.stored_bytes(edge.0.into()) == bytes));
}
