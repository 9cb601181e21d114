//! Rebuilds a generation from the symbols and blocks that a console holds.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use super::changes::Changes;
use super::program::{CELL_BYTES, Cell, Cells, NO_SYMBOL, Program};
use super::solver::Solver;
use super::{Coding, Equations, Generation, HashList, ROW_BYTES, ReceivedRow, RowId};
use crate::ids::BlockIndex;
use crate::layout::Layout;
use crate::prefetch::prefetch;
use crate::proof::ProvenBlock;

/// The most symbols that a column keeps past its source rows. More would add nothing.
const MOST_SURPLUS: usize = 64;
/// How far ahead a column is loaded into cache while it is filled or read.
const SYMBOLS_AHEAD: usize = 1;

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
/// To use several threads, call [`solve`](Self::solve) in its place.
pub struct Decoder {
    layout: Layout,
    coding: Coding,
    hashes: Arc<HashList>,
    /// The code for each size of generation so far.
    codes: BTreeMap<u32, Equations>,
    generation: Generation,
    changes: Changes,
    columns: Vec<Column>,
    /// The columns that have been added of each row.
    added: HashMap<RowId, u16>,
    /// Whether each source row has been added as part of a block.
    held: Vec<bool>,
    workspaces: Mutex<Vec<Workspace>>,
}

impl Decoder {
    /// A decoder for symbols of the size that `layout` gives. It takes memory only once started.
    pub fn new(layout: &Layout, hashes: Arc<HashList>) -> Self {
        assert_eq!(layout.stored(), hashes.layout().stored(), "the list is of another object");
        Self {
            layout: *layout,
            coding: Coding::new(layout),
            hashes,
            codes: BTreeMap::new(),
            generation: 0,
            changes: Changes::default(),
            columns: Vec::new(),
            added: HashMap::new(),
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
        if self.columns.first().is_none_or(|column| column.room < room) {
            self.columns.clear();
            let lengths = (0..ROW_BYTES).step_by(size).map(|start| size.min(ROW_BYTES - start));
            self.columns = lengths.map(|length| Column::new(length, room)).collect();
        }
        self.generation = generation;
        self.columns.iter_mut().for_each(Column::clear);
        self.added.clear();
        self.held.clear();
        self.held.resize(rows as usize, false);
    }

    /// Adds symbols. Those of another generation or size, or that it already has, are ignored.
    pub fn add_row(&mut self, row: &ReceivedRow) {
        if row.generation == self.generation
            && usize::from(row.symbol_size) == self.layout.symbol_size()
        {
            self.add(row.id, row.symbols());
        }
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
        for (id, row) in self.coding.rows_of(block).zip(rows) {
            self.held[id as usize] = true;
            self.add(id.into(), row.chunks(self.layout.symbol_size()).enumerate());
        }
    }

    /// Decodes on this thread, and gives `deliver` each block that was not added, in rising order.
    /// Every block that it gives is proven, however the decode ends.
    pub fn decode(&mut self, mut deliver: impl FnMut(ProvenBlock)) -> Decoded {
        let solved = match self.solve(|work| work()) {
            Ok(solved) => solved,
            Err(rows) => return Decoded::Short(rows),
        };
        for span in solved.spans() {
            let Some(blocks) = solved.prove(span) else { return Decoded::Spoiled };
            blocks.into_iter().for_each(&mut deliver);
        }
        Decoded::Proven
    }

    /// Solves every column, or says how many more rows some column needs at least. Either way, what
    /// was added is used up.
    ///
    /// `spread` must call its argument on one thread or several at once, and wait for them all.
    pub fn solve(&mut self, spread: impl FnOnce(&(dyn Fn() + Sync))) -> Result<Solved<'_>, u32> {
        let equations = &self.codes[&self.coding.rows(self.generation)];
        let mut encode = Program::default();
        let blocks = self.missing_spans().flat_map(|span| self.coding.blocks_in(span));
        for id in blocks.flat_map(|block| self.coding.rows_of(block)) {
            encode.push(id as u16, NO_SYMBOL, equations.terms(id.into()));
        }
        let (columns, short) = (Mutex::new(self.columns.iter_mut()), AtomicU32::new(0));
        spread(&|| {
            let mut workspace = locked(&self.workspaces).pop().unwrap_or_default();
            workspace.solved.clear();
            while let Some(column) = { locked(&columns).next() } {
                if let Err(rows) = workspace.decode((equations, &self.changes), &encode, column) {
                    short.fetch_max(rows, Ordering::Relaxed);
                }
                column.clear();
            }
            locked(&self.workspaces).push(workspace);
        });
        match short.into_inner() {
            0 => Ok(Solved(self)),
            rows => Err(rows),
        }
    }

