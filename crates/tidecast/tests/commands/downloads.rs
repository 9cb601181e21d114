use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tidecast_testing::in_private_network;

use crate::harness::{PATIENCE, Workdir};

#[test]
fn a_copy_has_the_hash_that_publish_printed() {
    let (work, _up) = Workdir::with_fleet();
    for (name, length) in [("byte", 1), ("patch", 20_000_003)] {
        let object = work.publish(name, length);
        assert_eq!(
            work.run(&format!("get --fleet fleet {name} -o copy")),
            format!("{object}  copy\n")
        );
        assert_eq!(work.hash("copy"), object);
    }
    fs::write(work.path("token"), work.run("token --fleet fleet living-room")).unwrap();
    work.run("get --profile fleet/console.toml --token-file token patch -o other --unicast-only");
    assert_eq!(work.hash("other"), work.hash("patch"));
}

#[test]
fn a_killed_download_resumes_and_mends_its_partial_file() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 12_000_000);
    let mut get = work.start("get --fleet fleet patch -o copy --max-rate 16Mbit");
    work.wait_for_partial("copy", 6_000_000);
    get.stop(Signal::KILL);
    assert!(!work.path("copy").exists());

    for name in ["copy.partial", "copy.partial-rows"] {
        let file = File::options().write(true).open(work.path(name)).unwrap();
        (0..12).for_each(|megabyte| file.write_all_at(b"rot", megabyte * 1_000_000).unwrap());
    }
    let mut get = work.start("get --fleet fleet patch -o copy --max-rate 16Mbit");
    get.succeed();
    assert!(get.printed().contains("Resuming with"), "{}", get.printed());
    assert_eq!(work.hash("copy"), object);
    assert!(fetched(&get.printed()) < 8e6, "{}", get.printed());
    for name in ["copy.partial", "copy.partial-rows", "copy.resume"] {
        assert!(!work.path(name).exists(), "{name}");
    }
}

#[test]
fn partial_downloads_of_version_3_resume() {
    let (work, _up) = Workdir::with_fleet();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/partial-3.tar.xz");
    work.tool("tar", &["--extract", "--file", archive]);
    let mut title = b"the bytes of a title\n".repeat(600_000)[..12_000_000].to_vec();
    for (name, most) in [("plain", 7e6), ("hotfix", 5e6)] {
        fs::write(work.path("title"), &title).unwrap();
        work.run(&format!("publish --fleet fleet title --name {name}"));
        let mut get = work.start(&format!("get --fleet fleet {name} -o {name} --unicast-only"));
        get.succeed();
        assert_eq!(work.hash(name), work.hash("title"));
        assert!(fetched(&get.printed()) < most, "{}", get.printed());
        title[11_000_000..][..6].copy_from_slice(b"hotfix");
    }
}

#[test]
fn a_limit_on_memory_or_on_files_or_a_full_standard_error_aborts_nothing() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 45_000_000);
    for (limit, to, code) in [
        ("--as=300000000", "/dev/null", 0),
        ("--as=160000000", "/dev/full", 0),
        ("--as=100000000", "/dev/full", 1),
        ("--fsize=50000000", "/dev/full", 0),
        ("--fsize=40000000", "/dev/null", 1),
    ] {
        let _ = fs::remove_file(work.path("copy"));
        let mut get = Command::new("prlimit");
        get.args([limit, env!("CARGO_BIN_EXE_tidecast")]).current_dir(work.path(""));
        get.args("get --fleet fleet patch -o copy".split(' ')).stderr(File::create(to).unwrap());
        assert_eq!(get.output().unwrap().status.code(), Some(code), "{limit}");
        assert!(code != 0 || work.hash("copy") == object);
    }
}

/// The limit spares root, so it runs as a user of its own who may use root's files.
fn get_with_threads(work: &Workdir, limit: u32, timeout: &str) -> std::process::Output {
    let mut get = Command::new("setpriv");
    get.arg(format!("--reuid={}", 3_000_000 + rustix::thread::gettid().as_raw_nonzero().get()));
    get.args(["--inh-caps=+dac_override", "--ambient-caps=+dac_override", "prlimit"]);
    get.args([&format!("--nproc={limit}"), env!("CARGO_BIN_EXE_tidecast")]);
    get.args("get --fleet fleet patch -o copy --timeout".split(' ')).arg(timeout);
    get.current_dir(work.path("")).output().unwrap()
}

