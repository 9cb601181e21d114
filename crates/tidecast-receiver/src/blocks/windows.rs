//! The windows whose parity a console is collecting.

use std::collections::BTreeMap;

use tidecast_wire::block_set::BlockSet;
use tidecast_wire::companion::{Companion, Parity, Window, WindowDecoder};
use tidecast_wire::ids::{BlockIndex, ChannelIndex};
use tidecast_wire::proof::ProvenBlock;

/// The most windows that are open at once, and the most parity symbols in them: 40 MB with the sums.
const MAX_WINDOWS: usize = 256;
const MAX_PARITY_BYTES: usize = 20 << 20;

#[derive(Default)]
pub(super) struct Windows {
    protected: BTreeMap<ChannelIndex, Protected>,
    /// Oldest first.
    pub open: Vec<OpenWindow>,
    /// Whether any of them has news.
    news: bool,
}

struct Protected {
    companion: Companion,
    /// The window of the block that went by last.
    passing: Option<Window>,
}

pub(super) struct OpenWindow {
    pub decoder: WindowDecoder,
    pub state: State,
    /// Where more of its parity can come from.
    pub channel: Option<ChannelIndex>,
    parity_bytes: usize,
    /// Whether anything has come since it was last decoded.
    news: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// Its damaged blocks wait for the rest of it.
    Collecting,
    /// It had too little parity, and the difference is on order.
    ToppingUp,
    /// Its blocks are left to other repair. It stays until then, so that it is not opened again.
    Abandoned,
}

impl Windows {
    /// Changes a channel's companion. Its open windows get no more parity.
    pub fn protect(&mut self, channel: ChannelIndex, companion: Option<Companion>) {
        if self.protected.get(&channel).map(|protected| protected.companion) == companion {
            return;
        }
        match companion {
            Some(companion) => {
                self.protected.insert(channel, Protected { companion, passing: None })
            }
            None => self.protected.remove(&channel),
        };
        for open in self.open.iter_mut().filter(|open| open.channel == Some(channel)) {
            (open.channel, open.news, self.news) = (None, true, true);
        }
    }

    pub fn is_protected(&self, channel: ChannelIndex) -> bool {
        self.protected.contains_key(&channel)
    }

    /// Whether a damaged block should wait for a window.
    pub fn cover(&self, block: BlockIndex) -> bool {
        self.open.iter().any(|open| open.state != State::Abandoned && open.has(block))
    }

    pub fn passed(&mut self, block: BlockIndex, channel: ChannelIndex, have: &BlockSet) {
        if let Some(protected) = self.protected.get_mut(&channel) {
            let window = *protected.passing.insert(protected.companion.window_of(block));
            self.find_or_open(channel, window, have);
        }
        self.note_news(block);
    }

    /// Returns whether the symbol could be of use.
    pub fn add_parity(
        &mut self,
        channel: ChannelIndex,
        parity: Parity<'_>,
        have: &BlockSet,
    ) -> bool {
        let Some(open) = self.find_or_open(channel, parity.window, have) else { return false };
        let is_new = open.decoder.add_parity(parity.index, parity.bytes);
        open.news |= is_new;
        self.news |= is_new;
        is_new
    }

    /// Takes in a block that is about to join `have`.
    pub fn add_block(&mut self, block: &ProvenBlock, have: &BlockSet) {
        let protected = self.protected.iter().map(|(channel, p)| (*channel, p.companion));
        let covering = protected.filter(|(_, companion)| companion.covers(block.index()));
        for (channel, companion) in covering.collect::<Vec<_>>() {
            self.find_or_open(channel, companion.window_of(block.index()), have);
        }
        self.open.iter_mut().for_each(|open| open.decoder.add_block(block));
        self.open.retain(|open| open.decoder.unproven().next().is_some());
        self.note_news(block.index());
    }

    pub fn note_news(&mut self, block: BlockIndex) {
        for open in self.open.iter_mut().filter(|open| open.has(block)) {
            (open.news, self.news) = (true, true);
        }
    }

    /// A window that has news, and of which no block is still to come.
    pub fn next_to_decode(&mut self, needed: &BlockSet) -> Option<&WindowDecoder> {
        if !self.news {
            return None;
        }
        let due = self.open.iter_mut().find_map(|open| {
            let is_due = std::mem::take(&mut open.news)
                && open.state != State::Abandoned
                && (open.channel.is_none()
                    || needed.next_in(open.decoder.window().blocks()).is_none());
            is_due.then_some(&open.decoder)
        });
        self.news = due.is_some();
        due
    }

    pub fn has_news(&self) -> bool {
        self.news
    }

    pub fn abandon(&mut self, which: impl Fn(&OpenWindow) -> bool) {
        self.open
            .iter_mut()
            .filter(|open| which(open))
            .for_each(|open| open.state = State::Abandoned);
    }

    /// A window opens only where its channel is, so that forged parity can't take up the room.
    fn find_or_open(
        &mut self,
        channel: ChannelIndex,
        window: Window,
        have: &BlockSet,
    ) -> Option<&mut OpenWindow> {
        let Protected { companion, passing } = self.protected.get(&channel)?;
        if let Some(place) = self.open.iter().position(|open| *open.decoder.window() == window) {
            self.open[place].channel = Some(channel);
            return self.open.get_mut(place);
        }
        let is_near =
            passing.is_none_or(|at| window == at || window == companion.window_after(&at));
        let held: usize = self.open.iter().map(|open| open.parity_bytes).sum();
        let has_room = self.open.len() < MAX_WINDOWS && held < MAX_PARITY_BYTES;
        // A block that was proven earlier is on disk, and can't be added to the sums.
        if !is_near || !has_room || have.next_in(window.blocks()).is_some() {
            return None;
        }
        self.open.push(OpenWindow {
            decoder: WindowDecoder::new(window),
            state: State::Collecting,
            channel: Some(channel),
            parity_bytes: window.parity_bytes(),
            news: false,
        });
        self.open.last_mut()
    }
}

impl OpenWindow {
    pub fn has(&self, block: BlockIndex) -> bool {
        self.decoder.window().blocks().contains(&block)
    }
}
