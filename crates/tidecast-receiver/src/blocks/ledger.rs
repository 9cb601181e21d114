//! Counts what the application holds of each generation, and says when one can be decoded.

#[cfg(feature = "summaries")]
mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidecast_wire::block_set::BlockSet;
use tidecast_wire::code::{Coding, Decoded, Generation, ROW_BYTES, ReceivedRow};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;

/// A decode that falls short by no more than this many rows was unlucky, and has lost nothing.
const FEW_ROWS: u32 = 32;

/// What an application holds of an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holdings {
    /// Its proven blocks.
    pub blocks: BlockSet,
    /// How many coded symbols it has kept, by generation and column. It may be empty.
    pub symbols: Vec<[u32; 16]>,
}

impl From<BlockSet> for Holdings {
    fn from(blocks: BlockSet) -> Self {
        Self { blocks, symbols: Vec::new() }
    }
}

/// What is needed of the generations that a channel covers.
#[derive(Clone, Copy, Default)]
pub(crate) struct Need {
    /// The bytes of those rows, and of the blocks that could take their place.
    pub bytes: u64,
    pub in_blocks: u64,
    /// How many generations lack any, and the most rows that one does.
    pub needy: usize,
    pub most_rows: u32,
    /// The bytes that a channel carries until then, if it takes the generations in turn.
    pub carried: u64,
}

pub(crate) struct Ledger {
    layout: Layout,
    pub coding: Coding,
    have: BlockSet,
    generations: Vec<Count>,
    /// Generations that can be decoded, or whose rows can go, until the caller is told.
    pub ready: Vec<Generation>,
    pub obsolete: Vec<Generation>,
    /// Whether a block is of use even while its generation waits to be decoded.
    pub races_decodes: bool,
    /// The one block for which that is so anyway, since a decode is late.
    overtaking: Option<BlockIndex>,
    /// Sums over all generations.
    needed_rows: u64,
    received_bytes: u64,
    /// What [`Self::needed_from`] has answered since a count last changed.
    answers: Vec<(Range<Generation>, Need)>,
    /// Blocks that differ from the version of some of their generation's symbols.
    changed: BTreeMap<Generation, Vec<BlockIndex>>,
    /// Generations whose rest channels are no longer expected to bring.
    left_to_unicast: BTreeSet<Generation>,
    lacks_unicast: bool,
    ignores_rows: bool,
    #[cfg(feature = "summaries")]
    pub uncounted: Vec<crate::summary::PacketRun>,
}

#[derive(Clone, Default)]
struct Count {
    /// Source rows that no proven block has brought yet.
    missing: u32,
    /// Symbols past those that each column should have.
    surplus: u32,
    /// By column. They stop at the most that fits, which is twenty times what a decode needs.
    symbols: [u16; 16],
    is_decoding: bool,
    /// Rows that its emptiest column lacks, and the bytes that it has to show.
    needed: u32,
    received: u64,
}

impl Ledger {
    pub fn new(layout: Layout, holdings: Holdings) -> Self {
        let coding = Coding::new(&layout);
        let count = |generation: Generation| Count {
            missing: coding.rows(generation),
            surplus: coding.surplus(generation),
            symbols: holdings.symbols.get(generation as usize).map(narrow).unwrap_or_default(),
            ..Count::default()
        };
        let mut generations: Vec<_> = (0..coding.generations()).map(count).collect();
        for block in holdings.blocks.iter() {
            generations[coding.generation_of(block) as usize].missing -= coding.rows_in(block);
        }
        let (ready, obsolete, needed_rows, received_bytes) = Default::default();
        let have = holdings.blocks;
        let mut ledger = Self {
            layout,
            coding,
            have,
            generations,
            ready,
            obsolete,
            races_decodes: false,
            overtaking: None,
            needed_rows,
            received_bytes,
            answers: Vec::new(),
            changed: BTreeMap::new(),
            left_to_unicast: BTreeSet::new(),
            lacks_unicast: false,
            ignores_rows: false,
            #[cfg(feature = "summaries")]
            uncounted: Vec::new(),
        };
        (0..coding.generations()).for_each(|generation| ledger.review(generation));
        ledger
    }

    pub fn have(&self) -> &BlockSet {
        &self.have
    }

    /// Whether every block is proven, and no decode is under way.
    pub fn is_complete(&self) -> bool {
        self.have.is_full() && self.undecoded() == 0
    }

