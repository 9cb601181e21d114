//! Hashes many synced files as the disk itself has them, at the disk's own speed.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::rc::Rc;

use rustix::fs::{AtFlags, FileType, Mode, OFlags, SeekFrom, StatxFlags, openat, seek, statx};
use rustix::io::Errno;

use super::operations::{Advance, PAGE, ToHash};
use super::parents::Parents;
use super::queue::{BATCH_BYTES, BATCH_READS, Read, ReadQueue};
use crate::error::{Result, cant};
use crate::manifest::{PIECE, PieceHash, hash_piece};

/// A piece of a file, by the file's place in the list.
struct Piece {
    file: usize,
    offset: u64,
    length: usize,
}

struct Reading<'a> {
    queue: ReadQueue,
    /// The batch that is being made up, and the room that it takes.
    next: (Vec<(Rc<File>, Piece)>, usize),
    submitted: VecDeque<Vec<Piece>>,
    hashes: Vec<Option<Vec<PieceHash>>>,
    advance: Advance<'a>,
}

/// The hashes of each file's pieces. A file has none if it could not be read in this way, for whatever reason.
pub fn hash_files(
    (parents, queue): (&mut Parents, ReadQueue),
    files: &[ToHash],
    advance: Advance,
) -> Result<Vec<Option<Vec<PieceHash>>>> {
    let (next, submitted) = Default::default();
    let mut reading = Reading { queue, next, submitted, hashes: Vec::new(), advance };
    let mut hash_of_hole = None;
    for (number, ToHash { path, size }) in files.iter().enumerate() {
        let opened = open(parents, path).ok().flatten();
        reading.hashes.push(opened.as_ref().map(|_| vec![[0; 16]; size.div_ceil(PIECE) as usize]));
        let Some(Opened { file, may_have_holes }) = opened else { continue };
        for offset in (0..*size).step_by(PIECE as usize) {
            let piece = Piece { file: number, offset, length: PIECE.min(size - offset) as usize };
            if may_have_holes && offset + PIECE < *size && is_hole(&file, offset) {
                let zeros = || hash_piece(&vec![0; PIECE as usize]);
                reading.note(&piece, Some(*hash_of_hole.get_or_insert_with(zeros)));
                (reading.advance)(PIECE)?;
            } else {
                reading.add(&file, piece)?;
            }
        }
    }
    reading.submit()?;
    while !reading.submitted.is_empty() {
        reading.finish_oldest()?;
    }
    Ok(reading.hashes)
}

impl Reading<'_> {
    fn add(&mut self, file: &Rc<File>, piece: Piece) -> Result<()> {
        let room = piece.length.next_multiple_of(PAGE);
        if self.next.0.len() == BATCH_READS || self.next.1 + room > BATCH_BYTES {
            self.submit()?;
        }
        self.next.0.push((file.clone(), piece));
        self.next.1 += room;
        Ok(())
    }

    fn submit(&mut self) -> Result<()> {
        if self.queue.is_full() {
            self.finish_oldest()?;
        }
        let (batch, _) = std::mem::take(&mut self.next);
        let reads =
            batch.iter().map(|(file, it)| Read { file, offset: it.offset, length: it.length });
        self.queue.submit(&Vec::from_iter(reads));
        self.submitted.push_back(batch.into_iter().map(|(_, piece)| piece).collect());
        Ok(())
    }

    fn finish_oldest(&mut self) -> Result<()> {
        let mut hashes = Vec::new();
        let finished = self.queue.finish_oldest(|bytes| hashes.push(bytes.map(hash_piece)));
        finished.map_err(cant("read back", "."))?;
        let pieces = self.submitted.pop_front().expect("the queue had it too");
        pieces.iter().zip(hashes).for_each(|(piece, hash)| self.note(piece, hash));
        (self.advance)(pieces.iter().map(|piece| piece.length as u64).sum())
    }

    fn note(&mut self, piece: &Piece, hash: Option<PieceHash>) {
        match (&mut self.hashes[piece.file], hash) {
            (Some(hashes), Some(hash)) => hashes[(piece.offset / PIECE) as usize] = hash,
            (hashes, _) => *hashes = None,
        }
    }
}

struct Opened {
    file: Rc<File>,
    may_have_holes: bool,
}

/// It is `None` unless the file system says that direct reads of the file reach the disk. Some serve them from the
/// cache, as ext4 does with `data=journal`.
fn open(parents: &mut Parents, path: &str) -> io::Result<Option<Opened>> {
    let (folder, name) = parents.of(path)?;
    // Without NONBLOCK, a pipe in the file's place would hold this up for ever.
    let flags = OFlags::DIRECT | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = File::from(openat(&*folder, name, OFlags::RDONLY | flags, Mode::empty())?);
    let asked = StatxFlags::TYPE | StatxFlags::SIZE | StatxFlags::BLOCKS | StatxFlags::DIOALIGN;
    let found = statx(&file, "", AtFlags::EMPTY_PATH, asked)?;
    let is_direct = StatxFlags::from_bits_retain(found.stx_mask).contains(asked)
        && FileType::from_raw_mode(found.stx_mode.into()).is_file()
        && (1..=PAGE as u32).contains(&found.stx_dio_offset_align);
    let may_have_holes = found.stx_blocks * 512 < found.stx_size;
    Ok(is_direct.then(|| Opened { file: file.into(), may_have_holes }))
}

/// Whether the whole piece at this offset was never written, and the file goes on after it.
fn is_hole(file: &File, offset: u64) -> bool {
    match seek(file, SeekFrom::Data(offset)) {
        Ok(data) => data >= offset + PIECE,
        Err(Errno::NXIO) => file.metadata().is_ok_and(|found| found.len() >= offset + PIECE),
        Err(_) => false,
    }
}
