//! What a small change to a folder costs its studio's line.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use crate::bridge::{Bridge, RECEIVED, SENT};
use crate::builds::assert_holds;
use crate::harness::Workdir;
use crate::relays::start_fleet;

const GAME: u64 = 96 << 20;

/// Publishes the folder `vN` from a new host, whose bytes sent and received it returns. A small file before the pack
/// grows with each version, and so moves every frame.
fn publish(bridge: &Bridge, work: &Workdir, version: u8, options: &str) -> [u64; 2] {
    fs::create_dir(work.path(&format!("v{version}"))).unwrap();
    work.write(&format!("v{version}/config"), 300 * usize::from(version));
    fs::hard_link(work.path("pack"), work.path(&format!("v{version}/pack"))).unwrap();
    let command = format!("publish --fleet ci v{version} --name game-{version} {options}");
    bridge.on_new_host(10 + version, || work.start(&command)).succeed();
    [SENT, RECEIVED].map(|way| bridge.bytes(10 + version, way))
}

fn first_build(bridge: &Bridge, work: &Workdir) {
    work.run("certificate issue-studio --fleet fleet game --dir ci");
    work.write("pack", GAME as usize);
    assert!(publish(bridge, work, 1, "")[0] > GAME);
}

fn install(work: &Workdir, version: u8) {
    work.run(&format!("get --fleet fleet game-{version} -o game --unicast-only"));
    assert_holds(work, &format!("v{version}"));
}

#[test]
fn a_hotfix_moves_a_small_part_of_the_game_in_each_direction() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        first_build(bridge, &work);
        let moved = publish(bridge, &work, 2, "");
        assert!(moved.iter().all(|bytes| *bytes < GAME / 4), "{moved:?}");
        install(&work, 2);
        install(&work, 1);
    });
}

#[test]
fn a_build_is_sent_whole_if_the_edges_copy_of_the_last_has_rotted() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        first_build(bridge, &work);
        let data = work.tool("find", &[".", "-name", "data", "-type", "f", "-size", "+90M"]);
        let data = File::options().write(true).open(work.path(data.trim())).unwrap();
        data.write_all_at(b"rotten", GAME / 2).unwrap();
        let [sent, _] = publish(bridge, &work, 2, "--from v1");
        assert!(sent > GAME / 3, "{sent}");
        install(&work, 2);
    });
}
