use std::fs::{self, File};

use crate::harness::{TestFleet, eventually, id, random};
use tidecast_wire::studio::CopyId;

#[test]
fn an_edge_that_missed_a_publish_or_lost_its_disk_fills_itself() {
    let mut fleet = TestFleet::start(3);
    let bytes = random(6_000_000, 10);
    fleet.stop(2);
    let layout = fleet.publish_to_all("patch", &bytes);
    for empty_disk in [false, true] {
        if empty_disk {
            fleet.stop(2);
            fs::remove_dir_all(&fleet.configs[2].data_dir).unwrap();
        }
        fleet.restart(2);
        eventually("it is filled", || {
            fleet.edge(2).store.object(&CopyId::common(layout)).is_some()
        });
        assert!(fleet.stored_bytes(2) == bytes);
    }
}

#[test]
fn a_copy_that_is_deleted_under_a_running_edge_is_filled_again() {
    let fleet = TestFleet::start(2);
    let bytes = random(1_000_000, 17);
    fleet.publish_to_all("patch", &bytes);
    let data = fleet.copies(0)[0].join("data");
    fs::remove_dir_all(fleet.configs[0].data_dir.join("objects")).unwrap();
    eventually("it is on disk again", || data.exists());
    assert!(fleet.stored_bytes(0) == bytes);
}

#[test]
fn an_added_edge_fills_itself_and_a_removed_one_stops_counting() {
    let mut fleet = TestFleet::start(2);
    let layout = fleet.publish_to_all("patch", &random(1_000_000, 15));
    fleet.add_edge();
    eventually("it is filled", || fleet.edge(2).store.object(&CopyId::common(layout)).is_some());
    fleet.client.remove_edge(id(0)).unwrap();
    let mut held_by = fleet.publish("later", b"bytes").unwrap().title.held_by;
    held_by.sort();
    assert_eq!(held_by, [id(1), id(2)]);
}

#[test]
fn a_fill_resumes_after_the_blocks_that_it_has() {
    let mut fleet = TestFleet::start(3);
    let bytes = random(6_000_000, 11);
    let layout = fleet.publish_to_all("patch", &bytes);
    fleet.stop(2);
    let data = File::options().write(true).open(fleet.copies(2)[0].join("data")).unwrap();
    data.set_len(3_000_000).unwrap();
    // No peer can give the first block now, so starting over would never finish.
    fleet.flip_bit(0, "data", 0);
    fleet.flip_bit(1, "data", 0);
    fleet.restart(2);
    eventually("it is filled", || fleet.edge(2).store.object(&CopyId::common(layout)).is_some());
    assert!(fleet.stored_bytes(2) == bytes);
}

#[test]
fn a_fill_gets_round_rot_in_every_peer() {
    let mut fleet = TestFleet::start(3);
    let bytes = random(6_000_000, 12);
    fleet.stop(2);
    let layout = fleet.publish_to_all("patch", &bytes);
    for block in 0..layout.blocks() {
        fleet.flip_bit(block as usize % 2, "data", layout.block_range(block).start);
    }
    fleet.restart(2);
    eventually("it is filled", || fleet.edge(2).store.object(&CopyId::common(layout)).is_some());
    assert!(fleet.stored_bytes(2) == bytes);
}

#[test]
fn one_bad_read_gets_all_rot_mended_with_a_peer_down() {
    let mut fleet = TestFleet::start(3);
    let bytes = random(8_000_000, 13);
    let layout = fleet.publish_to_all("patch", &bytes);
    fleet.stop(1);
    let proofs = fleet.copies(0)[0].join("proofs");
    let good_proofs = fs::read(&proofs).unwrap();
    let rotten: Vec<_> = (0..layout.blocks()).step_by(3).collect();
    rotten.iter().for_each(|&block| fleet.flip_bit(0, "data", layout.block_range(block).start));
    fleet.flip_bit(0, "proofs", layout.proof_len() as u64);

    let store = &fleet.edge(0).store;
    let object = store.object(&CopyId::common(layout)).unwrap();
    assert!(object.read(3, Vec::new()).is_err());
    eventually("all is mended", || store.status().healed_blocks > rotten.len() as u64);
    assert!(fleet.stored_bytes(0) == bytes);
    assert_eq!(fs::read(&proofs).unwrap(), good_proofs);
}

#[test]
fn rot_that_nobody_reads_is_mended_each_time() {
    let every = Some("1s".parse().unwrap());
    let fleet = TestFleet::start_with(2, |config| config.scrub_every = every);
    let bytes = random(2_000_000, 16);
    fleet.publish_to_all("patch", &bytes);
    for (healed, offset) in [(1, 1_999_999), (2, 0)] {
        fleet.flip_bit(0, "data", offset);
        eventually("it is mended", || fleet.edge(0).store.status().healed_blocks == healed);
        assert!(fleet.stored_bytes(0) == bytes);
    }
}

#[test]
fn a_block_that_no_peer_has_waits_without_holding_up_others() {
    let mut fleet = TestFleet::start(3);
    let layout = fleet.publish_to_all("patch", &random(2_000_000, 14));
    fleet.stop(2);
    fleet.flip_bit(0, "data", 0);
    fleet.flip_bit(1, "data", 0);
    fleet.flip_bit(0, "data", layout.length() - 1);
    let object = fleet.edge(0).store.object(&CopyId::common(layout)).unwrap();
    eventually("the last block is mended", || {
        assert!(object.read(0, Vec::new()).is_err());
        object.read(layout.blocks() - 1, Vec::new()).is_ok()
    });
    fleet.restart(2);
    eventually("the first is too", || object.read(0, Vec::new()).is_ok());
}
