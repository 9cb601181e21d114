//! The lab's child processes: how they start, are signalled and end.
//!
//! A [`Process`] is reaped only as it is given up, so its ID never names a stranger.

use std::ffi::CStr;
use std::io;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::str::FromStr;
use std::time::Duration;

use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};

use crate::error::{At, Error};
use crate::{console, edges, fabric, relays, repeater};

/// What a child of the lab plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// A console.
    Console,
    /// An edge.
    Edge,
    /// A relay.
    Relay,
    /// A repeater in the map.
    Repeater,
    /// This host's fabric node.
    Fabric,
}

impl Part {
    /// What `ps` shows, and the word on the command line.
    fn title(self) -> &'static CStr {
        match self {
            Self::Console => c"lab-console",
            Self::Edge => c"lab-edge",
            Self::Relay => c"lab-relay",
            Self::Repeater => c"lab-repeater",
            Self::Fabric => c"lab-fabric",
        }
    }
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut parts =
            [Self::Console, Self::Edge, Self::Relay, Self::Repeater, Self::Fabric].into_iter();
        let part = parts.find(|part| part.title().to_bytes() == text.as_bytes());
        part.ok_or_else(|| format!("the lab has no part {text:?}"))
    }
}

/// What the program must call when it is run as `PROGRAM lab process PART PARENT FILE`.
pub fn child_main(part: Part, parent: i32, file: &Path) -> Result<(), Error> {
    process::set_parent_process_death_signal(Some(Signal::KILL)).to("follow the lab")?;
    if process::getppid() != Pid::from_raw(parent.max(0)) {
        return Err(Error::Start("the lab that started this process has ended".to_owned()));
    }
    rustix::thread::set_name(part.title()).to("name the process")?;
    match part {
        Part::Console => console::main(file),
        Part::Edge => edges::main(file),
        Part::Relay => relays::main(file),
        Part::Repeater => repeater::main(file),
        Part::Fabric => fabric::main(file),
    }
}

/// The child dies with the thread that spawns it, which must therefore last as long as the run.
pub(crate) fn command(part: Part, file: &Path, log: Stdio) -> Command {
    // This stays the same build even if the program's file is replaced during the run.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tidecast").args(["lab", "process", &part.title().to_string_lossy()]);
    command.arg(std::process::id().to_string()).arg(file);
    // In a group of its own it misses a terminal's Ctrl-C, and the lab can end it in good order.
    command.process_group(0).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
    command
}

/// A child that is killed when this is dropped, unless it was reaped first.
#[derive(Debug)]
pub(crate) struct Process(Pid);

/// How a child ended.
pub(crate) struct Exit {
    pub status: ExitStatus,
    /// User and kernel time.
    pub cpu: Duration,
}

impl Process {
    pub fn adopt(child: &Child) -> Self {
        Self(Pid::from_child(child))
    }

    pub fn spawn(command: &mut Command) -> io::Result<Self> {
        command.spawn().map(|child| Self::adopt(&child))
    }

    pub fn pid(&self) -> Pid {
        self.0
    }

    pub fn signal(&self, signal: Signal) {
        // A child that is not yet reaped can always be signalled.
        let _ = process::kill_process(self.0, signal);
    }

    /// Kills it, if it has not ended already, and reaps it.
    pub fn end(self) -> Exit {
        let process = std::mem::ManuallyDrop::new(self);
        process.kill_and_reap()
    }

    pub fn has_ended(&self) -> bool {
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        !matches!(process::waitid(WaitId::Pid(self.0), peek), Ok(None))
    }

    #[allow(unsafe_code, reason = "no library here wraps wait4, which alone gives exact CPU time")]
    fn kill_and_reap(&self) -> Exit {
        self.signal(Signal::KILL);
        let mut status = 0;
        // SAFETY: `rusage` is plain numbers, and both pointers are to live locals.
        let usage = unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            while libc::wait4(self.0.as_raw_pid(), &mut status, 0, &mut usage) < 0
                && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted
            {}
            usage
        };
        let span =
            |time: libc::timeval| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
        Exit {
            status: ExitStatus::from_raw(status),
            cpu: span(usage.ru_utime) + span(usage.ru_stime),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill_and_reap();
    }
}
