//! Limits how many of a host's consoles decode at once.
//!
//! A decode takes a generation's memory. When thousands of consoles finish together, the host has too
//! little for all. So each takes a slot, which is a lock on a file, for one generation at a time. A wait
//! for one counts in the console's time and silence, as a wait for a core would, and is named as the cause.
//!
//! A console that is kept from its packets takes a larger batch, which is cheaper, and still makes
//! progress. One that is kept from decoding makes none. So a decode goes first, where the system allows.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::process::{getpriority_process, setpriority_process};
use serde::{Deserialize, Serialize};
use tidecast_wire::code::{Coding, ROW_BYTES};
use tidecast_wire::layout::Layout;

/// Slots for each core, and the steps of niceness by which their holders go ahead of the lab itself.
/// Together they weigh as much as the crowd. So few also keep using the same memory, which is cheap.
const PER_CORE: usize = 4;
const LEAD: i32 = 3;
/// Where decodes can't go first, only their number gets them CPU. They may then take this much memory
/// for each core.
const BYTES_PER_CORE: usize = 512 << 20;
/// What a decode takes besides its generation.
const BUFFER_BYTES: usize = 6 << 20;
/// How many slots a console tries before it waits for one.
const TRIES: usize = 32;

thread_local! {
    /// The library ends a decoding thread, and frees its memory, after each generation.
    static HELD: RefCell<Option<File>> = const { RefCell::new(None) };
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DecodeSlots {
    pub folder: PathBuf,
    pub count: NonZero<usize>,
    /// The slot that this console waits for if all are taken.
    pub own: usize,
    /// That of a thread which decodes, if it can go first.
    pub niceness: Option<i32>,
}

impl DecodeSlots {
    /// The slots of a host with these objects.
    pub fn new<'a>(
        folder: PathBuf,
        layouts: impl Iterator<Item = &'a Layout>,
        cores: usize,
    ) -> Self {
        let rows = layouts.filter(|it| it.length() > 0).map(|it| Coding::new(it).rows(0)).max();
        let bytes = rows.unwrap_or(0) as usize * ROW_BYTES + BUFFER_BYTES;
        let niceness = niceness_ahead();
        let count =
            if niceness.is_some() { cores * PER_CORE } else { cores * BYTES_PER_CORE / bytes };
        Self {
            folder,
            count: NonZero::new(count).unwrap_or(NonZero::<usize>::MIN),
            own: 0,
            niceness,
        }
    }

    /// Takes a slot, which this thread then holds until it ends. Returns how long it had to wait.
    pub fn enter(&self) -> io::Result<Option<Duration>> {
        if HELD.with_borrow(Option::is_some) {
            return Ok(None);
        }
        self.niceness.map(|niceness| setpriority_process(None, niceness)).transpose()?;
        let (slot, waited) = self.take()?;
        HELD.set(Some(slot));
        Ok(waited)
    }

    /// Any free slot will do, so a paused console holds up no other unless the host is overloaded.
    /// The next in line for a slot holds its `next` lock, or newcomers would keep getting in first.
    fn take(&self) -> io::Result<(File, Option<Duration>)> {
        let open = |kind: &str, step| {
            let name = format!("{kind}-{}", (self.own + step) % self.count);
            File::options().append(true).create(true).open(self.folder.join(name))
        };
        for step in 0..self.count.get().min(TRIES) {
            let (next, slot) = (open("next", step)?, open("slot", step)?);
            if next.try_lock().is_ok() && slot.try_lock().is_ok() {
                return Ok((slot, None));
            }
        }
        let (next, slot, began) = (open("next", 0)?, open("slot", 0)?, Instant::now());
        next.lock()?;
        slot.lock().map(|()| (slot, Some(began.elapsed())))
    }
}

/// Lowering niceness takes a privilege, which a thread of no other use tries out.
fn niceness_ahead() -> Option<i32> {
    let attempt = || {
        let niceness = getpriority_process(None).ok()? - LEAD;
        setpriority_process(None, niceness).ok().map(|()| niceness)
    };
    std::thread::spawn(attempt).join().ok()?
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::thread;

    use super::*;

    #[test]
    fn as_many_threads_as_there_are_slots_decode_at_once_and_no_more() {
        let folder = tempfile::tempdir().unwrap();
        let count = NonZero::new(3).unwrap();
        let slots =
            |own| DecodeSlots { folder: folder.path().to_owned(), count, own, niceness: None };
        let (inside, together) = (AtomicUsize::new(0), Barrier::new(3));
        thread::scope(|scope| {
            // Each takes its slot before the next looks, since a look locks a slot for a moment.
            for _ in 0..3 {
                let (taken, entered) = std::sync::mpsc::channel();
                let together = &together;
                scope.spawn(move || {
                    taken.send(slots(0).enter().unwrap()).unwrap();
                    together.wait()
                });
                assert_eq!(entered.recv().unwrap(), None);
            }
        });
        thread::scope(|scope| {
            for own in 0..24 {
                let (slots, inside) = (slots(own), &inside);
                scope.spawn(move || {
                    slots.enter().and_then(|_| slots.enter()).unwrap();
                    assert!(inside.fetch_add(1, Ordering::SeqCst) < 3);
                    thread::sleep(std::time::Duration::from_millis(2));
                    inside.fetch_sub(1, Ordering::SeqCst);
                });
            }
        });
    }

    #[test]
    fn a_wait_for_a_slot_is_told_once() {
        let folder = tempfile::tempdir().unwrap();
        let count = NonZero::<usize>::MIN;
        let slots = DecodeSlots { folder: folder.path().to_owned(), count, own: 0, niceness: None };
        // The holder can't see that the other thread is waiting, so it holds ever longer.
        let waited = (0..12).find_map(|doublings| {
            let (held, _) = slots.take().unwrap();
            thread::scope(|scope| {
                let waiter = scope.spawn(|| [slots.enter().unwrap(), slots.enter().unwrap()]);
                thread::sleep(Duration::from_millis(5 << doublings));
                drop(held);
                let [first, second] = waiter.join().unwrap();
                assert_eq!(second, None);
                first
            })
        });
        assert!(waited.is_some());
    }
}
