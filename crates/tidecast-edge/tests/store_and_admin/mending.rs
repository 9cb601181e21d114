use std::fs;
use std::os::unix::fs::symlink;
use tidecast_wire::studio::CopyId;

use tidecast_edge::admin::Health;
use tidecast_store::Wait;
use tidecast_wire::code::{FIRST_CODED_ROW, Precoded};

use crate::harness::{TestFleet, eventually, random};

#[test]
fn a_block_that_is_bad_everywhere_shows_as_lost_until_it_is_published_again() {
    let fleet = TestFleet::start(3);
    let bytes = random(3_000_000, 40);
    let layout = fleet.publish_to_all("patch", &bytes);
    (0..3).for_each(|edge| fleet.flip_bit(edge, "data", 0));
    assert!(
        fleet.edge(0).store.object(&CopyId::common(layout)).unwrap().read(0, Vec::new()).is_err()
    );
    eventually("status shows it", || fleet.full_status().titles[0].lost);
    eventually("health does too", || {
        fleet.report(0).is_some_and(|r| r.faults.contains_key("title_lost"))
    });
    assert!(!fleet.full_status().ready);

    fleet.publish("patch", &bytes).unwrap();
    assert!((0..3).filter(|&edge| fleet.stored_bytes(edge) == bytes).count() >= 2);
    eventually("all is well", || {
        (0..3).all(|edge| fleet.report(edge).is_some_and(|r| r.health == Health::Serving))
            && fleet.full_status().titles[0].damaged_on.is_empty()
    });
    (0..3).for_each(|edge| assert!(fleet.stored_bytes(edge) == bytes));
}

#[test]
fn precoded_rows_are_ready_at_publishing_and_come_back_after_rot_or_deletion() {
    let fleet = TestFleet::start(1);
    let bytes = random(3_000_000, 42);
    let layout = fleet.publish_to_all("patch", &bytes);
    let (object, truth) = (
        fleet.edge(0).store.object(&CopyId::common(layout)).unwrap(),
        Precoded::of(&layout, &bytes),
    );
    let makes_every_row = || {
        (FIRST_CODED_ROW..FIRST_CODED_ROW + 500).all(|id| {
            let row = object.read_row(&layout, 0, id, Wait::ForDisk);
            row.inspect(|row| assert_eq!(*row, truth.row(0, id))).is_ok()
        })
    };
    assert!(makes_every_row());
    let path = fleet.copies(0)[0].join("precoded-1");
    let sound = fs::read(&path).unwrap();

    fleet.flip_bit(0, "precoded-1", 1_000_000);
    assert!(!makes_every_row());
    eventually("the rot is mended", || fleet.edge(0).store.status().mended_generations == 1);
    assert!(makes_every_row());

    fs::remove_file(&path).unwrap();
    eventually("the file is back", || fs::read(&path).is_ok_and(|now| now == sound));
    eventually("it is in use", makes_every_row);
}

#[test]
fn publishing_again_mends_damage_that_no_edge_has_noticed() {
    let fleet = TestFleet::start(2);
    let bytes = random(3_000_000, 41);
    let layout = fleet.publish_to_all("patch", &bytes);
    for block in (0..layout.blocks()).step_by(2) {
        (0..2).for_each(|edge| fleet.flip_bit(edge, "data", layout.block_range(block).start));
    }
    fleet.publish("patch", &bytes).unwrap();
    (0..2).for_each(|edge| assert!(fleet.stored_bytes(edge) == bytes));

    (0..2).for_each(|edge| fs::remove_dir_all(&fleet.copies(edge)[0]).unwrap());
    fleet.publish("patch", &bytes).unwrap();
    (0..2).for_each(|edge| assert!(fleet.stored_bytes(edge) == bytes));
}

#[test]
fn a_title_that_no_disk_has_shows_as_lost_until_it_is_published_again() {
    let mut fleet = TestFleet::start(2);
    let bytes = random(1_000_000, 42);
    fleet.publish_to_all("patch", &bytes);
    (0..2).for_each(|edge| fleet.stop(edge));
    (0..2).for_each(|edge| fs::remove_dir_all(&fleet.copies(edge)[0]).unwrap());
    (0..2).for_each(|edge| fleet.restart(edge));
    eventually("status shows it", || fleet.full_status().titles.first().is_some_and(|t| t.lost));
    fleet.publish("patch", &bytes).unwrap();
    eventually("all is well", || fleet.full_status().ready);
    (0..2).for_each(|edge| assert!(fleet.stored_bytes(edge) == bytes));
}

