//! Steers an install from any thread.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use tidecast_console::{Control, Download, Event, Origin, Progress, Tokens};

use super::estimate::{Estimate, Limit, Load, Sample};
use crate::lock::lock;
use crate::update::{Labour, Replaced, Stage};

/// How often the estimate is brought up to date, and work that is paused looks whether it may go on.
const TICK: Duration = Duration::from_millis(20);

/// A handle on an [`Install`](crate::Install). It steers each of its downloads in turn.
#[derive(Clone, Default)]
pub struct InstallControl(Arc<Mutex<Shared>>);

/// How far an install has come.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct InstallProgress {
    /// How much of the whole job's time has gone, from 0 to 1. It never falls, and is 1 only once the job is done.
    pub fraction: f64,
    /// About how long the rest will take once it is not paused, if that can be told yet.
    pub time_left: Option<Duration>,
    /// The bytes in the build's files, or 0 until its index has come.
    pub build_bytes: u64,
    /// What it is doing on the disk. It may go through a stage more than once.
    pub stage: Stage,
    /// The bytes of that stage that are done.
    pub done_bytes: u64,
    /// All the bytes of that stage, or 0 while that is not known.
    pub total_bytes: u64,
    /// The present or last download. Its bytes by multicast and by unicast include all earlier ones'.
    pub download: Progress,
}

#[derive(Default)]
struct Shared {
    /// The last that an edge accepted for the wanted build, and those given since.
    tokens: Tokens,
    is_paused: bool,
    is_cancelled: bool,
    cap_bps: Option<u64>,
    priority: i32,
    origin: Origin,
    /// Whether the player has moved, so that every download ends until the install has begun again.
    is_redirected: bool,
    /// Events of no download, which the application has yet to hear.
    announced: Vec<Event>,
    present: Option<Control>,
    /// As it was when the last download ended, but for the stage.
    progress: InstallProgress,
    replaced: Vec<Replaced>,
    left: Vec<String>,
    books: Books,
}

/// The work that the estimate goes by.
#[derive(Default)]
struct Books {
    /// The disk's. The line's is in the downloads' counts.
    done: Load,
    /// Of the line's, only the downloads that have not started. It is `None` until anything is known.
    left: Option<Load>,
    /// The length of the present download, until an edge has offered it.
    starting: u64,
    sampled: Option<Instant>,
    estimate: Estimate,
}

impl InstallControl {
    /// Stops downloading, and the work on the disk. If the folder has a journal, the game still can't run meanwhile.
    pub fn pause(&self) {
        self.change(|shared| shared.set_paused(true));
    }

    /// Undoes [`Self::pause`].
    pub fn resume(&self) {
        self.change(|shared| shared.set_paused(false));
    }

    /// Ends the install. A new one resumes it.
    pub fn cancel(&self) {
        self.change(|shared| shared.is_cancelled = true);
    }

    /// See [`Control::set_cap`].
    pub fn set_cap(&self, cap_bps: Option<u64>) {
        self.change(|shared| shared.cap_bps = cap_bps);
    }

    /// See [`Control::set_priority`].
    pub fn set_priority(&self, priority: i32) {
        self.change(|shared| shared.priority = priority);
    }

    /// See [`Control::turn_to`]. It holds for the later downloads too.
    #[doc(hidden)]
    pub fn turn_to(&self, origin: Origin) {
        self.change(|shared| shared.origin = origin);
    }

    /// See [`Control::renew_token`]. A launcher's install may change its provider at any moment, so give that
    /// [its tokens](crate::Launcher::renew_token) by name.
    pub fn renew_token(&self, token: impl Into<String>) {
        let (shared, token) = (self.shared(), token.into());
        shared.tokens.renew(&token);
        shared.present.iter().for_each(|download| download.renew_token(&token));
    }

