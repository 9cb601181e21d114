//! Which titles a relay holds, and what it should download next.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidecast_console::{Control, Layout, ObjectId};
use tidecast_store::{Replica, Store};
use tidecast_wire::relay::{ListedTitle, RelayState, holding};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::arrivals::Fills;
use crate::demand::{Crowds, Demand};
use crate::lock;

/// The coded rows of a title that is being filled take up to this many times its size.
const SCRATCH: f64 = 1.15;
/// A copy with up to this many bad blocks, or up to one in so many, goes on being served, and is
/// mended by unicast. One with more is filled from the channels again.
const LIGHT_DAMAGE: (u64, u64) = (64, 100);
/// How long a title is left alone after its download or its disk has failed.
const RETRY: Duration = Duration::from_secs(10);

pub(crate) struct Stock {
    pub fills: Arc<Fills>,
    store: Store,
    size: u64,
    /// The folder in which coded rows wait. A fill that is cut short resumes from them.
    rows: PathBuf,
    /// The file that lists the objects which have no room, one hash to a line.
    left_out_file: PathBuf,
    most_downloads: usize,
    /// One copy is scrubbed at a time.
    scrubs: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The titles to hold, the most needed first. Until an edge has said, nothing is deleted.
    wanted: Option<Vec<ListedTitle>>,
    /// The objects that have no room, and those that its file lists.
    left_out: Vec<ObjectId>,
    recorded: Vec<ObjectId>,
    crowds: Crowds,
    demand: Demand,
    swept: Option<Instant>,
    copies: HashMap<Layout, Copy>,
    failed: HashMap<Layout, Failure>,
    running: HashMap<Layout, (Kind, Control)>,
}

struct Copy {
    replica: Arc<Replica>,
    scrubber: JoinHandle<()>,
}

struct Failure {
    retry_at: Instant,
    is_the_disks: bool,
}

/// What a download is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Mend,
    Fill,
}

pub(crate) struct Job {
    pub title: ListedTitle,
    pub kind: Kind,
    pub replica: Arc<Replica>,
    pub rows: PathBuf,
}

impl Stock {
    pub fn new(store: Store, (size, folder): (u64, &Path), most_downloads: usize) -> Self {
        let (left_out_file, mut state) = (folder.join("left-out"), State::default());
        let listed = fs::read_to_string(&left_out_file).unwrap_or_default();
        state.recorded = listed.lines().filter_map(|line| line.parse().ok()).collect();
        state.demand.left_out_before = state.recorded.clone();
        Self {
            fills: Arc::default(),
            store,
            size,
            rows: folder.join("rows"),
            left_out_file,
            most_downloads,
            scrubs: Semaphore::new(1).into(),
            state: state.into(),
        }
    }

    /// Takes in the titles that the fleet offers, and how many consoles need each.
    pub fn list(&self, mut titles: Vec<ListedTitle>, consoles: &BTreeMap<u32, u32>) {
        let state = &mut *lock(&self.state);
        let crowd = |it: &ListedTitle| Some((it.id(), *consoles.get(&it.number.on_the_wire())?));
        let consoles = titles.iter().filter_map(crowd).collect();
        let lately = state.crowds.note(&consoles);
        state.demand.rank(&mut titles, (&consoles, &lately), &self.store.layouts());
        let wanted = fitting(titles.clone(), self.size);
        state.failed.retain(|layout, _| wanted.iter().any(|title| title.layout == *layout));
        titles.retain(|title| wanted.iter().all(|it| it.id() != title.id()));
        state.left_out = titles.iter().map(|title| title.layout.object()).collect();
        state.left_out.sort();
        state.wanted = Some(wanted);
    }

    /// What it reports of its titles and its disk.
    pub fn state(&self) -> RelayState {
        let state = lock(&self.state);
        let (mut titles, mut filling) = (Vec::new(), Vec::new());
        for ListedTitle { number, layout, .. } in state.wanted() {
            if state.need(layout) != Some(Kind::Fill) {
                titles.push(number.on_the_wire());
            } else if self.fills.has(layout) {
                filling.push(number.on_the_wire());
            }
        }
        // Edges take any change for news, so the order must not follow demand.
        [&mut titles, &mut filling].into_iter().for_each(|it| it.sort_by_key(|it| Reverse(*it)));
        RelayState {
            titles_lacking: (state.wanted().count() - titles.len()) as u32,
            titles_left_out: state.left_out.len() as u32,
            titles,
            filling,
            holdings: Some(state.wanted().map(|it| holding(it.number, &it.layout)).collect()),
            stored_bytes: self.store.layouts().iter().map(Replica::bytes_of).sum(),
            damaged_blocks: state.copies.values().map(|copy| copy.replica.damaged_blocks()).sum(),
            disk_failing: state.is_disk_failing(),
            ..RelayState::default()
        }
    }