#[test]
fn a_disk_whose_reads_fail_is_a_fault_of_its_edge() {
    let fleet = TestFleet::start(1);
    let layout = fleet.publish_to_all("patch", &random(100_000, 43));
    let (edge, data) = (fleet.edge(0), fleet.copies(0)[0].join("data"));
    fs::remove_file(&data).unwrap();
    fs::create_dir(&data).unwrap();
    // Holding an object opens its files afresh.
    edge.runtime.block_on(edge.store.hold(CopyId::common(layout))).unwrap();
    let object = edge.store.object(&CopyId::common(layout)).unwrap();
    eventually("it says so", || {
        assert!(object.read(0, Vec::new()).is_err());
        fleet.report(0).is_some_and(|r| r.condition().starts_with("degraded: its disk fails reads"))
    });
}

/// Waits until an edge finds that nobody gives it the title, which must not make the title lost.
#[track_caller]
fn assert_only_unavailable(fleet: &TestFleet, edge: usize) {
    eventually("it says so", || {
        let faults = fleet.edge(edge).stats.faults.causes();
        assert!(!faults.contains_key("title_lost"));
        faults.contains_key("title_unavailable")
    });
    assert!(!fleet.full_status().titles[0].lost);
}

#[test]
fn a_title_is_not_lost_while_an_edge_that_may_have_it_is_away() {
    let mut fleet = TestFleet::start(3);
    let layout = fleet.publish_to_all("patch", &random(1_000_000, 44));
    fleet.stop(0);
    (1..3).for_each(|edge| fleet.flip_bit(edge, "data", 0));
    let object = fleet.edge(1).store.object(&CopyId::common(layout)).unwrap();
    assert!(object.read(0, Vec::new()).is_err());
    assert_only_unavailable(&fleet, 1);
    fleet.restart(0);
    eventually("it is mended", || object.is_sound());
}

#[test]
fn a_title_is_not_lost_while_the_disks_that_have_it_fail_every_read() {
    let fleet = TestFleet::start(2);
    let layout = fleet.publish_to_all("patch", &random(1_000_000, 45));
    let asides = [0, 1].map(|edge| fleet.make_unreadable(edge));
    for edge in [0, 1].map(|edge| fleet.edge(edge)) {
        edge.runtime.block_on(edge.store.probe_copies());
    }
    assert_only_unavailable(&fleet, 0);
    asides.iter().for_each(|aside| fs::rename(aside, aside.with_extension("")).unwrap());
    eventually("it is sound", || {
        fleet.edge(0).store.object(&CopyId::common(layout)).unwrap().is_sound()
    });
}

#[test]
fn a_title_is_not_lost_while_its_disk_is_not_mounted() {
    let disk = tempfile::tempdir_in("/dev/shm").unwrap();
    let fleet = TestFleet::start_with(1, |config| {
        fs::create_dir_all(&config.data_dir).unwrap();
        symlink(&disk, config.data_dir.join("objects")).unwrap();
    });
    let layout = fleet.publish_to_all("patch", &random(1_000_000, 48));
    let mount = fleet.configs[0].data_dir.join("objects");
    fs::remove_file(&mount).unwrap();
    assert_only_unavailable(&fleet, 0);
    symlink(&disk, mount).unwrap();
    eventually("it is sound", || {
        fleet.edge(0).store.object(&CopyId::common(layout)).is_some_and(|it| it.is_sound())
    });
}

#[test]
fn a_copy_that_was_cut_short_gives_blocks_that_its_check_has_not_reached() {
    let mut fleet = TestFleet::start(2);
    let layout = fleet.publish_to_all("patch", &random(1_000_000, 49));
    fleet.stop(0);
    let data = fs::File::options().write(true).open(fleet.copies(0)[0].join("data")).unwrap();
    data.set_len(999_999).unwrap();
    // This keeps the check at the first block.
    (0..2).for_each(|edge| fleet.flip_bit(edge, "data", 0));
    fleet.flip_bit(1, "data", layout.block_range(2).start);
    fleet.restart(0);
    let object = fleet.edge(1).store.object(&CopyId::common(layout)).unwrap();
    eventually("it is mended", || object.read(2, Vec::new()).is_ok());
}

#[test]
fn a_copy_that_is_cut_short_is_mended_though_nobody_reads_it() {
    let fleet = TestFleet::start(2);
    let bytes = random(1_000_000, 46);
    fleet.publish_to_all("patch", &bytes);
    let data = fs::File::options().write(true).open(fleet.copies(0)[0].join("data")).unwrap();
    data.set_len(999_999).unwrap();
    eventually("it is whole again", || fleet.stored_bytes(0) == bytes);
}

#[test]
fn the_last_copys_bytes_outlive_its_proofs() {
    let fleet = TestFleet::start(1);
    let bytes = random(1_000_000, 47);
    fleet.publish_to_all("patch", &bytes);
    fs::remove_file(fleet.copies(0)[0].join("proofs")).unwrap();
    eventually("it is being filled afresh", || fleet.full_status().titles[0].lost);
    assert!(fleet.stored_bytes(0) == bytes);
}