    /// How far it has come.
    pub fn progress(&self) -> InstallProgress {
        let shared = self.shared();
        let InstallProgress { stage, done_bytes, total_bytes, .. } = shared.progress;
        let download = shared.download();
        let (done_bytes, total_bytes) = match stage {
            Stage::Downloading => (download.received_bytes, download.total_bytes),
            _ => (done_bytes, total_bytes),
        };
        let (fraction, time_left) =
            (shared.books.estimate.fraction(), shared.books.estimate.time_left());
        InstallProgress {
            fraction,
            time_left,
            done_bytes,
            total_bytes,
            download,
            ..shared.progress
        }
    }

    /// Whether the disk or a decode is what it waits for, and not the network.
    pub fn is_busy(&self) -> bool {
        let shared = self.shared();
        let is_busy = |download: &Control| download.is_waiting_for_sink() || download.is_decoding();
        shared.progress.stage != Stage::Downloading || shared.present.as_ref().is_none_or(is_busy)
    }

    /// The changed or damaged files that it has replaced so far. Tell the player of each, even if the
    /// install fails, since it may be a save.
    pub fn replaced(&self) -> Vec<Replaced> {
        self.shared().replaced.clone()
    }

    /// Once a quick update has ended, the paths of the changed files that it had no need to touch, such as the
    /// player's settings. A [full check](crate::Install::checking_fully) would replace them.
    pub fn left(&self) -> Vec<String> {
        self.shared().left.clone()
    }

    pub(super) fn redirect(&self) {
        self.change(|shared| shared.is_redirected = true);
    }

    /// Whether that alone has cancelled its downloads.
    pub(super) fn is_redirected(&self) -> bool {
        let shared = self.shared();
        shared.is_redirected && !shared.is_cancelled && !tidecast_threads::halt::is_on()
    }

    /// Whether anything has cancelled them.
    pub(super) fn is_ending(&self) -> bool {
        let shared = self.shared();
        shared.is_redirected || shared.is_cancelled || tidecast_threads::halt::is_on()
    }

    pub(super) fn begin_again(&self) {
        self.change(|shared| (shared.is_redirected, shared.origin) = (false, Origin::Fleet));
    }

    /// Forgets the last provider's tokens, which the next must never see.
    pub(super) fn replace_tokens(&self, token: &str) {
        self.shared().tokens = Tokens::new(token);
    }

    /// A copy of its tokens, for a download that it does not steer.
    pub(super) fn tokens(&self) -> Tokens {
        self.shared().tokens.for_another_title()
    }

    pub(super) fn announce(&self, event: Event) {
        self.shared().announced.push(event);
    }

    pub(super) fn take_announced(&self) -> Vec<Event> {
        std::mem::take(&mut self.shared().announced)
    }

    /// Says that the install has succeeded.
    pub(super) fn end(&self, left: Vec<String>) {
        let mut shared = self.shared();
        shared.left = left;
        shared.books.estimate.end();
    }

    pub(super) fn note_size(&self, build_bytes: u64) {
        self.shared().progress.build_bytes = build_bytes;
    }

    /// See [`Source::expect`](crate::update::Source::expect).
    pub(super) fn expect(&self, labour: Labour, bytes: u64) {
        *self.shared().books.left.get_or_insert_default().of(labour) = bytes;
    }

    /// See [`Source::count`](crate::update::Source::count).
    pub(super) fn count(&self, labour: Labour, bytes: u64) {
        let books = &mut self.shared().books;
        *books.done.of(labour) += bytes;
        if let Some(left) = books.left.as_mut().map(|left| left.of(labour)) {
            *left = left.saturating_sub(bytes);
        }
    }

    /// Says that the download which has just started is one of those that were expected, and has so many bytes.
    pub(super) fn note_start(&self, length: u64) {
        let books = &mut self.shared().books;
        books.left.iter_mut().for_each(|left| left.line = left.line.saturating_sub(length));
        books.starting = length;
    }

