//! The application's own storage, as a [`Sink`].

use std::ffi::{c_char, c_int, c_void};
use std::io;
use std::mem::offset_of;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

use tidecast_console::{
    BlockReader, BlockSet, Layout, ObjectId, ProvenBlock, Scratch, ScratchFile, Sink, SinkError,
};

use super::file::failure;
use super::optional_path;
use crate::arguments::{Growable, required};
use crate::status::Failure;
use crate::title::Title;

/// Storage of your own. Each callback returns 0, or an errno value that ends the download. ENOSPC and
/// EDQUOT become `TIDECAST_STATUS_DISK_FULL`, and the rest `TIDECAST_STATUS_STORAGE`.
#[repr(C)]
pub struct Storage {
    /// `sizeof(tidecast_storage)`.
    pub size: usize,
    /// Passed to each callback.
    pub context: *mut c_void,
    /// Called once the title is known. `held` has a zero byte for each block. To resume, set those of
    /// the blocks that you hold of a title with this hash and this `block_length`, which differs between
    /// providers. With a `read`, the library first proves them, and `write` gets those that are wrong.
    pub open: Option<
        unsafe extern "C-unwind" fn(
            context: *mut c_void,
            title: *const Title,
            held: *mut u8,
        ) -> c_int,
    >,
    /// Takes one whole, proven block. Each block that is not held comes once, in any order.
    pub write: Option<
        unsafe extern "C-unwind" fn(
            context: *mut c_void,
            offset: u64,
            bytes: *const u8,
            length: usize,
        ) -> c_int,
    >,
    /// Called after the last block, to check what is stored. If it sets `*again` to 1, `open` is
    /// called again, and the blocks that are not held then are fetched. It may be NULL.
    pub confirm:
        Option<unsafe extern "C-unwind" fn(context: *mut c_void, again: *mut c_int) -> c_int>,
    /// Called at the end of a download that succeeds. It may be NULL.
    pub finish: Option<unsafe extern "C-unwind" fn(context: *mut c_void) -> c_int>,
    /// Reads back one whole block that you hold, so that a resumed download need not receive its
    /// worth again. Any thread calls it, one at a time, but beside `write`. A failure costs only that
    /// block. It may be NULL.
    pub read: Option<
        unsafe extern "C-unwind" fn(
            context: *mut c_void,
            offset: u64,
            bytes: *mut u8,
            length: usize,
        ) -> c_int,
    >,
    /// A file for the library to keep what it has received but not yet decoded, which can be as much
    /// as the title. Give the same path to resume. With NULL, it uses $TMPDIR or /var/tmp.
    pub scratch_path: *const c_char,
}

// SAFETY: a size and nullable pointers.
unsafe impl Growable for Storage {
    const FIRST_SIZE: usize = offset_of!(Self, finish) + size_of::<usize>();
}

/// A [`Storage`] whose fields have been checked.
pub(crate) struct OwnStorage {
    calls: Storage,
    scratch_path: Option<PathBuf>,
    scratch: Option<Arc<ScratchFile>>,
    object: Option<ObjectId>,
    /// What it said that it held from an earlier download, if that can be proved.
    claimed: Option<Arc<Claimed>>,
    reader: Option<Arc<Reader>>,
}

/// The list may be of another provider's blocks, so these are searched as an old version is.
struct Claimed {
    blocks: BlockSet,
    block_length: u64,
    reader: Arc<Reader>,
}

impl BlockReader for Claimed {
    fn read_block(&self, offset: u64, bytes: &mut [u8]) -> bool {
        self.blocks.contains((offset / self.block_length) as u32)
            && self.reader.read_block(offset, bytes)
    }
}

impl Claimed {
    fn has(&self, offset: u64, bytes: &[u8]) -> bool {
        let mut stored = vec![0; bytes.len()];
        self.read_block(offset, &mut stored) && stored == bytes
    }
}

struct Reader {
    read: unsafe extern "C-unwind" fn(*mut c_void, u64, *mut u8, usize) -> c_int,
    /// The lock keeps calls apart, since `read` may seek.
    context: Mutex<*mut c_void>,
}

// SAFETY: the header says that any thread calls `read`.
unsafe impl Send for Reader {}
// SAFETY: as above.
unsafe impl Sync for Reader {}

impl BlockReader for Reader {
    fn read_block(&self, offset: u64, bytes: &mut [u8]) -> bool {
        let context = self.context.lock().unwrap_or_else(PoisonError::into_inner);
        // SAFETY: the header's rules.
        unsafe { (self.read)(*context, offset, bytes.as_mut_ptr(), bytes.len()) == 0 }
    }
}

impl OwnStorage {
    pub(crate) unsafe fn new(calls: Storage) -> Result<Self, Failure> {
        required(calls.open, "open")?;
        required(calls.write, "write")?;
        // SAFETY: the header's rules.
        let scratch_path = unsafe { optional_path(calls.scratch_path) };
        // The application may change its directory before the title is offered.
        let scratch_path = scratch_path.map(std::path::absolute).transpose().map_err(failure)?;
        let reader = calls.read.map(|read| Reader { read, context: calls.context.into() }.into());
        Ok(Self { calls, scratch_path, scratch: None, object: None, claimed: None, reader })
    }
}

