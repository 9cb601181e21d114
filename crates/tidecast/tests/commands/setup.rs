use std::fs;

use rustix::process::Signal;

use crate::harness::{Desk, has_ended, wait_for};

#[test]
fn up_leaves_no_process_behind_however_it_ends() {
    for signal in [Signal::INT, Signal::KILL] {
        let (desk, mut up) = Desk::with_fleet();
        assert_eq!(desk.status()["can_serve"], true);
        desk.refuse("up --dir fleet", "up already");
        let children = up.children();
        assert_eq!(children.len(), 4);

        assert_eq!(up.stop(signal).success(), signal == Signal::INT);
        wait_for("the edges and the fabric to end", || children.iter().copied().all(has_ended));
        desk.refuse("status --fleet fleet", "can't serve");
    }
}

#[test]
fn check_passes_what_init_wrote_and_names_a_mistake() {
    let desk = Desk::new();
    desk.run("init --dir fleet --backbone 40Gbit 192.0.2.1,192.0.2.2 192.0.2.3");
    assert_eq!(desk.run("check fleet").lines().count(), 5);
    desk.refuse("init --dir fleet --backbone 40Gbit 192.0.2.1", "a fleet here already");
    desk.refuse("init --dir twice --backbone 40Gbit 192.0.2.1 192.0.2.1", "used twice");
    desk.refuse("up --dir fleet", "real hosts");

    let path = desk.path("fleet/edge-2/edge.toml");
    fs::write(&path, format!("max_member = 5\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    desk.refuse("check fleet", "unknown field `max_member`");
    desk.refuse("edge --config fleet/edge-2/edge.toml", "unknown field `max_member`");
}

#[test]
fn completions_cover_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(Desk::new().run(&format!("completions {shell}")).contains("release-at"));
    }
}

#[test]
fn the_demo_delivers_a_file_with_an_awkward_name() {
    let (desk, name) = (Desk::new(), "it's\"ünï\\.bin");
    desk.write(name, 500_000);
    assert!(desk.run(&format!("demo {name}")).contains("50 of 50 complete"));
    desk.refuse("demo absent", "No such file");
}

#[test]
fn check_knows_this_hosts_interfaces_and_a_token_issuers_folder() {
    let desk = Desk::new();
    desk.run("init --dir fleet --backbone 1Gbit --interface absent0 127.0.0.2");
    desk.refuse("check fleet/edge-0/edge.toml", "no interface \"absent0\"");

    fs::create_dir(desk.path("issuer")).unwrap();
    let give = |file| fs::copy(desk.path("fleet").join(file), desk.path("issuer").join(file));
    give("fleet.toml").unwrap();
    desk.refuse("check issuer", "admin.pem");
    give("token.key").unwrap();
    desk.run("check issuer");
}

#[test]
fn a_new_edge_serves_metrics_as_the_others_do() {
    let desk = Desk::new();
    desk.run("init --dir fleet --backbone 1Gbit --metrics-listen 0.0.0.0:9500 127.0.0.2");
    desk.run("replace-edge --fleet fleet 0 127.0.0.2 --force");
    let config = fs::read_to_string(desk.path("fleet/edge-0/edge.toml")).unwrap();
    assert!(config.contains("metrics_listen = \"0.0.0.0:9500\""), "{config}");
}
