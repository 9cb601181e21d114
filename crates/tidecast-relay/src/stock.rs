//! Which titles a relay holds, and what it should download next.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidecast_console::{Control, Layout};
use tidecast_store::{Replica, Store};
use tidecast_wire::relay::{ListedTitle, RelayState};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::lock;

/// The coded rows of the title that is being filled take up to this many times its size.
const SCRATCH: f64 = 1.15;
/// A copy with up to this many bad blocks, or up to one in so many, goes on being served, and is
/// mended by unicast. One with more is filled from the channels again.
const LIGHT_DAMAGE: (u64, u64) = (64, 100);
/// How long a title is left alone after its download or its disk has failed.
const RETRY: Duration = Duration::from_secs(10);

pub(crate) struct Stock {
    store: Store,
    size: u64,
    /// One copy is scrubbed at a time.
    scrubs: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The titles to hold, the newest first. Until an edge has said, nothing is deleted.
    wanted: Option<Vec<ListedTitle>>,
    left_out: usize,
    copies: HashMap<Layout, Copy>,
    failed: HashMap<Layout, Failure>,
    running: Option<(Layout, Kind, Control)>,
}

struct Copy {
    replica: Arc<Replica>,
    scrubber: JoinHandle<()>,
}

struct Failure {
    retry_at: Instant,
    is_the_disks: bool,
}

/// What a download is for. Mending goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Mend,
    Fill,
}

pub(crate) struct Job {
    pub title: ListedTitle,
    pub kind: Kind,
    pub replica: Arc<Replica>,
}

impl Stock {
    pub fn new(store: Store, size: u64) -> Self {
        Self { store, size, scrubs: Semaphore::new(1).into(), state: Mutex::default() }
    }

    /// Takes in the titles that the fleet offers, the newest first.
    pub fn list(&self, titles: Vec<ListedTitle>) {
        let (offered, wanted) = (titles.len(), fitting(titles, self.size));
        let state = &mut *lock(&self.state);
        state.failed.retain(|layout, _| wanted.iter().any(|title| title.layout == *layout));
        (state.left_out, state.wanted) = (offered - wanted.len(), Some(wanted));
    }

    /// What it reports of its titles and its disk.
    pub fn state(&self) -> RelayState {
        let state = lock(&self.state);
        let is_served = |title: &&ListedTitle| state.need(&title.layout) != Some(Kind::Fill);
        let titles = Vec::from_iter(state.wanted().filter(is_served).map(|title| title.number));
        RelayState {
            titles_lacking: (state.wanted().count() - titles.len()) as u32,
            titles_left_out: state.left_out as u32,
            titles,
            stored_bytes: self.store.layouts().iter().map(Replica::bytes_of).sum(),
            damaged_blocks: state.copies.values().map(|copy| copy.replica.damaged_blocks()).sum(),
            disk_failing: state.failed.values().any(|failure| failure.is_the_disks),
            ..RelayState::default()
        }
    }

    /// Whether it is known to have nothing left to fill.
    pub fn has_all(&self) -> bool {
        let state = lock(&self.state);
        state.wanted.is_some()
            && state.wanted().all(|it| state.need(&it.layout) != Some(Kind::Fill))
    }

    /// Interrupts the download under way if anything else can't wait for it.
    pub fn steer(&self) {
        let state = lock(&self.state);
        if let Some((_, kind, control)) = &state.running
            && (state.next().is_some_and(|(_, next)| next < *kind)
                || state.copies.keys().any(|layout| !state.wants(layout)))
        {
            control.cancel();
        }
    }

    /// Deletes what is not wanted, opens what is, and returns the download to make. Only one
    /// thread may call this, within a runtime.
    pub fn next_job(&self) -> Option<Job> {
        let wanted = lock(&self.state).wanted.clone()?;
        let stored = self.store.layouts();
        for layout in stored.iter().filter(|it| wanted.iter().all(|title| title.layout != **it)) {
            lock(&self.state).copies.remove(layout);
            match self.store.delete(layout) {
                Ok(()) => tracing::info!(object = %layout.object(), "deleted a copy"),
                Err(error) => tracing::error!(%error, "can't delete a copy"),
            }
        }
        for ListedTitle { layout, .. } in &wanted {
            if lock(&self.state).should_open(layout) {
                self.open(layout);
            }
        }
        let state = lock(&self.state);
        let (title, kind) = state.next()?;
        Some(Job {
            title: title.clone(),
            kind,
            replica: state.copies[&title.layout].replica.clone(),
        })
    }

