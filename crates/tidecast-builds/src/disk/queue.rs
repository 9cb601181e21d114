//! Gives a disk many reads at once from one thread, by Linux's asynchronous calls.
//!
//! They reach it in order, and neighbours are joined, so thousands of small files are read about as fast as one long one.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::ptr;

use tidecast_wire::pages::Pages;

use super::operations::PAGE;

/// One is read while another is used, and a third keeps the disk busy in between.
const BATCHES: usize = 3;
pub const BATCH_BYTES: usize = 4 << 20;
/// Each may hold a file open until its batch is submitted.
pub const BATCH_READS: usize = 64;

/// A read from a file that was opened for direct reads, at an offset that starts a page.
pub struct Read<'f> {
    pub file: &'f File,
    pub offset: u64,
    pub length: usize,
}

pub struct ReadQueue {
    context: libc::c_ulong,
    /// Oldest first.
    submitted: VecDeque<Batch>,
    /// How many batches have been submitted in all.
    count: u64,
    spare: Vec<Pages>,
}

struct Batch {
    /// The kernel writes to it until nothing is pending.
    buffer: Pages,
    /// For each read, its place in the buffer and whether it has succeeded.
    reads: Vec<(Range<usize>, bool)>,
    pending: usize,
}

/// The kernel's `struct io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Completion {
    data: u64,
    request: u64,
    result: i64,
    more: i64,
}

#[allow(unsafe_code, reason = "no library wraps these calls")]
impl ReadQueue {
    pub fn new() -> io::Result<Self> {
        let mut context: libc::c_ulong = 0;
        // SAFETY: it writes nothing but `context`.
        check(unsafe {
            libc::syscall(libc::SYS_io_setup, BATCHES * BATCH_READS, &raw mut context)
        })?;
        Ok(Self { context, submitted: VecDeque::new(), count: 0, spare: Vec::new() })
    }

    pub fn is_full(&self) -> bool {
        self.submitted.len() == BATCHES
    }

    /// Starts a batch of reads, whose whole pages must fit in [`BATCH_BYTES`]. Their files may be closed afterwards.
    pub fn submit(&mut self, reads: &[Read]) {
        assert!(!self.is_full() && reads.len() <= BATCH_READS);
        let mut buffer = self.spare.pop().unwrap_or_else(|| Pages::new(BATCH_BYTES));
        let (mut places, mut rest, mut start) = (Vec::new(), &mut *buffer, 0);
        let mut requests = Vec::from_iter(reads.iter().zip(0..).map(|(read, number)| {
            let own = rest.split_off_mut(..read.length.next_multiple_of(PAGE)).expect("they fit");
            places.push((start..start + read.length, false));
            start += own.len();
            // SAFETY: it is plain integers, and all zeros is a read with no options.
            let mut request: libc::iocb = unsafe { std::mem::zeroed() };
            request.aio_data = self.count * BATCH_READS as u64 + number;
            (request.aio_fildes, request.aio_offset) =
                (read.file.as_raw_fd() as u32, read.offset as i64);
            (request.aio_buf, request.aio_nbytes) = (own.as_mut_ptr() as u64, own.len() as u64);
            request
        }));
        let mut list = Vec::from_iter(requests.iter_mut().map(ptr::from_mut));
        let (mut rest, mut pending) = (&mut list[..], 0);
        while !rest.is_empty() {
            // SAFETY: the kernel copies the requests. Their buffer does not move, and is neither used nor freed until
            // each has completed or the context is destroyed.
            let taken = unsafe {
                libc::syscall(libc::SYS_io_submit, self.context, rest.len(), rest.as_mut_ptr())
            };
            // A read that is refused has failed.
            let taken = check(taken).unwrap_or(0);
            (rest, pending) = (&mut rest[taken.max(1)..], pending + taken);
        }
        self.submitted.push_back(Batch { buffer, reads: places, pending });
        self.count += 1;
    }

    /// Waits until the oldest batch is read.
    pub fn await_oldest(&mut self) -> io::Result<()> {
        while let pending @ 1.. = self.submitted[0].pending {
            let mut done = [Completion::default(); BATCHES * BATCH_READS];
            let (most, no_timeout) = (done.len(), ptr::null::<libc::timespec>());
            // SAFETY: it fills at most so many of `done`.
            let count = check(unsafe {
                libc::syscall(
                    libc::SYS_io_getevents,
                    self.context,
                    pending,
                    most,
                    done.as_mut_ptr(),
                    no_timeout,
                )
            });
            match count {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                count => done[..count?].iter().for_each(|done| self.note(done)),
            }
        }
        Ok(())
    }

    /// Then gives `each` the bytes of that batch's reads in order, or `None` for one that failed.
    pub fn take_oldest(&mut self, mut each: impl FnMut(Option<&[u8]>)) {
        let batch = self.submitted.pop_front_if(|batch| batch.pending == 0);
        let Batch { buffer, reads, .. } = batch.expect("it was awaited");
        reads.into_iter().for_each(|(place, is_read)| each(is_read.then(|| &buffer[place])));
        self.spare.push(buffer);
    }

    fn note(&mut self, done: &Completion) {
        let oldest = self.count - self.submitted.len() as u64;
        let batch = &mut self.submitted[(done.data / BATCH_READS as u64 - oldest) as usize];
        let (place, is_read) = &mut batch.reads[(done.data % BATCH_READS as u64) as usize];
        *is_read = done.result >= place.len() as i64;
        batch.pending -= 1;
    }
}

impl Drop for ReadQueue {
    #[allow(unsafe_code, reason = "no library wraps this call")]
    fn drop(&mut self) {
        // SAFETY: it takes an integer. It waits for every read, so the buffers can go afterwards.
        if unsafe { libc::syscall(libc::SYS_io_destroy, self.context) } != 0 {
            std::mem::forget(std::mem::take(&mut self.submitted));
        }
    }
}

fn check(status: libc::c_long) -> io::Result<usize> {
    usize::try_from(status).map_err(|_| io::Error::last_os_error())
}
