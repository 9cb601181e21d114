//! A replaced file has the same readers as before, and one that can't be replaced is refused at once.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::thread;

use rustix::fs::{Gid, Uid, XattrFlags, getxattr, setxattr};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};
use tempfile::TempDir;
use tidecast_console::{FileSink, Layout, Sink};
use tidecast_testing::{system, with_private_mounts};
use tidecast_wire::proof::{lone_block_hash, prove_all};

const ACL: &str = "system.posix_acl_access";
const ROOT: (u32, u32) = (0, 0);
/// A user, and the one group that it is in besides its own.
const PLAYER: (u32, u32) = (1234, 50);

/// Runs `test` with the path of an old version, in a folder that anyone may write to.
fn with_old_file(owner: (u32, u32), mode: u32, test: impl FnOnce(&Path) + Send) {
    let folder = TempDir::new().unwrap();
    with_private_mounts(|| {
        system(&format!("mount -t tmpfs -o mode=777 tmpfs {}", folder.path().display()));
        let path = folder.path().join("game");
        fs::write(&path, "old").unwrap();
        chown(&path, Some(owner.0), Some(owner.1)).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        test(&path);
    });
}

fn run_as<T: Send>((user, group): (u32, u32), task: impl FnOnce() -> T + Send) -> T {
    let run = || {
        let (uid, gid) = (Uid::from_raw(user), Gid::from_raw(user));
        set_thread_groups(&[Gid::from_raw(group)]).unwrap();
        set_thread_res_gid(gid, gid, gid).and(set_thread_res_uid(uid, uid, uid)).unwrap();
        task()
    };
    thread::scope(|scope| scope.spawn(run).join().unwrap())
}

/// Replaces the file as this user, or says why that was refused at the start. While it runs, the
/// working files must have the permissions that the new file ends up with.
fn replace_as(user: (u32, u32), path: &Path) -> Result<(), String> {
    let replace = || {
        let layout = Layout::new(lone_block_hash(b"new"), 3, 14).unwrap();
        let mut sink = FileSink::new(path).map_err(|error| error.to_string())?;
        sink.open(&layout).map_err(|error| error.to_string())?;
        let _rows = sink.scratch(&layout).unwrap();
        let meanwhile =
            ["partial", "partial-rows", "resume"].map(|it| permissions(&path.with_extension(it)));
        assert_eq!(path.with_extension("partial").metadata().unwrap().mode() & 0o7000, 0);
        sink.write(0, &prove_all(&layout, b"new").unwrap()[0]).unwrap();
        sink.finish().unwrap();
        assert_eq!(meanwhile, [path; 3].map(permissions));
        Ok(())
    };
    let outcome = run_as(user, replace);
    assert_eq!(fs::read(path).unwrap(), if outcome.is_ok() { b"new" } else { b"old" });
    outcome
}

fn permissions(path: &Path) -> ((u32, u32), u32, Option<Vec<u8>>) {
    let (found, mut acl) = (path.metadata().unwrap(), [0; 256]);
    let acl = getxattr(path, ACL, &mut acl).ok().map(|length| acl[..length].to_vec());
    ((found.uid(), found.gid()), found.mode() & 0o777, acl)
}

/// The owner may write, and user 77 may read, but the owner's group may not.
fn set_acl(path: &Path, name: &str) {
    set_acl_with(path, name, [0, 4, 0]);
}

