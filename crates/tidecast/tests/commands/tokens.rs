//! Tokens from a login service's own library, their expiry and renewal, and changes of their keys.

use std::fs;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use tidecast_console::{ConsoleProfile, Download, Event, FileSink, Options, Refusal};
use tidecast_fabric::FabricSockets;
use tidecast_trust::parse_public_keys;
use tidecast_wire::catalogue::{EPOCH_LENGTH, KEY_LEAD};
use tidecast_wire::token::TokenKey;

use crate::harness::{Running, Workdir, has_ended, wait_for};

const GET: &str = "get --profile fleet/console.toml --token-file token -o copy";
const NOT_ACCEPTED: &str = "does not accept this console's token";

/// Debian's, which has PyJWT from the package python3-jwt.
fn python(work: &Workdir, script: &str) -> String {
    work.tool("/usr/bin/python3", &["-c", &format!("import json, time, jwt\n{script}")])
}

fn openssl(work: &Workdir, arguments: &str) {
    work.tool("openssl", &Vec::from_iter(arguments.split(' ')));
}

/// Has PyJWT write the file `token`. Unless `claims` say otherwise, it is player 7's for an hour.
pub fn issue(work: &Workdir, key: &str, algorithm: &str, claims: Value, header: Value) {
    let script = format!(
        "claims = {{'sub': '7', 'exp': time.time() + 3600, **json.loads('{claims}')}}\n\
         claims = {{name: value for name, value in claims.items() if value != 'absent'}}\n\
         key = '{key}' and open('{key}').read() or None\n\
         print(jwt.encode(claims, key, '{algorithm}', json.loads('{header}')))"
    );
    fs::write(work.path("token"), python(work, &script)).unwrap();
}

#[track_caller]
fn download(work: &Workdir, title: &str) {
    let _ = fs::remove_file(work.path("copy"));
    work.run(&format!("{GET} {title}"));
    assert_eq!(work.hash("copy"), work.hash(title));
}

/// Edges refuse the token, and the operator can find out why.
#[track_caller]
fn assert_refused(work: &Workdir, cause: &str) {
    work.refuse(&format!("{GET} patch"), NOT_ACCEPTED);
    work.refuse("token-key verify --fleet fleet token", cause);
}

pub fn now() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

#[test]
fn pyjwt_and_the_fleets_own_key_understand_each_other() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 50_000);
    work.publish("bonus", 50_000);
    let own = |claims| issue(&work, "fleet/token.key", "EdDSA", claims, json!({}));
    own(json!({}));
    download(&work, "patch");
    own(json!({"aud": ["store", "tidecast"], "titles": ["patch"], "nbf": now() + 2}));
    work.run(&format!("{GET} patch"));
    work.refuse(&format!("{GET} bonus"), "not for this title");
    for titles in [json!([]), json!(null)] {
        own(json!({"titles": titles}));
        work.refuse(&format!("{GET} patch"), "not for this title");
    }
    own(json!({"nbf": now() + 600}));
    work.refuse(&format!("{GET} patch --timeout 1s"), "not valid yet");
    own(json!({"exp": now() - 1}));
    work.refuse(&format!("{GET} patch --timeout 1s"), "has expired");
    for (claims, cause) in [
        (json!({"exp": "absent"}), "exp"),
        (json!({"exp": now() * 1000}), "must be in seconds"),
        (json!({"sub": "absent"}), "sub"),
        (json!({"sub": " "}), "can't be an identity"),
        (json!({"aud": "store"}), "must include \"tidecast\""),
        (json!({"aud": []}), "must include \"tidecast\""),
        (json!({"aud": 7}), "`aud` must be"),
        (json!({"titles": "patch"}), "malformed"),
        (json!({"padding": "x".repeat(20_000)}), "the limit is 8192"),
    ] {
        own(claims);
        assert_refused(&work, cause);
    }

    openssl(&work, "pkey -in fleet/token.key -pubout -out own.pub");
    let token = work.run("token --fleet fleet den --title bonus --title more");
    let read = format!(
        "claims = jwt.decode('{}', open('own.pub').read(), ['EdDSA'])\n\
         print(claims['sub'], claims['titles'], round((claims['exp'] - time.time()) / 86400))",
        token.trim()
    );
    assert_eq!(python(&work, &read), "den ['bonus', 'more'] 30\n");
    fs::write(work.path("token"), token).unwrap();
    download(&work, "bonus");
    work.refuse(&format!("{GET} patch"), "not for this title");
}

