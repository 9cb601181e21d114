//! Renewing and revoking certificates while the fleet serves, and what OpenSSL makes of them.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use tidecast_trust::EdgeConfig;

use crate::harness::{Running, Workdir, wait_for};

/// OpenSSL reads every key of `fleet`, and strictly verifies every certificate.
pub fn assert_openssl_accepts(work: &Workdir, edges: u16) {
    let holders =
        (0..edges).map(|edge| format!("fleet/edge-{edge}/edge")).chain(["fleet/admin".into()]);
    for holder in holders.chain(["fleet/authority".into()]) {
        let certificate = format!("{holder}.pem");
        work.tool(
            "openssl",
            &[
                "verify",
                "-x509_strict",
                "-check_ss_sig",
                "-CAfile",
                "fleet/authority.pem",
                &certificate,
            ],
        );
        let of_key = work.tool("openssl", &["pkey", "-pubout", "-in", &format!("{holder}.key")]);
        assert_eq!(
            of_key,
            work.tool("openssl", &["x509", "-noout", "-pubkey", "-in", &certificate])
        );
    }
    work.tool("openssl", &["pkey", "-noout", "-in", "fleet/token.key"]);
}

/// Whether OpenSSL finds a certificate in the fleet's revocation list, which it must accept.
pub fn openssl_finds_revoked(work: &Workdir, certificate: &str) -> bool {
    let arguments =
        "verify -x509_strict -crl_check -CAfile fleet/authority.pem -CRLfile fleet/revoked.crl";
    let mut verify = Command::new("openssl");
    let output = verify
        .args(arguments.split(' '))
        .arg(certificate)
        .current_dir(work.path(""))
        .output()
        .unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() || complaint.contains("certificate revoked"), "{complaint}");
    !output.status.success()
}

/// Each certificate's holder and state, by holder and then oldest first.
pub fn states(work: &Workdir) -> Vec<String> {
    let listed: Vec<Value> =
        serde_json::from_str(&work.run("certificate list --fleet fleet --json")).unwrap();
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    listed
        .iter()
        .map(|entry| format!("{} {}", text(&entry["holder"]), text(&entry["state"])))
        .collect()
}

/// Moves an edge to a folder of its own, as on a real host, where `renew` can't write.
fn move_to_host(work: &Workdir, up: &Running, edge: usize) {
    kill_process(up.children()[1 + edge], Signal::KILL).unwrap();
    wait_for("the edge to end", || up.printed().contains(&format!("edge-{edge}/edge.log) ended")));
    work.tool("cp", &["-r", &format!("fleet/edge-{edge}"), &format!("host-{edge}")]);
}

fn start_on_host(work: &Workdir, edge: u16) -> Running {
    work.start(&format!("edge --config host-{edge}/edge.toml"))
}

fn report(work: &Workdir, edge: usize) -> Value {
    work.status()["edges"][edge]["report"].clone()
}

fn wait_until_ready(work: &Workdir) {
    (0..3).for_each(|edge| work.wait_until_serving(edge));
    work.run("status --fleet fleet --wait 60s");
}

#[test]
fn openssl_reads_every_key_and_strictly_verifies_every_certificate() {
    let work = Workdir::new();
    work.run("init --dir fleet --backbone 1Gbit 127.0.0.2 127.0.0.3");
    assert_openssl_accepts(&work, 2);
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.tool("openssl", &["pkey", "-noout", "-in", "ana/admin.key"]);
    let for_clients =
        "verify -x509_strict -purpose sslclient -CAfile fleet/authority.pem ana/admin.pem";
    work.tool("openssl", &Vec::from_iter(for_clients.split(' ')));
    work.refuse("certificate issue-admin --fleet fleet bo --dir ana", "neither empty nor");
    work.refuse("certificate issue-admin --fleet fleet bo --dir fleet", "neither empty nor");
    work.refuse("certificate renew --fleet ana admin", "authority.key");
    work.refuse("token-key rotate --fleet ana", "a named admin's folder");
    assert!(!work.tool("ls", &["ana"]).contains("token"));
    work.refuse("certificate renew --fleet fleet edge-2", "has no edge-2");
}

