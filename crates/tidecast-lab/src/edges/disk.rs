//! What events do to an edge's disk.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tidecast_report::Seeded;
use tidecast_report::scenario::share_of;

const PIECE: u64 = 64 << 10;

/// Every file below `folder`, in order. A running edge may remove some as they are listed.
fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in if_present(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => files.extend(files_in(&entry.path())?),
            false => files.push(entry.path()),
        }
    }
    files.sort();
    Ok(files)
}

pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Copies the files below `from` that `wanted` accepts, by their paths within it.
pub(crate) fn copy(from: &Path, to: &Path, wanted: impl Fn(&Path) -> bool) -> io::Result<()> {
    for file in files_in(from)? {
        let within = file.strip_prefix(from).map_err(io::Error::other)?;
        if wanted(within) {
            let copy = to.join(within);
            fs::create_dir_all(copy.parent().unwrap_or(to))?;
            fs::copy(&file, copy)?;
        }
    }
    Ok(())
}

/// Flips a bit in `share` of the pieces of the files below `folder`.
pub(crate) fn corrupt(folder: &Path, share: f64, dice: Seeded) -> io::Result<()> {
    let mut files = Vec::new();
    for path in files_in(folder)? {
        files.extend(if_present(File::options().read(true).write(true).open(path))?);
    }
    let mut pieces = Vec::new();
    for file in &files {
        let length = file.metadata()?.len();
        pieces.extend(
            (0..length)
                .step_by(PIECE as usize)
                .map(|start| (file, start, PIECE.min(length - start))),
        );
    }
    dice.shuffle(&mut pieces);
    for &(file, start, length) in &pieces[..share_of(share, pieces.len())] {
        let bit = dice.word(!start) % (8 * length);
        let mut byte = [0];
        file.read_exact_at(&mut byte, start + bit / 8)?;
        file.write_all_at(&[byte[0] ^ 1 << (bit % 8)], start + bit / 8)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corruption_flips_one_bit_in_each_piece_of_its_share() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("data");
        fs::write(&path, vec![0; 20 * PIECE as usize - 5]).unwrap();
        corrupt(folder.path(), 0.25, Seeded::new(1, "test", "")).unwrap();
        let bytes = fs::read(path).unwrap();
        let flipped = |piece: &[u8]| piece.iter().map(|byte| byte.count_ones()).sum();
        let hit: Vec<u32> =
            bytes.chunks(PIECE as usize).map(flipped).filter(|&bits| bits > 0).collect();
        assert_eq!(hit, [1; 5]);
    }
}