#[test]
fn two_platforms_have_their_own_keys_identities_and_titles() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 50_000);
    work.publish("blue-patch", 50_000);
    openssl(&work, "genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out red.key");
    openssl(&work, "pkey -in red.key -pubout -out red.pub");
    openssl(&work, "genpkey -algorithm RSA -out blue.key");
    openssl(&work, "pkey -in blue.key -pubout -out blue.pub");
    let key_set = "kind = jwt.algorithms.RSAAlgorithm\n\
         key = json.loads(kind.to_jwk(kind(kind.SHA256).prepare_key(open('blue.pub').read())))\n\
         print(json.dumps({'keys': [{**key, 'use': 'enc'}, {**key, 'kid': 'k1', 'alg': 'RS256'}]}))";
    fs::write(work.path("blue.json"), python(&work, key_set)).unwrap();
    let red = |claims| issue(&work, "red.key", "ES256", claims, json!({"kid": "k1"}));
    let blue = |claims| issue(&work, "blue.key", "RS256", claims, json!({"kid": "k1"}));

    red(json!({"aud": "tidecast"}));
    assert_refused(&work, "no key that the fleet trusts");
    work.run("token-key add --fleet fleet red.pub --platform red");
    let blues = "--platform blue --audience cdn --issuer login --title-prefix blue-";
    work.run(&format!("token-key add --fleet fleet blue.json {blues}"));
    work.run(&format!("token-key add --fleet fleet blue.json {blues}"));
    work.refuse("token-key add --fleet fleet blue.pub --platform red", "with other settings");
    work.refuse("token-key add --fleet fleet red.key --platform red", "a private key");
    download(&work, "patch");
    red(json!({}));
    assert_refused(&work, "must include \"tidecast\"");
    blue(json!({"aud": "cdn", "iss": "another tenant"}));
    assert_refused(&work, "`iss` must be");
    blue(json!({"aud": "cdn", "iss": "login"}));
    work.refuse(&format!("{GET} patch"), "not for this title");

    // Both platforms have a player 7, and neither can name the other's.
    let mut revoke = work.start("revoke --fleet fleet red/7 8");
    revoke.succeed();
    assert!(revoke.printed().contains("Warning: \"8\" names no platform"), "{}", revoke.printed());
    download(&work, "blue-patch");
    red(json!({"aud": "tidecast"}));
    work.refuse(&format!("{GET} patch"), "revoked");
    red(json!({"aud": "tidecast", "sub": "blue/7"}));
    assert!(work.run("token-key verify --fleet fleet token").starts_with("Console: red/blue/7\n"));

    // The key fixes the algorithm, whatever the token says.
    let good = || json!({"aud": "cdn", "iss": "login"});
    issue(&work, "blue.key", "RS512", good(), json!({"kid": "k1"}));
    assert_refused(&work, "`alg` is \"RS512\"");
    issue(&work, "", "none", good(), json!({"kid": "k1"}));
    assert_refused(&work, "`alg` is \"none\"");
    fs::write(work.path("secret"), "a secret that is shared with no fleet").unwrap();
    issue(&work, "secret", "HS256", good(), json!({"kid": "k1"}));
    assert_refused(&work, "`alg` is \"HS256\"");
    issue(&work, "blue.key", "RS256", good(), json!({"crit": ["new"], "new": 1}));
    assert_refused(&work, "`crit`");
}

