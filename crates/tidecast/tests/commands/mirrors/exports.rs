//! What each step leaves in an export's public tree.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use tidecast_builds::Index;
use tidecast_wire::mirror::{BranchFile, NameMark};

use super::*;

const SECRET: &str = "the-secret-ending";

/// Exports a short folder whose bytes don't compress, and hold its name and `text`.
fn export_small(work: &Workdir, name: &str, text: &str) -> String {
    fs::create_dir_all(work.path(name)).unwrap();
    work.write("noise", 100_000);
    let own = work.write(&format!("{name}/own"), 50_000);
    let [noise, own_bytes] =
        ["noise".into(), format!("{name}/own")].map(|it| fs::read(work.path(&it)).unwrap());
    fs::write(
        work.path(&format!("{name}/pack")),
        [&noise, own.as_bytes(), text.as_bytes(), &own_bytes].concat(),
    )
    .unwrap();
    format!("publish --export x {name} --name {name}")
}

/// All that is public, names and bytes.
fn public(work: &Workdir) -> Vec<u8> {
    let read =
        |file: String| [fs::read(work.path("x/public").join(&file)).unwrap(), file.into()].concat();
    files_in(work, "x/public").into_iter().flat_map(read).collect()
}

/// Whether some of a build's own bytes can be read there.
fn shows(work: &Workdir, build: &str) -> bool {
    has(&public(work), &fs::read(work.path(&format!("{build}/own"))).unwrap()[20_000..20_032])
}

fn has(bytes: &[u8], part: &[u8]) -> bool {
    memchr::memmem::find(bytes, part).is_some()
}

fn named(work: &Workdir, name: &str) -> Option<Index> {
    let path = tidecast_wire::mirror::name_path(&name.parse().unwrap());
    let file = BranchFile::read(&fs::read(work.path("x/public").join(path)).ok()?, &[]).unwrap();
    Some(Index::decode(&file.index?).unwrap())
}

#[test]
fn a_held_build_leaves_no_trace_and_a_preload_no_key_until_their_release() {
    let work = &Workdir::new();
    work.run(&export_small(work, "one", ""));
    let before = files_in(work, "x/public");
    work.run(&format!("{} --hold", export_small(work, SECRET, "")));
    work.run(&format!("branch set --export x live {SECRET} --release-in 1h"));
    assert_eq!(files_in(work, "x/public"), before);

    work.run(&format!("{} --preload", export_small(work, "early", "")));
    work.run(&export_small(work, "hotfix", ""));
    assert!(shows(work, "one") && shows(work, "hotfix"));
    assert!(
        !shows(work, SECRET) && !shows(work, "early") && !has(&public(work), SECRET.as_bytes())
    );
    let preview = named(work, "early/@0000000000000000").unwrap();
    assert!(preview.full.key.is_none() && preview.patches.iter().all(|it| it.part.key.is_none()));
    assert!(named(work, "early").is_none() && named(work, "live").is_none());

    work.run(&format!("withdraw --export x {SECRET}"));
    assert!(!has(&public(work), SECRET.as_bytes()));
    work.refuse(&format!("branch set --export x live {SECRET}"), "is withdrawn");
    work.run("branch set --export x live early");
    assert!(named(work, "live").unwrap().full.key.is_some());
    work.refuse("reschedule --export x early --release-in 1h", "has been released");
}

#[test]
fn a_time_that_has_come_releases_nothing_until_a_step_that_leaves_it_standing() {
    let work = &Workdir::new();
    work.run(&format!("{} --hold", export_small(work, "moved", "")));
    let builds =
        ["due", "put-off"].map(|name| format!("{} --release-in 1h", export_small(work, name, "")));
    builds.iter().for_each(|publish| _ = work.run(publish));
    let pass = |command: &str| {
        work.run(&format!("{command} --export x --release-in 2s"));
        let began = Instant::now();
        wait_for("that time", || began.elapsed() > Duration::from_secs(3));
    };
    pass("branch set live moved");
    work.run("branch remove --export x live");
    pass("reschedule due");
    assert!(!shows(work, "due"));
    work.run("reschedule --export x put-off --release-in 2h");
    assert_eq!(["due", "put-off", "moved"].map(|build| shows(work, build)), [true, false, false]);
    assert!(work.run("list --export x").contains("held until a branch"));
}

