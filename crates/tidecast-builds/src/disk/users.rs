//! Finds the programs that have files open, mapped or running.
//!
//! In `/proc`, Linux shows a user only their own processes, and root all that share its PID namespace.
//! A lease finds the others too, but does not name them.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use tidecast_console::lease::{Lease, is_open_elsewhere};

use super::operations::User;

/// The two numbers of a file's device, and that of its inode. Its path may differ in a sandbox.
type Identity = (u32, u32, u64);

/// `folder` must be absolute, with no link in it. It may also be one file.
pub fn of(folder: &Path) -> Vec<User> {
    let own = identity(folder);
    find(|file, identity| match identity == own && own.is_some() {
        true => Some(String::new()),
        false => Some(file.strip_prefix(folder).ok()?.to_str()?.into()),
    })
}

/// A user of one of these files in `folder`, whatever path it has opened it by.
pub fn of_any(
    folder: &Path,
    files: &[&str],
    mut open: impl FnMut(&str) -> Option<File>,
) -> Option<User> {
    let known = files.iter().filter_map(|path| Some((identity(&folder.join(path))?, *path)));
    let known: HashMap<_, _> = known.collect();
    let named = find(|file, identity| {
        // Btrfs and overlays give a mapping another device than they give its file.
        let by_path = || known.get(&file.starts_with(folder).then(|| self::identity(file))??);
        Some((*identity.and_then(|it| known.get(&it)).or_else(by_path)?).into())
    });
    named.into_iter().next().or_else(|| {
        let path = files.iter().find(|path| open(path).is_some_and(is_open_elsewhere))?;
        Some(User { path: (*path).into(), program: "another program".into(), is_writing: false })
    })
}

/// Whether a file is open by any other descriptor than this one, as far as Linux tells.
pub fn has_others(file: &Arc<File>) -> bool {
    match Lease::take(file.clone()) {
        Ok(_) => false,
        Err(error) if error.kind() == ErrorKind::WouldBlock => true,
        Err(_) => {
            let own = identity(Path::new(&format!("/proc/self/fd/{}", file.as_raw_fd())));
            find(|_, identity| (own.is_some() && identity == own).then(String::new)).len() > 1
        }
    }
}

/// `name` says what an open file is called, if it is of interest.
fn find(name: impl Fn(&Path, Option<Identity>) -> Option<String>) -> Vec<User> {
    let mut users = Vec::new();
    for process in fs::read_dir("/proc").into_iter().flatten().flatten() {
        let Ok(id) = process.file_name().to_string_lossy().parse::<u32>() else { continue };
        let process = process.path();
        let mut add = |file: &Path, identity, is_writing: &dyn Fn() -> bool| {
            // A folder that is open, as in a file manager, can be replaced all the same.
            if let Some(path) = name(file, identity).filter(|_| !file.is_dir()) {
                let name = fs::read_to_string(process.join("comm")).unwrap_or_default();
                let program = format!("{} (process {id})", name.trim_end().escape_debug());
                users.push(User { path, program, is_writing: is_writing() });
            }
        };
        for descriptor in fs::read_dir(process.join("fd")).into_iter().flatten().flatten() {
            if let Ok(file) = fs::read_link(descriptor.path())
                && file.is_absolute()
            {
                // The link's own mode says how the file was opened.
                let is_writing = || descriptor.metadata().is_ok_and(|it| it.mode() & 0o200 != 0);
                add(&file, identity(&descriptor.path()), &is_writing);
            }
        }
        let maps = fs::read(process.join("maps")).unwrap_or_default();
        for line in String::from_utf8_lossy(&maps).lines() {
            line.find('/').inspect(|at| add(Path::new(&line[*at..]), mapped(line), &|| false));
        }
    }
    users
}

/// It asks no server, since another program's file may be on one that hangs.
fn identity(path: &Path) -> Option<Identity> {
    let found = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    Some((found.stx_dev_major, found.stx_dev_minor, found.stx_ino))
}

/// That of the file in a line of `/proc/PID/maps`.
fn mapped(line: &str) -> Option<Identity> {
    let mut fields = line.split_whitespace().skip(3);
    let (major, minor) = fields.next()?.split_once(':')?;
    let [major, minor] = [major, minor].map(|number| u32::from_str_radix(number, 16).ok());
    Some((major?, minor?, fields.next()?.parse().ok()?))
}
