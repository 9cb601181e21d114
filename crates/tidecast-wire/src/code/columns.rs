//! A generation's symbols, laid out for the solver: at first those that were added, and once
//! solved, the source rows'.
//!
//! They lie in *tiles*, which are chunks of a pool. A tile has one slice of [`TILE_CELLS`] symbols of one column.
//! So memory is taken as symbols come, and can go back as soon as their rows have been used.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Mutex, MutexGuard, PoisonError, RwLock};

use super::program::{CELL_BYTES, Cell, TILE_CELLS, Tiles};
use super::{Generation, ROW_BYTES, ReceivedRow, RowId};
use crate::pool::{Chunk, Pool};
use crate::processor::{prefetch, streaming, vectorised};

/// How far ahead of a gather its target is loaded.
const ROWS_AHEAD: usize = 2;

pub(super) struct Columns {
    symbol_size: usize,
    columns: Vec<Column>,
    /// The columns that have been added of each row.
    added: HashMap<RowId, u16>,
}

pub(super) struct Column {
    pool: Pool,
    symbol_len: usize,
    /// How many symbols it has room for.
    room: usize,
    ids: Vec<RowId>,
    pushed: usize,
    /// For each slice.
    tiles: Vec<Vec<Chunk>>,
}

/// A solved generation's source rows.
pub(super) struct SourceRows {
    symbol_size: usize,
    /// For each [`TILE_CELLS`] rows, their tile of every slice of every column. It is empty once they are freed.
    bands: Vec<RwLock<Vec<Chunk>>>,
}

/// Adds rows to a [`Decoder`](super::Decoder), from any number of threads.
pub struct Loader<'a> {
    generation: Generation,
    symbol_size: usize,
    added: Mutex<&'a mut HashMap<RowId, u16>>,
    columns: Vec<Mutex<&'a mut Column>>,
}

impl Columns {
    /// Each column has `room` for so many symbols.
    pub fn new(symbol_size: usize, room: usize, pool: &Pool) -> Self {
        let column = |start: usize| {
            let symbol_len = symbol_size.min(ROW_BYTES - start);
            let tiles = (0..symbol_len.div_ceil(CELL_BYTES)).map(|_| Vec::new()).collect();
            Column { pool: pool.clone(), symbol_len, room, ids: Vec::new(), pushed: 0, tiles }
        };
        let columns = (0..ROW_BYTES).step_by(symbol_size).map(column).collect();
        Self { symbol_size, columns, added: HashMap::new() }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Column> + Send {
        self.columns.iter_mut()
    }

    pub fn loader(&mut self, generation: Generation) -> Loader<'_> {
        let columns = self.columns.iter_mut().map(Mutex::new).collect();
        Loader {
            generation,
            symbol_size: self.symbol_size,
            added: (&mut self.added).into(),
            columns,
        }
    }

    /// The symbols that it has, by row.
    pub fn rows(&self, generation: Generation) -> impl Iterator<Item = ReceivedRow> {
        let mut places = BTreeMap::<RowId, Vec<(usize, usize)>>::new();
        for (at, column) in self.columns.iter().enumerate() {
            let ids = column.ids.iter().enumerate();
            ids.for_each(|(place, id)| places.entry(*id).or_default().push((at, place)));
        }
        places.into_iter().map(move |(id, places)| {
            let symbol_size = self.symbol_size as u16;
            let mut row =
                ReceivedRow { generation, id, symbol_size, columns: 0, bytes: Vec::new() };
            for (at, place) in places {
                row.columns |= 1 << at;
                row.bytes.extend(self.columns[at].symbol(place));
            }
            row
        })
    }

    /// Takes the first `rows` of columns that are all solved, and leaves them empty.
    pub fn take_source_rows(&mut self, rows: usize) -> SourceRows {
        let mut bands = Vec::from_iter((0..rows.div_ceil(TILE_CELLS)).map(|_| Vec::new()));
        for column in &mut self.columns {
            for slice in &mut column.tiles {
                bands.iter_mut().zip(slice.drain(..)).for_each(|(band, tile)| band.push(tile));
            }
            (column.ids, column.pushed) = Default::default();
        }
        self.added.clear();
        SourceRows {
            symbol_size: self.symbol_size,
            bands: bands.into_iter().map(RwLock::new).collect(),
        }
    }
}

impl Column {
    /// The row of each symbol.
    pub fn ids(&self) -> &[RowId] {
        &self.ids
    }

