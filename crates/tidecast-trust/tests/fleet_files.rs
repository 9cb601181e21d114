//! A fleet's folder: what it holds, how it moves, and what is said when it is wrong.

mod fixture;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use fixture::{edge, fleet, spec};
use tidecast_trust::Network;
use tidecast_trust::{ConsoleProfile, EdgeConfig, FleetDir};
use tidecast_wire::ids::EdgeId;

fn private_keys_in(folder: &Path) -> Vec<String> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        if fs::read_to_string(entry.path()).is_ok_and(|text| text.contains("PRIVATE KEY")) {
            assert_eq!(entry.metadata().unwrap().permissions().mode() & 0o777, 0o600);
            names.push(entry.file_name().into_string().unwrap());
        }
    }
    names.sort();
    names
}

#[test]
fn keys_are_private_and_an_edge_has_only_its_own() {
    let (_scratch, fleet) = fleet();
    assert_eq!(private_keys_in(fleet.path()), ["admin.key", "authority.key", "token.key"]);
    assert_eq!(private_keys_in(&fleet.path().join("edge-1")), ["edge.key"]);
}

#[test]
fn an_edge_folder_and_a_profile_work_alone_somewhere_else() {
    let (scratch, fleet) = fleet();
    let (moved, profile) = (scratch.path().join("moved"), scratch.path().join("profile.toml"));
    fs::rename(fleet.path().join("edge-1"), &moved).unwrap();
    fs::rename(fleet.console_profile_path(), &profile).unwrap();
    fs::remove_dir_all(fleet.path()).unwrap();

    let config = EdgeConfig::load(moved.join("edge.toml")).unwrap();
    assert_eq!(config.data_dir, moved.join("data"));
    assert_eq!(config.provider, spec().provider);
    assert_eq!(config.network, spec().network);
    let profile = ConsoleProfile::load(profile).unwrap();
    assert_eq!(profile.edges.len(), 2);
    assert_eq!(profile.network, Network::Kernel { interface: None, ttl: 16 });
}

#[test]
fn a_config_saved_on_windows_loads() {
    let (_scratch, fleet) = fleet();
    let path = fleet.edge_config_path(EdgeId(0));
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(EdgeConfig::load(&path).unwrap().peers, fleet.edges());
}

#[test]
fn a_wrong_config_names_the_cause() {
    let (_scratch, fleet) = fleet();
    let path = fleet.edge_config_path(EdgeId(0));
    let text = fs::read_to_string(&path).unwrap();
    for (from, to, cause) in [
        ("data_dir", "data_dri", "unknown field `data_dri`"),
        ("ttl", "hops = 3\nttl", "hops, available keys: interface, ttl"),
        ("version = 1", "version = 2", "has version 2"),
        ("version = 1", "version = 1\nthreads = 0", "`threads` must be 1 or more"),
        ("25Mbit", "25MBps", "one of kbit, Mbit, Gbit"),
        ("25Mbit", "25Gbit", "slowest line is faster"),
        ("id = 1", "id = 0", "edge 0 is listed twice"),
        ("127.0.0.2:4433", "0.0.0.0:4433", "0.0.0.0:4433 is not an address"),
        ("127.0.0.2:4433", "[::1]:4433", "all IPv4 or all IPv6"),
        ("edge.key", "../edge-1/edge.key", "doesn't go with"),
        ("edge.pem", "../edge-1/edge.pem", "not the certificate of edge-0"),
        ("edge.pem", "absent.pem", "absent.pem: No such file"),
    ] {
        fs::write(&path, text.replace(from, to)).unwrap();
        let error = EdgeConfig::load(&path).unwrap_err().to_string();
        assert!(error.contains(cause), "{to}: {error}");
    }
}

#[test]
fn an_existing_fleet_is_never_overwritten() {
    let (_scratch, fleet) = fleet();
    let key = fs::read(fleet.path().join("authority.key")).unwrap();
    assert!(FleetDir::create(fleet.path(), &spec()).is_err());
    fs::remove_file(fleet.path().join("fleet.toml")).unwrap();
    assert!(FleetDir::create(fleet.path(), &spec()).is_err());
    assert_eq!(fs::read(fleet.path().join("authority.key")).unwrap(), key);
}

#[test]
fn a_new_edge_never_takes_a_removed_id() {
    let (_scratch, mut fleet) = fleet();
    fleet.remove_edge(EdgeId(1)).unwrap();
    let mut fleet = FleetDir::open(fleet.path()).unwrap();
    assert_eq!(fleet.next_edge_id(), EdgeId(2));
    assert!(fleet.put_edge(EdgeId(2), &edge(1)).is_err(), "edge 0 has that address");
    fleet.put_edge(EdgeId(2), &edge(3)).unwrap();

    let config = EdgeConfig::load(fleet.edge_config_path(EdgeId(2))).unwrap();
    assert_eq!(config.peers, [edge(1).peer(EdgeId(0)), edge(3).peer(EdgeId(2))]);
    let profile = ConsoleProfile::load(fleet.console_profile_path()).unwrap();
    assert_eq!(profile.edges, [edge(1).console_address.into(), edge(3).console_address.into()]);
}

