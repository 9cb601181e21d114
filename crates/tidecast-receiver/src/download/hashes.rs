//! How much of the hash list a download asks for, and when.
//!
//! Blocks come with their proofs, so one that has no rows and no old version asks for none of it.

use tidecast_wire::code::Detail;
use tidecast_wire::layout::Layout;

use super::DownloadState;

/// A crowd that starts together asks for what its decodes need over this share of the download.
const HASHES_WITHIN: f64 = 0.3;

/// What an application does with [`Output::Hashes`](crate::Output::Hashes).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HashUse {
    /// It only decodes, for which an outline may be enough.
    Decoding,
    /// It also keeps the whole list with its rows, to tell which spans a later version has changed.
    Hotfixes,
    /// It searches old versions before it takes anything, so it needs the whole list at once.
    Search,
}

impl HashUse {
    pub(super) fn detail(self, layout: &Layout) -> Detail {
        if self == Self::Decoding { Detail::least_for(layout) } else { Detail::Spans }
    }
}

impl DownloadState {
    /// Must come before [`Self::resume`].
    pub fn use_hashes_for(&mut self, purpose: HashUse) {
        assert!(self.transfer.is_none(), "it may have asked for an outline");
        self.hash_use = purpose;
    }

    /// The share of the title at which it asks, if it has rows by then.
    pub(super) fn hashes_from(&self) -> f64 {
        match self.hash_use {
            HashUse::Decoding => HASHES_WITHIN * (self.settings.seed as f64 / u64::MAX as f64),
            HashUse::Hotfixes | HashUse::Search => 0.0,
        }
    }
}
