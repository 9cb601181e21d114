//! Bytes that several decoders read, each at its own place.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use tidecast_builds::ProvenFile;

/// So much of a decoder's output is kept for the decoders of the streams inside it.
const WINDOW: usize = 16 << 20;
/// A decoder is asked for so much at a time.
const STEP: u64 = 256 << 10;

pub trait ReadAt {
    /// As [`FileExt::read_at`].
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;

    fn length(&self) -> io::Result<u64>;

    /// Says that nothing before `offset` is wanted again, and returns the first offset from there that can be read.
    fn forget_before(&self, offset: u64) -> u64 {
        offset
    }
}

impl ReadAt for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        FileExt::read_at(self, buffer, offset)
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }
}

impl ReadAt for ProvenFile<'_> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        ProvenFile::read_at(self, buffer, offset).map_err(io::Error::other)
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.size())
    }
}

impl ReadAt for &[u8] {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.get(offset as usize..).unwrap_or_default().read(buffer)
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.len() as u64)
    }
}

/// A decoder's output. A reader that goes on for more than a window makes it forget what that one has read. Only the
/// decoder of a true stream gets so far, and what it decodes is searched in place of those bytes.
pub struct Unpacked<R>(RefCell<Window<R>>);

struct Window<R> {
    decoder: R,
    start: u64,
    bytes: Vec<u8>,
    ending: Option<Result<(), ErrorKind>>,
}

impl<R: Read> Unpacked<R> {
    pub fn new(decoder: R) -> Self {
        Self(Window { decoder, start: 0, bytes: Vec::new(), ending: None }.into())
    }
}

impl<R: Read> ReadAt for Unpacked<R> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let window = &mut *self.0.borrow_mut();
        if offset == window.end() && window.bytes.len() >= 2 * WINDOW {
            window.forget_before(offset - WINDOW as u64);
        }
        let reach = window.start..=window.end().max(window.start + WINDOW as u64);
        if !reach.contains(&offset) {
            return Err(ErrorKind::NotSeekable.into());
        }
        window.fill_past(offset);
        match window.bytes.get((offset - window.start) as usize..) {
            Some(mut rest @ [_, ..]) => rest.read(buffer),
            _ => Ok(window.ending.unwrap_or(Ok(())).map(|()| 0)?),
        }
    }

    /// As far as one window shows.
    fn length(&self) -> io::Result<u64> {
        let window = &mut *self.0.borrow_mut();
        window.fill_past(window.start + WINDOW as u64);
        Ok(window.end())
    }

    fn forget_before(&self, offset: u64) -> u64 {
        let window = &mut *self.0.borrow_mut();
        window.forget_before(offset);
        window.start
    }
}

impl<R: Read> Window<R> {
    fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    fn fill_past(&mut self, offset: u64) {
        while self.ending.is_none() && self.end() <= offset {
            self.ending = match (&mut self.decoder).take(STEP).read_to_end(&mut self.bytes) {
                Ok(length) => ((length as u64) < STEP).then_some(Ok(())),
                Err(error) => Some(Err(error.kind())),
            };
        }
    }

    fn forget_before(&mut self, offset: u64) {
        let count = offset.saturating_sub(self.start);
        self.bytes.drain(..count as usize);
        self.start += count;
    }
}

/// The bytes from an offset on, as if that were their start.
pub struct Tail<'a> {
    all: &'a dyn ReadAt,
    start: u64,
    /// The first of them, which have been read already.
    head: &'a [u8],
    position: u64,
}

impl<'a> Tail<'a> {
    pub fn new(all: &'a dyn ReadAt, start: u64, head: &'a [u8]) -> Self {
        Self { all, start, head, position: 0 }
    }
}

impl Read for Tail<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = match self.position < self.head.len() as u64 {
            true => self.head.read_at(buffer, self.position)?,
            false => self.all.read_at(buffer, self.start + self.position)?,
        };
        self.position += length as u64;
        Ok(length)
    }
}

impl Seek for Tail<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(at) => Some(at),
            SeekFrom::Current(by) => self.position.checked_add_signed(by),
            SeekFrom::End(by) => {
                self.all.length()?.saturating_sub(self.start).checked_add_signed(by)
            }
        };
        let in_range = position.filter(|at| self.start.checked_add(*at).is_some());
        self.position = in_range.ok_or(ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}
