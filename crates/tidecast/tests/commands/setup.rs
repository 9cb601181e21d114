use std::fs;

use rustix::process::Signal;

use crate::harness::{Workdir, has_ended, wait_for};

#[test]
fn up_leaves_no_process_behind_however_it_ends() {
    for signal in [Signal::INT, Signal::KILL] {
        let (work, mut up) = Workdir::with_fleet();
        assert_eq!(work.status()["can_serve"], true);
        work.refuse("up --dir fleet", "up already");
        let children = up.children();
        assert_eq!(children.len(), 4);

        assert_eq!(up.stop(signal).success(), signal == Signal::INT);
        wait_for("the edges and the fabric to end", || children.iter().copied().all(has_ended));
        work.refuse("status --fleet fleet", "can't serve");
    }
}

#[test]
fn check_passes_what_init_wrote_and_names_a_mistake() {
    let work = Workdir::new();
    work.run("init --dir fleet --backbone 40Gbit 192.0.2.1,192.0.2.2 192.0.2.3");
    assert_eq!(work.run("check fleet").lines().count(), 6);
    work.refuse("init --dir fleet --backbone 40Gbit 192.0.2.1", "a fleet here already");
    work.refuse("init --dir twice --backbone 40Gbit 192.0.2.1 192.0.2.1", "used twice");
    work.refuse("up --dir fleet", "real hosts");

    let path = work.path("fleet/edge-2/edge.toml");
    fs::write(&path, format!("max_member = 5\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    work.refuse("check fleet", "unknown field `max_member`");
    work.refuse("edge --config fleet/edge-2/edge.toml", "unknown field `max_member`");
}

#[test]
fn completions_cover_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(Workdir::new().run(&format!("completions {shell}")).contains("release-at"));
    }
}

#[test]
fn the_demo_delivers_a_file_with_an_awkward_name() {
    let (work, name) = (Workdir::new(), "it's\"ünï\\.bin");
    work.write(name, 500_000);
    assert!(work.run(&format!("demo {name}")).contains("50 of 50 complete"));
    work.refuse("demo absent", "No such file");
}

#[test]
fn check_knows_this_hosts_interfaces_and_a_token_issuers_folder() {
    let work = Workdir::new();
    work.run("init --dir fleet --backbone 1Gbit --interface absent0 127.0.0.2");
    work.refuse("check fleet/edge-0/edge.toml", "no interface \"absent0\"");

    fs::create_dir(work.path("issuer")).unwrap();
    let give = |file| fs::copy(work.path("fleet").join(file), work.path("issuer").join(file));
    give("fleet.toml").unwrap();
    work.refuse("check issuer", "admin.pem");
    give("token.key").unwrap();
    work.run("check issuer");
}

#[test]
fn a_new_edge_serves_metrics_as_the_others_do() {
    let work = Workdir::new();
    work.run("init --dir fleet --backbone 1Gbit --metrics-listen 0.0.0.0:9500 127.0.0.2");
    work.run("replace-edge --fleet fleet 0 127.0.0.2 --force");
    let config = fs::read_to_string(work.path("fleet/edge-0/edge.toml")).unwrap();
    assert!(config.contains("metrics_listen = \"0.0.0.0:9500\""), "{config}");
}

#[test]
fn the_manuals_commands_install_an_edges_folder_over_an_older_one() {
    let page = include_str!("../../../../docs/operators/installing.md");
    let recipe = page.split("## Starting an edge").nth(1).unwrap().split("```").nth(1).unwrap();
    let commands = recipe.lines().filter_map(|line| line.strip_prefix("sudo "));
    let copying = Vec::from_iter(commands.filter(|command| !command.starts_with("chown")));
    let script =
        copying.join("\n").replace("edge-N", "fleet/edge-0").replace("/etc/tidecast", "etc");
    let work = Workdir::new();
    fs::create_dir(work.path("etc")).unwrap();
    work.run("init --dir fleet --backbone 1Gbit 127.0.0.1");
    for certificate in ["the first", "a renewed one"] {
        fs::write(work.path("fleet/edge-0/edge.pem"), certificate).unwrap();
        work.tool("sh", &["-ec", &script]);
        assert_eq!(fs::read_to_string(work.path("etc/edge/edge.pem")).unwrap(), certificate);
    }
}

#[test]
fn a_fastest_line_that_init_refuses_is_read_from_a_folder_that_has_it() {
    let work = Workdir::new();
    let init = "init --dir fleet --backbone 9Tbit --interface lo 127.0.0.2 --fastest-line";
    work.refuse(&format!("{init} 5Tbit"), "can't be above 1Tbit");
    work.run(&format!("{init} 5Gbit"));
    let files = ["fleet/fleet.toml", "fleet/edge-0/edge.toml"];
    for file in files {
        work.tool("sed", &["-i", "s/5Gbit/5Tbit/", file]);
        work.tool("grep", &["5Tbit", file]);
    }
    work.run("check fleet");
}
