//! Rebuilds a generation from the symbols and blocks that a console holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use super::changes::Changes;
use super::columns::{Column, Columns, Loader, SourceRows, locked};
use super::hash_list::Hashed;
use super::program::{Program, Slots, TILE_CELLS, Tiles};
use super::solver::Solver;
use super::{
    Coding, Detail, Equations, Generation, HashList, ProvenSpan, ROW_BYTES, ReceivedRow, RowId,
};
use crate::ids::BlockIndex;
use crate::layout::Layout;
use crate::pool::Pool;
use crate::proof::{self, ProvenBlock};

/// The most symbols that a column keeps past its source rows. More would add nothing.
const MOST_SURPLUS: usize = 64;

/// How a decode ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decoded {
    /// Every block that was missing has been proven.
    Proven,
    /// Some column needs at least this many more rows.
    Short(u32),
    /// The result does not match the hash list, so a symbol or block that went in was wrong.
    Spoiled,
}

/// Decodes an object's generations, one at a time, in about one generation's memory.
///
/// Call [`start`](Self::start), add rows and blocks in any order, and call [`decode`](Self::decode).
/// To use several threads, add rows with a [`loader`](Self::loader), and call [`solve`](Self::solve).
pub struct Decoder {
    layout: Layout,
    coding: Coding,
    hashes: Arc<HashList>,
    /// The code for each size of generation so far.
    codes: BTreeMap<u32, Equations>,
    generation: Generation,
    changes: Changes,
    pool: Pool,
    columns: Columns,
    /// Whether each source row has been added as part of a block.
    held: Vec<bool>,
    workspaces: Mutex<Vec<Workspace>>,
}

impl Decoder {
    /// A decoder for symbols of the size that `layout` gives. It takes memory only as symbols are added.
    pub fn new(layout: &Layout, hashes: Arc<HashList>) -> Self {
        Self::in_pool(layout, hashes, Pool::default())
    }

    /// The same with memory that others use too. It holds none between generations.
    pub fn in_pool(layout: &Layout, hashes: Arc<HashList>, pool: Pool) -> Self {
        assert_eq!(layout.stored(), hashes.layout().stored(), "the list is of another object");
        let details = [Detail::Spans, Detail::least_for(layout)];
        assert!(details.contains(&hashes.detail()), "the outline is of other generations");
        Self {
            layout: *layout,
            coding: Coding::new(layout),
            hashes,
            codes: BTreeMap::new(),
            generation: 0,
            changes: Changes::default(),
            columns: Columns::new(layout.symbol_size(), 1, &pool),
            pool,
            held: Vec::new(),
            workspaces: Mutex::default(),
        }
    }

    /// Forgets what was added, and begins on a generation, which must be one of the object's.
    pub fn start(&mut self, generation: Generation) {
        self.start_changed(generation, &[]);
    }

    /// The same for a generation in which these spans differ from the previous version. Rows whose
    /// ids have [`OLD_ROW`](super::OLD_ROW) set are then taken for that version's.
    pub fn start_changed(&mut self, generation: Generation, spans: &[u32]) {
        let (rows, size) = (self.coding.rows(generation), self.layout.symbol_size());
        self.codes.entry(rows).or_insert_with(|| Equations::new(rows));
        let blocks = spans.iter().flat_map(|&span| self.coding.blocks_in(span));
        let changed: Vec<_> = blocks.flat_map(|block| self.coding.rows_of(block)).collect();
        self.changes = match changed.len() {
            0 => Changes::default(),
            _ => Changes::new(&self.codes[&rows], &changed),
        };
        let room = self.coding.rows(0) as usize + changed.len() + MOST_SURPLUS;
        self.columns = Columns::new(size, room, &self.pool);
        self.generation = generation;
        self.held.clear();
        self.held.resize(rows as usize, false);
    }

    /// Adds symbols. Those of another generation or size, or that it already has, are ignored.
    pub fn add_row(&mut self, row: &ReceivedRow) {
        self.loader().add_rows(std::slice::from_ref(row));
    }