#[test]
fn a_withdrawal_takes_down_all_that_gives_its_build_and_publishing_again_brings_it_back() {
    let work = &Workdir::new();
    let [first, second] = ["one", "two"].map(|name| export_small(work, name, ""));
    [&first, &second].into_iter().for_each(|publish| _ = work.run(publish));
    let before = files_in(work, "x/public");
    work.run("withdraw --export x one");
    assert!(!shows(work, "one") && named(work, "one").is_none() && shows(work, "two"));
    work.refuse(&format!("{first} --hold"), "can't hold it again");
    assert!(!shows(work, "one"));
    work.run(&first);
    assert_eq!(files_in(work, "x/public"), before);
    work.refuse("publish --export x two --name one", "is already the build");
}

#[test]
fn a_step_that_is_killed_at_any_sync_shows_nothing_early_and_the_next_finishes_it() {
    let work = &Workdir::new();
    work.run(&export_small(work, "one", ""));
    let hold = format!("{} --hold --product game", export_small(work, "two", SECRET));
    let is_released = || !work.run("list --export x").contains("held");
    for nth in 1.. {
        let was_killed = work.kill_at_sync(&hold, nth);
        assert!(!shows(work, "two") && named(work, "one").is_some());
        if !was_killed {
            break;
        }
    }
    work.tool("cp", &["-a", "x", "held"]);
    let mut outcomes = Vec::new();
    for nth in 1.. {
        work.tool("sh", &["-c", "rm -r x && cp -a held x"]);
        let was_killed = work.kill_at_sync("branch set --export x live two", nth);
        assert!(is_released() || !shows(work, "two"));
        assert!(named(work, "live").is_none() || shows(work, "two"));
        work.run("refresh --export x");
        assert_eq!([shows(work, "two"), named(work, "live").is_some()], [is_released(); 2]);
        outcomes.push(is_released());
        if !was_killed {
            break;
        }
    }
    assert!(outcomes.len() > 5 && outcomes.contains(&false));
}

#[test]
fn an_export_guards_its_key_its_public_tree_and_its_players_against_slips() {
    let work = &Workdir::new();
    let publish = export_small(work, "one", "");
    work.run(&format!("{publish} --dry-run"));
    work.refuse("refresh --export x", "is no export");
    work.refuse("publish --export one/x one --name one", "overlaps the export's folder");
    work.refuse("publish --export x noise --name one", "is no folder");
    work.run(&publish);

    let second = export_small(work, "two", "");
    fs::copy(work.path("x/private/signing.key"), work.path("two/notes")).unwrap();
    work.refuse(&second, "private keys");
    fs::remove_file(work.path("two/notes")).unwrap();
    work.run(&format!("{second} --hold"));
    work.run(&format!("{} --product other", export_small(work, "three", "")));
    work.run("branch set --export x live one");
    work.refuse("branch set --export x live three", "of the product game");
    work.refuse("branch set --export x one two", "a build has that name");

    for file in files_in(work, "x/private/bundles/two").iter().filter(|it| *it != "index") {
        let path = work.path("x/private/bundles/two").join(file);
        fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    }
    work.refuse("branch set --export x live two", "it is damaged");
    assert_eq!(named(work, "live"), named(work, "one"));

    fs::rename(work.path("x/private"), work.path("lost")).unwrap();
    work.refuse(&publish, "Restore the private folder");
    assert!(shows(work, "one"));
}

#[test]
fn a_private_folder_from_before_a_withdrawal_does_not_undo_it() {
    let work = &Workdir::new();
    work.run(&export_small(work, "one", ""));
    work.tool("cp", &["-a", "x/private", "backup"]);
    let restore = || work.tool("sh", &["-c", "rm -r x/private && cp -a backup x/private"]);
    work.run("refresh --export x");
    restore();
    work.run("withdraw --export x one");
    restore();
    work.refuse("refresh --export x", "has changed since the private folder was saved");
    assert!(!shows(work, "one"));
}