#[test]
fn every_certificate_is_replaced_under_a_download_and_an_edge_that_was_down_follows() {
    let (work, up) = Workdir::with_fleet();
    let object = work.publish("patch", 30_000_000);
    work.tool("cp", &["-r", "fleet", "before"]);
    move_to_host(&work, &up, 2);
    fs::write(work.path("token"), work.run("token --fleet fleet den")).unwrap();
    let get = |profile: &str, copy| {
        format!("get --profile {profile} --token-file token patch -o {copy} --timeout 10s")
    };
    let mut slow = work.start(&(get("before/console.toml", "copy") + " --max-rate 12Mbit"));
    work.wait_for_partial("copy", 1);

    work.refuse("certificate renew --fleet fleet", "no new certificate is installed on edge-2");
    work.run("certificate revoke --fleet fleet --superseded");
    let replaced = ["admin", "edge-0", "edge-1"]
        .map(|holder| [format!("{holder} revoked"), format!("{holder} current")]);
    assert_eq!(states(&work), [replaced.concat(), vec!["edge-2 current".into(); 2]].concat());
    work.refuse("list --fleet before", "is revoked");

    let mut edge = start_on_host(&work, 2);
    // An edge that was short of CPU for a moment stays degraded for as long as the download lasts.
    let is_up = |edge| {
        let report = report(&work, edge);
        let mut faults = report["faults"].as_object().into_iter().flatten();
        report["health"] == "serving"
            || report["health"] == "degraded" && faults.all(|(fault, _)| fault == "stuttering")
    };
    wait_for("every edge to be up", || (0..3).all(is_up));
    assert_eq!(states(&work)[6..], ["edge-2 current", "edge-2 not_installed"]);
    work.run("certificate renew --fleet fleet edge-2");
    work.run("certificate revoke --fleet fleet --superseded");
    assert!(slow.is_running(), "the download must outlast the changes");
    slow.succeed();
    assert_eq!(work.hash("copy"), object);
    wait_until_ready(&work);

    // Its host's config still names the first certificate, which is revoked by now.
    edge.stop(Signal::KILL);
    let _edge = start_on_host(&work, 2);
    wait_until_ready(&work);
    assert_eq!(states(&work)[6..], ["edge-2 revoked", "edge-2 revoked", "edge-2 current"]);
    assert_eq!(
        fs::read(work.path("before/console.toml")).unwrap(),
        fs::read(work.path("fleet/console.toml")).unwrap()
    );
    work.run(&get(&work.profile_for(2), "other"));
    assert_openssl_accepts(&work, 3);
    assert!(
        openssl_finds_revoked(&work, "host-2/edge.pem")
            && !openssl_finds_revoked(&work, "fleet/edge-2/edge.pem")
    );
}

#[test]
fn a_revoked_admin_is_refused_by_every_edge_even_one_that_was_down_and_lost_its_disk() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("list --fleet ana");
    work.refuse("certificate revoke --fleet ana admin", "authority.key");
    work.refuse("certificate revoke --fleet fleet admin", "this folder's own certificate");
    move_to_host(&work, &up, 2);
    fs::remove_dir_all(work.path("host-2/data")).unwrap();
    work.run("certificate revoke --fleet fleet admin-ana");

    // No command of the operator's runs meanwhile, so only the other edges can tell it.
    let _edge = start_on_host(&work, 2);
    wait_for("edge 2 to store the revocation", || work.path("host-2/data/revoked.crl").exists());
    work.refuse("drain --fleet ana 2 --force", "the certificate of admin-ana is revoked");
    work.refuse("withdraw --fleet ana patch", "the certificate of admin-ana is revoked");
    work.refuse("revoke --fleet ana den", "the certificate of admin-ana is revoked");
    wait_until_ready(&work);
    work.run("get --fleet fleet patch -o copy --console den");
}