#[test]
fn two_platforms_share_one_login_service() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 50_000);
    openssl(&work, "genpkey -algorithm ed25519 -out login.key");
    openssl(&work, "pkey -in login.key -pubout -out login.pub");
    let add = |options| format!("token-key add --fleet fleet login.pub {options}");
    let id = |options| work.run(&add(options)).split(' ').next_back().unwrap().trim().to_owned();
    let blues = "--platform blue --issuer b --no-audience";
    let (red, blue) = (id("--platform red --issuer r"), id(blues));
    assert!(red != blue && id(blues) == blue);
    work.refuse(&add("--platform green --issuer b"), "with other settings");
    let sign = |claims: Value| {
        let script = format!(
            "jwt.register_algorithm('Ed25519', jwt.algorithms.OKPAlgorithm())\n\
             claims = {{'sub': '7', 'exp': time.time() + 3600, **{claims}}}\n\
             print(jwt.encode(claims, open('login.key').read(), 'Ed25519'))"
        );
        fs::write(work.path("token"), python(&work, &script)).unwrap();
    };
    let console =
        || work.run("token-key verify --fleet fleet token").lines().next().unwrap().to_owned();
    sign(json!({"iss": "g"}));
    assert_refused(&work, "`iss` must be");
    sign(json!({"iss": "r", "aud": "tidecast"}));
    assert_eq!(console(), "Console: red/7");

    let mut remove = work.start(&format!("token-key remove --fleet fleet {red}"));
    remove.succeed();
    assert!(remove.printed().contains(&format!("remove {blue} too")), "{}", remove.printed());
    assert_refused(&work, "`iss` must be");
    work.refuse(&add("--platform green"), "give --issuer");
    sign(json!({"iss": "b"}));
    assert_eq!(console(), "Console: blue/7");
    download(&work, "patch");
}

#[test]
fn a_key_is_the_same_in_every_form() {
    let work = Workdir::new();
    openssl(&work, "genpkey -algorithm RSA -out key");
    openssl(&work, "pkey -in key -pubout -out spki.pem");
    openssl(&work, "pkey -in key -pubout -outform DER -out spki.der");
    openssl(&work, "rsa -in key -RSAPublicKey_out -out pkcs1.pem");
    openssl(&work, "req -x509 -key key -subj /CN=login -out certificate.pem");
    openssl(&work, "x509 -in certificate.pem -outform DER -out certificate.der");
    openssl(&work, "base64 -in spki.der -out bare");
    let forms = "import base64\n\
        kind = jwt.algorithms.RSAAlgorithm\n\
        key = json.loads(kind.to_jwk(kind(kind.SHA256).prepare_key(open('spki.pem').read())))\n\
        padded = {**key, 'n': base64.b64encode(jwt.utils.base64url_decode(key['n'])).decode()}\n\
        json.dump([padded], open('padded.json', 'w', encoding='utf-16'))\n\
        json.dump({'keys': [{**key, 'kid': kid} for kid in 'ab']}, open('two-kids.json', 'w'))\n\
        json.dump({'a': open('certificate.pem').read()}, open('by-kid.json', 'w'))\n\
        json.dump({**key, 'key_ops': ['encrypt']}, open('encrypts.json', 'w'))\n\
        json.dump({'kty': 'OKP', 'crv': 'Ed25519', 'x': 'AQ' + 41 * 'A'}, open('blank.json', 'w'))";
    python(&work, forms);
    let read = |name: &str| parse_public_keys(name.as_ref(), &fs::read(work.path(name)).unwrap());
    let key = read("spki.pem").unwrap().usable.remove(0);
    for name in [
        "spki.der",
        "pkcs1.pem",
        "certificate.pem",
        "certificate.der",
        "bare",
        "padded.json",
        "two-kids.json",
    ] {
        assert_eq!(read(name).unwrap().usable, std::slice::from_ref(&key), "{name}");
    }
    assert_eq!(read("by-kid.json").unwrap().usable, [TokenKey { kid: Some("a".into()), ..key }]);
    for (name, cause) in
        [("encrypts.json", "not for signatures"), ("blank.json", "must be Ed25519")]
    {
        assert!(read(name).unwrap_err().to_string().contains(cause), "{name}");
    }
}