    /// Its slices, each with room for at least so many symbols.
    pub fn slices(&mut self, symbols: usize) -> impl Iterator<Item = Tiles<'_>> {
        self.reserve(symbols);
        self.tiles.iter_mut().map(|tiles| Tiles(tiles.iter_mut().map(cells_mut).collect()))
    }

    /// Says that its first symbols are now those of the source rows.
    pub fn note_solved(&mut self, rows: usize) {
        (self.ids, self.pushed) = (Vec::from_iter(0..rows as RowId), rows);
    }

    fn symbol(&self, place: usize) -> impl Iterator<Item = &u8> {
        let cells =
            self.tiles.iter().map(move |it| &cells(&it[place / TILE_CELLS])[place % TILE_CELLS]);
        cells.flatten().take(self.symbol_len)
    }

    fn reserve(&mut self, symbols: usize) {
        for tiles in &mut self.tiles {
            tiles.extend((tiles.len()..symbols.div_ceil(TILE_CELLS)).map(|_| self.pool.take()));
        }
    }

    /// A full column drops its oldest symbols, so that more rows always give a decode a new chance.
    fn push(&mut self, mut symbols: &[(RowId, &[u8])]) {
        while !symbols.is_empty() {
            let first = self.pushed % self.room;
            let count = symbols.len().min(self.room - first).min(TILE_CELLS - first % TILE_CELLS);
            let run = symbols.split_off(..count).expect("it has so many");
            self.ids.resize(self.ids.len().max(first + count), 0);
            self.ids[first..].iter_mut().zip(run).for_each(|(place, (id, _))| *place = *id);
            self.pushed += count;
            self.reserve(first + count);
            streaming(|streamer| {
                for (tiles, start) in self.tiles.iter_mut().zip((0..).step_by(CELL_BYTES)) {
                    let cells =
                        &mut cells_mut(&mut tiles[first / TILE_CELLS])[first % TILE_CELLS..];
                    for (cell, (_, symbol)) in cells.iter_mut().zip(run) {
                        match symbol[start..].first_chunk::<CELL_BYTES>() {
                            Some(whole) => streamer.copy(cell, whole),
                            // A part of a cache line would have to be loaded first.
                            None => streamer.copy(cell, &padded(&symbol[start..])),
                        }
                    }
                }
            });
        }
    }
}

impl SourceRows {
    /// Fills `bytes` with the rows from `first` on, which are all in one band. The last may be cut short.
    pub fn gather(&self, first: usize, bytes: &mut [u8]) {
        let band = self.bands[first / TILE_CELLS].read().unwrap_or_else(PoisonError::into_inner);
        assert!(!band.is_empty(), "the rows have been freed");
        let length = bytes.len();
        let places = first % TILE_CELLS..first % TILE_CELLS + length.div_ceil(ROW_BYTES);
        let slices = Vec::from_iter(band.iter().map(|tile| &cells(tile)[places.clone()]));
        let mut columns = slices.chunks(self.symbol_size.div_ceil(CELL_BYTES)).peekable();
        for start in (0..ROW_BYTES).step_by(self.symbol_size) {
            let slices = columns.next().expect("each column has its slices");
            // The next column is loaded meanwhile, in the order in which memory is fastest.
            let mut next = columns.peek().copied().unwrap_or_default().iter().copied().flatten();
            vectorised(
                #[inline(always)]
                || {
                    for place in 0..places.len() {
                        let symbol = |place: usize| {
                            let end = (start + self.symbol_size).min(ROW_BYTES);
                            let [start, end] =
                                [start, end].map(|at| length.min(place * ROW_BYTES + at));
                            start..end
                        };
                        // The buffer has left the cache since its last use, and a store waits for its line.
                        prefetch(&bytes[symbol(place + ROWS_AHEAD)]);
                        let (whole, rest) = bytes[symbol(place)].as_chunks_mut();
                        for (bytes, slice) in whole.iter_mut().zip(slices) {
                            next.next().into_iter().for_each(prefetch);
                            *bytes = slice[place];
                        }
                        if !rest.is_empty() {
                            next.next().into_iter().for_each(prefetch);
                            rest.copy_from_slice(&slices[whole.len()][place][..rest.len()]);
                        }
                    }
                },
            );
        }
    }

    /// Gives a band's memory back to the pool.
    pub fn free(&self, band: usize) {
        self.bands[band].write().unwrap_or_else(PoisonError::into_inner).clear();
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

fn cells(tile: &Chunk) -> &[Cell] {
    tile.as_chunks().0
}

fn cells_mut(tile: &mut Chunk) -> &mut [Cell; TILE_CELLS] {
    tile.as_chunks_mut().0.as_mut_array().expect("a chunk has so many")
}

fn padded(bytes: &[u8]) -> Cell {
    let mut cell = [0; CELL_BYTES];
    cell[..bytes.len()].copy_from_slice(bytes);
    cell
}