    /// Whether it lacks blocks, and has all the rows for them.
    pub fn awaits_only_decodes(&self) -> bool {
        self.needed_rows == 0 && !self.have.is_full()
    }

    /// How many generations have enough rows, and no outcome of a decode yet.
    pub fn undecoded(&self) -> usize {
        self.generations.iter().filter(|count| count.is_decoding).count()
    }

    /// Rows still to be received.
    pub fn needed_rows(&self) -> u64 {
        self.needed_rows
    }

    /// Rows that one generation still needs.
    pub fn needed(&self, generation: Generation) -> u32 {
        self.generations[generation as usize].needed
    }

    /// The rows that channels are to bring of each generation.
    pub fn needs_from_channels(&self) -> Vec<u32> {
        let mut needs = Vec::from_iter(self.generations.iter().map(|count| count.needed));
        let left = self.left_to_unicast().filter(|_| !self.lacks_unicast);
        left.for_each(|generation| needs[generation as usize] = 0);
        needs
    }

    /// What a channel over these generations is to bring.
    pub fn needed_from(&mut self, generations: &Range<Generation>) -> Need {
        if let Some((_, answer)) = self.answers.iter().find(|(asked, _)| asked == generations) {
            return *answer;
        }
        let by_channel = generations
            .clone()
            .filter(|it| self.lacks_unicast || !self.left_to_unicast.contains(it));
        let mut answer = Need::default();
        for rows in by_channel.map(|it| self.needed(it)).filter(|rows| *rows > 0) {
            let bytes = rows as usize * ROW_BYTES;
            answer.bytes += bytes as u64;
            answer.in_blocks += bytes.next_multiple_of(self.layout.block_size()) as u64;
            (answer.needy, answer.most_rows) = (answer.needy + 1, answer.most_rows.max(rows));
        }
        answer.carried = u64::from(answer.most_rows) * (generations.len() * ROW_BYTES) as u64;
        self.answers.push((generations.clone(), answer));
        answer
    }

    /// Has every missing block count as needed, so that no generation has to be read and decoded.
    pub fn ignore_rows(&mut self, ignores: bool) {
        self.ignores_rows = ignores;
        (0..self.coding.generations()).for_each(|generation| self.review(generation));
    }

    /// Has channels bring even what was left to unicast, for as long as the console `lacks` that.
    pub fn do_without_unicast(&mut self, lacks: bool) {
        if std::mem::replace(&mut self.lacks_unicast, lacks) != lacks {
            self.answers.clear();
        }
    }

    pub fn leave_to_unicast(&mut self, generations: &Range<Generation>) {
        let is_needy = |generation: &Generation| self.generations[*generation as usize].needed > 0;
        self.left_to_unicast.extend(generations.clone().filter(is_needy));
        self.answers.clear();
    }

    pub fn left_to_unicast(&self) -> impl Iterator<Item = Generation> {
        self.left_to_unicast.iter().copied()
    }

    pub fn proven_bytes(&self) -> u64 {
        let Some(last) = self.layout.blocks().checked_sub(1) else { return 0 };
        let short = self.layout.block_size() - self.layout.block_len(last);
        (u64::from(self.have.len()) << self.layout.block_log2())
            - if self.have.contains(last) { short as u64 } else { 0 }
    }

    pub fn received_bytes(&self) -> u64 {
        self.received_bytes.clamp(self.proven_bytes(), self.layout.length())
    }

    /// Whether it holds symbols that a decode will use. The zeros that fill the last row up are none.
    pub fn has_rows(&self) -> bool {
        self.received_bytes > self.proven_bytes().next_multiple_of(ROW_BYTES as u64)
    }

    /// Counts a row in, if any of its symbols is needed.
    pub fn add_row(&mut self, row: &ReceivedRow) -> bool {
        let count = &mut self.generations[row.generation as usize];
        let (enough, columns) = (count.missing + count.surplus, 0..self.layout.columns());
        let columns = columns.filter(|column| row.columns >> column & 1 == 1);
        let is_needed =
            count.needed > 0 && columns.clone().any(|at| u32::from(count.symbols[at]) < enough);
        if is_needed {
            columns.for_each(|at| count.symbols[at] = count.symbols[at].saturating_add(1));
            self.review(row.generation);
        }
        is_needed
    }

