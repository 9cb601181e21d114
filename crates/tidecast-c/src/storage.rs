//! The application's own storage, as a [`Sink`].

use std::ffi::{c_int, c_void};
use std::io;
use std::mem::offset_of;

use tidecast_console::{BlockSet, Layout, ProvenBlock, Sink, SinkError};

use crate::arguments::{Growable, required};
use crate::download::Title;
use crate::status::Failure;

/// Storage of your own. Each callback returns 0, or an errno value that ends the download. ENOSPC and
/// EDQUOT become `TIDECAST_STATUS_DISK_FULL`, and the rest `TIDECAST_STATUS_STORAGE`.
#[repr(C)]
pub struct Storage {
    /// `sizeof(tidecast_storage)`.
    pub size: usize,
    /// Passed to each callback.
    pub context: *mut c_void,
    /// Called once the title is known. `held` has a zero byte for each block. To resume, set those of
    /// the blocks that you hold of a title with this very hash. The library takes them on trust.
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
}

// SAFETY: a size and nullable pointers.
unsafe impl Growable for Storage {
    const FIRST_SIZE: usize = offset_of!(Self, finish) + size_of::<usize>();
}

impl Storage {
    pub(crate) fn checked(self) -> Result<Self, Failure> {
        required(self.open, "open")?;
        required(self.write, "write")?;
        Ok(self)
    }
}

// SAFETY, of each call: the header's rules.
impl Sink for Storage {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let (title, mut held) = (Title::from(layout), vec![0; layout.blocks() as usize]);
        let open = self.open.expect("it was checked");
        outcome("open", unsafe { open(self.context, &title, held.as_mut_ptr()) })?;
        let mut blocks = BlockSet::empty(layout.blocks());
        for block in (0..layout.blocks()).filter(|block| held[*block as usize] != 0) {
            blocks.insert(block);
        }
        Ok(blocks)
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let (write, bytes) = (self.write.expect("it was checked"), block.data());
        outcome("write", unsafe { write(self.context, offset, bytes.as_ptr(), bytes.len()) })
    }

    fn confirm(&mut self) -> Result<bool, SinkError> {
        let mut again = 0;
        let code = self.confirm.map_or(0, |confirm| unsafe { confirm(self.context, &mut again) });
        outcome("confirm", code).map(|()| again == 0)
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        outcome("finish", self.finish.map_or(0, |finish| unsafe { finish(self.context) }))
    }
}

fn outcome(callback: &str, code: c_int) -> Result<(), SinkError> {
    if code == 0 {
        return Ok(());
    }
    let cause = io::Error::from_raw_os_error(code);
    Err(io::Error::new(cause.kind(), format!("the storage's `{callback}` failed: {cause}")).into())
}
