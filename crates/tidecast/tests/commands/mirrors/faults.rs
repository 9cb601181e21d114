//! Servers, networks and caches that don't simply give the files.

use std::io::{self, BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use tidecast_console::{MirrorFault, Wait};
use tidecast_testing::Minio;

use super::*;
use crate::builds::{assert_holds, assert_installed, damage};
use crate::harness::PATIENCE;

/// Starts an install, and gives the faults that it reports.
fn watch(
    work: &Workdir,
    install: Install,
) -> (InstallControl, JoinHandle<Result<Installed, Error>>, impl Fn() -> MirrorFault + use<>) {
    let (tell, faults) = mpsc::channel();
    let (control, running) = start(work, install, move |event| {
        if let Event::Waiting(Wait::Mirror(fault)) = event {
            _ = tell.send(fault);
        }
    });
    // A busy machine may be slow to answer.
    let next = move || loop {
        match faults.recv_timeout(PATIENCE).unwrap() {
            MirrorFault::Silent => {}
            fault => return fault,
        }
    };
    (control, running, next)
}

fn first_fault(work: &Workdir, mirror: &Mirror, name: &str) -> MirrorFault {
    let (control, running, next_fault) = watch(work, install_from(mirror, name));
    let fault = next_fault();
    control.cancel();
    running.join().unwrap().unwrap_err();
    fault
}

#[test]
fn each_way_to_fail_is_named_and_installs_nothing() {
    with_nginx(|work| {
        export(work, 1, "");
        let folders = [
            ("login", MirrorFault::NotAMirror),
            ("nothing/here", MirrorFault::NotAMirror),
            ("guarded", MirrorFault::Denied),
            ("busy", MirrorFault::Status(503)),
            ("circle", MirrorFault::Redirect),
            ("downgrade", MirrorFault::Redirect),
        ];
        for (folder, fault) in folders {
            assert_eq!(first_fault(work, &mirror(work, folder), "game-1"), fault, "{folder}");
        }
        let at = |url| Mirror::new(url).unwrap().trusted();
        assert_eq!(first_fault(work, &at(URL), "game-1"), MirrorFault::Certificate);
        assert_eq!(
            first_fault(work, &at("https://127.0.0.1:1"), "game-1"),
            MirrorFault::Unreachable
        );
        assert!(!requests(work).iter().any(|line| line.starts_with("80 ")));
        assert!(!work.path("game").exists());
        work.refuse(&format!("{} --timeout 1s", get(work, "game-1", "login")), "asks to sign in");
    });
}

#[test]
fn a_silent_mirror_is_reported_within_10_s_and_again_and_left_for_a_new_url() {
    with_nginx(|work| {
        export(work, 1, "");
        let (mirror, _never_answers) =
            (mirror(work, ""), TcpListener::bind("127.0.0.1:9").unwrap());
        mirror.renew("https://127.0.0.1:9", &[]).unwrap();
        let (tell, events) = mpsc::channel();
        let (_, running) =
            start(work, install_from(&mirror, "game-1"), move |it| _ = tell.send(it));
        for patience in [10, 5] {
            let event = events.recv_timeout(Duration::from_secs(patience)).unwrap();
            assert!(matches!(event, Event::Waiting(Wait::Mirror(MirrorFault::Silent))));
            mirror.renew(URL, &[]).unwrap();
        }
        running.join().unwrap().unwrap();
        assert_installed(work, 1);
    });
}

#[test]
fn headers_follow_a_redirection_only_within_their_server_and_are_renewed_from_their_file() {
    with_nginx(|work| {
        [1, 2].into_iter().for_each(|version| _ = export(work, version, ""));
        fs::write(work.path("headers"), "\u{feff}X-Player: den\r\nAuthorization: Bearer old\r\n")
            .unwrap();
        work.run(&format!("{} --mirror-headers headers", get(work, "game-1", "away?secret")));
        assert_installed(work, 1);
        let (far, near): (Vec<_>, _) =
            requests(work).into_iter().partition(|it| it.starts_with("8443"));
        assert!(!far.is_empty() && far.iter().all(|line| line.ends_with(" - -")), "{far:?}");
        assert!(near.iter().all(|line| line.ends_with("Bearer old secret")), "{near:?}");

        let mut get =
            work.start(&format!("{} --mirror-headers headers", get(work, "game-2", "nearby")));
        get.wait_to_print("denies access");
        fs::write(work.path("headers"), "Authorization: Bearer new").unwrap();
        get.succeed();
        assert_installed(work, 2);
        assert!(!get.printed().contains("Bearer"));
    });
}

#[test]
fn a_url_that_expires_during_an_install_is_renewed_and_nothing_comes_twice() {
    with_nginx(|work| {
        export_big(work, 30_000_000);
        let url = |expires: u64| format!("{URL}/signed?{SIGNATURE}&expires={expires}");
        let mirror = mirror(work, "");
        mirror.renew(&url(1 << 32), &[]).unwrap();
        let install = install_from(&mirror, "big");
        install.control().set_cap(Some(8_000_000));
        let (control, running, next_fault) = watch(work, install);
        wait_for_bytes(&control, 1_000_000);
        mirror.renew(&url(1), &[]).unwrap();
        control.set_cap(None);
        assert_eq!(next_fault(), MirrorFault::Denied);
        mirror.renew(&url(1 << 32), &[]).unwrap();
        running.join().unwrap().unwrap();
        assert_holds(work, "big");
        assert!(sent(work) < 31_000_000);
    });
}

#[test]
fn a_server_that_ignores_ranges_costs_a_file_at_most_for_each() {
    with_nginx(|work| {
        export_big(work, 40_000_000);
        let get = get(work, "big", "whole");
        work.run(&get);
        requests(work);
        damage(work, "game/main.pak");
        work.run(&get);
        assert_eq!(work.hash("game/main.pak"), work.hash("big/main.pak"));
        assert!(sent(work) < 3 * (8 << 20) + 10_000);
    });
}

#[test]
fn wrong_short_and_missing_files_are_waited_out_and_never_used() {
    with_nginx(|work| {
        export_big(work, 20_000_000);
        work.tool("cp", &["-r", "x/public", "copy"]);
        let files = files_in(work, "copy");
        let path =
            |end: &str| work.path("copy").join(files.iter().find(|it| it.ends_with(end)).unwrap());
        let flipped = |mut bytes: Vec<u8>| {
            *bytes.last_mut().unwrap() ^= 1;
            Some(bytes)
        };
        let cases: [(_, &dyn Fn(_) -> _, _); 4] = [
            ("/hashes", &flipped, MirrorFault::WrongBytes),
            ("/1", &flipped, MirrorFault::WrongBytes),
            ("/2", &|bytes: Vec<u8>| Some(bytes[1..].into()), MirrorFault::WrongBytes),
            ("/1", &|_| None, MirrorFault::Missing),
        ];
        for (end, spoil, fault) in cases {
            let (path, right) = (path(end), fs::read(path(end)).unwrap());
            fs::remove_file(&path).unwrap();
            spoil(right.clone()).into_iter().for_each(|wrong| fs::write(&path, wrong).unwrap());
            let (_, running, next_fault) = watch(work, install_from(&mirror(work, "copy"), "big"));
            assert_eq!(next_fault(), fault, "{end}");
            assert!(!work.path("game/main.pak").exists());
            fs::write(&path, right).unwrap();
            running.join().unwrap().unwrap();
            assert_holds(work, "big");
            fs::remove_dir_all(work.path("game")).unwrap();
        }
    });
}

#[test]
fn a_branch_file_that_has_expired_is_older_or_is_another_names_is_not_believed() {
    with_nginx(|work| {
        [1, 2].into_iter().for_each(|version| _ = export(work, version, ""));
        let [origin, cache, other_cache] = ["", "copy", "copy"].map(|it| mirror(work, it));
        work.run("branch set --export x live game-1");
        work.tool("cp", &["-r", "x/public", "copy"]);
        work.run("branch set --export x live game-2");
        install_from(&origin, "live").run(work.path("game"), &mut |_| {}).unwrap();
        origin.renew(&format!("{URL}/copy"), &[]).unwrap();
        assert_eq!(first_fault(work, &origin, "live"), MirrorFault::Stale);

        fs::copy(work.path("copy/names/game-1"), work.path("copy/names/live")).unwrap();
        assert_eq!(first_fault(work, &cache, "live"), MirrorFault::WrongBytes);

        work.run("refresh --export x --valid-for 1s");
        fs::copy(work.path("x/public/names/game-1"), work.path("copy/names/game-1")).unwrap();
        let began = Instant::now();
        wait_for("its end", || began.elapsed() > Duration::from_secs(1));
        assert_eq!(first_fault(work, &other_cache, "game-1"), MirrorFault::Stale);
        assert_installed(work, 2);
    });
}

#[test]
fn an_install_goes_through_the_proxy_that_the_environment_names() {
    with_nginx(|work| {
        export(work, 1, "");
        let (proxy, (tell, asked)) =
            (TcpListener::bind("127.0.0.1:3128").unwrap(), mpsc::channel());
        thread::spawn(move || {
            for mut near in proxy.incoming().flatten() {
                let lines = BufReader::new(&near).lines().map_while(Result::ok);
                _ = tell.send(Vec::from_iter(lines.take_while(|line| !line.is_empty())));
                near.write_all(b"HTTP/1.1 200 OK\r\n\r\n").unwrap();
                let far = TcpStream::connect("127.0.0.1:443").unwrap();
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let [mut from, mut to] = [from, to].map(|it| it.try_clone().unwrap());
                    thread::spawn(move || io::copy(&mut from, &mut to));
                }
            }
        });
        // Only the proxy leads from this port to nginx.
        let mut get = work.command(&get(work, "game-1", "").replace(URL, "https://127.0.0.1:444"));
        get.env_remove("no_proxy").env("NO_PROXY", "");
        get.envs(["HTTPS_PROXY", "https_proxy"].map(|name| (name, "http://127.0.0.1:3128")));
        work.spawn(&mut get).succeed();
        assert_installed(work, 1);
        assert_eq!(asked.recv().unwrap()[0], "CONNECT 127.0.0.1:444 HTTP/1.1");
    });
}