#[test]
fn a_limit_on_processes_that_leaves_none_for_https_is_not_blamed_on_the_edges() {
    in_private_network(|| {
        let work = Workdir::new();
        work.run("init --dir fleet --backbone 1Gbit --slowest-line 8Mbit --fastest-line 16Mbit 127.0.0.2");
        let said = String::from_utf8(get_with_threads(&work, 4, "10s").stderr).unwrap();
        assert!(said.contains("can't start a thread to look for edges"), "{said}");
    });
}

#[test]
fn under_any_limit_on_processes_get_finishes_or_names_the_cause() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 20_000_000);
    let finishes = |limit: &u32| {
        let output = get_with_threads(&work, *limit, "60s");
        let said = String::from_utf8_lossy(&output.stderr);
        let is_clear = output.status.code() == Some(1) && said.contains("limit on processes");
        assert!(output.status.success() || is_clear, "{limit}: {said}");
        output.status.success()
    };
    assert!((1..10).find(finishes) > Some(1));
    assert_eq!(work.hash("copy"), object);
}

#[test]
fn an_edge_under_a_limit_on_memory_precodes_or_does_not_start() {
    in_private_network(|| {
        let (work, core) = (Workdir::new(), rustix::thread::sched_getcpu().to_string());
        let rates = "--backbone 1Gbit --slowest-line 8Mbit --fastest-line 16Mbit";
        work.run(&format!("init --dir fleet {rates} --interface lo 127.0.0.2"));
        let start = |limit| {
            let mut edge = Command::new("taskset");
            edge.args(["-c", &core, "prlimit", limit, env!("CARGO_BIN_EXE_tidecast")]);
            edge.args(["edge", "--config", "fleet/edge-0/edge.toml"]);
            work.spawn(edge.current_dir(work.path("")))
        };
        start("--data=200000000").wait_to_print("an edge with these cores needs 296.00 MiB");
        let _edge = start("--as=310400000");
        work.wait_until_serving(0);
        work.publish("patch", 96_000_000);
        publish_at_once(&work, 64, "8M");
        work.tool("sed", &["-i", "1i threads = 12", "fleet/edge-0/edge.toml"]);
        start("--as=310400000").wait_to_print("needs 736.00 MiB");
    });
}

#[test]
fn the_least_memory_for_its_cores_is_enough_for_an_edge_that_precodes_on_all_it_may() {
    in_private_network(|| {
        let (work, allowed) = (Workdir::new(), rustix::thread::sched_getaffinity(None).unwrap());
        let cores = (0..1024).filter(|core| allowed.is_set(*core)).take(4);
        let cores = Vec::from_iter(cores.map(|core| core.to_string()));
        work.run("init --dir fleet --backbone 1Gbit --interface lo 127.0.0.2");
        let (mut edge, limit) =
            (Command::new("taskset"), format!("--as={}", (256 + 40 * cores.len()) << 20));
        edge.args(["-c", &cores.join(","), "prlimit", &limit, env!("CARGO_BIN_EXE_tidecast")]);
        let _edge = work.spawn(
            edge.args(["edge", "--config", "fleet/edge-0/edge.toml"]).current_dir(work.path("")),
        );
        work.wait_until_serving(0);
        publish_at_once(&work, 24, "40M");
    });
}

fn publish_at_once(work: &Workdir, count: usize, size: &str) {
    let names = Vec::from_iter((0..count).map(|number| format!("title-{number}")));
    for name in &names {
        fs::write(work.path(name), name).unwrap();
        work.tool("truncate", &["-s", size, name]);
    }
    let publish = |name| work.start(&format!("publish --fleet fleet {name} --name {name}"));
    Vec::from_iter(names.iter().map(publish)).iter_mut().for_each(|it| it.succeed());
}

/// The bytes that `get` says came by multicast and by unicast.
fn fetched(printed: &str) -> f64 {
    let line = printed.lines().find_map(|line| line.split_once("verified in")).unwrap().1;
    let words: Vec<_> = line.split_whitespace().collect();
    let bytes = |pair: &[&str]| {
        let power = ["B", "kB", "MB"].iter().position(|unit| *unit == pair[1])?;
        Some(pair[0].parse::<f64>().ok()? * 1000_f64.powi(power as i32))
    };
    words.windows(2).filter_map(bytes).sum()
}

