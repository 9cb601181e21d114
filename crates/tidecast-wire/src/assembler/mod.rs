//! Collects symbols, from any channel, lap or edge, into proven blocks.
//!
//! Any member can forge a channel packet, so these hold whatever a channel brings:
//!
//! - Only proven blocks come out.
//! - A block's source symbols from the edge always finish it, and no channel can deny them room.
//! - A channel's symbol pushes out no block but one that was barely begun and has gone quiet.

mod partial;
mod symbol_buffer;

use partial::Partial;

use crate::erasure::Decoder;
use crate::ids::BlockIndex;
use crate::layout::Layout;
use crate::numbering::USABLE_SYMBOLS;
use crate::packet::Symbol;
use crate::proof::ProvenBlock;

/// A block with no more symbols than this, and none among the last [`QUIET_SYMBOLS`], is a stray.
const STRAY_SYMBOLS: usize = 2;
const QUIET_SYMBOLS: u64 = 64;
/// The most buffers that wait for another block.
const SPARE_BUFFERS: usize = 2;

/// Where a symbol came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A channel, where it may have been forged.
    Channel,
    /// A companion's parity. Any symbol replaces it, and it is the first suspect if a proof fails.
    Rebuilt,
    /// The console's own connection.
    Edge,
}

/// What came of adding a symbol.
#[derive(Debug, PartialEq, Eq)]
pub enum Added {
    /// It is held, and the block needs more.
    Stored,
    /// It adds nothing.
    Duplicate,
    /// A channel has brought two versions of it, so it counts as lost.
    Contested,
    /// It would open one block too many.
    NoRoom,
    /// The object has no such symbol, or it has the wrong size.
    Invalid,
    /// It finished its block, which the assembler now forgets.
    Proven(ProvenBlock),
    /// The block failed its proof. It stays open. Its rebuilt symbols are dropped, or if it has none,
    /// all that channels brought of it is in doubt.
    Spoiled,
}

/// The blocks of one object that are partly held. Each takes [`Layout::coded_len`], and room for
/// the parity and contested symbols that have arrived.
pub struct Assembler {
    layout: Layout,
    limit: usize,
    /// Sorted by block.
    open: Vec<Open>,
    spare: Vec<Vec<u8>>,
    decoder: Decoder,
    symbols_seen: u64,
}

struct Open {
    block: BlockIndex,
    /// `symbols_seen` at its latest symbol.
    touched: u64,
    partial: Box<Partial>,
}

impl Assembler {
    /// Holds up to `max_partial_blocks` at once. Memory is taken as it is needed.
    pub fn new(layout: Layout, max_partial_blocks: usize) -> Self {
        Self {
            layout,
            limit: max_partial_blocks,
            open: Vec::new(),
            spare: Vec::new(),
            decoder: Decoder::default(),
            symbols_seen: 0,
        }
    }

    /// Takes in one symbol. The caller drops those of blocks that it already has.
    ///
    /// With no room, a new block takes the place of a stray. Failing that, one from the edge takes
    /// the place of the emptiest block that only channels have fed.
    pub fn add(
        &mut self,
        block: BlockIndex,
        number: u8,
        symbol: Symbol<'_>,
        origin: Origin,
    ) -> Added {
        let exists = block < self.layout.blocks() && usize::from(number) < USABLE_SYMBOLS;
        let is_source = || usize::from(number) < self.layout.source_symbols(block);
        if !exists
            || (origin == Origin::Rebuilt && !is_source())
            || symbol.size() != self.layout.symbol_size()
        {
            return Added::Invalid;
        }
        self.symbols_seen += 1;
        let Some(place) = self.find(block).ok().or_else(|| self.begin(block, origin)) else {
            return Added::NoRoom;
        };
        let Open { touched, partial, .. } = &mut self.open[place];
        *touched = self.symbols_seen;
        let added = partial.add(number, symbol, origin, &mut self.decoder);
        if matches!(added, Added::Proven(_)) {
            self.open.remove(place);
        }
        added
    }

    /// How many more symbols an open block takes. For a spoiled one, all that are [`Self::missing`].
    pub fn shortfall(&self, block: BlockIndex) -> Option<usize> {
        self.partial(block).map(Partial::shortfall)
    }

    /// The source symbols to ask for, of which any [`Self::shortfall`] will do. Of a block that is
    /// not open, all of them.
    pub fn missing(&self, block: BlockIndex) -> impl Iterator<Item = u8> + '_ {
        let partial = self.partial(block);
        let unopened = partial.is_none() && block < self.layout.blocks();
        let all = if unopened { self.layout.source_symbols(block) as u8 } else { 0 };
        (0..all).chain(partial.into_iter().flat_map(Partial::missing))
    }

    /// A source symbol that is held of an open block.
    pub fn source_symbol(&self, block: BlockIndex, number: u8) -> Option<&[u8]> {
        self.partial(block)?.source_symbol(number)
    }

    /// Whether a block failed its proof, and no forged symbol has been found in it since.
    pub fn is_spoiled(&self, block: BlockIndex) -> bool {
        self.partial(block).is_some_and(Partial::is_spoiled)
    }

    /// The open blocks, in rising order.
    pub fn blocks(&self) -> impl Iterator<Item = BlockIndex> + '_ {
        self.open.iter().map(|open| open.block)
    }

    /// Forgets what is held of a block.
    pub fn discard(&mut self, block: BlockIndex) {
        if let Ok(place) = self.find(block) {
            let buffer = self.open.remove(place).partial.into_buffer();
            self.keep(buffer);
        }
    }

    /// Takes back the buffer of a block that the caller is done with.
    pub fn recycle(&mut self, block: ProvenBlock) {
        self.keep(block.into_buffer());
    }

    /// How many blocks are open.
    pub fn len(&self) -> usize {
        self.open.len()
    }

    /// Whether no block is open.
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    fn find(&self, block: BlockIndex) -> Result<usize, usize> {
        self.open.binary_search_by_key(&block, |open| open.block)
    }

    fn partial(&self, block: BlockIndex) -> Option<&Partial> {
        self.find(block).ok().map(|place| &*self.open[place].partial)
    }

    fn begin(&mut self, block: BlockIndex, origin: Origin) -> Option<usize> {
        let buffer = if self.open.len() < self.limit {
            self.spare.pop().unwrap_or_default()
        } else {
            self.open.remove(self.victim(origin)?).partial.into_buffer()
        };
        let partial = Box::new(Partial::new(self.layout, block, buffer));
        let place = self.open.partition_point(|open| open.block < block);
        self.open.insert(place, Open { block, touched: self.symbols_seen, partial });
        Some(place)
    }

    fn victim(&self, origin: Origin) -> Option<usize> {
        let is_stray = |open: &Open| {
            open.partial.held() <= STRAY_SYMBOLS && self.symbols_seen - open.touched > QUIET_SYMBOLS
        };
        let may_go = |open: &Open| {
            (origin == Origin::Edge || is_stray(open)) && !open.partial.has_edge_symbols()
        };
        let candidates = self.open.iter().enumerate().filter(|(_, open)| may_go(open));
        candidates
            .min_by_key(|(_, open)| (open.partial.held(), open.touched))
            .map(|(place, _)| place)
    }

    fn keep(&mut self, buffer: Vec<u8>) {
        if self.spare.len() < SPARE_BUFFERS.min(self.limit.saturating_sub(self.open.len())) {
            self.spare.push(buffer);
        }
    }
}