// SAFETY, of each call: the header's rules.
impl Sink for OwnStorage {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let (title, mut held) = (Title::from(layout), vec![0; layout.blocks() as usize]);
        let open = self.calls.open.expect("it was checked");
        outcome("open", unsafe { open(self.calls.context, &title, held.as_mut_ptr()) })?;
        let mut blocks = BlockSet::empty(layout.blocks());
        for block in (0..layout.blocks()).filter(|block| held[*block as usize] != 0) {
            blocks.insert(block);
        }
        let is_resumed = self.object.replace(layout.object()).is_none() && !blocks.is_empty();
        self.claimed = self.reader.clone().filter(|_| is_resumed).map(|reader| {
            let blocks = std::mem::replace(&mut blocks, BlockSet::empty(layout.blocks()));
            Arc::new(Claimed { blocks, block_length: title.block_length.into(), reader })
        });
        Ok(blocks)
    }

    fn old_versions(&mut self) -> Vec<Arc<dyn BlockReader>> {
        self.claimed.iter().map(|claimed| claimed.clone() as _).collect()
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let (write, bytes) = (self.calls.write.expect("it was checked"), block.data());
        if self.claimed.as_ref().is_some_and(|claimed| claimed.has(offset, bytes)) {
            return Ok(());
        }
        outcome("write", unsafe { write(self.calls.context, offset, bytes.as_ptr(), bytes.len()) })
    }

    fn confirm(&mut self) -> Result<bool, SinkError> {
        let mut again = 0;
        let code = self
            .calls
            .confirm
            .map_or(0, |confirm| unsafe { confirm(self.calls.context, &mut again) });
        outcome("confirm", code).map(|()| again == 0)
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        outcome(
            "finish",
            self.calls.finish.map_or(0, |finish| unsafe { finish(self.calls.context) }),
        )?;
        self.scratch.take().inspect(|scratch| scratch.remove());
        if let Some((path, object)) = self.scratch_path.as_ref().zip(self.object) {
            ScratchFile::remove_leftover(path, object);
        }
        Ok(())
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        let Some(path) = &self.scratch_path else { return Ok(None) };
        self.scratch = None;
        Ok(Some(self.scratch.insert(ScratchFile::open(path, layout)?.into()).clone()))
    }

    fn has_own_scratch(&self) -> bool {
        self.scratch_path.is_some()
    }

    fn block_reader(&self) -> Option<Arc<dyn BlockReader>> {
        Some(self.reader.clone()?)
    }
}

fn outcome(callback: &str, code: c_int) -> Result<(), SinkError> {
    if code == 0 {
        return Ok(());
    }
    let cause = io::Error::from_raw_os_error(code);
    // `IN_USE` is for the library's own files.
    let kind = Some(cause.kind()).filter(|kind| *kind != io::ErrorKind::ResourceBusy);
    Err(io::Error::new(
        kind.unwrap_or(io::ErrorKind::Other),
        format!("the storage's `{callback}` failed: {cause}"),
    )
    .into())
}

#[cfg(test)]
mod tests {
    use tidecast_console::ReceivedRow;

    use super::*;

    unsafe extern "C-unwind" fn hold_all(_: *mut c_void, _: *const Title, held: *mut u8) -> c_int {
        // SAFETY: the title has one block.
        unsafe { held.write(1) };
        0
    }

    #[test]
    fn a_relative_scratch_path_follows_no_later_change_of_directory() {
        unsafe extern "C-unwind" fn skip(_: *mut c_void, _: u64, _: *const u8, _: usize) -> c_int {
            0
        }
        let (open, write, scratch_path) = (Some(hold_all as _), Some(skip as _), c"rows".as_ptr());
        // SAFETY: a size and nullable pointers, of which the path ends in a zero byte.
        let sink =
            unsafe { OwnStorage::new(Storage { open, write, scratch_path, ..std::mem::zeroed() }) };
        let kept = sink.ok().and_then(|sink| sink.scratch_path);
        assert_eq!(kept, Some(std::env::current_dir().unwrap().join("rows")));
    }

    #[test]
    fn the_rows_of_a_storage_that_holds_every_block_stay_until_it_has_finished() {
        let _turn = crate::linux::reserve::take_turn();
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("rows");
        let layout = Layout::new(ObjectId([1; 32]), 1 << 14, 14).unwrap();
        let bytes = vec![1; layout.symbol_size()];
        let row = ReceivedRow {
            generation: 0,
            id: 1 << 20,
            symbol_size: bytes.len() as u16,
            columns: 1,
            bytes,
        };
        ScratchFile::open(&path, &layout).unwrap().keep(&row).unwrap();
        // SAFETY: a size and nullable pointers.
        let calls = Storage { open: Some(hold_all), ..unsafe { std::mem::zeroed() } };
        let mut sink = OwnStorage {
            calls,
            scratch_path: Some(path.clone()),
            scratch: None,
            object: None,
            reader: None,
            claimed: None,
        };
        assert!(sink.open(&layout).unwrap().is_full() && path.exists());
        sink.finish().unwrap();
        assert!(!path.exists());
    }
}
