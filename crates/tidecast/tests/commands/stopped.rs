//! A download whose process is stopped, on the kernel's multicast.

use std::fs::File;
use std::io::{Seek, read_to_string};

use rustix::process::Signal;

use crate::bridge::{Bridge, HUB, RECEIVED};
use crate::harness::{Workdir, wait_for};

#[test]
fn a_stopped_download_leaves_its_groups_and_joins_them_again_when_it_goes_on() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let work = Workdir::new();
        let rates = "--backbone 1Gbit --slowest-line 16Mbit --fastest-line 64Mbit";
        work.run(&format!("init --dir fleet {rates} {}", bridge.address(1)));
        let _edge = bridge.on_new_host(1, || work.start("edge --config fleet/edge-0/edge.toml"));
        work.run("status --fleet fleet --wait 60s");
        let hash = work.publish("patch", 30_000_000);
        let start = || work.start("get --fleet fleet patch -o copy");
        let filters = || File::open("/proc/thread-self/net/mcfilter").unwrap();
        let (mut get, filters) = bridge.on_new_console(HUB, 10, "16mbit", || (start(), filters()));
        let is_joined = || {
            (&filters).rewind().unwrap();
            read_to_string(&filters).unwrap().contains("0xe8")
        };

        for _ in 0..2 {
            let before = bridge.bytes(10, RECEIVED);
            wait_for("channels", || is_joined() && bridge.bytes(10, RECEIVED) > before + 2_000_000);
            get.signal(Signal::STOP);
            wait_for("the leaves", || !is_joined());
            get.signal(Signal::CONT);
        }
        wait_for("a join", is_joined);
        get.stop(Signal::KILL);
        wait_for("the watchdog to close its copies of the sockets", || !is_joined());
        bridge.on_new_console(HUB, 11, "64mbit", start).succeed();
        assert_eq!(work.hash("copy"), hash);
    });
}
