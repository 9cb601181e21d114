//! Reads blocks back while the download goes on, so that little is left to read at its end.
//!
//! A run counts as checked only if it was read after its last write was synced, under a lease that has
//! held ever since. A lease that breaks voids every check.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::pages::Pages;

use super::read_back::{Checker, RUN, Run};
use crate::lease::Lease;
use crate::{BlockSet, Control, lock, page_cache};

/// About the longest that another program waits to open the file.
const WATCH: Duration = Duration::from_millis(50);
/// A read begins only after so long with no write. A disk that writes keep busy gains nothing by
/// reading meanwhile, and a hard disk would lose by its seeks.
const QUIET: Duration = Duration::from_millis(1);
/// A program that keeps opening the file must not make the disk read it over and over.
const MOST_LEASES: u32 = 3;

/// The thread, which ends when this is dropped.
pub struct EarlyCheck {
    shared: Arc<Checks>,
    thread: Option<JoinHandle<()>>,
}

pub struct Checks {
    checker: Checker,
    /// Whether only a doubt, such as a broken lease, has anything read.
    trusts_disk: bool,
    state: Mutex<State>,
    changed: Condvar,
    writes_begun: AtomicU64,
    writes_ended: AtomicU64,
}

#[derive(Default)]
struct State {
    synced: BlockSet,
    /// The runs that are wholly synced and yet to be read, and those that were found right.
    due: BTreeSet<Run>,
    checked: BTreeSet<Run>,
    lease: Option<Lease>,
    leases: u32,
    is_ending: bool,
}

impl EarlyCheck {
    /// The blocks that are held now must be synced. A small file, or one on no local disk, is read only at the end.
    pub fn start(checker: Checker, trusts_disk: bool, control: Control) -> Self {
        let (layout, held) = (checker.layout, checker.held.blocks());
        let is_worthwhile = page_cache::suits_direct_writes(checker.data.file(), layout.length());
        let state = State { synced: BlockSet::empty(layout.blocks()), ..State::default() }.into();
        let (changed, writes_begun, writes_ended) = Default::default();
        let shared =
            Arc::new(Checks { checker, trusts_disk, state, changed, writes_begun, writes_ended });
        shared.note_synced(held.iter());
        let (own, named) = (shared.clone(), thread::Builder::new().name("read back".into()));
        let thread = is_worthwhile.then(|| named.spawn(move || own.run(&control)).ok());
        Self { shared, thread: thread.flatten() }
    }

    pub fn checks(&self) -> Arc<Checks> {
        self.shared.clone()
    }

    /// Reads the rest of a file that is whole and synced, and returns the blocks that have changed or can't be read.
    pub fn finish(&mut self, control: &Control) -> io::Result<Vec<BlockIndex>> {
        self.stop();
        let Checks { checker, trusts_disk, state, .. } = &*self.shared;
        let State { checked, lease, .. } = std::mem::take(&mut *lock(state));
        let is_trusted =
            || lease.as_ref().is_some_and(Lease::is_intact) && !checker.held.has_failed();
        let rest = checker.runs().filter(|run| !trusts_disk && !checked.contains(run));
        let wrong = checker.wrong_blocks(rest.take_while(|_| is_trusted()), control)?;
        if is_trusted() {
            return Ok(wrong);
        }
        drop(lease);
        checker.wrong_blocks(checker.runs(), control)
    }