    /// Deletes what is not wanted, opens what is, and returns a download to begin. Only one thread
    /// may call this, within a runtime.
    pub fn next_job(&self) -> Option<Job> {
        let wanted = lock(&self.state).wanted.clone()?;
        if !lock(&self.state).cancel_unwanted() {
            return None;
        }
        let stored = self.store.layouts();
        for layout in stored.iter().filter(|it| wanted.iter().all(|title| title.layout != **it)) {
            lock(&self.state).copies.remove(layout);
            match self.store.delete(layout) {
                Ok(()) => tracing::info!(object = %layout.object(), "deleted a copy"),
                Err(error) => tracing::error!(%error, "can't delete a copy"),
            }
        }
        self.delete_strays(&wanted);
        self.record_left_out();
        let spare = self.size.saturating_sub(distinct(&wanted).iter().map(Replica::bytes_of).sum());
        // Copies that are on disk are opened first, since a whole one needs no rows.
        self.open_all(wanted.iter().filter(|title| stored.contains(&title.layout)));
        let with_rows = lock(&self.state).next_fills(spare);
        let filling = &with_rows[..with_rows.len().min(self.most_downloads)];
        // A new title may need the place of another fill, or the room that its rows take.
        if !lock(&self.state).cancel_fills_but(filling) {
            return None;
        }
        self.drop_rows_but(&with_rows);
        self.open_all(wanted.iter());
        let state = lock(&self.state);
        let (title, kind) = state.next(filling, self.most_downloads)?;
        let (replica, rows) =
            (state.copies[&title.layout].replica.clone(), self.rows_of(&title.layout));
        Some(Job { title: title.clone(), kind, replica, rows })
    }

    pub fn begin(&self, job: &Job, control: Control) {
        lock(&self.state).running.insert(job.title.layout, (job.kind, control));
    }

    /// Ends a download. If it has failed, `is_the_disks` says whose fault that is.
    pub fn end(&self, job: &Job, is_the_disks: Option<bool>) {
        let state = &mut *lock(&self.state);
        self.fills.end(&job.title.layout);
        state.running.remove(&job.title.layout);
        state.note(job.title.layout, is_the_disks);
    }

    /// Copies that it could not open or delete earlier take room too.
    fn delete_strays(&self, wanted: &[ListedTitle]) {
        let mut state = lock(&self.state);
        if state.swept.is_none_or(|at| at.elapsed() >= RETRY) {
            state.swept = Some(Instant::now());
            drop(state);
            let kept = Vec::from_iter(wanted.iter().map(|title| title.layout));
            if let Err(error) = self.store.delete_unopened(&kept) {
                tracing::error!(%error, "can't delete a copy");
            }
        }
    }

    fn record_left_out(&self) {
        let mut state = lock(&self.state);
        if state.recorded != state.left_out {
            state.recorded = state.left_out.clone();
            let lines = String::from_iter(state.recorded.iter().map(|it| format!("{it}\n")));
            drop(state);
            if let Err(error) = tidecast_trust::write_private(&self.left_out_file, &lines) {
                tracing::warn!(%error, "can't record which titles have no room");
            }
        }
    }

    fn rows_of(&self, layout: &Layout) -> PathBuf {
        self.rows.join(format!("{}-{}", layout.object(), layout.block_log2()))
    }

    fn drop_rows_but(&self, filling: &[Layout]) {
        let kept = Vec::from_iter(filling.iter().map(|layout| self.rows_of(layout)));
        let paths = fs::read_dir(&self.rows).into_iter().flatten().flatten().map(|it| it.path());
        for path in paths.filter(|path| !kept.contains(path)) {
            let _tried_again_soon = fs::remove_file(path);
        }
    }