#[test]
fn files_may_be_in_utf_16() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 50_000);
    let save = |name, text: String| {
        let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
        fs::write(work.path(name), Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)))
            .unwrap();
    };
    save("map.toml", work.run("network show --fleet fleet"));
    save("token", work.run("token --fleet fleet den"));
    save("fleet/console.toml", fs::read_to_string(work.path("fleet/console.toml")).unwrap());
    work.run("network set --fleet fleet map.toml");
    work.run("check fleet/console.toml");
    download(&work, "patch");
}

#[test]
fn keys_that_are_too_weak_or_of_another_kind_are_refused() {
    let work = Workdir::new();
    work.run("init --dir fleet --backbone 1Gbit 127.0.0.2");
    for kind in
        ["RSA -pkeyopt rsa_keygen_bits:1024", "EC -pkeyopt ec_paramgen_curve:secp256k1", "X25519"]
    {
        openssl(&work, &format!("genpkey -algorithm {kind} -out other.key"));
        openssl(&work, "pkey -in other.key -pubout -out other.pub");
        work.refuse("token-key add --fleet fleet other.pub --platform a", "must be Ed25519, P-256");
    }
    fs::write(work.path("secret.json"), r#"{"kty": "oct", "k": "c2VjcmV0"}"#).unwrap();
    work.refuse("token-key add --fleet fleet secret.json --platform a", "must be Ed25519, P-256");
    work.refuse("token-key add --fleet fleet missing --platform a", "No such file");
}

#[test]
fn expiry_ends_a_consoles_keys_and_a_renewal_brings_them_back() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 60_000_000);
    let token =
        |life| work.run(&format!("token --fleet fleet den --valid-for {life}")).trim().to_owned();
    let download = Download::new(Options {
        profile: ConsoleProfile::load(work.path("fleet/console.toml")).unwrap(),
        token: token("5s"),
        name: "patch".parse().unwrap(),
        multicast: true,
    });
    // `token` rounds the expiry up to a whole second.
    let expiry = tidecast_net::now() + Duration::from_secs(6);
    let download = download.with_sockets(&FabricSockets).reveal_channel_keys();
    let (control, (tell, events)) = (download.control(), mpsc::channel());
    control.set_cap(Some(10_000_000));
    let mut sink = FileSink::new(work.path("copy")).unwrap();
    let running =
        thread::spawn(move || download.run(&mut sink, &mut |event| drop(tell.send(event))));

    let (mut last_key_ends, mut warnings, mut refusals) = (None, 0, Vec::new());
    while refusals.is_empty() || Some(tidecast_net::now()) < last_key_ends {
        match events.recv_timeout(Duration::from_millis(100)) {
            Ok(Event::Key { ends, .. }) => {
                // A layer that it joins later is given the keys that it already holds.
                assert!(
                    refusals.is_empty() || Some(ends) <= last_key_ends,
                    "a key came after the refusal"
                );
                last_key_ends = last_key_ends.max(Some(ends));
            }
            Ok(Event::TokenExpiring { .. }) => warnings += 1,
            Ok(Event::Refused { reason: Some(why), .. }) if why.is_final() => refusals.push(why),
            _ => assert!(!running.is_finished(), "the download ended with no refusal"),
        }
    }
    assert!(last_key_ends.unwrap() <= expiry + KEY_LEAD + EPOCH_LENGTH);
    assert!(warnings > 0);
    assert_eq!(refusals, [Refusal::TokenExpired]);
    assert_eq!(work.status()["connections"], 0);

    control.renew_token(token("1h"));
    assert!(events.iter().any(|event| matches!(event, Event::Key { .. })));
    control.set_cap(None);
    running.join().unwrap().unwrap();
    assert_eq!(work.hash("copy"), object);
}

fn refusals(work: &Workdir, reason: &str) -> u64 {
    let count = |edge: &Value| edge["report"]["stats"]["refusals_by_reason"][reason].as_u64();
    work.status()["edges"].as_array().unwrap().iter().filter_map(count).sum()
}

fn give_token(work: &Workdir, console: &str, life: &str) {
    let token = work.run(&format!("token --fleet fleet {console} --valid-for {life}"));
    fs::write(work.path(&format!("{console}.token")), token).unwrap();
}

