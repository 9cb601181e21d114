//! Precodes a whole copy, and precodes again any generation that rots.
//!
//! Both are one job. A file with no seal may have anything in it, left by a crash or by an edge that
//! shares the folder, so all its generations count as bad until they are checked or written.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread::available_parallelism;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tidecast_wire::code::{Coding, Generation};
use tidecast_wire::layout::Layout;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::damage::Damage;
use crate::files::stored_bytes;
use crate::object::Holding;
use crate::peers::Backoff;
use crate::precoded_file::{NotPrecoded, PrecodedFile};
use crate::{Error, StoredObject, blocking, lock};

/// The most generations that are precoded at once. Each takes a core and about 52 MiB.
const MOST_AT_ONCE: usize = 8;
/// Generations that are taken on before looking which ones readers want.
const BATCH: usize = 32;
/// How long a disk that would not take the file is left alone.
const RETRY: Duration = Duration::from_secs(5);

/// A copy's precoded rows for one length of run.
#[derive(Debug)]
pub(crate) struct RowSet {
    /// It is [coded](Layout::coded).
    pub layout: Layout,
    pub generations: Generation,
    pub precoding: Mutex<Precoding>,
    /// The generations that are known to be bad, or not yet written.
    pub rot: Damage,
}

impl RowSet {
    pub fn new(layout: Layout, is_sealed: bool) -> Arc<Self> {
        let generations = Coding::new(&layout).generations();
        let rot = Damage::new(generations);
        (0..generations).filter(|_| !is_sealed).for_each(|bad| rot.found_by_scrub(bad));
        let precoding = if is_sealed { Precoding::Sealed } else { Precoding::Unfinished };
        Arc::new(Self { layout, generations, precoding: precoding.into(), rot })
    }

    pub fn is_sealed(&self) -> bool {
        *lock(&self.precoding) == Precoding::Sealed
    }
}

/// How far a set of rows is precoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Precoding {
    /// Its file has no seal yet.
    Unfinished,
    /// Its file is sealed. Generations may have rotted since.
    Sealed,
    /// Its disk would not take the file, for this reason. It is tried again.
    Failed(String),
}

/// How many generations to precode at once. Half the cores are left for consoles and channels.
pub(crate) fn at_once() -> usize {
    available_parallelism().map_or(1, |cores| cores.get().div_ceil(2).min(MOST_AT_ONCE))
}

/// Keeps a copy precoded from when it is whole, for ever. Each generation takes one of `turns`.
pub(crate) async fn keep_precoded(object: &Arc<StoredObject>, turns: &Semaphore) {
    drop(object.holding.subscribe().wait_for(|now| *now == Holding::Whole).await);
    let mut row_sets = object.row_sets.subscribe();
    loop {
        let sets = row_sets.borrow_and_update().clone();
        // What was written before a change is found sound afterwards, and is not made again.
        tokio::select! {
            _ = join_all(sets.iter().map(|rows| keep_set(object, rows, turns))), if !sets.is_empty() => {}
            _ = row_sets.changed() => {}
        }
    }
}

async fn keep_set(object: &Arc<StoredObject>, rows: &Arc<RowSet>, turns: &Semaphore) {
    loop {
        match precode(object, rows, turns).await {
            Ok(()) => rows.rot.to_heal.notified().await,
            Err(cause) => {
                let error =
                    Error::writing(&object.disk.folder.path, stored_bytes(&object.layout()));
                let error = error(cause).to_string();
                tracing::error!(object = %object.layout().object(), error, "can't precode an object");
                // A sealed file still has its other generations.
                if !rows.is_sealed() {
                    *lock(&rows.precoding) = Precoding::Failed(error);
                }
                sleep(RETRY).await;
            }
        }
    }
}