#[test]
fn a_revoked_edge_is_cut_off_until_it_is_given_a_new_certificate_by_hand() {
    let (work, up) = Workdir::with_fleet();
    let object = work.publish("patch", 25_000_000);
    move_to_host(&work, &up, 1);
    let mut edge = start_on_host(&work, 1);
    wait_until_ready(&work);
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    fs::write(work.path("token"), work.run("token --fleet fleet den")).unwrap();
    let profile = work.profile_for(1);
    let mut get = work.start(&format!(
        "get --profile {profile} --token-file token patch -o copy --max-rate 12Mbit --timeout 10s"
    ));
    work.wait_for_partial("copy", 1);

    work.refuse("certificate revoke --fleet fleet edge-0 edge-1", "several edges");
    work.run("certificate revoke --fleet fleet edge-1");
    edge.wait_to_print("the certificate of edge-1 is revoked");
    assert_eq!(report(&work, 0)["fleet"]["reachable"], json!([2]));
    assert_eq!(report(&work, 2)["fleet"]["reachable"], json!([0]));
    assert_eq!(work.status()["edges"][1]["error"], "its certificate is revoked");
    work.refuse("certificate revoke --fleet fleet edge-0", "can't spare edge 0");
    work.publish("secret", 100_000);
    assert_eq!(work.status()["titles"][1]["held_by"], json!([0, 2]));
    // Another admin's folder learns of it from the edges.
    work.run("status --fleet ana");
    assert!(work.run("status --fleet ana").contains("its certificate is revoked"));
    get.succeed();
    assert_eq!(work.hash("copy"), object);

    work.refuse("certificate renew --fleet fleet edge-1", "copy edge.pem and edge.key");
    edge.stop(Signal::KILL);
    work.tool("cp", &["fleet/edge-1/edge.pem", "fleet/edge-1/edge.key", "host-1"]);
    let _edge = start_on_host(&work, 1);
    wait_until_ready(&work);
}

pub fn metrics(work: &Workdir) -> String {
    let address = EdgeConfig::load(work.path("fleet/edge-0/edge.toml")).unwrap().metrics_listen;
    let (mut stream, mut page) = (TcpStream::connect(address.unwrap()).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    page
}

#[test]
fn expiry_is_warned_of_and_enforced_and_a_renewal_still_mends_it() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    assert_eq!(work.status()["warnings"], json!([]));
    work.run("certificate issue-admin --fleet fleet ana --dir ana --valid-for 29d");
    work.run("certificate renew --fleet fleet edge-0 --valid-for 29d");
    work.run("list --fleet ana");
    work.run("status --fleet ana");
    let (status, page) = (work.run("status --fleet fleet"), metrics(&work));
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    for (holder, days) in [("edge-0", 29.0), ("admin-ana", 29.0), ("admin", 730.0)] {
        assert_eq!(
            status.contains(&format!("Warning: the certificate of {holder} expires on")),
            days < 30.0,
            "{status}"
        );
        let name = format!("tidecast_certificate_expiry_timestamp_seconds{{holder=\"{holder}\"}} ");
        let expiry: f64 =
            page.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap();
        assert_eq!(((expiry - now) / 86_400.0).round(), days);
    }

    work.run("certificate issue-admin --fleet fleet ana --dir ana --valid-for 1s");
    work.run("certificate renew --fleet fleet edge-0 edge-1 edge-2 --valid-for 8s");
    work.run("certificate revoke --fleet fleet --superseded");
    wait_for("the edges to refuse each other", || {
        report(&work, 0)["fleet"]["reachable"] == json!([])
            && states(&work).contains(&"edge-2 expired".into())
    });
    work.refuse("list --fleet ana", "the certificate of admin-ana has expired");
    work.refuse("get --fleet fleet patch -o copy", "expired");
    assert!(work.status()["warnings"].to_string().contains("edge-1 expired on"));
    assert_eq!(work.health(2), "expired");

    work.run("certificate renew --fleet fleet");
    wait_until_ready(&work);
    work.run("get --fleet fleet patch -o copy");
}

#[test]
fn an_edge_that_has_left_keeps_its_certificate_until_that_is_revoked_and_gets_no_other() {
    let (work, _up) = Workdir::with_fleet();
    work.run("remove-edge --fleet fleet 2");
    work.run("certificate revoke --fleet fleet --superseded");
    assert_eq!(states(&work)[3..], ["edge-2 left"]);
    work.run("certificate revoke --fleet fleet edge-2");
    work.refuse("certificate renew --fleet fleet edge-2", "the fleet has no edge-2");
    assert_eq!(states(&work)[3..], ["edge-2 revoked"]);
}