#[test]
fn steps_within_one_second_give_a_branch_file_different_times() {
    let work = &Workdir::new();
    work.run(&export_small(work, "one", ""));
    let times = [(); 4].map(|()| {
        work.run("refresh --export x");
        work.path("x/public/names/one").metadata().unwrap().mtime()
    });
    assert!(times.is_sorted_by(|earlier, later| earlier < later), "{times:?}");
}

#[test]
fn the_next_key_is_known_before_it_signs() {
    let work = &Workdir::new();
    work.run(&export_small(work, "one", ""));
    let [next, again] =
        [(); 2].map(|()| work.run("refresh --export x --next-key").trim().to_owned());
    assert!(next == again && next != key(work));
    fs::rename(work.path("x/private/next.key"), work.path("x/private/signing.key")).unwrap();
    assert_eq!(key(work), next);
    let file = fs::read(work.path("x/public/names/one")).unwrap();
    BranchFile::read(&file, &[next.parse().unwrap()]).unwrap();
}

#[test]
fn a_private_folder_from_before_a_change_to_an_unreleased_build_releases_nothing() {
    let work = &Workdir::new();
    work.run(&format!("{} --release-in 1h", export_small(work, "one", "")));
    work.run("branch set --export x live one --release-in 1h");
    work.tool("cp", &["-a", "x/private", "backup"]);
    let restore = || work.tool("sh", &["-c", "rm -r x/private && cp -a backup x/private"]);
    for lost in ["withdraw one", "branch set live one --release-in 2h", "branch remove live"] {
        work.run("refresh --export x");
        restore();
        work.run(&format!("{lost} --export x"));
        restore();
        work.refuse("refresh --export x", "has changed since the private folder was saved");
        fs::remove_file(work.path("x/public/tidecast-last-step")).unwrap();
    }
}

#[test]
fn a_step_removes_only_what_an_export_makes() {
    let work = &Workdir::new();
    work.run(&export_small(work, "one", ""));
    work.run("branch set --export x live one");
    fs::create_dir(work.path("x/public/titles/next")).unwrap();
    let own = ["names/index.html", "titles/.htaccess", "titles/next/.htaccess", "titles/one/notes"];
    own.iter().for_each(|it| fs::write(work.path("x/public").join(it), "the studio's").unwrap());
    work.run("branch remove --export x live");
    work.run("withdraw --export x one");
    let mut left = files_in(work, "x/public");
    left.retain(|file| file != "names/one" && !file.starts_with("tidecast-"));
    assert_eq!(left, own);
}

#[test]
fn a_branch_file_lists_the_branches_whose_refusal_may_cover_it() {
    let work = &Workdir::new();
    ["one", "two"].iter().for_each(|name| _ = work.run(&export_small(work, name, "")));
    work.run(&format!("{} --product other", export_small(work, "three", "")));
    for step in ["set live one", "set live two", "back live", "set beta one", "set other three"] {
        work.run(&format!("branch {step} --export x"));
    }
    let peers = |name: &str| {
        let file = fs::read(work.path("x/public/names").join(name)).unwrap();
        BranchFile::read(&file, &[]).unwrap().peers
    };
    let [beta, live] = ["beta", "live"].map(|it| NameMark::of(&it.parse().unwrap()));
    let expected = [vec![beta], vec![beta, live], vec![], vec![]];
    assert_eq!(["live", "two", "one", "other"].map(peers), expected);
}

#[test]
fn publishing_again_mends_every_file_of_a_bundle_and_of_its_public_copy() {
    let work = &Workdir::new();
    work.run(&export_small(work, "one", ""));
    let publish = export_small(work, "two", "");
    work.run(&publish);
    work.run(&export_small(work, "three", ""));
    work.tool("cp", &["-a", "x", "sound"]);
    for folder in ["private/bundles/two", "public/titles/two"] {
        for file in files_in(work, &format!("x/{folder}")).iter().filter(|it| *it != "index") {
            let path = work.path("x").join(folder).join(file);
            fs::write(&path, vec![7; fs::read(&path).unwrap().len()]).unwrap();
        }
    }
    work.run(&publish);
    for folder in ["private/bundles", "public/titles"] {
        work.tool("diff", &["-r", &format!("x/{folder}"), &format!("sound/{folder}")]);
    }
}
