//! Steers an install from any thread.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tidecast_console::{Control, Download, Progress, Tokens};

use crate::update::{Replaced, Stage};

/// A handle on an [`Install`](crate::Install). It steers each of its downloads in turn.
#[derive(Clone, Default)]
pub struct InstallControl(Arc<Mutex<Shared>>);

/// How far an install has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InstallProgress {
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
    present: Option<Control>,
    /// As it was when the last download ended, but for the stage.
    progress: InstallProgress,
    replaced: Vec<Replaced>,
    left: Vec<String>,
}

impl InstallControl {
    /// Stops downloading. What has arrived is still applied.
    pub fn pause(&self) {
        self.change(|shared| shared.is_paused = true);
    }

    /// Undoes [`Self::pause`].
    pub fn resume(&self) {
        self.change(|shared| shared.is_paused = false);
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

    /// See [`Control::renew_token`].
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
        InstallProgress { stage, done_bytes, total_bytes, download }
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

    pub(super) fn note_left(&self, left: Vec<String>) {
        self.shared().left = left;
    }

    pub(super) fn note(&self, replaced: Replaced) {
        self.shared().replaced.push(replaced);
    }

    /// Returns whether to go on.
    pub(super) fn report(&self, stage: Stage, done_bytes: u64, total_bytes: u64) -> bool {
        let mut shared = self.shared();
        shared.progress = InstallProgress { stage, done_bytes, total_bytes, ..shared.progress };
        !shared.is_cancelled && !tidecast_threads::halt::is_on()
    }

    /// Gives `next` the install's tokens, and steers it from now on. Only if it is a title of the wanted
    /// build does a token that it is accepted with replace the earlier ones.
    pub(super) fn steer(&self, next: Download, is_own: bool) -> Download {
        self.change(|shared| {
            let tokens = shared.tokens.for_another_title();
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
            (shared.progress.download, shared.present) = (shared.download(), None)
        });
    }

    fn change<T>(&self, change: impl FnOnce(&mut Shared) -> T) -> T {
        let mut shared = self.shared();
        let outcome = change(&mut shared);
        let Some(download) = &shared.present else { return outcome };
        download.set_cap(shared.cap_bps);
        download.set_priority(shared.priority);
        match (shared.is_cancelled, shared.is_paused) {
            (true, _) => download.cancel(),
            (false, true) => download.pause(),
            (false, false) => download.resume(),
        }
        outcome
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Shared {
    fn download(&self) -> Progress {
        let earlier = self.progress.download;
        let Some(present) = self.present.as_ref().map(Control::progress) else { return earlier };
        Progress {
            multicast_bytes: earlier.multicast_bytes + present.multicast_bytes,
            unicast_bytes: earlier.unicast_bytes + present.unicast_bytes,
            hash_bytes: earlier.hash_bytes + present.hash_bytes,
            ..present
        }
    }
}