    pub fn begin(&self, job: &Job, control: Control) {
        lock(&self.state).running = Some((job.title.layout, job.kind, control));
    }

    /// Ends the download under way. If it has failed, `is_the_disks` says whose fault that is.
    pub fn end(&self, is_the_disks: Option<bool>) {
        let state = &mut *lock(&self.state);
        if let Some((layout, ..)) = state.running.take() {
            state.note(layout, is_the_disks);
        }
    }

    fn open(&self, layout: &Layout) {
        lock(&self.state).copies.remove(layout);
        match self.store.replica(layout).map(Arc::new) {
            Ok(replica) => {
                let (checked, turns) = (replica.clone(), self.scrubs.clone());
                let scrubber = tokio::spawn(async move { checked.keep_checking(&turns).await });
                lock(&self.state).copies.insert(*layout, Copy { replica, scrubber });
            }
            Err(error) => {
                tracing::error!(%error, "can't store a title");
                lock(&self.state).note(*layout, Some(true));
            }
        }
    }
}

impl State {
    fn wanted(&self) -> impl Iterator<Item = &ListedTitle> {
        self.wanted.iter().flatten()
    }

    fn wants(&self, layout: &Layout) -> bool {
        self.wanted().any(|title| title.layout == *layout)
    }

    fn note(&mut self, layout: Layout, is_the_disks: Option<bool>) {
        let retry_at = Instant::now() + RETRY;
        match is_the_disks {
            Some(is_the_disks) => self.failed.insert(layout, Failure { retry_at, is_the_disks }),
            None => self.failed.remove(&layout),
        };
    }

    fn is_resting(&self, layout: &Layout) -> bool {
        self.failed.get(layout).is_some_and(|failure| Instant::now() < failure.retry_at)
    }

    fn usable(&self, layout: &Layout) -> Option<&Replica> {
        self.copies.get(layout).map(|copy| &*copy.replica).filter(|replica| !replica.has_failed())
    }

    fn should_open(&self, layout: &Layout) -> bool {
        self.usable(layout).is_none() && !self.is_resting(layout)
    }

    fn need(&self, layout: &Layout) -> Option<Kind> {
        let light = LIGHT_DAMAGE.0.max(u64::from(layout.blocks()) / LIGHT_DAMAGE.1);
        match self.usable(layout).filter(|it| it.is_whole()).map(Replica::damaged_blocks) {
            Some(0) => None,
            Some(damaged) if damaged <= light => Some(Kind::Mend),
            _ => Some(Kind::Fill),
        }
    }

    fn next(&self) -> Option<(&ListedTitle, Kind)> {
        let is_due =
            |it: &&ListedTitle| self.usable(&it.layout).is_some() && !self.is_resting(&it.layout);
        let needs =
            self.wanted().filter(is_due).filter_map(|it| Some((it, self.need(&it.layout)?)));
        needs.min_by_key(|(_, kind)| *kind)
    }
}

impl Drop for Copy {
    fn drop(&mut self) {
        self.scrubber.abort();
    }
}

/// The first titles that fit in `size` together with the scratch space to fill any one of them.
fn fitting(mut titles: Vec<ListedTitle>, size: u64) -> Vec<ListedTitle> {
    let (mut kept, mut used, mut scratch) = (Vec::new(), 0, 0);
    titles.retain(|ListedTitle { layout, .. }| {
        // Two names for the same bytes share a copy.
        let with_it = used + if kept.contains(layout) { 0 } else { Replica::bytes_of(layout) };
        let its_scratch = scratch.max((SCRATCH * layout.length() as f64) as u64);
        let fits = with_it + its_scratch <= size;
        if fits {
            (used, scratch) = (with_it, its_scratch);
            kept.push(*layout);
        }
        fits
    });
    titles
}

#[cfg(test)]
mod tests {
    use tidecast_console::ObjectId;

    use super::*;

    #[test]
    fn the_newest_titles_that_fit_are_kept_and_equal_ones_count_once() {
        let title = |(number, gigabytes): (u32, u8)| ListedTitle {
            number,
            name: "title".parse().unwrap(),
            layout: Layout::new(ObjectId([gigabytes; 32]), u64::from(gigabytes) << 30, 18).unwrap(),
        };
        let titles = (0..).zip([90, 20, 40, 20, 9, 8, 1]).map(title).collect();
        let kept = fitting(titles, 55 << 30).into_iter().map(|title| title.number);
        assert_eq!(Vec::from_iter(kept), [1, 3, 4, 6]);
    }
}
