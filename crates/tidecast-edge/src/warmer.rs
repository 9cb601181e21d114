//! Keeps the large titles that this edge sends or stands by for in the page cache.
//!
//! From a cold cache each row takes several scattered reads, and a standby would fall short just as it took over.

use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use tidecast_store::{Store, precoded_offset};
use tidecast_wire::code::{Coding, Generation};
use tidecast_wire::studio::CopyId;

use crate::memory::STACK_BYTES;

/// Pages that nothing reads are the first to be evicted, so all are read again this often.
const AGAIN_AFTER: Duration = Duration::from_secs(300);
const IDLE: Duration = Duration::from_millis(250);
const NICENESS: i32 = 19;

/// A hold on the thread that does so, which ends with the last clone.
#[derive(Clone, Default)]
pub(crate) struct Warmer(Arc<Mutex<Vec<CopyId>>>);

/// How far one title has been read.
struct Pass {
    copy: CopyId,
    next: Generation,
    began: Instant,
}

impl Warmer {
    /// It reads in at most `room()` bytes.
    pub fn start(store: Store, room: impl Fn() -> u64 + Send + 'static) -> io::Result<Self> {
        let warmer = Self::default();
        let wanted = Arc::downgrade(&warmer.0);
        let thread = thread::Builder::new().name("warmer".into()).stack_size(STACK_BYTES);
        thread.spawn(move || run(&store, &wanted, room)).map(|_| warmer)
    }

    /// The most needed come first.
    pub fn want(&self, copies: Vec<CopyId>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = copies;
    }
}

fn run(store: &Store, wanted: &Weak<Mutex<Vec<CopyId>>>, room: impl Fn() -> u64) {
    let _only_a_courtesy = rustix::process::nice(NICENESS);
    let mut passes = Vec::new();
    while let Some(wanted) = wanted.upgrade() {
        let wanted = wanted.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let began = Instant::now();
        let room = if wanted.is_empty() { 0 } else { room() };
        let Some((copy, generation)) = next(&mut passes, &wanted, room, began) else {
            thread::sleep(IDLE);
            continue;
        };
        // The read that needs a bad row reports it.
        let _ = store.object(&copy.stored()).map(|object| object.warm(&copy.layout, generation));
        // That leaves the disk to consoles and channels for half of the time.
        thread::sleep(began.elapsed());
    }
}

/// The generation to read now. Titles take the `room` in their order, and the last may get only a part.
fn next(
    passes: &mut Vec<Pass>,
    wanted: &[CopyId],
    mut room: u64,
    now: Instant,
) -> Option<(CopyId, Generation)> {
    passes.retain(|pass| wanted.contains(&pass.copy));
    for &copy in wanted {
        let known = passes.iter().position(|pass| pass.copy == copy);
        let pass = match known {
            Some(index) => &mut passes[index],
            None => passes.push_mut(Pass { copy, next: 0, began: now }),
        };
        let generations = Coding::new(&copy.layout).generations();
        let fits = pass.next < generations && precoded_offset(&copy.layout, pass.next + 1) <= room;
        if fits {
            pass.next += 1;
            return Some((copy, pass.next - 1));
        }
        if now - pass.began >= AGAIN_AFTER {
            (pass.next, pass.began) = (0, now);
        }
        room = room.saturating_sub(precoded_offset(&copy.layout, generations));
    }
    None
}

#[cfg(test)]
mod tests {
    use tidecast_wire::catalogue::{Plan, Title};
    use tidecast_wire::layout::Layout;
    use tidecast_wire::proof::lone_block_hash;
    use tidecast_wire::secret::Secret;

    use super::*;

    #[test]
    fn titles_are_read_in_order_as_far_as_there_is_room_and_then_again_later() {
        let [first, second] = [1, 2].map(|byte| {
            let layout = Layout::new(lone_block_hash(&[byte]), 4 << 30, 18).unwrap();
            Title::new(layout, Plan::default(), Secret::new([1; 32])).copy()
        });
        let (all, mut passes) = (Coding::new(&first.layout).generations(), Vec::new());
        let room = precoded_offset(&first.layout, all) + precoded_offset(&second.layout, 3);
        let mut read = |wanted: &[CopyId], now| {
            Vec::from_iter(std::iter::from_fn(|| next(&mut passes, wanted, room, now)))
        };
        let expected = (0..all).map(|it| (first, it)).chain((0..3).map(|it| (second, it)));
        let now = Instant::now();
        assert_eq!(read(&[first, second], now), Vec::from_iter(expected.clone()));
        assert_eq!(read(&[first, second], now + AGAIN_AFTER / 2), []);
        let again = [(); 2].map(|()| read(&[first, second], now + AGAIN_AFTER)).concat();
        assert_eq!(again, Vec::from_iter(expected));
        assert_eq!(read(&[second], now + AGAIN_AFTER).len(), all as usize - 3);
    }
}