/// Starts a download of `patch` that takes about 20 s.
fn start_slowly(work: &Workdir, console: &str, profile: &str) -> Running {
    let token = format!("--profile {profile} --token-file {console}.token");
    let get = work.start(&format!("get {token} patch -o {console} --max-rate 12Mbit"));
    work.wait_for_partial(console, 1);
    get
}

#[test]
fn get_outwaits_a_login_outage() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 60_000_000);
    give_token(&work, "den", "6s");
    let mut get = start_slowly(&work, "den", "fleet/console.toml");
    get.wait_to_print("the download waits for another");
    give_token(&work, "den", "1h");
    get.succeed();
    assert_eq!(work.hash("den"), object);
}

#[test]
fn a_keys_grace_carries_a_download_through_a_restart_of_its_edges_and_starts_no_other() {
    let (work, up) = Workdir::with_fleet();
    let object = work.publish("patch", 30_000_000);
    openssl(&work, "genpkey -algorithm ed25519 -out login.key");
    openssl(&work, "pkey -in login.key -pubout -out login.pem");
    let add = "token-key add --fleet fleet login.pem --platform red --grace";
    work.refuse(&format!("{add} 8d"), "--grace is 7d at most");
    work.run(&format!("{add} 90m"));
    assert!(work.run("token-key list --fleet fleet").contains("90m"));
    let expiry = now() + 8;
    issue(&work, "login.key", "EdDSA", json!({"aud": "tidecast", "exp": expiry}), json!({}));
    let mut get = work.start(&format!("{GET} patch --max-rate 12Mbit --unicast-only"));
    wait_for("the token to expire", || now() > expiry + 1);
    work.refuse("token-key verify --fleet fleet token", "expired");
    assert!(get.is_running() && refusals(&work, "TokenExpired") == 0);
    // The download's sockets are the fabric's, so that must stay up.
    for edge in &up.children()[1..] {
        kill_process(*edge, Signal::KILL).unwrap();
        wait_for("an edge to end", || has_ended(*edge));
    }
    let parent = std::process::id();
    let _edges = [0, 1, 2].map(|edge| {
        work.start(&format!("lab process lab-edge {parent} fleet/edge-{edge}/edge.toml"))
    });
    get.succeed();
    assert_eq!(work.hash("copy"), object);
    fs::remove_file(work.path("copy")).unwrap();
    work.refuse(&format!("{GET} patch --timeout 3s"), "expired");
}

#[test]
fn get_takes_up_a_new_token_from_its_file_without_a_refusal() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 25_000_000);
    give_token(&work, "den", "8s");
    let mut get = start_slowly(&work, "den", "fleet/console.toml");
    get.wait_to_print("The token expires in");
    give_token(&work, "den", "1h");
    get.succeed();
    assert_eq!(work.hash("den"), object);
    assert_eq!(refusals(&work, "TokenExpired"), 0);
}

#[test]
fn a_damaged_early_or_revoked_renewal_leaves_a_download_its_good_token() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 25_000_000);
    work.run("revoke --fleet fleet thief");
    ["den", "thief"].iter().for_each(|console| give_token(&work, console, "1h"));
    let mut get = start_slowly(&work, "den", "fleet/console.toml");
    let good = fs::read_to_string(work.path("den.token")).unwrap();
    fs::write(work.path("den.token"), &good[..good.len() - 9]).unwrap();
    get.wait_to_print(NOT_ACCEPTED);
    issue(&work, "fleet/token.key", "EdDSA", json!({"sub": "den", "nbf": now() + 600}), json!({}));
    fs::rename(work.path("token"), work.path("den.token")).unwrap();
    get.wait_to_print("not valid yet");
    fs::rename(work.path("thief.token"), work.path("den.token")).unwrap();
    get.wait_to_print("revoked");
    get.succeed();
    let ended = ["BadToken", "TokenNotYetValid", "Revoked"].map(|reason| refusals(&work, reason));
    assert_eq!(ended, [0; 3], "it keeps its connection");
    assert_eq!(work.hash("den"), object);
}