/// Returns once the file is sealed, and no generation is known to be bad.
async fn precode(
    object: &Arc<StoredObject>,
    rows: &Arc<RowSet>,
    turns: &Semaphore,
) -> io::Result<()> {
    let with_file = |call: fn(&PrecodedFile) -> io::Result<bool>| {
        let (copy, rows) = (object.clone(), rows.clone());
        object.disk.turns.blocking(move || call(&*copy.precoded_file(&rows)?))
    };
    let was_sealed = with_file(|file| Ok(file.is_sealed())).await?;
    if !was_sealed {
        let reserved = with_file(|file| file.reserve().map(|()| true)).await;
        (0..rows.generations).for_each(|generation| rows.rot.found_by_scrub(generation));
        // Edges that share the folder start at different places, and so share the work.
        rows.rot.start_from(rand::random_range(0..=rows.generations));
        *lock(&rows.precoding) = Precoding::Unfinished;
        reserved?;
    }
    let mut backoff = Backoff::new();
    while rows.rot.count() > 0 {
        let mend = |generation| async move {
            let (copy, rows, _turn) = (object.clone(), rows.clone(), turns.acquire().await);
            blocking(move || mend(&copy, &rows, generation)).await
        };
        let batch = stream::iter(rows.rot.next(BATCH)).map(mend).buffer_unordered(MOST_AT_ONCE);
        let mut any_mended = false;
        for outcome in batch.collect::<Vec<_>>().await {
            match outcome {
                Ok(()) => any_mended = true,
                // The block is being healed.
                Err(NotPrecoded::Source(_)) => {}
                Err(NotPrecoded::Disk(cause)) => return Err(cause),
            }
        }
        sleep(backoff.after(any_mended)).await;
    }
    if !was_sealed {
        with_file(|file| file.seal().map(|()| true)).await?;
        tracing::info!(object = %object.layout().object(), "precoded an object");
    }
    *lock(&rows.precoding) = Precoding::Sealed;
    Ok(())
}

