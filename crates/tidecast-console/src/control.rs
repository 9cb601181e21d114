//! Steers a download from any thread.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use tidecast_net::Waker;
use tidecast_threads::halt;
use tidecast_wire::ids::BlockIndex;

use crate::{Progress, Tokens};

/// A handle on a [`crate::Download`]. Changes take effect within a tenth of a second.
#[derive(Clone, Default)]
pub struct Control(Arc<Mutex<Shared>>);

/// Where a download takes its bytes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Origin {
    /// The edges of its profile.
    #[default]
    Fleet,
    /// Its [`Mirror`](crate::Mirror). It hears nothing from edges meanwhile.
    Mirror {
        /// A limit besides the application's, in bits a second. With 0 it makes no request.
        cap_bps: Option<u64>,
    },
}

#[derive(Default)]
struct Shared {
    wishes: Wishes,
    /// The download's only origin, if it does not have both.
    only_origin: Option<Origin>,
    /// What had come when it last turned from one to the other.
    before_turn: Progress,
    tokens: Tokens,
    progress: Progress,
    waiting_for_sink: bool,
    waiting_for_turn: bool,
    decoding: bool,
    waker: Option<Waker>,
}

#[derive(Clone, Default)]
pub(crate) struct Wishes {
    pub paused: bool,
    pub cancelled: bool,
    pub cap_bps: Option<u64>,
    pub priority: i32,
    pub origin: Origin,
    pub only_wanted: bool,
    pub wanted: Arc<Vec<Range<u64>>>,
    /// Blocks that the sink has dropped since the download last looked.
    pub forgotten: Vec<BlockIndex>,
}

impl Control {
    /// Leaves every channel and asks for no more blocks. Those already asked for still arrive.
    pub fn pause(&self) {
        self.change(|wishes| wishes.paused = true);
    }

    /// Undoes [`Self::pause`].
    pub fn resume(&self) {
        self.change(|wishes| wishes.paused = false);
    }

    /// Ends the download with [`crate::Error::Cancelled`]. The sink keeps what it has.
    pub fn cancel(&self) {
        self.change(|wishes| wishes.cancelled = true);
    }

    /// Whether [`Self::cancel`] has been called.
    pub fn is_cancelled(&self) -> bool {
        self.shared().wishes.cancelled || halt::is_on()
    }

    /// Limits multicast and unicast together, in bits a second of whole IP packets.
    pub fn set_cap(&self, cap_bps: Option<u64>) {
        self.change(|wishes| wishes.cap_bps = cap_bps);
    }

    /// Has the download go on from its fleet or its mirror, with all that it has. It stays where it is if it lacks the
    /// other, or if that is a mirror which may not name the build.
    #[doc(hidden)]
    pub fn turn_to(&self, origin: Origin) {
        self.change(|wishes| wishes.origin = origin);
    }

    /// Where the download takes its bytes from, or is about to.
    pub fn origin(&self) -> Origin {
        self.shared().origin()
    }

    /// Replaces the token, without interrupting the download. Call it at any time before the old one
    /// expires, such as on [`crate::Event::TokenExpiring`], or within 30 s of hearing of its refusal.
    /// A download that has begun waits for ever if its token has only expired.
    pub fn renew_token(&self, token: impl Into<String>) {
        self.tokens().renew(&token.into());
        self.wake();
    }

    /// Replaces the ranges of bytes to fetch before the rest, the most urgent first.
    ///
    /// They come by unicast while channels go on, even if another title has the line. Up to an eighth
    /// of a title comes at up to half the line's rate, if the fleet has unicast to spare. Any more
    /// comes slowly.
    pub fn want(&self, ranges: impl IntoIterator<Item = Range<u64>>) {
        let ranges = Arc::new(ranges.into_iter().collect());
        self.change(|wishes| wishes.wanted = ranges);
    }

    /// Fetches nothing but the wanted ranges, as fast as the fleet and other titles allow, or goes
    /// back to fetching everything. It ends only once it has everything, or is cancelled.
    pub fn set_only_wanted(&self, only_wanted: bool) {
        self.change(|wishes| wishes.only_wanted = only_wanted);
    }

    /// Of the downloads on one [`crate::Line`], those of the highest priority go first, and among
    /// them the one with least left to fetch. The default is 0.
    pub fn set_priority(&self, priority: i32) {
        self.change(|wishes| wishes.priority = priority);
    }

    /// Says that the sink has dropped a block, so that it is fetched again if it is wanted again. It is for a
    /// download with no channels that fetches only what is wanted. One that has had every block at once still ends.
    pub fn forget(&self, block: BlockIndex) {
        self.change(|wishes| wishes.forgotten.push(block));
    }

    /// Whether it would be downloading, if another title did not have the line.
    pub fn is_waiting_for_turn(&self) -> bool {
        self.shared().waiting_for_turn
    }

    /// How far the download has come.
    pub fn progress(&self) -> Progress {
        self.shared().progress
    }

    /// Whether the sink is what holds the download up: it is checking what it has, or is far behind.
    pub fn is_waiting_for_sink(&self) -> bool {
        self.shared().waiting_for_sink
    }

    /// Whether a generation is being decoded. More may be arriving meanwhile.
    pub fn is_decoding(&self) -> bool {
        self.shared().decoding
    }

    pub(crate) fn tokens(&self) -> Tokens {
        self.shared().tokens.clone()
    }

    pub(crate) fn set_tokens(&self, tokens: Tokens) {
        self.shared().tokens = tokens;
    }

    pub(crate) fn set_only_origin(&self, origin: Option<Origin>) {
        self.shared().only_origin = origin;
    }

    /// Keeps the counts so far, since the next origin's begin at zero.
    pub(crate) fn note_turn(&self) {
        let mut shared = self.shared();
        shared.before_turn = shared.progress;
    }

    pub(crate) fn set_decoding(&self, decoding: bool) {
        self.shared().decoding = decoding;
    }

    pub(crate) fn wake(&self) {
        self.change(|_| {});
    }

    /// Returns whether that is a change.
    pub(crate) fn set_waiting_for_turn(&self, waiting: bool) -> bool {
        std::mem::replace(&mut self.shared().waiting_for_turn, waiting) != waiting
    }

    pub(crate) fn attach(&self, waker: Waker) {
        self.shared().waker = Some(waker);
    }

    pub(crate) fn exchange(&self, progress: Progress, waiting_for_sink: bool) -> Wishes {
        let mut shared = self.shared();
        // A sink that is opened again has a new client, which knows nothing until then.
        if progress.total_bytes > 0 {
            shared.progress = progress.after(shared.before_turn);
        } else if progress.hash_bytes > 0 {
            shared.progress.hash_bytes = progress.after(shared.before_turn).hash_bytes;
        }
        shared.waiting_for_sink = waiting_for_sink;
        let forgotten = std::mem::take(&mut shared.wishes.forgotten);
        let cancelled = shared.wishes.cancelled || halt::is_on();
        Wishes { forgotten, cancelled, origin: shared.origin(), ..shared.wishes.clone() }
    }

    fn change(&self, change: impl FnOnce(&mut Wishes)) {
        let mut shared = self.shared();
        change(&mut shared.wishes);
        shared.waker.iter().for_each(Waker::wake);
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        crate::lock(&self.0)
    }
}

impl Shared {
    fn origin(&self) -> Origin {
        match (self.only_origin, self.wishes.origin) {
            (None, wished) | (Some(Origin::Mirror { .. }), wished @ Origin::Mirror { .. }) => {
                wished
            }
            (Some(only), _) => only,
        }
    }
}
