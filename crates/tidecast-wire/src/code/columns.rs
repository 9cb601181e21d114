//! A generation's symbols, laid out for the solver: at first those that were added, and once
//! solved, the source rows'.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use super::program::{CELL_BYTES, Cell};
use super::{Generation, ROW_BYTES, ReceivedRow, RowId};
use crate::pages::Pages;
use crate::processor::{prefetch, scatter};

pub(super) struct Columns {
    symbol_size: usize,
    /// How many symbols each column has room for.
    room: usize,
    /// For each column, every symbol's first cell, then every symbol's second, and so on.
    cells: Pages,
    contents: Vec<Content>,
    /// The columns that have been added of each row.
    added: HashMap<RowId, u16>,
}

#[derive(Clone, Default)]
struct Content {
    ids: Vec<RowId>,
    pushed: usize,
}

pub(super) struct Column<'a> {
    content: &'a mut Content,
    cells: &'a mut [Cell],
    room: usize,
}

/// Adds rows to a [`Decoder`](super::Decoder), from any number of threads.
pub struct Loader<'a> {
    generation: Generation,
    symbol_size: usize,
    added: Mutex<&'a mut HashMap<RowId, u16>>,
    columns: Vec<Mutex<Column<'a>>>,
}

impl Columns {
    pub fn new(symbol_size: usize, room: usize) -> Self {
        // An odd distance between slices spreads them over all the sets of the processor's cache.
        let (room, columns) = (room | 1, ROW_BYTES.div_ceil(symbol_size));
        let last_len = ROW_BYTES - (columns - 1) * symbol_size;
        let slices =
            (columns - 1) * symbol_size.div_ceil(CELL_BYTES) + last_len.div_ceil(CELL_BYTES);
        let (cells, contents) =
            (Pages::new(slices * room * CELL_BYTES), vec![Content::default(); columns]);
        Self { symbol_size, room, cells, contents, added: HashMap::new() }
    }

    pub fn room(&self) -> usize {
        self.room
    }

    pub fn clear(&mut self) {
        self.added.clear();
        self.iter_mut().for_each(|mut column| column.clear());
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = Column<'_>> {
        split(&mut self.contents, &mut self.cells, self.symbol_size, self.room)
    }

    pub fn loader(&mut self, generation: Generation) -> Loader<'_> {
        let Self { symbol_size, room, ref mut cells, ref mut contents, ref mut added } = *self;
        let columns = split(contents, cells, symbol_size, room).map(Mutex::new).collect();
        Loader { generation, symbol_size, added: added.into(), columns }
    }

    /// Fills `bytes` with the solved rows from `first` on. The last may be cut short.
    pub fn gather(&self, first: usize, bytes: &mut [u8]) {
        let cells = self.cells.as_chunks::<CELL_BYTES>().0;
        let tile = crate::processor::knob(2);
        if tile > 0 && bytes.len() % ROW_BYTES == 0 {
            let places = Vec::from_iter((0..ROW_BYTES).step_by(self.symbol_size).flat_map(|s| { let e = (s + self.symbol_size).min(ROW_BYTES); (s..e).step_by(CELL_BYTES).map(move |c| c..e.min(c + CELL_BYTES)) }));
            for (at, rows) in (first..).step_by(tile).zip(bytes.as_chunks_mut::<ROW_BYTES>().0.chunks_mut(tile)) {
                for (start, place) in (at..).step_by(self.room).zip(&places) {
                    let ahead = start + crate::processor::knob(3) * self.room;
                    let next = cells.get(ahead..ahead + rows.len()).unwrap_or(&cells[start..]);
                    for ((row, cell), next) in rows.iter_mut().zip(&cells[start..]).zip(next) {
                        prefetch(next);
                        match <&mut Cell>::try_from(&mut row[place.clone()]) { Ok(whole) => *whole = *cell, Err(_) => row[place.clone()].copy_from_slice(&cell[..place.len()]) }
                    }
                }
            }
            return;
        }
        for (at, row) in (first..).zip(bytes.chunks_mut(ROW_BYTES)) {
            let mut cells = (at..).step_by(self.room).map(|place| {
                // The slices are more streams than a processor follows by itself.
                cells.get(place + 1).into_iter().for_each(prefetch);
                &cells[place]
            });
            for symbol in row.chunks_mut(self.symbol_size) {
                let (whole, rest) = symbol.as_chunks_mut();
                whole.iter_mut().zip(&mut cells).for_each(|(bytes, cell)| *bytes = *cell);
                if !rest.is_empty() {
                    rest.copy_from_slice(&cells.next().expect("they are endless")[..rest.len()]);
                }
            }
        }
    }
}