    fn open_all<'a>(&self, titles: impl Iterator<Item = &'a ListedTitle>) {
        titles
            .filter(|it| lock(&self.state).should_open(&it.layout))
            .for_each(|it| self.open(&it.layout));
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

    /// A copy that is whole again needs no download, so none would clear its failure.
    fn is_disk_failing(&self) -> bool {
        self.failed.iter().any(|(layout, it)| it.is_the_disks && self.need(layout).is_some())
    }

    fn is_resting(&self, layout: &Layout) -> bool {
        self.failed.get(layout).is_some_and(|failure| Instant::now() < failure.retry_at)
    }

    fn usable(&self, layout: &Layout) -> Option<&Replica> {
        self.copies.get(layout).map(|copy| &*copy.replica).filter(|replica| !replica.has_failed())
    }

    fn should_open(&self, layout: &Layout) -> bool {
        self.usable(layout).is_none()
            && !self.is_resting(layout)
            && !self.running.contains_key(layout)
    }

    fn need(&self, layout: &Layout) -> Option<Kind> {
        let light = LIGHT_DAMAGE.0.max(u64::from(layout.blocks()) / LIGHT_DAMAGE.1);
        match self.usable(layout).filter(|it| it.is_whole()).map(Replica::damaged_blocks) {
            Some(0) => None,
            Some(damaged) if damaged <= light => Some(Kind::Mend),
            _ => Some(Kind::Fill),
        }
    }

    fn is_due(&self, layout: &Layout) -> bool {
        self.usable(layout).is_some()
            && !self.is_resting(layout)
            && !self.running.contains_key(layout)
    }

    fn is_filling(&self, layout: &Layout) -> bool {
        self.running.get(layout).is_some_and(|(kind, _)| *kind == Kind::Fill)
    }

    /// Cancels the downloads of titles that it is not to hold, and returns whether there are none.
    fn cancel_unwanted(&self) -> bool {
        let unwanted = self.running.iter().filter(|(layout, _)| !self.wants(layout));
        unwanted.map(|(_, (_, control))| control.cancel()).count() == 0
    }

    /// Cancels all other fills, and returns whether there are none.
    fn cancel_fills_but(&self, kept: &[Layout]) -> bool {
        let others =
            self.running.iter().filter(|(it, _)| self.is_filling(it) && !kept.contains(it));
        others.map(|(_, (_, control))| control.cancel()).count() == 0
    }

    /// The download to begin. Mending goes first, and makes room for itself.
    fn next(&self, filling: &[Layout], most: usize) -> Option<(&ListedTitle, Kind)> {
        let due = self.wanted().filter(|it| self.is_due(&it.layout));
        let needs = due.filter_map(|it| Some((it, self.need(&it.layout)?)));
        let needs = needs.filter(|(it, kind)| *kind == Kind::Mend || filling.contains(&it.layout));
        let (title, kind) = needs.min_by_key(|(_, kind)| *kind == Kind::Fill)?;
        let has_room = self.running.len() < most;
        if !has_room && kind == Kind::Mend && self.running.keys().all(|it| self.is_filling(it)) {
            filling
                .iter()
                .rfind(|it| self.is_filling(it))
                .inspect(|it| self.running[it].1.cancel());
        }
        has_room.then_some((title, kind))
    }

    /// The titles that may have rows on disk: those that consoles need now, then those being filled,
    /// then the others.
    fn next_fills(&self, mut spare: u64) -> Vec<Layout> {
        let mut layouts = distinct(self.wanted.as_deref().unwrap_or_default());
        layouts.retain(|it| self.is_filling(it) || self.need(it) == Some(Kind::Fill));
        layouts.sort_by_key(|it| {
            let is_filling = self.is_filling(it);
            (self.is_resting(it), Reverse((self.demand.claim(it, is_filling), is_filling)))
        });
        layouts.retain(|it| spare.checked_sub(rows_bytes(it)).map(|left| spare = left).is_some());
        layouts
    }
}

impl Drop for Copy {
    fn drop(&mut self) {
        self.scrubber.abort();
    }
}

fn rows_bytes(layout: &Layout) -> u64 {
    (SCRATCH * layout.length() as f64) as u64
}

/// Their objects, in order.
fn distinct(titles: &[ListedTitle]) -> Vec<Layout> {
    let mut seen = HashSet::new();
    titles.iter().map(|title| title.layout).filter(|layout| seen.insert(*layout)).collect()
}

