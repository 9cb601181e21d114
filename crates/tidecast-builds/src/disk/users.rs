//! Finds the programs that have files open, mapped or running, in `/proc`.
//!
//! Linux shows a user only their own processes, and root all that share its PID namespace.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::operations::User;

/// `folder` must be absolute, with no link in it. It may also be one file.
pub fn of(folder: &Path) -> Vec<User> {
    let mut users = Vec::new();
    for process in fs::read_dir("/proc").into_iter().flatten().flatten() {
        let Ok(id) = process.file_name().to_string_lossy().parse::<u32>() else { continue };
        let process = process.path();
        let mut add = |file: &Path, is_writing: &dyn Fn() -> bool| {
            // A folder that is open, as in a file manager, can be replaced all the same.
            if let Some(path) = file.strip_prefix(folder).ok().and_then(Path::to_str)
                && !file.is_dir()
            {
                let name = fs::read_to_string(process.join("comm")).unwrap_or_default();
                let program = format!("{} (process {id})", name.trim_end().escape_debug());
                users.push(User { path: path.into(), program, is_writing: is_writing() });
            }
        };
        for descriptor in fs::read_dir(process.join("fd")).into_iter().flatten().flatten() {
            if let Ok(file) = fs::read_link(descriptor.path()) {
                // The link's own mode says how the file was opened.
                add(&file, &|| descriptor.metadata().is_ok_and(|link| link.mode() & 0o200 != 0));
            }
        }
        let maps = fs::read(process.join("maps")).unwrap_or_default();
        for line in String::from_utf8_lossy(&maps).lines() {
            line.find('/').inspect(|at| add(Path::new(&line[*at..]), &|| false));
        }
    }
    users
}