#[test]
fn every_edges_config_follows_the_members_and_keeps_the_operators_edits() {
    let (_scratch, mut fleet) = fleet();
    let path = fleet.edge_config_path(EdgeId(1));
    let edited = format!("# Rack 7\nthreads = 3\n{}", fs::read_to_string(&path).unwrap());
    fs::write(&path, edited).unwrap();
    fleet.put_edge(EdgeId(2), &edge(3)).unwrap();
    fleet.put_edge(EdgeId(3), &edge(4)).unwrap();
    fs::remove_dir_all(fleet.path().join("edge-3")).unwrap();
    fleet.remove_edge(EdgeId(0)).unwrap();

    for id in [1, 2] {
        assert_eq!(
            EdgeConfig::load(fleet.edge_config_path(EdgeId(id))).unwrap().peers,
            fleet.edges()
        );
    }
    assert!(fs::read_to_string(&path).unwrap().starts_with("# Rack 7\nthreads = 3\n"));
}

#[test]
fn a_config_cant_turn_on_the_labs_hooks() {
    let (_scratch, fleet) = fleet();
    let path = fleet.edge_config_path(EdgeId(0));
    let config = fs::read_to_string(&path).unwrap();
    for key in ["key_log", "wall_clock_offset_file"] {
        fs::write(&path, format!("{key} = \"file\"\n{config}")).unwrap();
        let error = EdgeConfig::load(&path).unwrap_err().to_string();
        assert!(error.contains(&format!("unknown field `{key}`")), "{error}");
    }
}

#[test]
fn the_offset_file_shifts_the_wall_clock() {
    let (scratch, fleet) = fleet();
    let mut config = EdgeConfig::load(fleet.edge_config_path(EdgeId(0))).unwrap();
    let file = config.wall_clock_offset_file.insert(scratch.path().join("offset"));
    fs::write(file, "-3600\n").unwrap();
    let behind = config.wall_clock().elapsed().unwrap();
    assert!(behind >= Duration::from_secs(3599), "{behind:?} before {:?}", SystemTime::now());
}

/// RFC 8410, section 10.3, has this form as its first example.
#[test]
fn keys_are_in_the_form_that_other_libraries_read() {
    let (_scratch, fleet) = fleet();
    for name in ["token.key", "admin.key"] {
        let pem = fs::read_to_string(fleet.path().join(name)).unwrap();
        assert!(pem.starts_with("-----BEGIN PRIVATE KEY-----\nMC4CAQAwBQYDK2VwBCIEI"), "{name}");
    }
}

#[test]
fn a_profile_can_come_as_text_however_it_was_saved() {
    let (_scratch, fleet) = fleet();
    let text = std::fs::read_to_string(fleet.console_profile_path()).unwrap();
    for text in [format!("\u{feff}{}", text.replace('\n', "\r\n")), text] {
        assert_eq!(text.parse::<ConsoleProfile>().unwrap().edges, fleet.console_profile().edges);
    }
    let error = "version = 9".parse::<ConsoleProfile>().unwrap_err();
    assert!(error.to_string().contains("version 9"), "{error}");
}

#[test]
fn a_profile_skips_fields_that_it_does_not_know_and_matches_by_its_longest_prefix() {
    let (_scratch, fleet) = fleet();
    let text = fs::read_to_string(fleet.console_profile_path()).unwrap();
    assert!(!text.contains("prefixes") && !text.contains("outage"), "0.6 must read it: {text}");
    let later = format!(
        "prefixes = ['10.0.0.0/8', '10.1.0.0/16']\nlogo = 1\n{text}colour = 2\n[outage]\nrate = '1Mbit'\nmore = 3\n[other]"
    );
    let profile: tidecast_trust::ConsoleProfile = later.parse().unwrap();
    let lengths = ["10.1.2.3", "::ffff:10.2.0.1", "11.0.0.1"]
        .map(|it| profile.match_length(it.parse().unwrap()));
    assert_eq!(lengths, [Some(16), Some(8), None]);
    assert_eq!(profile.outage.map(|it| (it.wait.0.as_secs(), it.rate.0)), Some((30, 1_000_000)));
    assert_eq!(fleet.console_profile().match_length([11, 0, 0, 1].into()), Some(0));
}
