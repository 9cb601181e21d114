//! The processes that `up` starts. They end with it, however it ends.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::{env, io};

use rustix::process::{Signal, set_parent_process_death_signal};

/// Children, each with the name to report it by.
#[derive(Default)]
pub struct Children(Vec<(String, Child)>);

/// A command that runs this program again, and that the kernel kills if the calling thread ends.
#[allow(unsafe_code, reason = "only the child can ask for a signal at its parent's death")]
pub fn this_program() -> io::Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    // In a group of its own, it leaves a terminal's Ctrl-C to its parent.
    command.process_group(0).stdin(Stdio::null()).stdout(Stdio::null());
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    Ok(command)
}

impl Children {
    pub fn spawn(&mut self, name: String, command: &mut Command) -> io::Result<&mut Child> {
        Ok(&mut self.0.push_mut((name, command.spawn()?)).1)
    }

    /// Reaps one child that has ended, and says which and how.
    pub fn take_ended(&mut self) -> Option<String> {
        let mut children = self.0.iter_mut().enumerate();
        let (index, status) =
            children.find_map(|(i, (_, child))| Some((i, child.try_wait().ok()??)))?;
        Some(format!("{} ended with {status}", self.0.remove(index).0))
    }
}

impl Drop for Children {
    /// With every edge going there is nowhere to drain to, and all that was confirmed is synced.
    fn drop(&mut self) {
        for (_, child) in self.0.iter_mut().rev() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}
