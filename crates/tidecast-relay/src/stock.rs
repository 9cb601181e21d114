//! Which titles a relay holds, and what it should download next.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidecast_console::Control;
use tidecast_store::{Replica, Store};
use tidecast_wire::relay::{ListedTitle, RelayState, holding};
use tidecast_wire::studio::CopyId;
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
    /// The file that lists the copies which have no room, one to a line.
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
    /// The copies that have no room, and those that its file lists.
    left_out: Vec<String>,
    recorded: Vec<String>,
    crowds: Crowds,
    demand: Demand,
    swept: Option<Instant>,
    copies: HashMap<CopyId, Copy>,
    failed: HashMap<CopyId, Failure>,
    running: HashMap<CopyId, (Kind, Control)>,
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
        state.recorded = listed.lines().map(Into::into).collect();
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
        state.demand.rank(&mut titles, (&consoles, &lately), &self.store.copies());
        let wanted = fitting(titles.clone(), self.size);
        state.failed.retain(|id, _| wanted.iter().any(|title| title.copy() == *id));
        titles.retain(|title| wanted.iter().all(|it| it.id() != title.id()));
        state.left_out = titles.iter().map(|title| title.copy().to_string()).collect();
        state.left_out.sort();
        state.wanted = Some(wanted);
    }

    /// What it reports of its titles and its disk.
    pub fn state(&self) -> RelayState {
        let state = lock(&self.state);
        let (mut titles, mut filling) = (Vec::new(), Vec::new());
        for title @ ListedTitle { number, .. } in state.wanted() {
            let id = &title.copy();
            if state.need(id) != Some(Kind::Fill) {
                titles.push(number.on_the_wire());
            } else if self.fills.has(id) {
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
            holdings: Some(state.wanted().map(|it| holding(it.number, &it.copy())).collect()),
            stored_bytes: self.store.copies().iter().map(Replica::bytes_of).sum(),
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
        let stored = self.store.copies();
        for id in stored.iter().filter(|it| wanted.iter().all(|title| title.copy() != **it)) {
            lock(&self.state).copies.remove(id);
            match self.store.delete(id) {
                Ok(()) => tracing::info!(copy = %id, "deleted a copy"),
                Err(error) => tracing::error!(%error, "can't delete a copy"),
            }
        }
        self.delete_strays(&wanted);
        self.record_left_out();
        let spare = self.size.saturating_sub(distinct(&wanted).iter().map(Replica::bytes_of).sum());
        // Copies that are on disk are opened first, since a whole one needs no rows.
        self.open_all(wanted.iter().filter(|title| stored.contains(&title.copy())));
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
            (state.copies[&title.copy()].replica.clone(), self.rows_of(&title.copy()));
        Some(Job { title: title.clone(), kind, replica, rows })
    }

    pub fn begin(&self, job: &Job, control: Control) {
        lock(&self.state).running.insert(job.title.copy(), (job.kind, control));
    }

    /// Ends a download. If it has failed, `is_the_disks` says whose fault that is.
    pub fn end(&self, job: &Job, is_the_disks: Option<bool>) {
        let state = &mut *lock(&self.state);
        self.fills.end(&job.title.copy());
        state.running.remove(&job.title.copy());
        state.note(job.title.copy(), is_the_disks);
    }

    /// Copies that it could not open or delete earlier take room too.
    fn delete_strays(&self, wanted: &[ListedTitle]) {
        let mut state = lock(&self.state);
        if state.swept.is_none_or(|at| at.elapsed() >= RETRY) {
            state.swept = Some(Instant::now());
            drop(state);
            let kept = Vec::from_iter(wanted.iter().map(|title| title.copy()));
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

    fn rows_of(&self, id: &CopyId) -> PathBuf {
        self.rows.join(format!("{id}-{}", id.layout.block_log2()))
    }

    fn drop_rows_but(&self, filling: &[CopyId]) {
        let kept = Vec::from_iter(filling.iter().map(|id| self.rows_of(id)));
        let paths = fs::read_dir(&self.rows).into_iter().flatten().flatten().map(|it| it.path());
        for path in paths.filter(|path| !kept.contains(path)) {
            let _tried_again_soon = fs::remove_file(path);
        }
    }

    fn open_all<'a>(&self, titles: impl Iterator<Item = &'a ListedTitle>) {
        titles
            .filter(|it| lock(&self.state).should_open(&it.copy()))
            .for_each(|it| self.open(&it.copy()));
    }

    fn open(&self, id: &CopyId) {
        lock(&self.state).copies.remove(id);
        match self.store.replica(id).map(Arc::new) {
            Ok(replica) => {
                let (checked, turns) = (replica.clone(), self.scrubs.clone());
                let scrubber = tokio::spawn(async move { checked.keep_checking(&turns).await });
                lock(&self.state).copies.insert(*id, Copy { replica, scrubber });
            }
            Err(error) => {
                tracing::error!(%error, "can't store a title");
                lock(&self.state).note(*id, Some(true));
            }
        }
    }
}

impl State {
    fn wanted(&self) -> impl Iterator<Item = &ListedTitle> {
        self.wanted.iter().flatten()
    }

    fn wants(&self, id: &CopyId) -> bool {
        self.wanted().any(|title| title.copy() == *id)
    }

    fn note(&mut self, id: CopyId, is_the_disks: Option<bool>) {
        let retry_at = Instant::now() + RETRY;
        match is_the_disks {
            Some(is_the_disks) => self.failed.insert(id, Failure { retry_at, is_the_disks }),
            None => self.failed.remove(&id),
        };
    }

    /// A copy that is whole again needs no download, so none would clear its failure.
    fn is_disk_failing(&self) -> bool {
        self.failed.iter().any(|(id, it)| it.is_the_disks && self.need(id).is_some())
    }

    fn is_resting(&self, id: &CopyId) -> bool {
        self.failed.get(id).is_some_and(|failure| Instant::now() < failure.retry_at)
    }

    fn usable(&self, id: &CopyId) -> Option<&Replica> {
        self.copies.get(id).map(|copy| &*copy.replica).filter(|replica| !replica.has_failed())
    }

    fn should_open(&self, id: &CopyId) -> bool {
        self.usable(id).is_none() && !self.is_resting(id) && !self.running.contains_key(id)
    }

    fn need(&self, id: &CopyId) -> Option<Kind> {
        let light = LIGHT_DAMAGE.0.max(u64::from(id.layout.blocks()) / LIGHT_DAMAGE.1);
        match self.usable(id).filter(|it| it.is_whole()).map(Replica::damaged_blocks) {
            Some(0) => None,
            Some(damaged) if damaged <= light => Some(Kind::Mend),
            _ => Some(Kind::Fill),
        }
    }

    fn is_due(&self, id: &CopyId) -> bool {
        self.usable(id).is_some() && !self.is_resting(id) && !self.running.contains_key(id)
    }

    fn is_filling(&self, id: &CopyId) -> bool {
        self.running.get(id).is_some_and(|(kind, _)| *kind == Kind::Fill)
    }

    /// Cancels the downloads of titles that it is not to hold, and returns whether there are none.
    fn cancel_unwanted(&self) -> bool {
        let unwanted = self.running.iter().filter(|(id, _)| !self.wants(id));
        unwanted.map(|(_, (_, control))| control.cancel()).count() == 0
    }

    /// Cancels all other fills, and returns whether there are none.
    fn cancel_fills_but(&self, kept: &[CopyId]) -> bool {
        let others =
            self.running.iter().filter(|(it, _)| self.is_filling(it) && !kept.contains(it));
        others.map(|(_, (_, control))| control.cancel()).count() == 0
    }

    /// The download to begin. Mending goes first, and makes room for itself.
    fn next(&self, filling: &[CopyId], most: usize) -> Option<(&ListedTitle, Kind)> {
        let due = self.wanted().filter(|it| self.is_due(&it.copy()));
        let needs = due.filter_map(|it| Some((it, self.need(&it.copy())?)));
        let needs = needs.filter(|(it, kind)| *kind == Kind::Mend || filling.contains(&it.copy()));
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
    fn next_fills(&self, mut spare: u64) -> Vec<CopyId> {
        let mut ids = distinct(self.wanted.as_deref().unwrap_or_default());
        ids.retain(|it| self.is_filling(it) || self.need(it) == Some(Kind::Fill));
        ids.sort_by_key(|it| {
            let is_filling = self.is_filling(it);
            (self.is_resting(it), Reverse((self.demand.claim(it, is_filling), is_filling)))
        });
        ids.retain(|it| spare.checked_sub(rows_bytes(it)).map(|left| spare = left).is_some());
        ids
    }
}

impl Drop for Copy {
    fn drop(&mut self) {
        self.scrubber.abort();
    }
}

fn rows_bytes(id: &CopyId) -> u64 {
    (SCRATCH * id.layout.length() as f64) as u64
}

/// Their copies, in order.
fn distinct(titles: &[ListedTitle]) -> Vec<CopyId> {
    let mut seen = HashSet::new();
    titles.iter().map(|title| title.copy()).filter(|id| seen.insert(*id)).collect()
}

/// The first titles that fit in `size` together with the scratch space to fill any one of them.
fn fitting(mut titles: Vec<ListedTitle>, size: u64) -> Vec<ListedTitle> {
    let (mut kept, mut used, mut scratch) = (Vec::new(), 0, 0);
    titles.retain(|title| {
        // One publisher's names for the same bytes share a copy.
        let id = &title.copy();
        let with_it = used + if kept.contains(id) { 0 } else { Replica::bytes_of(id) };
        let its_scratch = scratch.max(rows_bytes(id));
        let fits = with_it + its_scratch <= size;
        if fits {
            (used, scratch) = (with_it, its_scratch);
            kept.push(*id);
        }
        fits
    });
    titles
}

#[cfg(test)]
mod tests {
    use tidecast_console::{Layout, ObjectId};
    use tidecast_wire::proof::{lone_block_hash, prove_all};
    use tidecast_wire::studio::StudioId;

    use super::*;

    fn title((number, gigabytes): (u32, u8)) -> ListedTitle {
        ListedTitle {
            number: number.into(),
            name: "title".parse().unwrap(),
            layout: Layout::new(ObjectId([gigabytes; 32]), u64::from(gigabytes) << 30, 18).unwrap(),
            is_unreleased: false,
            studio: None,
        }
    }

    #[test]
    fn the_newest_titles_that_fit_are_kept_and_equal_ones_count_once() {
        let titles = (0..).zip([90, 20, 40, 20, 9, 8, 1]).map(title).collect();
        let kept = fitting(titles, 55 << 30).into_iter().map(|title| title.number.on_the_wire());
        assert_eq!(Vec::from_iter(kept), [1, 3, 4, 6]);
    }

    #[test]
    fn two_studios_titles_with_the_same_bytes_take_room_twice() {
        let of = |studio| ListedTitle { studio: Some(StudioId([studio; 8])), ..title((0, 20)) };
        assert_eq!(fitting(vec![of(1), of(2), of(1)], 55 << 30), [of(1), of(1)]);
    }

    #[tokio::test]
    async fn a_disk_that_works_again_is_not_called_failing_and_keeps_no_stray_copy() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Store::of_relay(&folder.path().join("objects"), None).unwrap();
        let layout = Layout::new(lone_block_hash(b"patch"), 5, 14).unwrap();
        let stock = Stock::new(open(), (1 << 30, folder.path()), 1);
        stock.list(vec![ListedTitle { layout, ..title((0, 1)) }], &BTreeMap::new());
        let stray = Layout::new(ObjectId([1; 32]), 5, 14).unwrap();
        drop(open().replica(&CopyId::common(stray)).unwrap());
        let job = stock.next_job().unwrap();
        assert_eq!(open().copies(), [CopyId::common(layout)]);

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
        let running = [(titles[4].copy(), (Kind::Fill, control.clone()))].into();
        let mut state = State { wanted: Some(titles.clone()), running, ..State::default() };
        let fills = |state: &State, spare: u64| {
            Vec::from_iter(state.next_fills(spare << 30).iter().map(|it| it.layout.length() >> 30))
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
