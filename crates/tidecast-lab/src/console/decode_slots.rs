//! Limits how many of a host's consoles decode at once.
//!
//! A decode takes a generation's memory, up to 50 MB. When thousands of consoles finish together, the
//! host has neither the memory nor the cores for all. So each waits for a slot, which is a lock on one
//! of a few files. The wait counts in its time, as waiting for a core would.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::num::NonZero;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

thread_local! {
    /// The library ends a decoding thread, and frees its memory, once it has nothing to decode.
    static HELD: RefCell<Option<File>> = const { RefCell::new(None) };
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DecodeSlots {
    pub folder: PathBuf,
    pub count: NonZero<usize>,
    /// The slot that this console waits for if all are taken.
    pub own: usize,
}

impl DecodeSlots {
    /// Waits for a slot, which this thread then holds until it ends.
    pub fn enter(&self) -> io::Result<()> {
        if HELD.with_borrow(Option::is_none) {
            HELD.set(Some(self.take()?));
        }
        Ok(())
    }

    /// Any free slot will do, so a paused console holds up no other unless the host is overloaded.
    fn take(&self) -> io::Result<File> {
        let open = |step| {
            let name = format!("slot-{}", (self.own + step) % self.count);
            File::options().append(true).create(true).open(self.folder.join(name))
        };
        for step in 0..self.count.get() {
            let slot = open(step)?;
            if slot.try_lock().is_ok() {
                return Ok(slot);
            }
        }
        let slot = open(0)?;
        slot.lock().map(|()| slot)
    }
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
        let slots = |own| DecodeSlots { folder: folder.path().to_owned(), count, own };
        let (inside, together) = (AtomicUsize::new(0), Barrier::new(3));
        thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| slots(0).enter().map(|()| together.wait()).unwrap());
            }
        });
        thread::scope(|scope| {
            for own in 0..24 {
                let (slots, inside) = (slots(own), &inside);
                scope.spawn(move || {
                    slots.enter().and_then(|()| slots.enter()).unwrap();
                    assert!(inside.fetch_add(1, Ordering::SeqCst) < 3);
                    thread::sleep(std::time::Duration::from_millis(2));
                    inside.fetch_sub(1, Ordering::SeqCst);
                });
            }
        });
    }
}