#[test]
fn a_player_waits_for_its_patch_while_the_build_is_still_being_copied() {
    with_nginx(|work| {
        [1, 2].into_iter().for_each(|version| _ = export(work, version, ""));
        work.run(&get(work, "game-1", ""));
        let (mirror, folder) = (mirror(work, ""), work.path("x/public/titles/game-2"));
        fs::rename(&folder, work.path("late")).unwrap();
        let (_, running, next_fault) = watch(work, install_from(&mirror, "game-2"));
        assert_eq!(next_fault(), MirrorFault::Missing);
        let began = Instant::now();
        wait_for("longer than an edge is given", || began.elapsed() > Duration::from_secs(3));
        fs::rename(work.path("late"), &folder).unwrap();
        assert_eq!(running.join().unwrap().unwrap().patches, 1);
        assert_installed(work, 2);
    });
}

#[test]
fn a_rollback_does_without_a_patch_that_is_denied_because_the_mirror_never_had_it() {
    with_nginx(|work| {
        export(work, 1, "");
        work.run("branch set --export x live game-1");
        work.tool("cp", &["-r", "x/public", "copy"]);
        export(work, 2, "");
        work.run(&get(work, "game-2", ""));
        work.run(&get(work, "live", "bucket"));
        assert_installed(work, 1);
        assert!(requests(work).iter().any(|line| line.starts_with("443 403")));
    });
}