fn split<'a>(
    contents: &'a mut [Content],
    cells: &'a mut [u8],
    symbol_size: usize,
    room: usize,
) -> impl Iterator<Item = Column<'a>> {
    let cells = cells.as_chunks_mut().0.chunks_mut(symbol_size.div_ceil(CELL_BYTES) * room);
    contents.iter_mut().zip(cells).map(move |(content, cells)| Column { content, cells, room })
}

impl Column<'_> {
    /// The row of each symbol.
    pub fn ids(&self) -> &[RowId] {
        &self.content.ids
    }

    pub fn slices(&mut self) -> impl Iterator<Item = &mut [Cell]> {
        self.cells.chunks_mut(self.room)
    }

    pub fn clear(&mut self) {
        self.content.ids.clear();
        self.content.pushed = 0;
    }

    /// A full column drops its oldest symbols, so that more rows always give a decode a new chance.
    fn push<'s>(&mut self, symbols: &[(RowId, &'s [u8])]) {
        let (Content { ids, pushed }, mut places) = (&mut *self.content, [0; Loader::BATCH]);
        for (&(id, _), place) in symbols.iter().zip(&mut places) {
            (*place, *pushed) = (*pushed % self.room, *pushed + 1);
            match ids.get_mut(*place) {
                Some(oldest) => *oldest = id,
                None => ids.push(id),
            }
        }
        let places = &places;
        let slices = (0..self.cells.len()).step_by(self.room).zip((0..).step_by(CELL_BYTES));
        let cells = slices.flat_map(|(slice, start)| {
            let cell = move |(&(_, symbol), place): (&(_, &'s [u8]), &usize)| {
                (slice + place, &symbol[start..])
            };
            symbols.iter().zip(places).map(cell)
        });
        scatter(self.cells, cells);
    }
}

impl Loader<'_> {
    /// So many rows are added together, so that each slice of a column is visited in runs.
    pub const BATCH: usize = 16;

    /// Adds symbols. Those of another generation or size, or that it already has, are ignored.
    pub fn add_rows(&self, rows: &[ReceivedRow<impl AsRef<[u8]>>]) {
        let mut by_column = vec![Vec::with_capacity(Loader::BATCH); self.columns.len()];
        for rows in rows.chunks(Loader::BATCH) {
            let mut added = locked(&self.added);
            let fits = |row: &&ReceivedRow<_>| {
                (row.generation, row.symbol_size.into()) == (self.generation, self.symbol_size)
            };
            for row in rows.iter().filter(fits) {
                let added = added.entry(row.id).or_default();
                for (column, symbol) in row.symbols().filter(|(_, symbol)| !symbol.is_empty()) {
                    if *added >> column & 1 == 0 {
                        *added |= 1 << column;
                        by_column[column].push((row.id, symbol));
                    }
                }
            }
            // Each lock is held until the next is, so no thread overtakes another. Without loss,
            // every column then has its rows in one order, and their equations are solved once.
            let mut column = locked(&self.columns[0]);
            drop(added);
            for (at, symbols) in by_column.iter_mut().enumerate() {
                column.push(symbols);
                symbols.clear();
                if let Some(next) = self.columns.get(at + 1) {
                    column = locked(next);
                }
            }
        }
    }
}

pub(super) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics with the lock")
}