#[test]
fn up_says_why_an_edge_does_not_start() {
    let (work, mut up) = Workdir::with_fleet();
    work.run("certificate revoke --fleet fleet edge-0");
    assert!(up.stop(Signal::INT).success());
    work.start("up --dir fleet").wait_to_print("waiting for edge 0: its certificate is revoked");
}

#[test]
fn a_named_admin_sends_nothing_to_an_edge_that_the_owner_has_revoked() {
    let (work, _up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("certificate revoke --fleet fleet edge-0");
    work.write("secret", 1000);
    let secret = fs::read(work.path("secret")).unwrap();
    work.run("publish --fleet ana secret --name secret --release-in 48h");
    assert!(!work.path("ana/revoked.crl").exists(), "a read-only folder could not publish");
    let has_secret = |edge: u16| {
        let files =
            work.tool("find", &[&format!("fleet/edge-{edge}/data/objects"), "-name", "data"]);
        files.lines().any(|file| fs::read(work.path(file)).is_ok_and(|it| it.starts_with(&secret)))
    };
    wait_for("the other edges' copies", || has_secret(1) && has_secret(2));
    // From then on it has no way to hear of the title.
    let log = || fs::read_to_string(work.path("fleet/edge-0/edge.log")).unwrap();
    wait_for("it to give up the archive", || log().contains("no longer uses the archive"));
    assert_eq!(work.tool("find", &["fleet/edge-0/data/objects", "-name", "data"]), "");
}

#[test]
fn an_admins_folder_of_another_fleet_is_refused() {
    let work = Workdir::new();
    for fleet in ["old", "new"] {
        work.run(&format!("init --dir {fleet} --backbone 1Gbit --interface lo 127.0.0.2"));
    }
    work.run("certificate issue-admin --fleet old ana --dir ana");
    work.refuse("certificate issue-admin --fleet new ana --dir ana", "in this fleet");
}

#[test]
fn a_revoked_certificate_supersedes_no_other() {
    let (work, _up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    let issued = work.run("certificate issue-admin --fleet fleet ana --dir mislaid");
    let serial = issued.split([' ', ',']).nth(4).unwrap();
    work.run(&format!("certificate revoke --fleet fleet {serial}"));
    work.run("certificate revoke --fleet fleet --superseded");
    work.run("list --fleet ana");
}

#[test]
fn an_old_copy_of_the_folder_revokes_a_holders_unknown_certificate_and_no_later_one() {
    let (work, _up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    copy_folder(&work, "safe");
    for name in ["ana", "bo"] {
        work.run(&format!("certificate issue-admin --fleet fleet {name} --dir {name}"));
    }
    work.run("certificate revoke --fleet safe admin-ana");
    work.refuse("certificate revoke --fleet safe admin-bo", "add --force");
    work.run("certificate revoke --fleet safe admin-bo --force");
    for name in ["ana", "bo"] {
        work.refuse(&format!("revocations --fleet {name}"), "is revoked");
    }
    work.run("certificate issue-admin --fleet fleet ana --dir ana");
    work.run("revocations --fleet ana");
}

#[test]
fn an_old_copy_that_no_edge_answers_issues_a_good_certificate_or_none() {
    let (work, mut up) = Workdir::with_fleet();
    work.run("certificate issue-admin --fleet fleet ana --dir stolen");
    copy_folder(&work, "safe");
    work.run("certificate revoke --fleet fleet admin-ana");
    assert!(up.stop(Signal::INT).success());
    let issue = "certificate issue-admin --fleet safe ana --dir ana";
    work.run(issue);
    fs::rename(work.path("fleet.archive"), work.path("away")).unwrap();
    work.refuse(issue, "nothing was issued");
    fs::rename(work.path("away"), work.path("fleet.archive")).unwrap();
    let _up = work.start_fleet();
    work.run("revocations --fleet ana");
    work.refuse("revocations --fleet stolen", "is revoked");
}

#[test]
fn a_revocation_that_leaves_no_majority_is_not_confirmed() {
    let (work, _up) = Workdir::with_fleet();
    for holders in ["edge-1 edge-2 --force", "edge-1 edge-2 --force", "edge-2"] {
        let mut revoke = work.start(&format!("certificate revoke --fleet fleet {holders}"));
        assert_eq!(revoke.end().code(), Some(3), "{}", revoke.printed());
    }
}

#[test]
fn check_fails_for_an_edge_whose_certificate_only_the_folder_or_the_archive_knows_is_revoked() {
    let (work, mut up) = Workdir::with_fleet();
    fs::copy(work.path("fleet/edge-1/edge.pem"), work.path("installed.pem")).unwrap();
    work.run("certificate revoke --fleet fleet edge-1 --force");
    assert!(up.stop(Signal::INT).success());
    work.refuse("check fleet", "edge-1 is revoked");
    work.tool(
        "sh",
        &["-c", "cd fleet/edge-1; rm -r data revoked.crl; cp ../../installed.pem edge.pem"],
    );
    work.refuse("check fleet/edge-1/edge.toml", "edge-1 is revoked");
    work.run("check fleet/edge-0/edge.toml");
}

#[test]
fn an_old_copy_that_nothing_answers_renews_no_edge_unless_it_is_forced() {
    let (work, mut up) = Workdir::with_fleet();
    assert!(up.stop(Signal::INT).success());
    fs::rename(work.path("fleet.archive"), work.path("away")).unwrap();
    let before = work.hash("fleet/edge-1/edge.pem");
    work.refuse("certificate renew --fleet fleet edge-1", "no edge was renewed");
    assert_eq!(work.hash("fleet/edge-1/edge.pem"), before);
    work.refuse(
        "certificate renew --fleet fleet edge-1 --force",
        "no new certificate is installed",
    );
    assert_ne!(work.hash("fleet/edge-1/edge.pem"), before);
}

/// Copies the fleet's folder without its edges, which are running.
fn copy_folder(work: &Workdir, to: &str) {
    fs::create_dir(work.path(to)).unwrap();
    work.tool("find", &["fleet", "-maxdepth", "1", "-type", "f", "-exec", "cp", "{}", to, ";"]);
}

#[test]
fn only_a_certificate_that_is_known_to_be_older_is_superseded() {
    let (work, mut up) = Workdir::with_fleet();
    let issue =
        |name, dir| work.run(&format!("certificate issue-admin --fleet fleet {name} --dir {dir}"));
    issue("ana", "old-ana");
    issue("bo", "old-bo");
    issue("cy", "cy");
    copy_folder(&work, "safe");
    issue("ana", "ana");
    // With no fleet to date it by, nothing tells the other copy that this one is the newer.
    up.stop(Signal::INT);
    issue("bo", "bo");
    let _up = work.start_fleet();
    let works = |dir| _ = work.run(&format!("revocations --fleet {dir}"));
    ["ana", "bo"].into_iter().for_each(works);
    work.refuse(
        "certificate issue-admin --fleet safe cy --dir cy/admin.pem/new",
        "Not a directory",
    );
    work.refuse("certificate revoke --fleet safe --superseded", "which certificate of admin-bo");
    work.refuse("revocations --fleet old-ana", "is revoked");
    ["ana", "bo", "old-bo", "cy"].into_iter().for_each(works);
}

#[test]
fn a_renewal_that_is_killed_at_any_sync_leaves_a_folder_that_works() {
    let (work, _up) = Workdir::with_fleet();
    let issue = "certificate issue-admin --fleet fleet ana --dir ana";
    assert!((1..).take_while(|sync| work.kill_at_sync(issue, *sync)).count() > 4);
    for _ in (1..).take_while(|sync| work.kill_at_sync(issue, *sync)) {
        work.run("revocations --fleet ana");
    }
}

#[test]
fn a_revoked_studio_gets_no_more_of_a_download_that_it_has_begun() {
    let (work, _up) = Workdir::with_fleet();
    work.run("certificate issue-studio --fleet fleet kestrel --dir ci");
    work.publish("kestrel-sequel", 20_000_000);
    let _get = work.start("get --fleet ci kestrel-sequel -o copy --max-rate 1Mbit");
    wait_for("its download", || work.status()["titles"][0]["consoles"] == 1);
    work.run("certificate revoke --fleet fleet studio-kestrel");
    let log = |edge| fs::read_to_string(work.path(&format!("fleet/edge-{edge}/edge.log"))).unwrap();
    wait_for("its refusal", || (0..3).any(|edge| log(edge).contains("does not accept")));
}
