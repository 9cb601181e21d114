//! Private networks and mounts for tests, and an S3 server. Making a namespace takes root.
//!
//! Without that right a test is skipped with a notice, unless `CI` is set, where it fails.

mod minio;

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, panic, thread};

use nix::sched::{CloneFlags, setns, unshare};

pub use crate::minio::Minio;

/// Runs `test` in a new network namespace that has only a loopback interface.
/// The threads and processes that it starts are in that namespace too.
pub fn in_private_network(test: impl FnOnce() + Send) {
    in_namespace(CloneFlags::CLONE_NEWNET, || {
        system("ip link set lo up");
        test();
    });
}

/// Runs `test` in a new mount namespace, so that nothing else sees what it mounts.
pub fn with_private_mounts(test: impl FnOnce() + Send) {
    in_namespace(CloneFlags::CLONE_NEWNS, || {
        system("mount --make-rprivate /");
        test();
    });
}

/// Lets nothing more reach the ext4 file system that the test has mounted at `root`, until it is mounted again.
pub fn cut_power(root: &Path) {
    let device = |path: &Path| path.metadata().unwrap().dev();
    assert_ne!(device(root), device(root.parent().unwrap()), "nothing is mounted there");
    // This is EXT4_IOC_SHUTDOWN, with no flush.
    let script = "import fcntl, os, struct, sys
fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587d, struct.pack('I', 2))";
    assert!(Command::new("python3").args(["-c", script]).arg(root).status().unwrap().success());
}

/// Unmounts a disk. Another test's child shares every open file until it has started, so this may have to wait.
#[track_caller]
pub fn unmount(root: impl AsRef<Path>) {
    let began = Instant::now();
    while !Command::new("umount").arg(root.as_ref()).status().unwrap().success() {
        assert!(began.elapsed() < Duration::from_secs(30), "the disk stays busy");
        thread::sleep(Duration::from_millis(20));
    }
}

fn in_namespace(kind: CloneFlags, test: impl FnOnce() + Send) {
    let run = || match unshare(kind) {
        Ok(()) => test(),
        Err(error) => {
            let lack = format!("the test needs the right to make a namespace ({error})");
            assert!(env::var_os("CI").is_none(), "{lack}");
            // Straight to the terminal, past the test harness.
            io::stderr().write_all(format!("SKIPPED: {lack}\n").as_bytes()).unwrap();
        }
    };
    thread::scope(|scope| scope.spawn(run).join()).unwrap_or_else(|why| panic::resume_unwind(why));
}

/// A network namespace, which lasts at least as long as this does.
pub struct NetworkNamespace(File);

impl NetworkNamespace {
    /// The one that this thread is in.
    pub fn current() -> Self {
        Self(File::open("/proc/thread-self/ns/net").unwrap())
    }

    /// Moves this thread to a new one.
    pub fn enter_new() -> Self {
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        Self::current()
    }

    /// Moves this thread to it.
    pub fn enter(&self) {
        setns(&self.0, CloneFlags::CLONE_NEWNET).unwrap();
    }

    /// How `ip` can name it.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }
}

/// Runs a command whose words are separated by spaces, and returns its output. It must succeed.
#[track_caller]
pub fn system(line: &str) -> Vec<u8> {
    let mut words = line.split(' ');
    let output = Command::new(words.next().unwrap()).args(words).output();
    let output = output.unwrap_or_else(|error| panic!("{line}: {error}"));
    assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}