    /// Takes out of a row the columns that have far more than enough. Loss that keeps hitting one column
    /// would otherwise fill the application's room with the others.
    pub fn trim(&self, row: &mut ReceivedRow) {
        let count = &self.generations[row.generation as usize];
        let most = (self.coding.rows(row.generation) + count.surplus) * 5 / 4;
        let is_useful = |column: usize| u32::from(count.symbols[column]) <= most;
        if !(0..self.layout.columns()).all(is_useful) {
            let (mut columns, mut bytes) = (0, Vec::new());
            for (column, symbol) in row.symbols().filter(|(column, _)| is_useful(*column)) {
                columns |= 1 << column;
                bytes.extend_from_slice(symbol);
            }
            (row.columns, row.bytes) = (columns, bytes);
        }
    }

    /// Takes the application's own count of its symbols, and the blocks that they say nothing of.
    pub fn set_rows(&mut self, symbols: &[[u32; 16]], changed: Vec<BlockIndex>) {
        for (generation, symbols) in (0..self.coding.generations()).zip(symbols) {
            self.generations[generation as usize].symbols = narrow(symbols);
            self.review(generation);
        }
        self.changed.clear();
        for block in changed.into_iter().filter(|block| *block < self.layout.blocks()) {
            self.changed.entry(self.coding.generation_of(block)).or_default().push(block);
        }
    }

    /// The needed blocks that rows of a previous version can't stand in for.
    pub fn changed(&self, generation: Generation) -> impl Iterator<Item = BlockIndex> {
        self.changed
            .get(&generation)
            .into_iter()
            .flatten()
            .copied()
            .filter(|block| self.needs(*block))
    }

    /// Whether a block would be of any use.
    pub fn needs(&self, block: BlockIndex) -> bool {
        !self.have.contains(block)
            && (self.races_decodes
                || self.overtaking == Some(block)
                || self.needed(self.coding.generation_of(block)) > 0)
    }

    /// Picks a block that is to be fetched though a decode would bring it.
    pub fn overtake_decodes(&mut self) -> Option<BlockIndex> {
        self.overtaking = self.have.next_absent_in(0..self.layout.blocks());
        self.overtaking
    }

    pub fn add_block(&mut self, block: BlockIndex) {
        if self.have.insert(block) {
            let generation = self.coding.generation_of(block);
            self.generations[generation as usize].missing -= self.coding.rows_in(block);
            self.review(generation);
        }
    }

    /// Counts a block as missing again, unless the download is complete: its edge may have been told that.
    pub fn forget_block(&mut self, block: BlockIndex) {
        if !self.is_complete() && block < self.layout.blocks() && self.have.remove(block) {
            let generation = self.coding.generation_of(block);
            self.generations[generation as usize].missing += self.coding.rows_in(block);
            self.review(generation);
        }
    }

    /// Takes the outcome of a decode, and returns whether one was under way.
    pub fn decoded(&mut self, generation: Generation, outcome: Decoded) -> bool {
        let count = self.generations.get_mut(generation as usize);
        let Some(count) = count.filter(|count| count.is_decoding) else { return false };
        count.is_decoding = false;
        match outcome {
            Decoded::Proven => {
                self.coding.blocks(generation).for_each(|block| _ = self.have.insert(block));
                (count.missing, count.symbols) = Default::default();
            }
            Decoded::Short(rows) => {
                // It is not known which columns are short, so each is taken to be.
                let held = count.missing.saturating_sub(rows.max(1)) as u16;
                count.symbols.iter_mut().for_each(|symbols| *symbols = held.min(*symbols));
                self.left_to_unicast.extend((rows <= FEW_ROWS).then_some(generation));
            }
            Decoded::Spoiled => {
                // Whoever spoiled it once could do so again.
                count.symbols = Default::default();
                self.left_to_unicast.insert(generation);
            }
        }
        self.review(generation);
        true
    }

