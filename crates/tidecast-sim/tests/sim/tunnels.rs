//! Homes that block UDP find the live edges, and an outage draws no crowd of TLS handshakes.

use std::time::Duration;

use tidecast_sim::{Disk, Fault, Firewall, Mode, Release, Scenario, Trouble, run};

const CONSOLES: usize = 8;

fn fault(at: u64, lasts: u64, trouble: Trouble) -> Fault {
    Fault { at: Duration::from_secs(at), lasts: Duration::from_secs(lasts), trouble }
}

fn for_each_home(at: u64, lasts: u64, trouble: impl Fn(usize) -> Trouble) -> Vec<Fault> {
    (0..CONSOLES).map(|console| fault(at, lasts, trouble(console))).collect()
}

fn homes(edges: usize, faults: Vec<Fault>) -> Scenario {
    Scenario { https: true, faults, ..Scenario::steady(edges, CONSOLES as u64) }
}

fn behind(firewall: Firewall, edges: usize, others: Vec<Fault>) -> Scenario {
    let walls = for_each_home(0, 100, |console| Trouble::BlockUdp(console, firewall));
    homes(edges, [walls, others].concat())
}

#[test]
fn the_one_live_edge_of_24_is_found_in_time() {
    let dead = fault(0, 30, Trouble::KillEdges((1..24).collect(), Disk::Kept));
    run(&behind(Firewall::All, 24, vec![dead]), false).unwrap();
}

#[test]
fn a_download_goes_on_in_time_when_edges_die_or_freeze_or_the_address_changes() {
    let some = Vec::from_iter(0..4);
    for faults in [
        vec![fault(10, 40, Trouble::KillEdges(some.clone(), Disk::Kept))],
        vec![fault(10, 40, Trouble::FreezeEdges(some))],
        for_each_home(10, 1, Trouble::ChangeAddress),
    ] {
        run(&behind(Firewall::All, 9, faults), false).unwrap();
    }
}

#[test]
fn a_waiting_console_keeps_its_tunnel_if_only_probes_pass() {
    let release = Some(Release { at: 30, is_unannounced: false });
    let outcome =
        run(&Scenario { release, ..behind(Firewall::Quic, 3, Vec::new()) }, false).unwrap();
    assert_eq!(outcome.tunnel_handshakes, CONSOLES);
}

#[test]
fn a_waiting_console_that_has_gone_back_to_udp_hears_of_its_title_at_once() {
    let walls = for_each_home(0, 6, |console| Trouble::BlockUdp(console, Firewall::All));
    let release = Some(Release { at: 14, is_unannounced: true });
    let outcome = run(&Scenario { release, ..homes(3, walls) }, false).unwrap();
    assert_eq!(outcome.tunnel_handshakes, CONSOLES);
    assert!(outcome.intake.iter().all(|seconds| seconds[16].channel_bytes > 0));
}

#[test]
fn homes_that_pass_udp_make_no_tls_handshake_as_their_fleet_comes_back() {
    let outage = fault(10, 30, Trouble::KillEdges((0..5).collect(), Disk::Kept));
    assert_eq!(run(&homes(5, vec![outage]), false).unwrap().tunnel_handshakes, 0);
}

#[test]
fn consoles_whose_path_begins_to_drop_large_packets_go_on_in_tunnels() {
    let walls = for_each_home(10, 200, |console| Trouble::BlockUdp(console, Firewall::Large));
    let outcome = run(&homes(3, walls), false).unwrap();
    assert!(outcome.lasted < Duration::from_secs(200), "{:?}", outcome.took);
}

#[test]
fn a_console_whose_address_changes_keeps_its_place_at_a_full_edge() {
    let mut scenario = behind(Firewall::All, 1, vec![fault(10, 1, Trouble::ChangeAddress(0))]);
    scenario.limits.connections = CONSOLES as u64;
    let outcome = run(&scenario, false).unwrap();
    assert!(outcome.intake[0][15].needed_bytes > 0);
}

#[test]
fn a_crowd_that_is_held_off_because_its_udp_fails_upstream_goes_on_in_tunnels() {
    let wall = |console| fault(10, 200, Trouble::BlockUdp(console, Firewall::Outgoing));
    let (faults, until) = ((0..48).map(wall).collect(), Duration::from_secs(45));
    let mode = Mode::Measured { until };
    let mut scenario = Scenario { https: true, faults, mode, ..Scenario::steady(1, 48) };
    scenario.customers.iter_mut().for_each(|customer| customer.multicast = false);
    let outcome = run(&scenario, false).unwrap();
    assert_eq!(outcome.tunnel_handshakes, 48);
    for seconds in &outcome.intake {
        assert!(seconds.iter().skip(15).any(|second| second.needed_bytes > 0));
    }
}

/// The longest silence after one edge has woken, of a fleet that has been frozen for 25 s.
fn silence_among_frozen(edges: usize) -> Duration {
    let frozen = |lasts, edges| fault(5, lasts, Trouble::FreezeEdges(Vec::from_iter(edges)));
    let scenario = behind(Firewall::All, edges, vec![frozen(25, 0..1), frozen(60, 1..edges)]);
    let mode = Mode::Measured { until: Duration::from_secs(60) };
    run(&Scenario { mode, ..scenario }, false).unwrap().longest_silence
}

#[test]
fn the_edge_that_wakes_first_of_five_is_found_in_time() {
    let silence = silence_among_frozen(5);
    assert!(silence < Duration::from_secs(10), "{silence:?}");
}

#[test]
fn the_edge_that_wakes_first_of_24_is_found_in_time() {
    let silence = silence_among_frozen(24);
    assert!(silence < Duration::from_secs(10), "{silence:?}");
}

#[test]
fn the_one_edge_of_24_that_does_not_freeze_is_found_in_time_by_newcomers_and_by_the_rest() {
    for (at, seed) in [0, 10].into_iter().flat_map(|at| (0..4).map(move |seed| (at, seed))) {
        let frozen = fault(at, 40, Trouble::FreezeEdges((1..24).collect()));
        let mode = Mode::Measured { until: Duration::from_secs(40) };
        let scenario = Scenario { seed, mode, ..behind(Firewall::All, 24, vec![frozen]) };
        let silence = run(&scenario, false).unwrap().longest_silence;
        assert!(silence < Duration::from_secs(10), "{silence:?} from {at} s in seed {seed}");
    }
}
