//! The contract of `tidecast lab run` on one machine.

use std::fs;

use tidecast_testing::{system, with_private_mounts};

use crate::harness::{Lab, events, small_scenario, wait_until};

#[test]
fn smoke_gives_every_console_the_published_bytes() {
    let lab = Lab::new(include_str!("../../../../scenarios/smoke.toml"));
    lab.play();
    assert_eq!(lab.rows_with("complete").len(), 100);
    assert_eq!(lab.figure("delivered_bytes"), f64::from(100 * (24 << 20) as u32));
    assert!(lab.figure("offload") > 2.0);
    assert_eq!(lab.children("out"), 0);
    assert!(!lab.path("out/scratch").exists());
}

#[test]
fn unicast_only_puts_nothing_on_a_channel_and_a_missed_expectation_exits_3() {
    let lab = Lab::new(&(small_scenario(1, "1MiB", "30s") + "[expect]\noffload = { min = 2 }"));
    lab.expect(3, "run scenario.toml --out out --unicast-only --seed 9");
    assert_eq!(lab.rows_with("complete").len(), 12);
    assert_eq!(lab.figure("links.backbone.multicast_bytes"), 0.0);
    assert_eq!(lab.figure("seed"), 9.0);
}

#[test]
fn a_stalled_console_breaks_a_promise_and_exits_1() {
    let stall =
        events(&["at = '2s'; do = 'stall-reader'; crowd = 'homes'; share = 0.1; for = '20s'"]);
    let lab = Lab::new(&(small_scenario(1, "4MiB", "14s") + &stall));
    with_private_mounts(|| {
        // Time that a hypervisor steals would excuse the silence, so the lab is shown none.
        fs::write(lab.path("stat"), fs::read("/proc/stat").unwrap()).unwrap();
        system(&format!("mount --bind {} /proc/stat", lab.path("stat").display()));
        lab.expect(1, "run scenario.toml --out out --capture");
        assert!(lab.figure("promises.longest_silence_s") > 10.0);
        assert_eq!(lab.rows_with("unfinished").len(), 1);
        assert!(fs::metadata(lab.path("out/channels.pcap")).unwrap().len() > 4 << 20);
        assert!(fs::read_to_string(lab.path("out/keys.jsonl")).unwrap().contains("header_secret"));
    });
}

#[test]
fn an_event_with_no_target_makes_the_run_void() {
    let kill = events(&["at = '1s'; do = 'kill'; edge = 'sender'"]);
    let lab = Lab::new(&(small_scenario(1, "1MiB", "30s") + &kill));
    lab.expect(2, "run scenario.toml --out out --unicast-only");
    assert!(lab.report()["verdict"]["void"].to_string().contains("found no target"));
}

#[test]
fn a_wrong_scenario_or_a_folder_of_other_files_is_refused() {
    let lab = Lab::new(&small_scenario(1, "1MiB", "30s"));
    fs::write(
        lab.path("wrong.toml"),
        "colour = 3\n".to_owned() + &small_scenario(1, "1MiB", "30s"),
    )
    .unwrap();
    let said = lab.expect(2, "run wrong.toml --out out").stderr;
    assert!(String::from_utf8_lossy(&said).contains("colour"));

    fs::create_dir_all(lab.path("out/files")).unwrap();
    fs::write(lab.path("out/files/precious"), "").unwrap();
    lab.expect(2, "run scenario.toml --out out");
    assert!(lab.path("out/files/precious").exists());
}

#[test]
fn a_killed_lab_leaves_no_process_behind() {
    let lab = Lab::new(&small_scenario(3, "16MiB", "60s"));
    let mut run = lab.command("run scenario.toml --out out").spawn().unwrap();
    wait_until("the fabric, the edges and the consoles ran", || lab.children("out") == 1 + 3 + 12);
    run.kill().unwrap();
    run.wait().unwrap();
    wait_until("they all ended", || lab.children("out") == 0);
}

#[test]
fn an_edge_sends_no_faster_than_its_port() {
    let scenario =
        small_scenario(1, "1MiB", "60s").replace("[[object]]", "port_rate = '20Mbit'\n[[object]]");
    let lab = Lab::new(&scenario);
    lab.expect(0, "run scenario.toml --out out --unicast-only");
    assert!(lab.figure("links.backbone.peak_bps") < 20.1e6);
    assert!((1.0..1.3).contains(&lab.figure("edge_unicast_share")));
}