    fn review(&mut self, generation: Generation) {
        let count = &mut self.generations[generation as usize];
        let symbols = &count.symbols.map(u32::from)[..self.layout.columns()];
        let enough = count.missing + count.surplus;
        let least = symbols.iter().copied().min().filter(|_| !self.ignores_rows).unwrap_or(0);
        let held: u64 = symbols.iter().map(|symbols| u64::from(enough.min(*symbols))).sum();
        let coded_bytes = held * u64::from(count.missing) * ROW_BYTES as u64
            / (u64::from(enough) * symbols.len() as u64).max(1);
        let proven_rows = self.coding.rows(generation) - count.missing;
        let received = u64::from(proven_rows) * ROW_BYTES as u64 + coded_bytes;
        let is_waiting = count.missing > 0 && !count.is_decoding;
        let needed = if is_waiting { enough.saturating_sub(least) } else { 0 };
        if is_waiting && needed == 0 {
            count.is_decoding = true;
            self.ready.push(generation);
        } else if count.missing == 0 && !count.is_decoding && held > 0 {
            count.symbols = Default::default();
            self.obsolete.push(generation);
        }
        if needed == 0 {
            self.left_to_unicast.remove(&generation);
        }
        self.answers.clear();
        self.needed_rows = self.needed_rows + u64::from(needed) - u64::from(count.needed);
        self.received_bytes = self.received_bytes + received - count.received;
        (count.needed, count.received) = (needed, received);
    }
}

fn narrow(symbols: &[u32; 16]) -> [u16; 16] {
    symbols.map(|count| count.try_into().unwrap_or(u16::MAX))
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ObjectId;

    use super::*;

    /// One generation of 64 rows, in blocks of one row.
    fn ledger() -> Ledger {
        let layout = Layout::new(ObjectId([0; 32]), 64 << 14, 14).unwrap();
        Ledger::new(layout, BlockSet::empty(64).into())
    }

    /// Adds rows with these columns for as long as they are needed, and returns how many were.
    fn fill(ledger: &mut Ledger, columns: u16) -> u32 {
        let row = ReceivedRow { columns, ..ReceivedRow::default() };
        let is_gain = |_: &u32| {
            let before = ledger.received_bytes();
            let is_needed = ledger.add_row(&row);
            assert_eq!(ledger.received_bytes() > before, is_needed);
            is_needed
        };
        (0..).take_while(is_gain).count() as u32
    }

    #[test]
    fn loss_that_hits_one_column_does_not_fill_the_room_with_the_others() {
        let layout = Layout::new(ObjectId([1; 32]), 16 << 20, 16).unwrap();
        let mut ledger = Ledger::new(layout, BlockSet::empty(layout.blocks()).into());
        let (symbol_size, mut kept) = (layout.symbol_size(), 0);
        for nth in 0..5000 {
            let lost = usize::from(nth % 4 != 0);
            let (columns, bytes) = (u16::MAX << lost, vec![0; ROW_BYTES - lost * symbol_size]);
            let mut row = ReceivedRow {
                columns,
                bytes,
                symbol_size: symbol_size as u16,
                ..Default::default()
            };
            if ledger.add_row(&row) {
                ledger.trim(&mut row);
                kept += row.bytes.len() as u64;
            }
        }
        assert_eq!(ledger.ready, [0]);
        assert!(kept < layout.length() * 13 / 10, "{kept} bytes");
    }

    #[test]
    fn a_generation_is_decoded_once_its_emptiest_column_has_enough_with_its_blocks() {
        let mut ledger = ledger();
        (0..10).for_each(|block| ledger.add_block(block));
        let enough = 54 + ledger.coding.surplus(0);
        assert_eq!((fill(&mut ledger, !1), ledger.ready.len()), (enough, 0));
        assert_eq!((fill(&mut ledger, 1), &ledger.ready[..]), (enough, &[0][..]));
        assert!(
            !ledger.is_complete() && ledger.decoded(0, Decoded::Proven) && ledger.is_complete()
        );
        assert!(!ledger.decoded(0, Decoded::Spoiled) && ledger.is_complete());
    }

    #[test]
    fn a_failed_decode_needs_more_and_only_lost_rows_come_by_channel_again() {
        for (outcome, least, by_channel) in [
            (Decoded::Short(1), 1, false),
            (Decoded::Short(40), 40, true),
            (Decoded::Spoiled, 64, false),
        ] {
            let mut ledger = ledger();
            fill(&mut ledger, !0);
            ledger.decoded(0, outcome);
            assert!(ledger.needed(0) >= least, "{outcome:?}");
            assert_eq!(ledger.needed_from(&(0..1)).needy > 0, by_channel, "{outcome:?}");
        }
    }

    #[test]
    fn rows_are_discarded_when_every_block_is_found_otherwise() {
        let mut ledger = ledger();
        ledger.add_row(&ReceivedRow { columns: 1, ..ReceivedRow::default() });
        (0..64).for_each(|block| ledger.add_block(block));
        assert!(ledger.is_complete() && ledger.ready.is_empty());
        assert_eq!(ledger.obsolete, [0]);
    }
}