    /// Whether work on the disk should wait.
    pub(super) fn is_held(&self) -> bool {
        let shared = self.shared();
        shared.is_paused && !shared.is_cancelled && !tidecast_threads::halt::is_on()
    }

    /// Holds up a thread of the present download while the install is paused, unless that download is being ended.
    pub(super) fn wait_while_held(&self) {
        let is_ending = || self.shared().present.as_ref().is_some_and(Control::is_cancelled);
        while self.is_held() && !is_ending() {
            thread::sleep(TICK);
        }
    }

    pub(super) fn note(&self, replaced: Replaced) {
        self.shared().replaced.push(replaced);
    }

    /// Returns whether to go on.
    pub(super) fn report(&self, stage: Stage, done_bytes: u64, total_bytes: u64) -> bool {
        let mut shared = self.shared();
        shared.progress = InstallProgress { stage, done_bytes, total_bytes, ..shared.progress };
        if shared.books.sampled.is_none_or(|at| at.elapsed() >= TICK) {
            shared.sample();
        }
        !shared.is_cancelled && !tidecast_threads::halt::is_on()
    }

    /// Gives `next` the install's tokens, and steers it from now on. Only if it is a title of the wanted
    /// build does a token that it is accepted with replace the earlier ones.
    pub(super) fn steer(&self, next: Download, is_own: bool) -> Download {
        self.change(|shared| {
            let tokens = shared.tokens.for_next_part();
            let next = next.sharing_tokens(&tokens);
            if is_own {
                shared.tokens = tokens;
            }
            (shared.progress.download, shared.present) = (shared.download(), Some(next.control()));
            next
        })
    }

    /// Closes the account of the present download.
    pub(super) fn release(&self) {
        self.change(|shared| {
            (shared.progress.download, shared.present) = (shared.download(), None);
            shared.books.starting = 0;
        });
    }

    fn change<T>(&self, change: impl FnOnce(&mut Shared) -> T) -> T {
        let mut shared = self.shared();
        let outcome = change(&mut shared);
        let Some(download) = &shared.present else { return outcome };
        download.set_cap(shared.cap_bps);
        download.set_priority(shared.priority);
        download.turn_to(shared.origin);
        match (shared.is_cancelled || shared.is_redirected, shared.is_paused) {
            (true, _) => download.cancel(),
            (false, true) => download.pause(),
            (false, false) => download.resume(),
        }
        outcome
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        lock(&self.0)
    }
}

impl Load {
    fn of(&mut self, labour: Labour) -> &mut u64 {
        match labour {
            Labour::Download => &mut self.line,
            Labour::Staging => &mut self.beside,
            Labour::Other => &mut self.after,
        }
    }
}

impl Shared {
    fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
        self.sample();
    }

    fn sample(&mut self) {
        let Some(mut left) = self.books.left else { return };
        let InstallProgress { stage, done_bytes, total_bytes, .. } = self.progress;
        let arriving = self.present.as_ref().map_or(0, |present| match present.progress() {
            Progress { total_bytes: 0, .. } => self.books.starting.max(1),
            now => now.total_bytes.saturating_sub(now.received_bytes),
        });
        left.line += arriving;
        if stage == Stage::Checking {
            left.after = left.after.max(total_bytes - done_bytes);
        }
        let is_held_up = self.present.as_ref().is_some_and(Control::is_waiting_for_sink);
        let limit = match stage {
            _ if self.is_paused => Limit::Player,
            Stage::Downloading if arriving > 0 && !is_held_up => Limit::Line,
            _ => Limit::Disk,
        };
        let Progress { multicast_bytes, unicast_bytes, .. } = self.download();
        let done = Load { line: multicast_bytes + unicast_bytes, ..self.books.done };
        let at = *self.books.sampled.insert(Instant::now());
        self.books.estimate.update(Sample { at, done, left, limit });
    }

    fn download(&self) -> Progress {
        let earlier = self.progress.download;
        self.present.as_ref().map_or(earlier, |present| present.progress().after(earlier))
    }
}
