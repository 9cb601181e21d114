//! A host's one precoded copy of an object. Its checker and all of its consoles make rows from it.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::thread;

use memmap2::Mmap;
use serde::{Deserialize, Serialize};
use tidecast_report::ObjectBytes;
use tidecast_report::checker::PublishedRows;
use tidecast_store::precoded_offset;
use tidecast_wire::code::{Coding, Generation, Precoder, ROW_BYTES, Row, RowId};
use tidecast_wire::layout::Layout;
use tidecast_wire::processor::vectorised;

use crate::usage::cores;

/// Where the copy is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PrecodedCopy {
    #[serde(with = "crate::as_json")]
    pub layout: Layout,
    pub path: PathBuf,
    /// The share of its generations that are not all zeros.
    pub filled: f64,
}

/// The copy, mapped so that all processes share its pages.
pub(crate) struct PrecodedRows {
    layout: Layout,
    precoder: Precoder,
    file: Mmap,
    filled: f64,
}

impl PrecodedCopy {
    pub fn open(&self) -> io::Result<PrecodedRows> {
        let file = File::open(&self.path)?;
        // SAFETY: the file is in the run's private folder, where no event reaches and nothing shortens
        // it. An edge that shares it writes only the bytes that are there already.
        #[allow(unsafe_code)]
        let file = unsafe { Mmap::map(&file)? };
        Ok(PrecodedRows {
            layout: self.layout,
            precoder: Precoder::new(&self.layout),
            file,
            filled: self.filled,
        })
    }

    /// Fails unless the source rows that the copy makes are the published bytes.
    pub fn check(&self, published: &ObjectBytes) -> io::Result<()> {
        let (rows, coding) = (&self.open()?, Coding::new(&self.layout));
        let check_generation = |generation| {
            let mut row = [0; ROW_BYTES];
            let spans = coding.spans_of(generation).map(|span| coding.span_range(span));
            for (id, offset) in (0..).zip(spans.flat_map(|span| span.step_by(ROW_BYTES))) {
                rows.make(generation, id, &mut row);
                let length = (published.size() - offset).min(ROW_BYTES as u64) as usize;
                if published.differing(offset, &row[..length])? > 0 {
                    return Err(io::Error::other(format!("its row at offset {offset} is wrong")));
                }
            }
            Ok(())
        };
        thread::scope(|scope| {
            let start = |first| {
                let share = (first..coding.generations()).step_by(cores());
                let mut share = share.filter(|&it| ObjectBytes::fills(self.filled, it));
                scope.spawn(move || share.try_for_each(check_generation))
            };
            let threads = Vec::from_iter((0..coding.generations()).take(cores()).map(start));
            threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })
    }
}

impl PublishedRows for PrecodedRows {
    fn make(&self, generation: Generation, id: RowId, row: &mut Row) {
        // Mapping a hole would take memory for it.
        if !ObjectBytes::fills(self.filled, generation) {
            return row.fill(0);
        }
        let start = precoded_offset(&self.layout, generation) as usize;
        let precoded: &[Row] = self.file[start..].as_chunks().0;
        let terms = self.precoder.equations(generation).terms(id);
        // Reading all the terms at once keeps more of memory's bandwidth in use.
        vectorised(
            #[inline(always)]
            || {
                for (at, piece) in row.as_chunks_mut::<256>().0.iter_mut().enumerate() {
                    let mut sum = [0; 256];
                    for &place in &terms {
                        let term: &[u8; 256] = &precoded[usize::from(place)].as_chunks().0[at];
                        for byte in 0..256 {
                            sum[byte] ^= term[byte];
                        }
                    }
                    *piece = sum;
                }
            },
        );
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::os::unix::fs::FileExt;
    use std::path::Path;

    use super::*;

    /// An object of one generation, and its copy in `folder`.
    pub fn import(folder: &Path) -> (ObjectBytes, PrecodedCopy) {
        let bytes = ObjectBytes::seeded(1, "test", 300_000);
        let read = |offset, buffer: &mut [u8]| bytes.fill(offset, buffer);
        let layout = tidecast_store::import(folder, bytes.size(), 14, &read).unwrap();
        (
            bytes,
            PrecodedCopy {
                layout,
                path: tidecast_store::precoded_path(folder, &layout),
                filled: 1.0,
            },
        )
    }

    #[test]
    fn a_copy_with_rot_is_not_the_published_object() {
        let folder = tempfile::tempdir().unwrap();
        let (bytes, copy) = import(folder.path());
        copy.check(&bytes).unwrap();
        let place = Precoder::new(&copy.layout).equations(0).terms(0)[0];
        let offset = precoded_offset(&copy.layout, 0) + u64::from(place) * ROW_BYTES as u64;
        File::options().write(true).open(&copy.path).unwrap().write_all_at(b"rot", offset).unwrap();
        assert!(copy.check(&bytes).is_err());
    }
}