    fn stop(&mut self) {
        lock(&self.shared.state).is_ending = true;
        self.shared.changed.notify_all();
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Drop for EarlyCheck {
    fn drop(&mut self) {
        self.stop();
        lock(&self.shared.state).give_up_lease();
    }
}

impl Checks {
    /// Notes blocks that were written and then synced, for the first time or again.
    pub fn note_synced(&self, blocks: impl Iterator<Item = BlockIndex>) {
        let mut state = lock(&self.state);
        for block in blocks {
            let run = self.checker.run_of(block);
            state.synced.insert(block);
            state.checked.remove(&run);
            if state.synced.next_absent_in(self.checker.blocks_in(run)).is_none() {
                state.due.insert(run);
            }
        }
        self.changed.notify_all();
    }

    /// Lets a write go before any read.
    pub fn yielding_to<T>(&self, write: impl FnOnce() -> T) -> T {
        self.writes_begun.fetch_add(1, Relaxed);
        let outcome = write();
        self.writes_ended.fetch_add(1, Relaxed);
        outcome
    }

    fn run(&self, control: &Control) {
        let (mut buffer, mut writes, mut last) = (None, 0, 0);
        while !control.is_cancelled() {
            let mut state = lock(&self.state);
            if state.is_ending {
                return;
            }
            self.mind_lease(&mut state);
            let next = state.due.range(last..).next().or(state.due.first()).copied();
            let ended = self.writes_ended.load(Relaxed);
            let is_quiet = self.writes_begun.load(Relaxed) == std::mem::replace(&mut writes, ended);
            let pause = match next.filter(|_| state.lease.is_some() && !self.trusts_disk) {
                Some(run) if is_quiet => {
                    state.due.remove(&run);
                    drop(state);
                    self.check(run, buffer.get_or_insert_with(|| Pages::new(RUN)));
                    last = run;
                    continue;
                }
                Some(_) if self.writes_begun.load(Relaxed) == ended => QUIET,
                Some(_) => 4 * QUIET,
                None => WATCH,
            };
            drop(self.changed.wait_timeout(state, pause));
        }
        lock(&self.state).give_up_lease();
    }

    fn mind_lease(&self, state: &mut State) {
        if state.lease.as_ref().is_some_and(|lease| !lease.is_intact()) {
            state.give_up_lease();
        } else if state.lease.is_none() && !state.due.is_empty() && state.leases < MOST_LEASES {
            state.lease = Lease::take(self.checker.data.file().clone());
            state.leases += u32::from(state.lease.is_some());
        }
    }

    /// A run that is wrong stays unchecked, and so is read again at the end.
    fn check(&self, run: Run, buffer: &mut [u8]) {
        let is_right = self.checker.wrong_in(run, buffer).is_empty();
        let mut state = lock(&self.state);
        if is_right && !state.due.contains(&run) {
            state.checked.insert(run);
        }
    }
}

impl State {
    fn give_up_lease(&mut self) {
        self.due.append(&mut self.checked);
        self.lease = None;
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::fs::FileExt;
    use std::path::Path;
    use std::process::Command;
    use std::time::Instant;

    use tidecast_wire::proof::{lone_block_hash, prove_all};

    use super::*;
    use crate::{FileSink, Layout, Sink};

    /// Writes a title, waits until all of it has been read back, and lets `meddle` have the sink and the
    /// path. Returns the blocks that are then fetched again.
    fn lacking_after<T>(meddle: impl FnOnce(&mut FileSink, &Path) -> T) -> Vec<BlockIndex> {
        let (folder, bytes) = (crate::folder_on_disk(), vec![7; (40 << 20) + 5]);
        let layout = Layout::new(lone_block_hash(&bytes), bytes.len() as u64, 18).unwrap();
        let mut sink = FileSink::new(folder.path().join("game")).unwrap();
        sink.open(&layout).unwrap();
        prove_all(&layout, &bytes).unwrap().iter().for_each(|it| sink.write(0, it).unwrap());
        await_checked(&sink, 11);
        let _may_keep_it_open = meddle(&mut sink, &folder.path().join("game.partial"));
        let is_confirmed = sink.confirm().unwrap();
        let lacking = Vec::from_iter(sink.open(&layout).unwrap().complement().iter());
        assert_eq!(is_confirmed, lacking.is_empty());
        lacking
    }

    fn await_checked(sink: &FileSink, runs: usize) {
        await_state(sink, |state| state.checked.len() == runs);
    }

    fn await_state(sink: &FileSink, is_reached: impl Fn(&State) -> bool) {
        sink.checkpoints.flush().unwrap();
        let (checks, began) = (sink.early_check.as_ref().unwrap().checks(), Instant::now());
        while !is_reached(&lock(&checks.state)) {
            assert!(began.elapsed().as_secs() < 60, "it was never read back");
            thread::sleep(WATCH);
        }
    }

    /// Through the sink's own descriptor, which breaks no lease.
    fn rot(sink: &FileSink) {
        sink.data.cached(|file| file.write_all_at(b"rot", 9)).unwrap();
    }

    #[test]
    fn what_was_read_back_under_a_lease_is_not_read_again() {
        assert_eq!(lacking_after(|sink, _| rot(sink)), []);
    }

    #[test]
    fn a_change_after_the_read_back_is_found_however_it_is_made() {
        let change = |path: &Path| {
            let file = File::options().write(true).open(path).unwrap();
            file.write_all_at(b"rot", 9).map(|()| file).unwrap()
        };
        assert_eq!(lacking_after(|_, path| change(path)), [0]);
        let under_a_new_lease = lacking_after(|sink, path| {
            drop(change(path));
            await_checked(sink, 10);
        });
        assert_eq!(under_a_new_lease, [0]);
        for (script, block) in [
            ("n = os.path.getsize(path); os.truncate(path, n - 2); os.truncate(path, n)", 160),
            ("mmap.mmap(os.open(path, os.O_RDWR), 0)[9] = 0", 0),
        ] {
            let script = format!("import mmap, os, sys; path = sys.argv[1]; {script}");
            let run =
                |path: &Path| Command::new("python3").args(["-c", &script]).arg(path).status();
            assert_eq!(lacking_after(|_, path| assert!(run(path).unwrap().success())), [block]);
        }
    }

    #[test]
    fn a_file_that_is_checked_only_when_read_gives_no_wrong_byte_and_is_not_taken_for_whole_later()
    {
        let (folder, bytes) = (crate::folder_on_disk(), vec![7; 40 << 20]);
        let layout = Layout::new(lone_block_hash(&bytes), bytes.len() as u64, 18).unwrap();
        let mut sink = FileSink::new(folder.path().join("game")).unwrap().checking_only_when_read();
        sink.open(&layout).unwrap();
        prove_all(&layout, &bytes).unwrap().iter().for_each(|it| sink.write(0, it).unwrap());
        rot(&sink);
        await_state(&sink, |state| state.lease.is_some());
        sink.finish().unwrap();
        assert!(sink.reader().read_at(0, &mut [0; 20]).is_err());
        assert!(!sink.open(&layout).unwrap().contains(0));
    }

    #[test]
    fn any_doubt_has_the_file_read_again() {
        let read_by_another = lacking_after(|sink, path| (rot(sink), fs::read(path).unwrap()));
        let read_failed = lacking_after(|sink, _| {
            rot(sink);
            sink.reader().read_at(0, &mut [0; 20]).unwrap_err()
        });
        let written_again = lacking_after(|sink, _| {
            rot(sink);
            let writer = sink.writer.as_ref().unwrap();
            writer.claims.add(&writer.layout, 0, &[]).unwrap();
        });
        assert_eq!([read_by_another, read_failed, written_again], [[0]; 3]);
    }
}