#[test]
fn a_download_that_is_killed_all_through_its_decode_fetches_next_to_nothing_twice() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 110_000_000);
    let decoded = || fs::metadata(work.path("copy.partial")).map_or(0, |it| it.blocks() * 512);
    let mut kills = 0;
    for megabytes in [8, 30, 45, 70, 95] {
        let mut get = work.start("get --fleet fleet patch -o copy");
        let began = Instant::now();
        // The moments are milliseconds apart, so this looks more often than `wait_for` does.
        while decoded() < megabytes * 1_000_000 && get.is_running() {
            assert!(began.elapsed() < PATIENCE, "{}", get.printed());
            thread::sleep(Duration::from_micros(200));
        }
        drop(get);
        kills += u32::from(!work.path("copy").exists());
    }
    assert!(kills > 0);
    let mut get = work.start("get --fleet fleet patch -o copy");
    get.succeed();
    assert_eq!(work.hash("copy"), object);
    assert!(fetched(&get.printed()) < 2e6, "{}", get.printed());
}

#[test]
fn a_hotfix_costs_what_changed() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("old", 30_000_000);
    fs::copy(work.path("old"), work.path("new")).unwrap();
    let new = File::options().write(true).open(work.path("new"));
    new.unwrap().write_all_at(&[7; 100_000], 20_000_000).unwrap();
    work.run("publish --fleet fleet new --name new");
    let get_new = |copy: &str, options: &str, most: f64| {
        let mut get = work.start(&format!("get --fleet fleet new -o {copy} {options}"));
        get.succeed();
        assert_eq!(work.hash(copy), work.hash("new"));
        assert!(fetched(&get.printed()) < most, "{copy}: {}", get.printed());
    };
    fs::copy(work.path("old"), work.path("replaced")).unwrap();
    get_new("replaced", "", 1e6);
    get_new("beside", "--reuse old", 1e6);
    work.refuse("get --fleet fleet new -o copy --reuse fleet", "not a regular file");
    for (copy, options) in [("blocks", "--unicast-only"), ("rows", "")] {
        let mut get =
            work.start(&format!("get --fleet fleet old -o {copy} --max-rate 40Mbit {options}"));
        work.wait_for_partial(copy, 18_000_000);
        get.stop(Signal::INT);
        get_new(copy, "--max-rate 40Mbit", 17e6);
    }
}

#[test]
fn a_partial_file_that_is_emptied_is_mended_and_one_that_is_deleted_is_an_error() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 6_000_000);
    let mut gets = ["emptied", "deleted"]
        .map(|name| work.start(&format!("get --fleet fleet patch -o {name} --max-rate 8Mbit")));
    work.wait_for_partial("emptied", 1_000_000);
    fs::write(work.path("emptied.partial"), "").unwrap();
    fs::write(work.path("emptied.partial-rows"), "").unwrap();
    work.wait_for_partial("deleted", 1);
    fs::remove_file(work.path("deleted.partial")).unwrap();

    gets[0].succeed();
    assert_eq!(work.hash("emptied"), object);
    assert_eq!(gets[1].end().code(), Some(1));
    gets[1].wait_to_print("deleted.partial was deleted");
    assert!(!work.path("deleted").exists());
    work.refuse("get --fleet fleet patch -o games/", "names a folder");
    work.refuse("get --fleet fleet patch -o -", "standard output");
}

#[test]
fn a_capped_download_is_no_faster_than_its_cap() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 4_000_000);
    let started = Instant::now();
    work.run("get --fleet fleet patch -o copy --max-rate 10Mbit");
    assert!(started.elapsed() > Duration::from_secs(3), "{:?}", started.elapsed());
}

#[test]
fn a_revoked_console_is_stopped_and_kept_out_while_others_go_on() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 20_000_000);
    let mut get = work.start("get --fleet fleet patch -o copy --console thief --max-rate 3Mbit");
    work.wait_for_partial("copy", 1);
    work.run("revoke --fleet fleet thief");
    assert_eq!(get.end().code(), Some(1));
    get.wait_to_print("revoked");
    work.refuse("get --fleet fleet patch -o copy --console thief", "revoked");

    work.run("get --fleet fleet patch -o copy --console honest");
    assert_eq!(work.hash("copy"), object);
}

#[test]
fn a_token_from_another_fleet_is_refused() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    work.run("init --dir other --backbone 1Gbit 127.0.0.1");
    fs::write(work.path("token"), work.run("token --fleet other visitor")).unwrap();
    work.refuse("get --fleet fleet --token-file token patch -o copy", "token");
    fs::write(work.path("token"), "\n").unwrap();
    work.refuse("get --fleet fleet --token-file token patch -o copy", "token is empty");
}
