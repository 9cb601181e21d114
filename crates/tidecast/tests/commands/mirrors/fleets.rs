//! Fleets that import an export's bundles, and installs that turn between a fleet and the mirror.

use tidecast_console::{Options, Origin};

use super::*;
use crate::builds::{assert_holds, assert_installed, install, install_of};
use crate::library::options_of;

const MIRROR: Origin = Origin::Mirror { cap_bps: None };

#[test]
fn a_fleet_imports_held_builds_and_preloads_and_a_folder_goes_on_from_either_source() {
    with_nginx(|work| {
        let _up = work.start_fleet();
        let import = |version: usize| {
            let summary = export(work, version, if version == 3 { "--preload" } else { "" });
            let printed =
                work.run(&format!("import --fleet fleet {}", summary["bundle"].as_str().unwrap()));
            assert_eq!(printed[..64], summary["build"]);
            work.refuse(&format!("get --fleet fleet game-{version} -o game"), "not released");
            printed[..64].to_owned()
        };
        // The fleet never has the first build, so the second's patch back has no owner there.
        export(work, 1, "");
        work.run(&get(work, "game-1", ""));
        let hash = import(2);
        work.run("branch set --fleet fleet live game-2");
        assert_eq!(install(work, "live").0, 1);
        assert_installed(work, 2);
        work.run(&format!("get --fleet fleet live -o pinned --expect-hash {hash}"));

        import(3);
        work.run("get --fleet fleet game-3 -o game --preload");
        work.run("branch set --export x live game-3");
        requests(work);
        work.run(&get(work, "live", ""));
        assert_installed(work, 3);
        assert!(
            requests(work).iter().all(|line| line.contains("/names/") || line.contains("/hashes"))
        );

        work.run("import --fleet fleet x/private/bundles/game-1 --release-in 0s");
        work.run("withdraw --fleet fleet game-1");
        work.refuse("import --fleet fleet x/private/bundles/game-1", "has withdrawn game-1");
        work.refuse("get --fleet fleet game-1 -o game", "withdrawn");
        work.run("import --fleet fleet x/private/bundles/game-1 --restore --release-in 0s");
        work.run("get --fleet fleet game-1 -o game");
        assert_installed(work, 1);
    });
}

#[test]
fn an_install_turns_to_the_mirror_and_back_with_its_blocks_and_its_rows() {
    const BYTES: u64 = 60_000_000;
    with_nginx(|work| {
        let _up = work.start_fleet();
        export_big(work, BYTES as usize);
        work.run("import --fleet fleet x/private/bundles/big --release-in 0s");
        for (multicast, origins) in
            [(true, [Origin::Fleet, MIRROR]), (false, [MIRROR, Origin::Fleet])]
        {
            let install = install_of(Options { multicast, ..options_of(work, "big") });
            let install = install.with_mirror(mirror(work, ""));
            install.control().turn_to(origins[0]);
            install.control().set_cap(Some(100_000_000));
            let (control, running) = start(work, install, |_| {});
            wait_for_bytes(&control, BYTES / 2);
            control.turn_to(origins[1]);
            control.set_cap(None);
            let all = running.join().unwrap().unwrap().download;
            assert_holds(work, "big");
            assert!((BYTES / 10..BYTES * 9 / 10).contains(&all.mirror_bytes), "{all:?}");
            assert!(all.multicast_bytes + all.unicast_bytes < BYTES * 12 / 10, "{all:?}");
            assert!(!multicast || all.multicast_bytes > BYTES / 5, "{all:?}");
            fs::remove_dir_all(work.path("game")).unwrap();
        }
    });
}
