//! Which token a gateway shows for which title.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::json;

use super::{Gateway, issue_token};
use crate::harness::{Workdir, wait_for};
use crate::tokens::{issue, now};

#[test]
fn a_titles_token_is_its_requests_or_else_its_files_or_else_the_default() {
    let (work, _up) = Workdir::with_fleet();
    ["asked", "filed", "plain"].iter().for_each(|name| drop(work.publish(name, 1000)));
    work.run("publish --fleet fleet plain --name ../outside");
    let token = |title| work.run(&format!("token --fleet fleet den --title {title}"));
    let bearer = |token: &str| format!("Authorization: Bearer {}", token.trim());
    fs::create_dir(work.path("tokens")).unwrap();
    issue_token(&work, "den --title plain");
    let gateway = Gateway::start(&work, "--token-dir tokens");
    assert_eq!(["asked", "filed"].map(|name| gateway.status(name)), [403, 403]);

    fs::write(work.path("tokens/filed"), token("filed")).unwrap();
    gateway.fetch("filed");
    assert_eq!(gateway.request("asked", &["-H", &bearer(&token("asked"))]).status, 200);
    assert_eq!(gateway.request("plain", &["-H", &bearer("for-a-cdn")]).status, 200);
    fs::write(work.path("outside"), token("../outside")).unwrap();
    assert_eq!(gateway.status("../outside"), 403);
}

#[test]
fn a_running_response_is_renewed_by_its_titles_file_or_by_another_request() {
    let (work, _up) = Workdir::with_fleet();
    let hashes =
        ["filed", "asked"].map(|name| work.publish(name, 8_000_000 + name.as_bytes()[0] as usize));
    let token = |life| work.run(&format!("token --fleet fleet den --valid-for {life}"));
    let bearer = |life| format!("Authorization: Bearer {}", token(life).trim());
    fs::create_dir(work.path("tokens")).unwrap();
    issue_token(&work, "den --title other");
    let gateway = Gateway::start(&work, "--token-dir tokens --max-rate 4Mbit");
    fs::write(work.path("tokens/filed"), token("12s")).unwrap();
    let filed = gateway.begin("filed", &[]);
    fs::write(work.path("tokens/filed"), token("1h")).unwrap();
    let asked = gateway.begin("asked", &["-H", &bearer("12s")]);
    assert_eq!(gateway.request("asked", &["--head", "-H", &bearer("1h")]).status, 200);
    [filed, asked].iter_mut().for_each(|curl| curl.succeed());
    assert_eq!(["filed.copy", "asked.copy"].map(|copy| work.hash(copy)), hashes);
}

#[test]
fn a_token_that_came_before_its_key_outlasts_any_number_for_other_titles() {
    let (work, _up) = Workdir::with_fleet();
    ["game", "other"].iter().for_each(|name| drop(work.publish(name, 1000)));
    work.tool("openssl", &["genpkey", "-algorithm", "ed25519", "-out", "red.key"]);
    work.tool("openssl", &["pkey", "-in", "red.key", "-pubout", "-out", "red.pub"]);
    // It names no key, issuer or title.
    issue(&work, "red.key", "EdDSA", json!({"aud": "tidecast"}), json!({}));
    let gateway = Gateway::start(&work, "");
    assert_eq!(gateway.status("game"), 403);
    for number in 0..20 {
        issue_token(&work, &format!("den --title other --valid-for {}m", 60 + number));
        assert_eq!(gateway.status("other"), 200);
    }
    work.run("token-key add --fleet fleet red.pub --platform red --title-prefix game");
    wait_for("the title", || gateway.status("game") == 200);
}

fn bearer(work: &Workdir, holder: &str) -> String {
    format!("Authorization: Bearer {}", work.run(&format!("token --fleet fleet {holder}")).trim())
}

#[test]
fn one_clients_token_admits_no_other_client() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("game", 1000);
    issue_token(&work, "den --title other");
    let gateway = Gateway::start(&work, "");
    let status = |header: &str| gateway.request("game", &["-H", header]).status;
    let [buyer, thief, neighbour] =
        ["buyer", "thief", "neighbour --title demo"].map(|holder| bearer(&work, holder));
    work.run("revoke --fleet fleet thief");
    for other in ["Accept: */*", "Authorization: Bearer nonsense", &thief, &neighbour] {
        assert_eq!([status(&buyer), status(other)], [200, 403], "{other}");
    }
}

