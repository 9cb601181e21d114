//! Hashes many synced files as the disk itself has them, at the disk's own speed.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, FileType, Mode, OFlags, SeekFrom, StatxFlags, openat, seek, statx};
use rustix::io::Errno;

use super::extents;
use super::operations::{Hashed, PAGE, ToHash};
use super::parents::Parents;
use super::queue::{BATCH_BYTES, BATCH_READS, Read, ReadQueue};
use crate::error::{Result, cant};
use crate::manifest::{PIECE, PieceHash, hash_piece};

/// Each step finds this many files' places, or reads one batch.
const PLACES_AT_ONCE: usize = 1024;
/// A disk that gives fewer bytes a second than this, but for a short stall, is read in its own order.
const SLOW_DISK: f64 = 250e6;
const STALL: Duration = Duration::from_millis(100);

/// A file that can't be read in this way, for whatever reason, is left out.
pub struct Reading {
    parents: Parents,
    queue: ReadQueue,
    files: Vec<ToHash>,
    /// The numbers of the files that are not begun, the next one last. Each has its place on the disk, if it was asked.
    waiting: Vec<(u64, usize)>,
    order: Order,
    /// The file whose pieces are being asked for, with the offset of the next.
    current: Option<(Opened, u64)>,
    submitted: VecDeque<Vec<Piece>>,
    /// By their numbers, the files that are open or have reads under way.
    begun: HashMap<usize, Begun>,
    hashed: Hashed,
    hash_of_hole: Option<PieceHash>,
}

#[derive(Clone, Copy)]
enum Order {
    /// As they are listed, since to ask for their places takes time too. The disk has taken so long for so many bytes.
    Listed {
        waited: Duration,
        bytes: usize,
    },
    /// So many of those that wait have their places.
    Placing(usize),
    Placed,
}

struct Opened {
    number: usize,
    file: Rc<File>,
    may_have_holes: bool,
}

struct Begun {
    hashes: Vec<PieceHash>,
    lacking: usize,
}

struct Piece {
    file: usize,
    offset: u64,
    length: usize,
}

impl Iterator for Reading {
    type Item = Result<Hashed>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Order::Placing(placed) = self.order {
            self.find_places(placed);
            return Some(Ok(Hashed::default()));
        }
        self.fill_queue();
        if self.submitted.is_empty() {
            return None;
        }
        let outcome = self.finish_oldest();
        // The disk goes on while the caller is busy.
        self.fill_queue();
        Some(outcome.map(|()| std::mem::take(&mut self.hashed)))
    }
}

impl Reading {
    pub fn new(parents: Parents, queue: ReadQueue, files: Vec<ToHash>) -> Self {
        let (current, submitted, begun, hashed, hash_of_hole) = Default::default();
        let waiting = Vec::from_iter((0..files.len()).rev().map(|number| (0, number)));
        let order = Order::Listed { waited: Duration::ZERO, bytes: 0 };
        Self {
            parents,
            queue,
            files,
            waiting,
            order,
            current,
            submitted,
            begun,
            hashed,
            hash_of_hole,
        }
    }

    /// In any other order than its own, a hard disk would spend a third of its time on seeks.
    fn find_places(&mut self, placed: usize) {
        for (place, number) in self.waiting.iter_mut().skip(placed).take(PLACES_AT_ONCE) {
            let file = open(&mut self.parents, &self.files[*number].path);
            *place = file.map_or(0, |file| extents::first_place(&file));
        }
        self.order = Order::Placing(placed + PLACES_AT_ONCE);
        if placed + PLACES_AT_ONCE >= self.waiting.len() {
            self.waiting.sort_unstable_by(|one, other| other.cmp(one));
            self.order = Order::Placed;
        }
    }

    fn fill_queue(&mut self) {
        while !self.queue.is_full() && (self.current.is_some() || !self.waiting.is_empty()) {
            let (mut batch, mut room) = (Vec::new(), BATCH_BYTES);
            while batch.len() < BATCH_READS
                && let Some((file, piece)) = self.next_piece(room)
            {
                room -= piece.length.next_multiple_of(PAGE);
                batch.push((file, piece));
            }
            let reads =
                batch.iter().map(|(file, it)| Read { file, offset: it.offset, length: it.length });
            self.queue.submit(&Vec::from_iter(reads));
            self.submitted.push_back(batch.into_iter().map(|(_, piece)| piece).collect());
        }
    }

    /// The next that must be read, if it fits in so many bytes.
    fn next_piece(&mut self, room: usize) -> Option<(Rc<File>, Piece)> {
        loop {
            let Some((opened, offset)) = &mut self.current else {
                let (_, number) = self.waiting.pop()?;
                self.begin(number);
                continue;
            };
            let size = self.files[opened.number].size;
            let length = PIECE.min(size - *offset) as usize;
            if length > room {
                return None;
            }
            let (file, piece) =
                (opened.file.clone(), Piece { file: opened.number, offset: *offset, length });
            *offset += length as u64;
            let is_hole =
                opened.may_have_holes && length as u64 == PIECE && is_hole(&file, piece.offset);
            if *offset == size {
                self.current = None;
            }
            if !is_hole {
                return Some((file, piece));
            }
            let hash = *self.hash_of_hole.get_or_insert_with(|| hash_piece(&vec![0; length]));
            self.note(&piece, Some(hash));
        }
    }