#[test]
fn the_key_is_rotated_under_downloading_consoles_while_an_edge_is_down() {
    let (work, up) = Workdir::with_fleet();
    let object = work.publish("patch", 25_000_000);
    kill_process(up.children()[3], Signal::KILL).unwrap();
    let consoles = ["prompt", "late", "idle"];
    consoles.iter().for_each(|console| give_token(&work, console, "1h"));
    let mut gets = [0, 1].map(|n| start_slowly(&work, consoles[n], &work.profile_for(n)));

    let keys = || -> Value {
        serde_json::from_str(&work.run("token-key list --fleet fleet --json")).unwrap()
    };
    let old = keys().as_object().unwrap().keys().next().unwrap().clone();
    let remove = format!("token-key remove --fleet fleet {old}");
    work.refuse(&remove, "only token key");
    assert!(work.run("token-key rotate --fleet fleet").contains(&old));
    give_token(&work, "prompt", "1h");
    // `get` looks at its file four times a second.
    thread::sleep(Duration::from_secs(2));
    assert_eq!(refusals(&work, "BadToken"), 0);
    work.run(&remove);
    work.refuse("token-key remove --fleet fleet 0123456789abcdef", "no token key");
    wait_for("the late console's refusal", || refusals(&work, "BadToken") > 0);
    assert!(gets.iter_mut().all(Running::is_running));
    give_token(&work, "late", "1h");
    for (get, console) in gets.iter_mut().zip(consoles) {
        get.succeed();
        assert_eq!(work.hash(console), object);
    }
    assert_eq!(refusals(&work, "BadToken"), 1);

    // The edge that was down has the old key in its log.
    let _edge = work.start("edge --config fleet/edge-2/edge.toml");
    work.wait_until_serving(2);
    let get =
        format!("get --profile {} --token-file idle.token patch -o idle", work.profile_for(2));
    work.refuse(&get, NOT_ACCEPTED);
    give_token(&work, "idle", "1h");
    work.run(&get);
    assert_eq!(keys().as_object().unwrap().len(), 1);
}

/// Both edges have restarted while the third is down, so nothing says which of their clocks is right.
#[test]
fn an_edge_whose_clock_is_behind_takes_no_expired_token() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    for (file, life) in [("brief", "1s"), ("lasting", "1d")] {
        let token = work.run(&format!("token --fleet fleet den --valid-for {life}"));
        fs::write(work.path(file), token).unwrap();
    }
    for edge in &up.children()[1..] {
        kill_process(*edge, Signal::KILL).unwrap();
        wait_for("an edge to end", || has_ended(*edge));
    }
    fs::write(work.path("fleet/edge-0/clock-offset"), "-600").unwrap();
    let start = |edge| {
        let parent = std::process::id();
        work.start(&format!("lab process lab-edge {parent} fleet/edge-{edge}/edge.toml"))
    };
    let _edges = [0, 1].map(start);
    let get = format!("get --profile {} patch -o copy --token-file", work.profile_for(0));
    work.run(&format!("{get} lasting"));
    fs::remove_file(work.path("copy")).unwrap();
    work.start(&format!("{get} brief")).wait_to_print("has expired");
}

#[test]
fn a_subject_that_no_trusted_key_can_sign_for_is_not_called_revoked() {
    let (work, _up) = Workdir::with_fleet();
    let own: Value =
        serde_json::from_str(&work.run("token-key list --fleet fleet --json")).unwrap();
    let own = own.as_object().unwrap().keys().next().unwrap();
    openssl(&work, "genpkey -algorithm ed25519 -out red.key");
    openssl(&work, "pkey -in red.key -pubout -out red.pub");
    work.run("token-key add --fleet fleet red.pub --platform red");
    work.run(&format!("token-key remove --fleet fleet {own}"));

    work.refuse("revoke --fleet fleet red/7 8", "\"red/8\"");
    work.refuse("revoke --fleet fleet Red/7", "names no platform");
    assert_eq!(work.run("revocations --fleet fleet"), "");
    work.run("revoke --fleet fleet --literal blue/7");
}