fn set_acl_with(path: &Path, name: &str, [group, mask, others]: [u16; 3]) {
    let mut acl = 2u32.to_le_bytes().to_vec();
    for (tag, rights, id) in
        [(1u16, 6u16, !0u32), (2, 4, 77), (4, group, !0), (16, mask, !0), (32, others, !0)]
    {
        acl.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    setxattr(path, name, &acl, XattrFlags::empty()).unwrap();
}

#[test]
fn the_owner_group_mode_and_acl_are_passed_on() {
    let changes: [fn(&Path); 3] = [
        |_| {},
        |path| set_acl(path, ACL),
        // A new file would get this, which the old one does not have.
        |path| set_acl(path.parent().unwrap(), "system.posix_acl_default"),
    ];
    for (user, change) in [ROOT, PLAYER].into_iter().flat_map(|user| changes.map(|it| (user, it))) {
        with_old_file(PLAYER, 0o640, |path| {
            change(path);
            let before = permissions(path);
            replace_as(user, path).unwrap();
            assert_eq!(permissions(path), before);
        });
    }
}

#[test]
fn an_owner_or_group_that_cannot_be_passed_on_is_refused_if_it_decides_who_reads() {
    for (owner, mode, new_mode) in [
        ((999, 50), 0o660, None),
        ((1234, 999), 0o640, None),
        ((999, 50), 0o664, Some(0o664)),
        ((1234, 999), 0o664, Some(0o644)),
        ((1234, 999), 0o600, Some(0o600)),
    ] {
        with_old_file(owner, mode, |path| {
            let outcome = replace_as(PLAYER, path).map(|()| permissions(path).1);
            assert_eq!(outcome.clone().ok(), new_mode, "{owner:?} {mode:o}");
            assert!(outcome.err().is_none_or(|why| why.contains("the old one's permissions")));
        });
    }
}

#[test]
fn a_program_runs_as_the_same_user_and_group_as_before_or_as_its_caller() {
    for (owner, mode, user, new_mode) in [
        (PLAYER, 0o2755, PLAYER, 0o2755),
        (PLAYER, 0o6755, ROOT, 0o6755),
        ((999, 50), 0o6775, PLAYER, 0o2775),
        ((1234, 999), 0o6755, PLAYER, 0o4755),
    ] {
        with_old_file(owner, mode, |path| {
            replace_as(user, path).unwrap();
            assert_eq!(path.metadata().unwrap().mode() & 0o7777, new_mode, "{owner:?} {mode:o}");
        });
    }
}

#[test]
fn a_label_is_passed_on_or_the_download_is_refused() {
    with_old_file(PLAYER, 0o644, |path| {
        // Samba keeps a file's ACL in the second, which only root may set.
        let names = ["security.selinux", "security.NTACL", "security.ima", "security.SMACK64EXEC"];
        let label = b"system_u:object_r:games_data_t:s0\0";
        names.iter().for_each(|name| setxattr(path, *name, label, XattrFlags::empty()).unwrap());
        assert!(replace_as(PLAYER, path).unwrap_err().contains("security.NTACL"));
        replace_as(ROOT, path).unwrap();
        let is_kept = |name| getxattr(path, name, &mut [0; 64]) == Ok(label.len());
        assert_eq!(names.map(is_kept), [true, true, false, false]);
    });
}

/// Linux lets only a member of the group set that bit, and takes it away at anyone else's write too.
#[test]
fn a_user_outside_the_group_keeps_a_folders_group_but_no_set_group_id_bit() {
    with_old_file((PLAYER.0, 999), 0o2755, |path| {
        system(&format!("chgrp 999 {}", path.parent().unwrap().display()));
        system(&format!("chmod g+s {}", path.parent().unwrap().display()));
        replace_as(PLAYER, path).unwrap();
        let found = path.metadata().unwrap();
        assert_eq!((found.gid(), found.mode() & 0o7777), (999, 0o755));
    });
}

#[test]
fn the_owner_takes_over_a_partial_file_that_root_left() {
    for has_label in [false, true] {
        with_old_file(PLAYER, 0o644, |path| {
            let partial = path.with_extension("partial");
            fs::write(&partial, "ne").unwrap();
            fs::write(path.with_extension("resume"), "tidecast-resume-1\n").unwrap();
            if has_label {
                chown(&partial, Some(PLAYER.0), Some(PLAYER.1)).unwrap();
                setxattr(&partial, "security.NTACL", b"root", XattrFlags::empty()).unwrap();
            }
            replace_as(PLAYER, path).unwrap();
        });
    }
}

#[test]
fn another_users_download_is_resumed_once_it_has_ended_and_not_before() {
    with_old_file(PLAYER, 0o644, |path| {
        let (path, bytes) = (path.with_file_name("new"), vec![7; 64 << 14]);
        let layout = Layout::new(lone_block_hash(&bytes), 64 << 14, 14).unwrap();
        let mut roots = FileSink::new(&path).unwrap();
        roots.open(&layout).unwrap();
        for block in prove_all(&layout, &bytes).unwrap().iter().skip(1).step_by(30) {
            roots.write(layout.block_range(block.index()).start, block).unwrap();
        }
        let resume = || FileSink::new(&path).map(|mut sink| sink.open(&layout).unwrap());
        assert_eq!(run_as(PLAYER, resume).unwrap_err().kind(), std::io::ErrorKind::ResourceBusy);
        drop(roots);
        assert_eq!(Vec::from_iter(run_as(PLAYER, resume).unwrap().iter()), [1, 31, 61]);
        let copy = path.with_extension("partial").metadata().unwrap();
        assert_eq!((copy.uid(), copy.blocks() * 512), (PLAYER.0, 3 << 14));
    });
}

#[test]
fn a_partial_file_is_private_while_it_waits_for_the_old_ones_permissions() {
    with_old_file(PLAYER, 0o600, |path| {
        let (mut sink, partial) = (FileSink::new(path).unwrap(), path.with_extension("partial"));
        assert_eq!(permissions(&partial).1, 0o600);
        // With no file left to replace, it gets the usual ones.
        fs::remove_file(path).unwrap();
        sink.open(&Layout::new(lone_block_hash(b"new"), 3, 14).unwrap()).unwrap();
        fs::write(path, "usual").unwrap();
        assert_eq!(permissions(&partial), permissions(path));
    });
}

#[test]
fn the_owner_may_change_under_an_acl_that_lets_everyone_read() {
    with_old_file((999, 50), 0o664, |path| {
        set_acl_with(path, ACL, [6, 6, 4]);
        replace_as(PLAYER, path).unwrap();
    });
    with_old_file((999, 50), 0o660, |path| {
        set_acl_with(path, ACL, [6, 6, 0]);
        replace_as(PLAYER, path).unwrap_err();
    });
}

#[test]
fn an_acl_that_lets_everyone_read_gives_another_group_only_what_everyone_has() {
    with_old_file((1234, 999), 0o664, |path| {
        set_acl_with(path, ACL, [4, 6, 4]);
        let expected = permissions(path).2;
        set_acl_with(path, ACL, [6, 6, 4]);
        replace_as(PLAYER, path).unwrap();
        assert_eq!(permissions(path).2, expected);
    });
}

#[test]
fn the_empty_files_of_a_killed_wait_decide_nothing() {
    let leave = |path: &Path| {
        for left in ["partial", "resume"].map(|it| path.with_extension(it)) {
            fs::write(&left, "").unwrap();
            fs::set_permissions(left, Permissions::from_mode(0o600)).unwrap();
        }
    };
    with_old_file(PLAYER, 0o664, |path| {
        leave(path);
        replace_as(PLAYER, path).unwrap();
        leave(path);
        fs::remove_file(path).unwrap();
        replace_as(ROOT, path).unwrap();
        let usual = path.with_extension("usual");
        fs::write(&usual, "").unwrap();
        assert_eq!(permissions(path), permissions(&usual));
    });
}

#[test]
fn a_file_that_cannot_be_replaced_is_refused_before_the_download() {
    for (command, user, cause) in [
        ("chattr +i FILE", ROOT, "immutable"),
        ("chattr +a FILE", ROOT, "append-only"),
        ("mount --bind FILE FILE", ROOT, "mount point"),
        ("chmod +t FOLDER", PLAYER, "sticky folder"),
    ] {
        with_old_file((999, 999), 0o666, |path| {
            let folder = path.parent().unwrap().to_str().unwrap();
            system(&command.replace("FILE", "FOLDER/game").replace("FOLDER", folder));
            let refusal = replace_as(user, path).unwrap_err();
            assert!(refusal.contains(cause), "{refusal}");
        });
    }
}

#[test]
fn the_files_of_roots_wait_belong_to_the_old_ones_owner_who_may_have_to_delete_them() {
    with_old_file(PLAYER, 0o640, |path| {
        let _waiting = FileSink::new(path).unwrap();
        for left in ["partial", "resume"] {
            assert_eq!(permissions(&path.with_extension(left)), ((PLAYER.0, 0), 0o600, None));
        }
    });
}

#[test]
fn another_users_wait_is_left_alone_if_its_lock_can_be_seen() {
    with_old_file(PLAYER, 0o644, |path| {
        let waiting = fs::File::create(path.with_extension("partial")).unwrap();
        waiting.set_permissions(Permissions::from_mode(0o644)).and(waiting.lock()).unwrap();
        assert!(replace_as(PLAYER, path).unwrap_err().contains("another download"));
    });
}