    fn begin(&mut self, number: usize) {
        let ToHash { path, size } = &self.files[number];
        let Ok(Some(opened)) = open(&mut self.parents, path).and_then(|it| examine(number, it))
        else {
            return;
        };
        match size.div_ceil(PIECE) as usize {
            0 => self.hashed.files.push((number, Vec::new())),
            lacking => {
                self.begun.insert(number, Begun { hashes: vec![[0; 16]; lacking], lacking });
                self.current = Some((opened, 0));
            }
        }
    }

    fn finish_oldest(&mut self) -> Result<()> {
        let began = Instant::now();
        self.queue.await_oldest().map_err(cant("read back", "."))?;
        let (took, mut hashes) = (began.elapsed(), Vec::new());
        self.queue.take_oldest(|bytes| hashes.push(bytes.map(hash_piece)));
        let pieces = self.submitted.pop_front().expect("the queue had it too");
        if let Order::Listed { waited, bytes } = &mut self.order {
            *waited += took;
            *bytes += pieces.iter().map(|piece| piece.length).sum::<usize>();
            if *waited > STALL + Duration::from_secs_f64(*bytes as f64 / SLOW_DISK) {
                self.order = Order::Placing(0);
            }
        }
        pieces.iter().zip(hashes).for_each(|(piece, hash)| self.note(piece, hash));
        Ok(())
    }

    fn note(&mut self, piece: &Piece, hash: Option<PieceHash>) {
        self.hashed.bytes += piece.length as u64;
        let (Some(begun), Some(hash)) = (self.begun.get_mut(&piece.file), hash) else {
            self.begun.remove(&piece.file);
            return;
        };
        begun.hashes[(piece.offset / PIECE) as usize] = hash;
        begun.lacking -= 1;
        if begun.lacking == 0 {
            self.hashed
                .files
                .extend(self.begun.remove(&piece.file).map(|it| (piece.file, it.hashes)));
        }
    }
}

fn open(parents: &mut Parents, path: &str) -> io::Result<File> {
    let (folder, name) = parents.of(path)?;
    // Without NONBLOCK, a pipe in the file's place would hold this up for ever.
    let flags = OFlags::DIRECT | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(openat(&*folder, name, OFlags::RDONLY | flags, Mode::empty())?.into())
}

/// It is `None` unless the file system says that direct reads of the file reach the disk. Some serve them from the
/// cache, as ext4 does with `data=journal`.
fn examine(number: usize, file: File) -> io::Result<Option<Opened>> {
    let asked = StatxFlags::TYPE | StatxFlags::SIZE | StatxFlags::BLOCKS | StatxFlags::DIOALIGN;
    let found = statx(&file, "", AtFlags::EMPTY_PATH, asked)?;
    let is_direct = StatxFlags::from_bits_retain(found.stx_mask).contains(asked)
        && FileType::from_raw_mode(found.stx_mode.into()).is_file()
        && (1..=PAGE as u32).contains(&found.stx_dio_offset_align);
    let may_have_holes = found.stx_blocks * 512 < found.stx_size;
    Ok(is_direct.then(|| Opened { number, file: file.into(), may_have_holes }))
}

/// Whether the file has the whole piece at this offset, and it was never written.
fn is_hole(file: &File, offset: u64) -> bool {
    match seek(file, SeekFrom::Data(offset)) {
        Ok(data) => data >= offset + PIECE,
        Err(Errno::NXIO) => file.metadata().is_ok_and(|found| found.len() >= offset + PIECE),
        Err(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;
    use std::path::Path;

    use cap_std::fs::Dir;
    use tidecast_testing::{system, with_private_mounts};

    use super::*;

    #[test]
    fn files_of_every_shape_get_their_hashes_in_either_order_and_odd_ones_are_left_out() {
        let home = tempfile::tempdir().unwrap();
        with_private_mounts(|| {
            let home = home.path().display();
            system(&format!("mkfs.ext4 -q -b 4096 {home}/image 64M"));
            system(&format!("mount -o loop {home}/image {home}"));
            hash_every_shape(Path::new(&home.to_string()));
        });
    }

    fn hash_every_shape(home: &Path) {
        let long = [9 * PIECE + 1, 4 * PIECE, 3 * PIECE + 4096];
        let sizes = Vec::from_iter(long.into_iter().chain((0..1100).map(|number| number * 7)));
        for (number, size) in sizes.iter().enumerate() {
            let file = File::create(home.join(number.to_string())).unwrap();
            // The long ones have holes at their starts, and in their middles.
            for offset in [size / 3, size.saturating_sub(1)].into_iter().filter(|it| it < size) {
                file.write_all_at(&[number as u8 | 1], offset).unwrap();
            }
        }
        std::os::unix::fs::symlink("9", home.join("link")).unwrap();
        fs::write(home.join("short"), "bytes").unwrap();
        let odd = ["link", "short", "absent"].map(|name| (name.to_owned(), 42));
        let listed =
            Vec::from_iter((0..).map(|it: u32| it.to_string()).zip(sizes.clone()).chain(odd));
        let expected = Vec::from_iter((0..sizes.len()).map(|number| {
            let bytes = fs::read(home.join(number.to_string())).unwrap();
            (number, Vec::from_iter(bytes.chunks(PIECE as usize).map(hash_piece)))
        }));
        for order in [Order::Placed, Order::Placing(0)] {
            let top = Dir::open_ambient_dir(home, cap_std::ambient_authority()).unwrap();
            let files = listed.iter().cloned().map(|(path, size)| ToHash { path, size }).collect();
            let reading =
                Reading::new(Parents::beneath(top.into()), ReadQueue::new().unwrap(), files);
            let mut found =
                Vec::from_iter(Reading { order, ..reading }.flat_map(|it| it.unwrap().files));
            found.sort();
            assert!(found == expected);
        }
    }
}