    /// Adds many rows faster than [`Self::add_row`] does.
    pub fn loader(&mut self) -> Loader<'_> {
        self.columns.loader(self.generation)
    }

    /// Adds a block that the console holds. One of another generation or length is ignored.
    pub fn add_block(&mut self, block: BlockIndex, data: &[u8]) {
        if block >= self.layout.blocks()
            || self.coding.generation_of(block) != self.generation
            || data.len() != self.layout.block_len(block)
        {
            return;
        }
        let (rows, rest) = data.as_chunks::<ROW_BYTES>();
        let last = (!rest.is_empty()).then(|| [rest, &vec![0; ROW_BYTES - rest.len()]].concat());
        let rows = rows.iter().map(|row| row.as_slice()).chain(last.as_deref());
        let (generation, symbol_size) = (self.generation, self.layout.symbol_size() as u16);
        let rows = self.coding.rows_of(block).zip(rows).map(|(id, bytes)| {
            self.held[id as usize] = true;
            ReceivedRow { generation, id: id.into(), symbol_size, columns: u16::MAX, bytes }
        });
        self.columns.loader(generation).add_rows(&Vec::from_iter(rows));
    }

    /// Decodes on this thread, and gives `deliver` each block that was not added, in rising order.
    /// Every block that it gives is proven, however the decode ends.
    pub fn decode(&mut self, mut deliver: impl FnMut(ProvenBlock)) -> Decoded {
        let solved = match self.solve(|work| work()) {
            Ok(solved) => solved,
            Err(rows) => return Decoded::Short(rows),
        };
        let mut buffer = Vec::new();
        for span in solved.spans() {
            buffer.resize(solved.span_len(span), 0);
            let Some(proven) = solved.prove(span, &mut buffer) else { return Decoded::Spoiled };
            let missing = proven.blocks().filter(|block| !solved.was_added(*block));
            missing.for_each(|block| deliver(proven.block(block, Vec::new())));
        }
        Decoded::Proven
    }

    /// Solves every column, or says how many more rows some column needs at least. Either way, it
    /// must be started again before more is added.
    ///
    /// `spread` must call its argument on one thread or several at once, and wait for them all.
    pub fn solve(&mut self, spread: impl Fn(&(dyn Fn() + Sync))) -> Result<Solved<'_>, u32> {
        let equations = &self.codes[&self.coding.rows(self.generation)];
        let encode = equations.encoder(0..self.coding.rows(self.generation));
        let (columns, short) = (Mutex::new(self.columns.iter_mut()), AtomicU32::new(0));
        spread(&|| {
            let mut workspace = locked(&self.workspaces).pop().unwrap_or_default();
            workspace.solved.clear();
            while let Some(column) = { locked(&columns).next() } {
                if let Err(rows) = workspace.decode((equations, &self.changes), &encode, column) {
                    short.fetch_max(rows, Ordering::Relaxed);
                }
            }
            locked(&self.workspaces).push(workspace);
        });
        drop(columns);
        if let rows @ 1.. = short.into_inner() {
            return Err(rows);
        }
        let rows = self.columns.take_source_rows(self.held.len());
        let hashed = (self.hashes.detail() == Detail::Outline).then(|| self.hash(&rows, spread));
        let wanted = Mutex::new(self.missing_spans().collect());
        Ok(Solved { decoder: self, rows, hashed, wanted })
    }

    /// Hashes every block of the generation, since an outline proves no span without its neighbours.
    fn hash(&self, rows: &SourceRows, spread: impl Fn(&(dyn Fn() + Sync))) -> Hashed {
        let Self { layout, coding, .. } = self;
        let spans = Mutex::new(coding.spans_of(self.generation));
        let leaves = Mutex::new(BTreeMap::new());
        spread(&|| {
            let mut workspace = locked(&self.workspaces).pop().unwrap_or_default();
            workspace.block.resize(layout.block_size(), 0);
            let mut leaf = |block| {
                let bytes = &mut workspace.block[..layout.block_len(block)];
                rows.gather(coding.rows_of(block).start as usize, bytes);
                proof::leaf_hash(layout, block, bytes)
            };
            while let Some(span) = { locked(&spans).next() } {
                let found = coding.blocks_in(span).map(&mut leaf).collect();
                locked(&leaves).insert(span, found);
            }
            locked(&self.workspaces).push(workspace);
        });
        Hashed::new(std::mem::take(&mut locked(&leaves)), coding.spans())
    }

    /// After a solve that fell short, rows that are worth as much as those that were added. The columns
    /// that it could solve are in source rows.
    pub fn rows(&self) -> impl Iterator<Item = ReceivedRow> {
        let is_of_a_block =
            move |id| usize::try_from(id).is_ok_and(|id| self.held.get(id) == Some(&true));
        self.columns.rows(self.generation).filter(move |row| !is_of_a_block(row.id))
    }

    /// Forgets what was added, and frees its memory.
    pub fn clear(&mut self) {
        self.columns = Columns::new(self.layout.symbol_size(), 1, &self.pool);
    }

    fn holds(&self, block: BlockIndex) -> bool {
        self.held[self.coding.rows_of(block).start as usize]
    }

    fn missing_spans(&self) -> impl Iterator<Item = u32> {
        let spans = self.coding.spans_of(self.generation);
        spans.filter(|&span| !self.coding.blocks_in(span).all(|block| self.holds(block)))
    }
}

