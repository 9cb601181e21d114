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
    // No other edge can confirm that the old certificate is revoked.
    assert_eq!(work.start("replace-edge --fleet fleet 0 127.0.0.2 --force").end().code(), Some(3));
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

#[test]
fn init_refuses_settings_that_can_never_work_and_writes_nothing() {
    let work = Workdir::new();
    for (options, cause) in [
        ("192.0.2.1 --groups 232.7.0.0/29", "no room for a title"),
        ("192.0.2.1 --groups 232.0.0.0/24", "no room for a title"),
        ("2001:db8::1 --groups ff31::8000:0/97", "keeps them on one host"),
        ("192.0.2.1 --metrics-listen 0.0.0.0:4433", "have that TCP port"),
        ("192.0.2.1 --metrics-listen 127.0.0.1:0", "nothing can be reached"),
        ("192.0.2.1 --interface a-name-that-is-too-long", "no interface can be named"),
        ("192.0.2.1 --profile-edges 0.0.0.0:4433", "not an address"),
        ("192.0.2.1 --port-rate 25kbit", "that one console needs"),
        ("192.0.2.1 --narrowest-link 1kbit", "that one console needs"),
        ("192.0.2.1 127.0.0.1", "can't reach each other"),
        ("255.255.255.255", "not an address"),
        ("fe80::1", "not an address"),
    ] {
        work.refuse(&format!("init --dir fleet --backbone 1Gbit {options}"), cause);
        assert!(!work.path("fleet").exists(), "{options}");
    }
}

#[test]
fn check_refuses_settings_that_can_never_work() {
    let work = Workdir::new();
    work.run("init --dir fleet --backbone 1Gbit 192.0.2.1");
    let relay =
        "init-relay --fleet fleet r --link backbone --address 192.0.2.5:4433 --rate 1Gbit --out r";
    work.refuse(&format!("{relay} --size 0B"), "can hold no title");
    work.run(&format!("{relay} --size 1GB"));
    let (edge, profile) = ("fleet/edge-0/edge.toml", "fleet/console.toml");
    for (file, from, to, cause) in [
        (edge, "ttl = 16", "ttl = 0", "no packet leaves the host"),
        (edge, "version = 1", "version = 1\nmax_connections = 0", "no console is served"),
        (edge, ":4435", ":4433", "consoles have that port"),
        (edge, "127.0.0.1:9433", "192.0.2.1:4433", "have that TCP port"),
        (edge, "[channels]", "[channels]\ngroups = '232.1.1.1/32'", "no room for a title"),
        (edge, "data_dir = \"", "data_dir = \"edge.pem/", "must be a folder"),
        (profile, "192.0.2.1:4433", "232.0.2.1:4433", "not an address"),
        ("r/relay.toml", ":4433", ":0", "nothing can be reached"),
    ] {
        let text = fs::read_to_string(work.path(file)).unwrap();
        fs::write(work.path(file), text.replacen(from, to, 1)).unwrap();
        work.refuse(&format!("check {file}"), cause);
        fs::write(work.path(file), text).unwrap();
    }
}

#[test]
fn a_system_with_no_certificates_is_named_as_the_reason_that_a_bucket_fails() {
    let (work, bucket) = (Workdir::new(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    fs::create_dir(work.path("none")).unwrap();
    let rates = "--backbone 1Gbit --slowest-line 8Mbit --fastest-line 100Mbit";
    let mut init =
        work.command(&format!("init --dir fleet --archive s3://history/a {rates} 127.0.0.1"));
    init.env_remove("SSL_CERT_FILE").env("SSL_CERT_DIR", work.path("none"));
    init.env("AWS_ENDPOINT_URL", format!("http://{}", bucket.local_addr().unwrap()));
    let mut init =
        work.spawn(init.envs([("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")]));
    assert_eq!(init.end().code(), Some(1));
    assert!(init.printed().contains("CA certificates"), "{}", init.printed());
}

#[test]
fn counts_of_downloads_outlast_a_restart() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 100_000);
    work.run("get --fleet fleet patch -o copy");
    let has_counted = || {
        let status = work.command("status --fleet fleet --links --json").output().unwrap().stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
        status["titles"][0]["completed"] == 1 && status["links"][0]["completed"] == 1
    };
    wait_for("the download to be counted", has_counted);
    // `up` kills its edges, so they keep only what they have saved.
    let has_saved = || (0..3).any(|edge| work.has_saved_a_download(edge, "patch"));
    wait_for("the count to be saved", has_saved);
    let _up = work.restart(up);
    wait_for("the count to come back", has_counted);
}

#[test]
fn what_an_edge_counted_stays_in_status_while_it_is_dead_and_after_it_returns() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 1_000_000);
    fs::write(work.path("token"), work.run("token --fleet fleet player")).unwrap();
    work.run(&format!("get --profile {} --token-file token patch -o copy", work.profile_for(0)));
    let counts = || {
        let status = work.status();
        let title = &status["titles"][0];
        [&title["completed"], &title["crowd"], &status["delivered_bytes"]].map(Clone::clone)
    };
    wait_for("the download to be counted", || counts()[0] == 1);
    let before = counts();
    let routes = before[1]["delivered_bytes"].as_object().unwrap();
    assert!(routes.values().filter_map(|bytes| bytes.as_u64()).sum::<u64>() >= 1_000_000);
    // Its disk and the others' copies are a second behind at most.
    std::thread::sleep(std::time::Duration::from_secs(3));

    let edge = up.children()[1];
    rustix::process::kill_process(edge, Signal::KILL).unwrap();
    wait_for("edge 0 to be down", || work.status()["edges"][0]["report"].is_null());
    wait_for("the others to speak for it", || counts() == before);
    let _up = work.restart(up);
    wait_for("the counts to come back", || counts() == before);
}
