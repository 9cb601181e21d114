//! Tells a change of a file's attributes from one of its bytes.
//!
//! Both move its change time, and a writer can put the time of writing back. But whoever wrote on a local disk
//! either has the file open still, which a lease shows, or has made Linux report a write or a closing.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{Mode, OFlags, fstatfs, open};
use rustix::io::ioctl_fionread;

use crate::lease::Lease;
use crate::page_cache;
use crate::proof::Stamp;

/// Linux's reports of writers to one file. The default has none, and so takes every change for a write.
#[derive(Default)]
pub struct Watch(Option<(OwnedFd, Stamp)>);

impl Watch {
    /// It must begin before the stamp is taken that it is to vouch for.
    pub fn begin(path: &Path) -> Self {
        let begin = || {
            let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let file = File::from(open(path, flags, Mode::empty()).ok()?);
            // Other disks have writers that Linux does not see.
            let is_in_memory = fstatfs(&file).ok()?.f_type == libc::TMPFS_MAGIC;
            (is_in_memory || page_cache::is_on_local_disk(&file)).then_some(())?;
            let reports = inotify::init(CreateFlags::CLOEXEC).ok()?;
            let events = WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::DONT_FOLLOW;
            inotify::add_watch(&reports, path, events).ok()?;
            Some((reports, Stamp::of(&file).ok()?))
        };
        Self(begin())
    }

    /// Whether the file with the stamp `now` has the bytes that it had `then`. `is_idle` must show that
    /// nobody else has it open. It is asked only if the stamps differ.
    pub fn vouches(&self, then: Stamp, now: Option<Stamp>, is_idle: impl FnOnce() -> bool) -> bool {
        let (Some((reports, watched)), Some(now)) = (&self.0, now) else {
            return now == Some(then);
        };
        let is_quiet = || ioctl_fionread(reports) == Ok(0);
        // A writer that closes the file to let the lease be taken shows in the second look at the reports.
        now == then
            || watched.is_same_file(then)
                && now.is_written_as(then)
                && is_quiet()
                && is_idle()
                && is_quiet()
    }
}

/// Whether Linux says that a file is open by this descriptor alone.
pub fn is_idle(file: &Arc<File>) -> bool {
    Lease::take(file.clone()).is_ok()
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::{Command, Stdio};
    use std::time::Duration;

    use rustix::fs::CWD;

    use super::*;

    /// Runs Python on a watched file, and judges that while Python is still there.
    fn is_vouched_for_after(before: &str, during: &str) -> bool {
        use std::io::{Read, Write};
        let folder = crate::folder_on_disk();
        let path = folder.path().join("game");
        fs::write(&path, "bytes").unwrap();
        let script = format!(
            "import mmap, os, sys; path = sys.argv[1]; old = os.stat(path)\n\
             hide = lambda: os.utime(path, ns=(old.st_atime_ns, old.st_mtime_ns))\n\
             {before}; print(flush=True); input(); {during}; print(flush=True); input()"
        );
        let mut python = Command::new("python3");
        python.args(["-c", &script]).arg(&path).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut python = python.spawn().unwrap();
        let (mut input, mut output) = (python.stdin.take().unwrap(), python.stdout.take().unwrap());
        output.read_exact(&mut [0]).unwrap();
        let (watch, own) = (Watch::begin(&path), Arc::new(File::open(&path).unwrap()));
        let then = Stamp::of(&own).unwrap();
        // A file's times move in steps of up to 10 ms.
        std::thread::sleep(Duration::from_millis(30));
        writeln!(input).and_then(|()| output.read_exact(&mut [0])).unwrap();
        let now = Stamp::at(CWD, &path).unwrap();
        assert_ne!(now, Some(then), "{during}");
        let verdict = watch.vouches(then, now, || is_idle(&own));
        writeln!(input).and_then(|()| python.wait()).unwrap();
        verdict
    }

    #[test]
    fn a_new_attribute_mode_or_name_leaves_the_bytes_vouched_for() {
        for change in [
            "os.setxattr(path, 'user.seen', b'1')",
            "file = open(path); os.setxattr(file.fileno(), 'user.seen', b'1'); file.close()",
            "os.chmod(path, 0o600)",
            "os.link(path, path + '-backup')",
        ] {
            assert!(is_vouched_for_after("pass", change), "{change}");
        }
    }

    #[test]
    fn no_write_is_taken_for_one_though_its_time_is_put_back() {
        let map = "file = open(path, 'r+b'); map = mmap.mmap(file.fileno(), 0); file.close()";
        for (before, change) in [
            ("pass", "file = open(path, 'r+b'); file.write(b'B'); file.close()"),
            ("pass", "os.truncate(path, 1); os.truncate(path, 5)"),
            ("pass", "open(path + '2', 'w').write('BYTES'); os.rename(path + '2', path)"),
            (map, "map[0] = 66"),
            (map, "map[0] = 66; map.close()"),
        ] {
            assert!(!is_vouched_for_after(before, &format!("{change}; hide()")), "{change}");
        }
    }
}