#[test]
fn homes_get_channels_through_their_routers_repeaters_or_the_maps() {
    let homes = small_scenario(3, "8MiB", "90s").replace("consoles = 12", "consoles = 4");
    let more_homes = homes[homes.find("[[crowd]]").unwrap()..].replace("homes", "others");
    let repeaters = "[[repeater]]\nunder = 'backbone'\ncount = 2\nrate = '400Mbit'\n";
    let fault = events(&["at = '3s'; do = 'kill'; repeater = 0"]);
    let parts =
        [&homes, "repeater = true\n", &more_homes, "multicast = false\n", repeaters, &fault];
    let lab = Lab::on_cores(2, &parts.concat());
    lab.play();
    assert_eq!(lab.rows_with("complete").len(), 8);
    assert!(lab.figure("edge_unicast_share") < 0.25);
    assert!((3.0..6.0).contains(&(lab.figure("repeaters.served_bytes") / f64::from(8 << 20))));
}

#[test]
fn neither_kind_of_repeater_leaves_its_homes_much_to_take_by_unicast() {
    let in_map =
        "multicast = false\n[[repeater]]\nunder = 'backbone'\ncount = 2\nrate = '400Mbit'\n";
    let in_map = in_map.to_owned() + &events(&["at = '3s'; do = 'kill'; repeater = 0"]);
    for homes in ["repeater = true\n", &in_map] {
        let lab = Lab::on_cores(2, &(small_scenario(3, "8MiB", "90s") + homes));
        lab.play();
        assert_eq!(lab.rows_with("complete").len(), 12);
        assert!(lab.figure("edge_unicast_share") < 0.25);
        let is_repeated = lab.figure("repeaters.served_bytes") > 0.75 * 12.0 * f64::from(8 << 20);
        assert_eq!(is_repeated, homes == in_map);
    }
}

#[test]
fn relays_serve_homes_without_multicast_through_their_faults() {
    let homes = small_scenario(3, "8MiB", "90s") + "multicast = false\n";
    let relays = "[[relay]]\nunder = 'backbone'\ncount = 3\nrate = '400Mbit'\nhead_start = '60s'\n";
    let faults = events(&[
        "at = '2s'; do = 'kill'; relay = 0; for = '1s'; disk = 'empty'",
        "at = '4s'; do = 'pause'; relay = 1",
    ]);
    // Consoles leave a relay that is starved of CPU for their edge.
    let lab = Lab::on_cores(4, &[homes, relays.into(), faults].concat());
    lab.play();
    assert_eq!(lab.rows_with("complete").len(), 12);
    assert!(lab.figure("edge_unicast_share") < 0.1);
    assert!(lab.figure("relays.served_bytes") > 0.9 * 12.0 * f64::from(8 << 20));
    assert!(lab.figure("relays.fill_multicast_bytes") > 3.0 * f64::from(8 << 20));
    assert!(lab.figure("relays.cpu_s") > 0.0);
}

/// Homes with no multicast, below a link of this rate.
fn behind_a_node(size: &str, rate: &str) -> String {
    let homes = small_scenario(3, size, "90s").replace("under = \"backbone\"", "under = 'node'");
    format!(
        "{homes}multicast = false\n[[link]]\nname = 'node'\nparent = 'backbone'\nrate = '{rate}'\n"
    )
}

/// A known issue.
#[test]
#[should_panic(expected = "the copies took")]
fn a_repeaters_copies_keep_to_the_maps_rate_of_a_link_below_it() {
    let repeater = "[[repeater]]\nunder = 'backbone'\nrate = '400Mbit'\n";
    // The link can carry ten times what the map allows.
    let room = events(&["at = '0s'; do = 'rate'; link = 'node'; factor = 10.0"]);
    let lab = Lab::on_cores(2, &[&behind_a_node("8MiB", "15Mbit"), repeater, &room].concat());
    lab.play();
    assert!(lab.figure("edge_unicast_share") < 0.5, "the repeater was hardly used");
    let peak_bps = lab.figure("links.node.peak_bps");
    assert!(peak_bps < 1.2 * 15e6, "the copies took {peak_bps} bit/s");
}

/// A known issue.
#[test]
#[should_panic(expected = "the homes took")]
fn homes_stay_off_the_backbone_while_their_relay_runs_late() {
    let relay = "[[relay]]\nunder = 'node'\nrate = '120Mbit'\nhead_start = '60s'\n";
    let pause = |at| events(&[&format!("at = '{at}ms'; do = 'pause'; relay = 0; for = '200ms'")]);
    let pauses = String::from_iter((2000..16_000).step_by(250).map(pause));
    let lab = Lab::on_cores(2, &[&behind_a_node("16MiB", "150Mbit"), relay, &pauses].concat());
    lab.play();
    let share = lab.figure("edge_unicast_share");
    assert!(lab.figure("relays.served_bytes") > 0.0, "the relay never served");
    assert!(share < 0.1, "the homes took {share} of their bytes from the edges");
}
