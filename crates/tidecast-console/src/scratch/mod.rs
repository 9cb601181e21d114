//! Scratch space: where coded rows wait until there are enough of them to decode a generation.

mod buffer;
mod file;
pub(crate) mod format;
mod hotfix;
pub(crate) mod policy;
pub(crate) mod region_file;
pub(crate) mod regions;
mod rows;
pub(crate) mod scan;
pub(crate) mod syncer;
pub(crate) mod temporary;
#[cfg(test)]
mod tests;

use std::io;

pub use file::ScratchFile;
pub(crate) use rows::named_in;
pub use syncer::WRITERS as ROW_WRITERS;

use tidecast_wire::code::{HashList, Loader};
use tidecast_wire::pool::Pool;

use crate::{Generation, ReceivedRow};

/// How many coded symbols a generation has in each column.
pub type SymbolCounts = [u32; 16];

/// Calls its argument on one thread or several at once, and waits for them all. Each gets a buffer
/// of 1 MiB that starts on a page of memory.
pub type Threads<'a> = dyn Fn(&(dyn Fn(&mut [u8]) + Sync)) + 'a;

/// Takes some rows, on any thread.
pub type EachBatch<'a> = dyn Fn(&[ReceivedRow<&[u8]>]) + Sync + 'a;

/// The room that blocks are about to need.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    /// The bytes that are written next.
    pub now: u64,
    /// The bytes that are yet to be written, with those.
    pub in_all: u64,
    /// The generation that they were decoded from. All of it is written once its rows have gone.
    pub decoded: Option<Generation>,
}

/// Keeps coded rows by generation, and gives them back. They are not the object's bytes.
///
/// Nothing that it returns is trusted. Rows that it loses are received again, and a damaged row that
/// it fails to leave out costs that row's generation.
///
/// [`Self::keep`], [`Self::discard`] and [`Self::release`] are called on the sink's thread, while
/// another thread decodes.
pub trait Scratch: Send + Sync {
    /// The coded symbols that earlier downloads left, by generation. It may be empty for none.
    fn symbols(&self) -> Vec<SymbolCounts>;

    /// Whether rows for so many bytes would fit. If not, the rest comes by unicast.
    fn has_room_for(&self, missing_bytes: u64) -> bool {
        let _ = missing_bytes;
        true
    }

    /// Says that rows for so many bytes may come, and how much more memory than usual the application
    /// offers. Returns the bytes a second that its disk writes, if it can tell. It is asked again if
    /// decodes are too quick for its answer.
    fn prepare(&self, missing_bytes: u64, extra_memory: usize) -> Option<u64> {
        let _ = (missing_bytes, extra_memory);
        None
    }

    /// Adds a row to its generation. If there is no room for it, the rest comes by unicast.
    fn keep(&self, row: &ReceivedRow) -> io::Result<()>;

    /// The same on the network's thread, while the row is still in the processor's cache. It must not wait.
    /// If it returns `false`, the row goes to [`Self::keep`], as the first always does.
    fn try_keep(&self, row: &ReceivedRow) -> bool {
        let _ = row;
        false
    }

    /// Gives `each` every undamaged row of a generation, in any order.
    fn read(&self, generation: Generation, each: &mut dyn FnMut(&ReceivedRow)) -> io::Result<()>;

    /// The same, for scratch space that can be read faster on several `threads`.
    fn read_on(
        &self,
        generation: Generation,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<()> {
        let _ = threads;
        let (mut batch, mut held) = (vec![<ReceivedRow>::default(); Loader::BATCH], 0);
        let deliver = |rows: &[ReceivedRow]| {
            each(&Vec::from_iter(rows.iter().map(|row| row.with_bytes(&row.bytes[..]))));
        };
        self.read(generation, &mut |row| {
            let mut bytes = std::mem::take(&mut batch[held].bytes);
            bytes.clone_from(&row.bytes);
            (batch[held], held) = (row.with_bytes(bytes), (held + 1) % Loader::BATCH);
            if held == 0 {
                deliver(&batch);
            }
        })?;
        deliver(&batch[..held]);
        Ok(())
    }

    /// The memory in which it holds rows, if the decoder is to take its own from there.
    #[doc(hidden)]
    fn pool(&self) -> Option<Pool> {
        None
    }

    /// [`Self::read_on`] for a decoder in that pool. Returns whether it has given up rows that it had
    /// only in memory. The decode must then store its blocks, or [keep](Self::keep) the rows again.
    #[doc(hidden)]
    fn hand_over(
        &self,
        generation: Generation,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<bool> {
        self.read_on(generation, threads, each).map(|()| false)
    }

    /// Forgets a generation's rows now. More may be kept afterwards.
    fn discard(&self, generation: Generation) -> io::Result<()>;

    /// Says that every block of a generation has been written. Its rows can go once those blocks
    /// would survive a power cut.
    fn release(&self, generation: Generation) -> io::Result<()> {
        self.discard(generation)
    }

    /// Makes what it has survive a power cut, as a download ends early.
    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    /// Says that the sink has finished, so that no row is needed any more.
    fn finish(&self) {}

    /// Whether it has rows of a previous version, which [`Self::learn_hashes`] may find a use for.
    /// Until then, it is given no row.
    fn has_old_rows(&self) -> bool {
        false
    }

    /// Shows it the object's hash list, by which it can tell what a later version has changed.
    fn learn_hashes(&self, hashes: &HashList) -> io::Result<()> {
        let _ = hashes;
        Ok(())
    }

    /// The spans of a generation that have changed since the version of its old rows, whose ids
    /// have [`OLD_ROW`](tidecast_wire::code::OLD_ROW) set. A decode asks this first, on its own thread.
    fn changed_spans(&self, generation: Generation) -> Vec<u32> {
        let _ = generation;
        Vec::new()
    }

    /// Those spans of every generation, which unicast then brings before any others.
    fn all_changed_spans(&self) -> Vec<u32> {
        Vec::new()
    }

    /// Says that a generation is decoded, and its blocks are about to be written. The decoding thread
    /// calls this, so it may wait until earlier generations' rows have gone.
    fn make_room(&self, generation: Generation) -> io::Result<()> {
        let _ = generation;
        Ok(())
    }

    /// Drops some rows if they take room or memory that is needed, and returns whether it did. It is called
    /// on either thread, and again for as long as it returns `true`.
    fn make_way(&self, need: &Need) -> io::Result<bool> {
        let _ = need;
        Ok(false)
    }

    /// Says that the sink's first write has found its disk full, perhaps as it reserved so many bytes. It drops
    /// its rows if they are to blame, and returns whether it did.
    fn make_way_for_all(&self, missing_bytes: u64) -> io::Result<bool> {
        let _ = missing_bytes;
        Ok(false)
    }
}
