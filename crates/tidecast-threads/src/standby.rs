//! The threads that wait for work.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{JoinHandle, Thread};

use crate::{Stack, lock, start};

/// Work, which calls its argument once it no longer needs its thread.
pub type Job = Box<dyn FnOnce(&mut dyn FnMut()) + Send>;

/// One for each [`Stack`].
static POOLS: [Mutex<Pool>; 2] = [const { Mutex::new(Pool::of(0)) }; 2];

/// Keeps so many more threads waiting, for any work of this process. When it is dropped, as many end.
pub struct Standby {
    stack: Stack,
    count: usize,
    process: u32,
}

struct Pool {
    /// A child of `fork` has none of its parent's threads.
    process: u32,
    free: Vec<Waiter>,
    /// How many of the threads that have work are to end with it.
    surplus: usize,
}

/// A thread that has no work. It ends if this is dropped.
struct Waiter {
    /// Each job comes with this very waiter, for the thread to put back.
    jobs: Sender<(Job, Self)>,
    thread: JoinHandle<()>,
}

impl Standby {
    /// Starts as many of them as the system allows, and returns once each has run `warm_up`, which must
    /// not panic.
    pub fn new(stack: Stack, count: usize, warm_up: fn()) -> Self {
        // A channel would leave a note on the caller's thread, which a leak checker reports at its exit.
        let warmed = Arc::new((Mutex::new(0), Condvar::new()));
        let start_one = |_| {
            let (warmed, (jobs, inbox)) = (warmed.clone(), mpsc::channel());
            let run = move || {
                warm_up();
                *lock(&warmed.0) += 1;
                warmed.1.notify_one();
                serve(stack, &inbox);
            };
            Some(Waiter { jobs, thread: start("tidecast", stack, run).ok()? })
        };
        let waiters = Vec::from_iter((0..count).map_while(start_one));
        drop(warmed.1.wait_while(lock(&warmed.0), |warm| *warm < waiters.len()));
        let (count, mut pool) = (waiters.len(), pool(stack));
        pool.free.extend(waiters);
        Self { stack, count, process: pool.process }
    }
}

impl Drop for Standby {
    fn drop(&mut self) {
        let mut pool = pool(self.stack);
        if pool.process != self.process {
            return;
        }
        let staying = pool.free.len().saturating_sub(self.count);
        let ending = pool.free.split_off(staying);
        pool.surplus += self.count - ending.len();
        drop(pool);
        let threads = Vec::from_iter(ending.into_iter().map(|waiter| waiter.thread));
        threads.into_iter().for_each(|thread| _ = thread.join());
    }
}

impl Pool {
    const fn of(process: u32) -> Self {
        Self { process, free: Vec::new(), surplus: 0 }
    }
}

/// Gives the job to a thread that is free, or else back.
pub fn offer(stack: Stack, job: Job) -> Result<Thread, Job> {
    let Some(waiter) = pool(stack).free.pop() else { return Err(job) };
    let (jobs, thread) = (waiter.jobs.clone(), waiter.thread.thread().clone());
    jobs.send((job, waiter)).map(|()| thread).map_err(|unsent| unsent.0.0)
}

fn serve(stack: Stack, inbox: &Receiver<(Job, Waiter)>) {
    for (job, waiter) in inbox {
        let mut waiter = Some(waiter);
        job(&mut || {
            let mut pool = pool(stack);
            match pool.surplus.checked_sub(1) {
                Some(rest) => pool.surplus = rest,
                None => pool.free.extend(waiter.take()),
            }
        });
    }
}

fn pool(stack: Stack) -> MutexGuard<'static, Pool> {
    let (mut pool, process) = (lock(&POOLS[stack as usize]), std::process::id());
    if pool.process != process {
        std::mem::forget(std::mem::replace(&mut *pool, Pool::of(process)));
    }
    pool
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use std::sync::Barrier;
    use std::thread;

    use super::*;
    use crate::{beside, spawn};

    /// The pools are the whole process's.
    static TURN: Mutex<()> = Mutex::new(());

    fn name() -> String {
        thread::current().name().unwrap().into()
    }

    #[test]
    fn work_goes_to_threads_that_stand_by_and_to_new_ones_only_if_none_is_free() {
        let _turn = lock(&TURN);
        let (standby, mut used) = (Standby::new(Stack::Usual, 1, || {}), HashSet::new());
        for _ in 0..100 {
            let task = spawn("new", Stack::Usual, || (name(), thread::current().id()));
            used.insert(task.unwrap().join().unwrap());
        }
        assert!(used.len() == 1 && used.iter().all(|it| it.0 == "tidecast"), "{used:?}");
        let both = Barrier::new(2);
        let meet = || (both.wait(), name()).1;
        let (first, (second, ())) =
            beside("new", meet, || beside("new", meet, || {}).unwrap()).unwrap();
        assert_eq!([first, second], ["tidecast", "new"]);
        drop(standby);
        assert_eq!(beside("new", name, || {}).unwrap().0, "new");
    }

    #[test]
    fn a_thread_that_has_work_when_it_is_dismissed_ends_with_that_work() {
        let _turn = lock(&TURN);
        let (standby, (go, may_go)) = (Standby::new(Stack::Small, 2, || {}), mpsc::channel());
        let task = spawn("new", Stack::Small, move || may_go.recv().map(|()| name())).unwrap();
        drop(standby);
        assert!(!task.is_finished());
        go.send(()).unwrap();
        assert_eq!(task.join().unwrap().unwrap(), "tidecast");
        let pool = pool(Stack::Small);
        assert!(pool.free.is_empty() && pool.surplus == 0);
    }

    #[test]
    fn a_panic_on_either_side_is_passed_on_only_once_both_have_ended() {
        let _turn = lock(&TURN);
        let (_standby, mut has_ended) = (Standby::new(Stack::Usual, 1, || {}), false);
        let (unwinding, unwound) = mpsc::channel::<()>();
        let has_ended_there = &mut has_ended;
        let there = move || *has_ended_there = unwound.recv().is_err();
        let here = move || {
            let _dropped_by_the_panic = unwinding;
            panic!("here")
        };
        assert!(
            catch_unwind(AssertUnwindSafe(|| beside("new", there, here))).is_err() && has_ended
        );
        assert!(catch_unwind(|| beside("new", || panic!("there"), || {})).is_err());
        assert_eq!(beside("new", name, || {}).unwrap().0, "tidecast");
    }
}