/// The first titles that fit in `size` together with the scratch space to fill any one of them.
fn fitting(mut titles: Vec<ListedTitle>, size: u64) -> Vec<ListedTitle> {
    let (mut kept, mut used, mut scratch) = (Vec::new(), 0, 0);
    titles.retain(|ListedTitle { layout, .. }| {
        // Two names for the same bytes share a copy.
        let with_it = used + if kept.contains(layout) { 0 } else { Replica::bytes_of(layout) };
        let its_scratch = scratch.max(rows_bytes(layout));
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
    use tidecast_wire::proof::{lone_block_hash, prove_all};

    use super::*;

    fn title((number, gigabytes): (u32, u8)) -> ListedTitle {
        ListedTitle {
            number: number.into(),
            name: "title".parse().unwrap(),
            layout: Layout::new(ObjectId([gigabytes; 32]), u64::from(gigabytes) << 30, 18).unwrap(),
            is_unreleased: false,
        }
    }

    #[test]
    fn the_newest_titles_that_fit_are_kept_and_equal_ones_count_once() {
        let titles = (0..).zip([90, 20, 40, 20, 9, 8, 1]).map(title).collect();
        let kept = fitting(titles, 55 << 30).into_iter().map(|title| title.number.on_the_wire());
        assert_eq!(Vec::from_iter(kept), [1, 3, 4, 6]);
    }

    #[tokio::test]
    async fn a_disk_that_works_again_is_not_called_failing_and_keeps_no_stray_copy() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Store::of_relay(&folder.path().join("objects"), None).unwrap();
        let layout = Layout::new(lone_block_hash(b"patch"), 5, 14).unwrap();
        let stock = Stock::new(open(), (1 << 30, folder.path()), 1);
        stock.list(vec![ListedTitle { layout, ..title((0, 1)) }], &BTreeMap::new());
        let stray = Layout::new(ObjectId([1; 32]), 5, 14).unwrap();
        drop(open().replica(&stray).unwrap());
        let job = stock.next_job().unwrap();
        assert_eq!(open().layouts(), [layout]);

        stock.end(&job, Some(true));
        assert!(stock.state().disk_failing);
        job.replica.write(&prove_all(&layout, b"patch").unwrap()[0]).unwrap();
        job.replica.complete().unwrap();
        assert!(!stock.state().disk_failing);
    }

    /// A relay that has just started, with room for one of two small titles, of which the second is newer.
    fn start(folder: &Path, is_unreleased: bool) -> impl Fn(u32) -> u32 + use<> {
        let [old, new] = [0, 1].map(|it| Layout::new(ObjectId([it; 32]), 1 << 20, 14).unwrap());
        let store = Store::of_relay(&folder.join("objects"), None).unwrap();
        let stock = Stock::new(store, (3 << 20, folder), 1);
        move |consoles_of_old| {
            let old = ListedTitle { layout: old, ..title((0, 1)) };
            let new = ListedTitle { layout: new, is_unreleased, ..title((1, 1)) };
            stock.list(vec![old, new], &[(0, consoles_of_old)].into());
            stock.next_job().unwrap().title.number.on_the_wire()
        }
    }

    #[tokio::test]
    async fn a_title_keeps_its_room_while_its_consoles_go_uncounted_for_a_moment() {
        let folder = tempfile::tempdir().unwrap();
        let keeps = start(folder.path(), true);
        assert_eq!([4, 0, 0, 0, 4].map(&keeps), [0; 5]);
        assert_eq!([0; 30].map(&keeps)[29], 1);
    }

    #[tokio::test]
    async fn a_title_that_was_left_out_is_no_news_after_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!([0, 4].map(start(folder.path(), false)), [1, 0]);
        assert_eq!(start(folder.path(), false)(0), 0);
    }

    #[test]
    fn as_many_are_filled_at_once_as_have_room_for_their_rows() {
        let titles = Vec::from_iter((0..).zip([20, 20, 40, 9, 8, 1]).map(title));
        let control = Control::default();
        let running = [(titles[4].layout, (Kind::Fill, control.clone()))].into();
        let mut state = State { wanted: Some(titles.clone()), running, ..State::default() };
        let fills = |state: &State, spare: u64| {
            Vec::from_iter(state.next_fills(spare << 30).iter().map(|it| it.length() >> 30))
        };
        assert_eq!(fills(&state, 1000), [8, 20, 40, 9, 1]);
        assert_eq!(fills(&state, 44), [8, 20, 9, 1]);
        assert!(state.cancel_fills_but(&state.next_fills(10 << 30)) && !control.is_cancelled());
        assert!(!state.cancel_fills_but(&state.next_fills(9 << 30)) && control.is_cancelled());

        let consoles = [(titles[3].id(), 1), (titles[5].id(), 7)].into();
        state.demand.rank(&mut titles.clone(), (&consoles, &consoles), &[]);
        assert_eq!(fills(&state, 1000), [1, 9, 8, 20, 40]);
    }
}