    fn add<'a>(&mut self, id: RowId, symbols: impl Iterator<Item = (usize, &'a [u8])>) {
        let added = self.added.entry(id).or_default();
        for (index, symbol) in symbols {
            if let Some(column) = self.columns.get_mut(index).filter(|_| *added >> index & 1 == 0) {
                *added |= 1 << index;
                column.push(id, symbol);
            }
        }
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
#[derive(Clone, Copy)]
pub struct Solved<'a>(&'a Decoder);

impl Solved<'_> {
    /// The spans that have a block which was not added, in rising order.
    pub fn spans(&self) -> impl Iterator<Item = u32> {
        self.0.missing_spans()
    }

    /// The blocks of one of [`Self::spans`] that were not added, or `None` if it is spoiled.
    pub fn prove(&self, span: u32) -> Option<Vec<ProvenBlock>> {
        self.prove_in(span, Vec::new)
    }

    /// The same, in the buffers that `spare` gives, such as those of blocks that have been stored.
    pub fn prove_in(&self, span: u32, spare: impl Fn() -> Vec<u8>) -> Option<Vec<ProvenBlock>> {
        let Decoder { layout, coding, hashes, columns, .. } = self.0;
        let gather = |block| {
            let mut bytes = spare();
            bytes.clear();
            bytes.reserve_exact(layout.block_size() + layout.proof_len());
            for row in coding.rows_of(block) {
                columns.iter().for_each(|column| column.append_to(row as usize, &mut bytes));
            }
            bytes.truncate(layout.block_len(block));
            bytes
        };
        let mut blocks = hashes.prove_span(span, coding.blocks_in(span).map(gather).collect())?;
        blocks.retain(|block| !self.0.holds(block.index()));
        Some(blocks)
    }
}

/// The symbols of one column: at first those that were added, and once solved, the source rows'.
struct Column {
    symbol_len: usize,
    /// How many symbols it has room for.
    room: usize,
    pushed: usize,
    ids: Vec<RowId>,
    /// Every symbol's first cell, then every symbol's second, and so on.
    cells: Vec<Cell>,
}

impl Column {
    fn new(symbol_len: usize, room: usize) -> Self {
        let cells = vec![Cell::ZERO; symbol_len.div_ceil(CELL_BYTES) * room];
        Self { symbol_len, room, pushed: 0, ids: Vec::with_capacity(room), cells }
    }

    fn clear(&mut self) {
        self.ids.clear();
        self.pushed = 0;
    }

    /// A full column drops its oldest symbol, so that more rows always give a decode a new chance.
    fn push(&mut self, id: RowId, symbol: &[u8]) {
        let place = self.pushed % self.room;
        self.prefetch(place + SYMBOLS_AHEAD);
        let cells = self.cells[place..].iter_mut().step_by(self.room);
        for (cell, bytes) in cells.zip(symbol.chunks(CELL_BYTES)) {
            cell.0[..bytes.len()].copy_from_slice(bytes);
        }
        match self.ids.get_mut(place) {
            Some(oldest) => *oldest = id,
            None => self.ids.push(id),
        }
        self.pushed += 1;
    }

    /// The columns' slices are more streams than a processor follows by itself.
    fn prefetch(&self, symbol: usize) {
        self.cells.iter().skip(symbol).step_by(self.room).for_each(prefetch);
    }

    fn append_to(&self, symbol: usize, bytes: &mut Vec<u8>) {
        self.prefetch(symbol + SYMBOLS_AHEAD);
        let cells = self.cells[symbol..].iter().step_by(self.room);
        for (cell, start) in cells.zip((0..).step_by(CELL_BYTES)) {
            bytes.extend_from_slice(&cell.0[..CELL_BYTES.min(self.symbol_len - start)]);
        }
    }
}

/// What one thread needs to solve columns.
#[derive(Default)]
struct Workspace {
    solver: Solver,
    /// The rows that the solver is prepared for. Without loss, every column has the same.
    solved: Vec<RowId>,
    slots: Vec<Cell>,
}

impl Workspace {
    fn decode(
        &mut self,
        (equations, changes): (&Equations, &Changes),
        encode: &Program,
        column: &mut Column,
    ) -> Result<(), u32> {
        if self.solved.is_empty() || self.solved != column.ids {
            self.solved.clear();
            self.solver.solve_changed(equations, changes, &column.ids)?;
            self.solved.extend(&column.ids);
        }
        for symbols in column.cells.chunks_mut(column.room) {
            self.solver.run(symbols, &mut self.slots);
            encode.run(Cells::Encode { slots: &self.slots, symbols });
        }
        Ok(())
    }
}

fn locked<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics with the lock")
}
