//! The threads that make a folder's calls.
//!
//! A mount that hangs keeps each thread that calls it, perhaps for good. So they belong to no runtime, which would wait
//! for them at its end, and only so many run at once. If all of those hang, as many again may run once the mounts have
//! changed, or the hang has lasted twice as long.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use tokio::sync::{Semaphore, oneshot};

/// One read of the archive makes nearly so many calls together.
const AT_ONCE: usize = 40;
const STACK_BYTES: usize = 128 << 10;
/// The threads hang if none has ended for this long.
const HUNG_AFTER: Duration = Duration::from_secs(4);
/// How often in a row they are given up.
const MOST_RENEWALS: u32 = 24;

#[derive(Debug)]
pub struct Threads(Mutex<State>);

#[derive(Debug)]
struct State {
    turns: Arc<Semaphore>,
    /// What was mounted when those were made.
    mounts: Vec<u8>,
    /// When a call last ended or the first of several began, and how often the turns have been made anew since.
    moved_at: Instant,
    renewals: u32,
    last_took: Duration,
}

impl Threads {
    pub fn new() -> Self {
        let (turns, moved_at) = (Semaphore::new(AT_ONCE).into(), Instant::now());
        Self(
            State { turns, mounts: mounts(), moved_at, renewals: 0, last_took: Duration::ZERO }
                .into(),
        )
    }

    pub async fn run<T: Send + 'static>(
        self: Arc<Self>,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let turn = self.turns(Instant::now()).acquire_owned().await;
        let ((done, outcome), began) = (oneshot::channel(), Instant::now());
        thread::Builder::new().name("archive".into()).stack_size(STACK_BYTES).spawn(move || {
            let (outcome, mut state) = (work(), self.0.lock().unwrap());
            (state.moved_at, state.renewals, state.last_took) =
                (Instant::now(), 0, began.elapsed());
            drop((state, turn));
            done.send(outcome).ok();
        })?;
        outcome.await.map_err(io::Error::other)?
    }

    pub fn last_took(&self) -> Duration {
        self.0.lock().unwrap().last_took
    }

    fn turns(&self, now: Instant) -> Arc<Semaphore> {
        let mut state = self.0.lock().unwrap();
        let (free, stood) = (state.turns.available_permits(), now - state.moved_at);
        if free == AT_ONCE {
            state.moved_at = now;
        } else if free == 0 && stood >= HUNG_AFTER && state.renewals < MOST_RENEWALS {
            let mounts = mounts();
            if mounts != state.mounts || stood >= HUNG_AFTER * (2 << state.renewals) {
                (state.turns, state.mounts) = (Semaphore::new(AT_ONCE).into(), mounts);
                state.renewals += 1;
            }
        }
        state.turns.clone()
    }
}

fn mounts() -> Vec<u8> {
    fs::read("/proc/self/mountinfo").unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_hang_make_way_for_more_ever_less_often_and_at_once_for_a_new_mount() {
        let (threads, began) = (Threads::new(), Instant::now());
        let gets_turns = |seconds: &u64| {
            threads.turns(began + Duration::from_secs(*seconds)).forget_permits(AT_ONCE) > 0
        };
        // This machine's own mounts may change meanwhile.
        let times = Vec::from_iter((0..100).filter(gets_turns));
        assert!((5..10).contains(&times.len()), "{times:?}");
        threads.0.lock().unwrap().mounts = b"others".into();
        assert!(gets_turns(&100));
    }
}