/// A generation that is solved but not yet proven. Threads may share it, each with its own spans.
pub struct Solved<'a> {
    decoder: &'a Decoder,
    /// Nothing writes them, so they are still the bytes that were `hashed`.
    rows: SourceRows,
    hashed: Option<Hashed>,
    /// The missing spans that have not been released.
    wanted: Mutex<BTreeSet<u32>>,
}

impl Solved<'_> {
    /// The spans that have a block which was not added, in rising order.
    pub fn spans(&self) -> impl Iterator<Item = u32> {
        self.decoder.missing_spans()
    }

    /// Whether a block was added, so that its holder does not need it again.
    pub fn was_added(&self, block: BlockIndex) -> bool {
        self.decoder.holds(block)
    }

    /// Puts one of [`Self::spans`] at the start of `buffer`, and proves it unless it is spoiled.
    pub fn prove<'a>(&self, span: u32, buffer: &'a mut [u8]) -> Option<ProvenSpan<'a>> {
        let Decoder { coding, hashes, .. } = self.decoder;
        let (bytes, first) = (&mut buffer[..self.span_len(span)], coding.blocks_in(span).start);
        assert_eq!(coding.generation_of(first), self.decoder.generation, "the span is another's");
        self.rows.gather(coding.rows_of(first).start as usize, bytes);
        match &self.hashed {
            Some(hashed) => hashes.prove_hashed(span, bytes, hashed),
            None => hashes.prove_span(span, bytes),
        }
    }

    /// Says that one of [`Self::spans`] is not needed again. Memory goes back to the pool as soon
    /// as no other of them needs it.
    pub fn release(&self, span: u32) {
        let coding = &self.decoder.coding;
        let band_of =
            |span| coding.rows_of(coding.blocks_in(span).start).start as usize / TILE_CELLS;
        let mut wanted = locked(&self.wanted);
        wanted.remove(&span);
        let mut neighbours =
            wanted.range(..span).next_back().into_iter().chain(wanted.range(span..).next());
        if neighbours.all(|other| band_of(*other) != band_of(span)) {
            self.rows.free(band_of(span));
        }
    }

    fn span_len(&self, span: u32) -> usize {
        self.decoder.coding.span_len(span)
    }
}

/// What one thread needs to solve columns.
#[derive(Default)]
struct Workspace {
    solver: Solver,
    /// The rows that the solver is prepared for. Without loss, every column has the same.
    solved: Vec<RowId>,
    slots: Slots,
    /// A block that is being hashed.
    block: Vec<u8>,
}

impl Workspace {
    fn decode(
        &mut self,
        (equations, changes): (&Equations, &Changes),
        encode: &Program,
        column: &mut Column,
    ) -> Result<(), u32> {
        if self.solved.is_empty() || self.solved != column.ids() {
            self.solved.clear();
            self.solver.solve_changed(equations, changes, column.ids())?;
            self.solved.extend(column.ids());
        }
        let (mut slices, none) =
            (column.slices(equations.source_rows()).peekable(), Tiles(Vec::new()));
        while let Some(mut symbols) = slices.next() {
            self.solver.run(&symbols, &mut self.slots);
            encode.encode(&self.slots, &mut symbols, slices.peek().unwrap_or(&none));
        }
        drop(slices);
        column.note_solved(equations.source_rows());
        Ok(())
    }
}