#[test]
fn a_response_outlasts_the_token_of_the_housemate_who_began_its_download() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("game", 12_000_000);
    issue_token(&work, "den --title other");
    let gateway = Gateway::start(&work, "--max-rate 4Mbit");
    let [alice, bob] = ["alice", "bob --valid-for 12s"].map(|holder| bearer(&work, holder));
    assert_eq!(gateway.request("game", &["-r", "0-99", "-H", &bob]).status, 206);
    let mut reading = gateway.begin("game", &["-H", &alice]);
    gateway.request("game", &["--head", "-H", &bob]);
    reading.succeed();
    assert_eq!(work.hash("game.copy"), hash);
}

/// Trusts a new platform, and returns a header for its subject `7` with a token that lasts so many seconds.
fn bearer_of_platform(work: &Workdir, platform: &str, life: u64) -> String {
    let (key, public) = (format!("{platform}.key"), format!("{platform}.pub"));
    work.tool("openssl", &["genpkey", "-algorithm", "ed25519", "-out", &key]);
    work.tool("openssl", &["pkey", "-in", &key, "-pubout", "-out", &public]);
    work.run(&format!("token-key add --fleet fleet {public} --platform {platform} --grace 1h"));
    issue(work, &key, "EdDSA", json!({"aud": "tidecast", "exp": now() + life}), json!({}));
    let token = fs::read_to_string(work.path("token")).unwrap();
    issue_token(work, "den --title other");
    format!("Authorization: Bearer {}", token.trim())
}

#[test]
fn another_platforms_token_of_the_same_subject_renews_no_response() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("game", 60_000_000);
    let [red, blue] = ["red", "blue"].map(|platform| bearer_of_platform(&work, platform, 3600));
    let gateway = Gateway::start(&work, "");
    let _reading = gateway.begin("game", &["-H", &red, "--limit-rate", "100K"]);
    assert_eq!(gateway.request("game", &["--head", "-H", &blue]).status, 200);
    work.run("revoke --fleet fleet red/7");
    wait_for("the ban", || gateway.metric("cut_responses_total") == 1);
}

#[test]
fn a_head_earns_no_grace_though_its_title_is_fetched_to_see_whether_it_is_a_build() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("small", 1021);
    let short = bearer_of_platform(&work, "red", 25);
    let gateway = Gateway::start(&work, "");
    let status = || gateway.request("small", &["--head", "-H", &short]).status;
    assert_eq!(status(), 200);
    wait_for("the expiry", || status() == 403);
}

#[test]
fn a_client_that_pauses_keeps_its_grace_though_its_twin_has_finished() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("game", 100_000);
    let short = bearer_of_platform(&work, "red", 25);
    let gateway = Gateway::start(&work, "");
    let get = |range| gateway.request("game", &["-r", range, "-H", &short]).status;
    assert_eq!([get("0-999"), get("0-")], [206, 206]);
    wait_for("the expiry", || gateway.request("game", &["--head", "-H", &short]).status == 403);
    assert_eq!(gateway.request("game", &["--head", "-r", "1-1", "-H", &short]).status, 403);
    for condition in ["If-None-Match: *", "If-Match: \"other\"", "If-Range: \"other\""] {
        let status = gateway.request("game", &["-r", "1-1", "-H", condition, "-H", &short]).status;
        assert_eq!(status, 403, "{condition}");
    }
    assert_eq!([get("0-"), get("1000-")], [403, 206]);
}

#[test]
fn an_idle_titles_renewal_outlasts_any_number_of_tokens_for_other_titles() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("game", 1000);
    issue_token(&work, "first --title game");
    let gateway = Gateway::start(&work, "");
    gateway.fetch("game");
    let others = (0..10).map(|number| format!("second --title other-{number}"));
    for (count, arguments) in ["second".into()].into_iter().chain(others).enumerate() {
        issue_token(&work, &arguments);
        wait_for("a renewal", || gateway.process.printed().matches("been renewed").count() > count);
    }
    work.run("revoke --fleet fleet first");
    // Its last answer lasts for 10 s.
    let began = Instant::now();
    wait_for("a new answer", || {
        let is_new = began.elapsed() > Duration::from_secs(11);
        let status = gateway.status("game");
        assert_ne!(status, 403, "the renewal is lost");
        is_new && status == 200
    });
}

#[test]
fn a_titles_token_outlasts_any_number_that_are_written_before_it_is_asked_for() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("title-1", 1000);
    issue_token(&work, "den --title other");
    let gateway = Gateway::start(&work, "");
    for count in 1..=10 {
        issue_token(&work, &format!("den --title title-{count}"));
        wait_for("a renewal", || {
            gateway.process.printed().matches("been renewed").count() >= count
        });
    }
    wait_for("its token to be tried", || gateway.status("title-1") != 503);
    gateway.fetch("title-1");
}