#[test]
fn a_bucket_serves_an_export_and_a_patch_that_it_lacks_is_done_without() {
    in_private_network(|| {
        let work = &Workdir::new();
        let _minio = Minio::start(&work.path("s3"));
        let [(_, endpoint), (_, user), (_, password)] = Minio::ENVIRONMENT;
        let bucket = format!("{endpoint}/{}", Minio::BUCKET);
        let put = |file: &str, url: String| {
            let (user, hash) =
                (format!("{user}:{password}"), "x-amz-content-sha256: UNSIGNED-PAYLOAD");
            let signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", &user, "-H", hash];
            work.tool(
                "curl",
                &[&["-q", "-sSf", "--noproxy", "*", "-T", file, &url], &signing[..]].concat(),
            );
        };
        let policy = serde_json::json!({"Version": "2012-10-17", "Statement": [{
            "Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
            "Resource": format!("arn:aws:s3:::{}/*", Minio::BUCKET),
        }]});
        fs::write(work.path("policy"), policy.to_string()).unwrap();
        put("policy", format!("{bucket}?policy="));
        let hashes = [1, 2, 3].map(|it| export(work, it, "")["build"].as_str().unwrap().to_owned());
        let public = files_in(work, "x/public");
        let is_patch =
            |file: &str| !public.contains(&format!("{}/1", file.rsplit_once('/').unwrap().0));
        for file in public.iter().filter(|it| !(it.starts_with("titles/game-3") && is_patch(it))) {
            put(&format!("x/public/{file}"), format!("{bucket}/games/{file}"));
        }
        for (version, patches) in [(1, 0), (2, 1), (3, 0)] {
            let (mirror, name) =
                (Mirror::new(&format!("{bucket}/games")).unwrap(), format!("game-{version}"));
            let hash: tidecast_console::ObjectId = hashes[version - 1].parse().unwrap();
            let install =
                install_from(&mirror, &name).expect_build(tidecast_builds::BuildId(hash.0));
            assert_eq!(install.run(work.path("game"), &mut |_| {}).unwrap().patches, patches);
            assert_installed(work, version);
        }
    });
}

#[test]
fn a_denied_part_is_reported_and_only_a_new_index_moves_its_branch() {
    with_nginx(|work| {
        [1, 2].into_iter().for_each(|version| _ = export(work, version, ""));
        work.run("branch set --export x live game-1");
        work.tool("cp", &["-r", "x/public", "copy"]);
        fs::remove_dir_all(work.path("copy/titles/game-1")).unwrap();
        let (_, running, next_fault) = watch(work, install_from(&mirror(work, "bucket"), "live"));
        assert_eq!([next_fault(), next_fault()], [MirrorFault::Denied; 2]);
        work.run("branch set --export x live game-2");
        fs::rename(work.path("x/public/names/live"), work.path("copy/names/live")).unwrap();
        running.join().unwrap().unwrap();
        assert_installed(work, 2);
    });
}
