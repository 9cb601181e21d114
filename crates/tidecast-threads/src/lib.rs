//! The one way in which a console gives work to another thread.
//!
//! glibc ends the process if a thread finds no memory as it starts. So threads can [stand by](Standby), and
//! work goes to those first. Only if none is free does a new one start, and only if there is room for it.

pub mod halt;
mod standby;

use std::io::{self, ErrorKind};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle, Thread};

use standby::Job;
pub use standby::Standby;

/// A thread starts only if this much can be mapped, since its stack alone may take 2 MiB.
const ROOM: usize = 8 << 20;

/// The size of a thread's stack.
#[derive(Clone, Copy)]
pub enum Stack {
    /// 2 MiB.
    Usual,
    /// 256 KiB, for threads that are many and only wait for a disk.
    Small,
}

/// Work on another thread. It goes on if this is dropped.
pub struct Task<T> {
    outcome: Arc<Outcome<T>>,
    thread: Thread,
    /// Of a thread that was started for this work, and ends with it.
    own: Option<JoinHandle<()>>,
}

struct Outcome<T> {
    value: Mutex<Option<thread::Result<T>>>,
    is_set: Condvar,
}

/// Runs `work` on another thread. It fails if that would take a new one, for which there is no room.
pub fn spawn<T: Send + 'static>(
    name: &str,
    stack: Stack,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<Task<T>> {
    let outcome = Arc::new(Outcome { value: Mutex::new(None), is_set: Condvar::new() });
    let shared = outcome.clone();
    let job: Job = Box::new(move |make_free| {
        let value = catch_unwind(AssertUnwindSafe(work));
        // Whoever waits for this may have the next work for this thread.
        make_free();
        *lock(&shared.value) = Some(value);
        shared.is_set.notify_one();
    });
    match standby::offer(stack, job) {
        Ok(thread) => Ok(Task { outcome, thread, own: None }),
        Err(job) => {
            let own = start(name, stack, move || job(&mut || {}))?;
            Ok(Task { outcome, thread: own.thread().clone(), own: Some(own) })
        }
    }
}

/// Runs `there` on another thread and `here` on this one, and waits for both. If it fails as [`spawn`] does,
/// neither has run.
#[allow(
    unsafe_code,
    reason = "the standard library lends only to threads that it starts for the purpose"
)]
pub fn beside<T: Send, U>(
    name: &str,
    there: impl FnOnce() -> T + Send,
    here: impl FnOnce() -> U,
) -> io::Result<(T, U)> {
    let mut theirs = None;
    let work: Box<dyn FnOnce() + Send + '_> = Box::new(|| theirs = Some(there()));
    // SAFETY: the work is gone before this returns or unwinds. A `spawn` that fails has dropped it, and
    // otherwise `join` waits until the call that consumes it has ended.
    let work: Box<dyn FnOnce() + Send> = unsafe { std::mem::transmute(work) };
    let task = spawn(name, Stack::Usual, work)?;
    let ours = catch_unwind(AssertUnwindSafe(here));
    let joined = task.join();
    let ours = ours.unwrap_or_else(|cause| resume_unwind(cause));
    joined.unwrap_or_else(|cause| resume_unwind(cause));
    Ok((theirs.expect("the work has ended with no panic"), ours))
}

impl<T> Task<T> {
    /// Waits for the work to end. It is an error if that has panicked.
    pub fn join(self) -> thread::Result<T> {
        let _has_caught_any_panic = self.own.map(JoinHandle::join);
        let value = self.outcome.is_set.wait_while(lock(&self.outcome.value), |it| it.is_none());
        value.unwrap_or_else(PoisonError::into_inner).take().expect("it has waited for one")
    }

    /// Whether [`Self::join`] would return at once.
    pub fn is_finished(&self) -> bool {
        lock(&self.outcome.value).is_some()
    }

    /// Ends a [`thread::park`] of the work.
    pub fn unpark(&self) {
        self.thread.unpark();
    }
}

fn start(
    name: &str,
    stack: Stack,
    run: impl FnOnce() + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    if halt::is_on() || memmap2::MmapMut::map_anon(ROOM).is_err() {
        return Err(io::Error::new(ErrorKind::OutOfMemory, "no memory is left for a thread"));
    }
    let builder = thread::Builder::new().name(name.into());
    match stack {
        Stack::Usual => builder.spawn(run),
        Stack::Small => builder.stack_size(256 << 10).spawn(run),
    }
}

/// No work runs under these locks, so a poisoned one is as good as any.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