fn mend(object: &StoredObject, rows: &RowSet, generation: Generation) -> Result<(), NotPrecoded> {
    let file = object.precoded_file(rows).map_err(NotPrecoded::Disk)?;
    if !file.is_sound(generation) {
        file.precode(generation, |block, buffer| object.read_in_bulk(block, buffer))?;
        object.disk.mended_generations.fetch_add(rows.is_sealed().into(), Relaxed);
    }
    rows.rot.mended(generation);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::fs::FileExt;
    use std::path::PathBuf;

    use tempfile::TempDir;
    use tidecast_wire::code::{FIRST_CODED_ROW, Precoded, ROW_BYTES};
    use tokio_util::task::AbortOnDropHandle;

    use tidecast_wire::studio::CopyId;

    use super::*;
    use crate::store::Disk;
    use crate::{Wait, import, precoded_offset, precoded_path, scrub};

    /// An imported object, and its precoded file as it should be.
    struct Stored {
        root: TempDir,
        layout: Layout,
        path: PathBuf,
        bytes: Vec<u8>,
        truth: Vec<u8>,
    }

    impl Stored {
        fn new(length: usize) -> Self {
            let (root, mut bytes) = (tempfile::tempdir().unwrap(), vec![0; length]);
            blake3::Hasher::new().finalize_xof().fill(&mut bytes);
            let read = |offset: u64, out: &mut [u8]| {
                out.copy_from_slice(&bytes[offset as usize..][..out.len()]);
                Ok(())
            };
            let layout = import(root.path(), length as u64, 16, &read).unwrap();
            let path = precoded_path(root.path(), &layout);
            Self { truth: fs::read(&path).unwrap(), root, layout, path, bytes }
        }

        fn open(&self) -> Arc<StoredObject> {
            let disk = Arc::new(Disk::open(self.root.path()).unwrap());
            Arc::new(
                StoredObject::open(disk, &CopyId::common(self.layout.stored()), Some(&self.layout))
                    .unwrap(),
            )
        }

        fn flip(&self, name: &str, offset: u64) {
            let path = self.path.with_file_name(name);
            let (file, mut byte) =
                (File::options().read(true).write(true).open(path).unwrap(), [0]);
            file.read_exact_at(&mut byte, offset).unwrap();
            file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
        }

        fn is_right(&self) -> bool {
            fs::read(&self.path).unwrap() == self.truth
        }
    }

    async fn precode_all(object: &Arc<StoredObject>) {
        for rows in object.row_sets() {
            precode(object, &rows, &Semaphore::new(2)).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_missing_short_or_torn_file_is_made_whole_before_it_is_used() {
        let stored = Stored::new(51_000_000);
        let second = precoded_offset(&stored.layout, 1);
        let mishaps: [&dyn Fn(); 3] = [
            // Earlier releases stored no such file.
            &|| fs::remove_file(&stored.path).unwrap(),
            &|| {
                File::options().write(true).open(&stored.path).unwrap().set_len(second + 9).unwrap()
            },
            // The power failed before the seal was written, and with a row half written.
            &|| [0, second + 70_000].into_iter().for_each(|at| stored.flip("precoded-1", at)),
        ];
        for mishap in mishaps {
            mishap();
            let object = stored.open();
            assert!(object.is_whole() && !object.is_precoded(&stored.layout));
            assert!(object.read_row(&stored.layout, 0, FIRST_CODED_ROW, Wait::ForDisk).is_err());
            precode_all(&object).await;
            assert!(
                object.is_precoded(&stored.layout)
                    && stored.is_right()
                    && stored.open().is_precoded(&stored.layout)
            );
        }
    }

    #[tokio::test]
    async fn titles_of_one_object_in_two_layouts_each_get_only_their_own_rows() {
        let stored = Stored::new(51_000_000);
        let (object, layouts) = (stored.open(), [stored.layout, stored.layout.in_long_runs()]);
        let row = |layout| object.read_row(layout, 1, FIRST_CODED_ROW, Wait::ForDisk).ok();
        let truths = layouts.map(|it| Precoded::of(&it, &stored.bytes).row(1, FIRST_CODED_ROW));
        assert_ne!(truths[0].bytes(), truths[1].bytes());
        assert!(!object.is_precoded(&layouts[1]) && row(&layouts[1]).is_none());

        // Even a sealed file under the other's name gives no row.
        let other = precoded_path(stored.root.path(), &layouts[1]);
        fs::copy(&stored.path, &other).unwrap();
        File::options().write(true).open(&other).unwrap().set_len(60_000_000).unwrap();
        let misled = stored.open();
        assert!(misled.is_precoded(&layouts[1]));
        assert!(misled.read_row(&layouts[1], 1, FIRST_CODED_ROW, Wait::ForDisk).is_err());

        object.precode_for(&layouts[1]);
        precode_all(&object).await;
        assert_eq!(layouts.each_ref().map(row), truths.clone().map(Some));
        assert!(layouts.iter().all(|layout| stored.open().is_precoded(layout)));

        object.delete_row_set(&layouts[1]).unwrap();
        assert_eq!(layouts.each_ref().map(row), [Some(truths[0].clone()), None]);
        assert!(!other.exists() && stored.is_right());
    }

    #[tokio::test]
    async fn rot_in_a_row_or_its_check_gives_no_wrong_row_and_is_mended() {
        let stored = Stored::new(1_000_000);
        let (object, truth) = (stored.open(), Precoded::of(&stored.layout, &stored.bytes));
        let start = precoded_offset(&stored.layout, 0);
        let rows = u64::from(Coding::new(&stored.layout).precoded_rows(0)) * ROW_BYTES as u64;
        let failures = || {
            let read = |id| object.read_row(&stored.layout, 0, id, Wait::ForDisk).ok();
            let rows: Vec<_> = (FIRST_CODED_ROW..FIRST_CODED_ROW + 300).filter_map(read).collect();
            assert!(rows.iter().all(|row| *row == truth.row(0, row.id())));
            300 - rows.len()
        };
        for offset in [start + rows + 9, start + 70_000] {
            stored.flip("precoded-1", offset);
            assert!((1..100).contains(&failures()));
            precode_all(&object).await;
            assert!(failures() == 0 && stored.is_right());
        }
        assert_eq!(object.disk.mended_generations.load(Relaxed), 2);
    }

    #[tokio::test]
    async fn a_scrub_finds_rot_and_a_deleted_file() {
        let stored = Stored::new(1_000_000);
        let object = stored.open();
        let mishaps: [&dyn Fn(); 2] =
            [&|| stored.flip("precoded-1", 500_000), &|| fs::remove_file(&stored.path).unwrap()];
        for mishap in mishaps {
            mishap();
            scrub::check_all(&object, drop).await;
            precode_all(&object).await;
            assert!(stored.is_right());
        }
    }

    #[tokio::test]
    async fn precoding_waits_for_a_rotten_block_to_be_healed() {
        let stored = Stored::new(1_000_000);
        fs::remove_file(&stored.path).unwrap();
        stored.flip("data", 70_000);
        let object = stored.open();
        let task = AbortOnDropHandle::new(tokio::spawn({
            let object = object.clone();
            async move { precode_all(&object).await }
        }));
        object.damage.to_heal.notified().await;
        assert!(object.damage.contains(1) && !object.is_precoded(&stored.layout));
        stored.flip("data", 70_000);
        task.await.unwrap();
        assert!(object.is_precoded(&stored.layout) && stored.is_right());
    }
}
