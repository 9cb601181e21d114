//! Keeps the set of finished downloads through restarts.
//!
//! The file is a whole set and then what was added to it. Each part has its length and its checksum in front.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidecast_sender::finished::Update;
use tidecast_sender::stats::Stats;
use tokio::fs;
use tokio::io::AsyncWriteExt;
use twox_hash::XxHash3_64;

const FILE_NAME: &str = "finished";
/// The most that a crash loses, if no other edge has it.
const SAVE_EVERY: Duration = Duration::from_millis(100);
/// The most that a power cut of the whole fleet loses.
const SYNC_EVERY: Duration = Duration::from_secs(1);
/// A disk that is full is not given the whole set ten times a second.
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// Takes in the file, up to any part that is damaged.
pub(crate) async fn load(data_dir: &Path, stats: &Stats) {
    let file = fs::read(data_dir.join(FILE_NAME)).await.unwrap_or_default();
    let mut rest = file.as_slice();
    while let Some((update, later)) = read_part(rest) {
        stats.finished().merge(update);
        rest = later;
    }
}

pub(crate) async fn keep_saved(data_dir: PathBuf, stats: Arc<Stats>) {
    let mut unsynced_since = None;
    loop {
        tokio::time::sleep(SAVE_EVERY).await;
        let saved = async {
            if save(&data_dir, &stats).await? {
                unsynced_since.get_or_insert_with(Instant::now);
            }
            match unsynced_since.take_if(|since| since.elapsed() >= SYNC_EVERY) {
                Some(_) => sync(&data_dir).await.inspect_err(|_| stats.finished().forget_saved()),
                None => Ok(()),
            }
        };
        if saved.await.is_err() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

/// Returns whether there was anything to write.
async fn save(data_dir: &Path, stats: &Stats) -> io::Result<bool> {
    let Some(update) = stats.finished().take_unsaved() else { return Ok(false) };
    let written = write_part(&data_dir.join(FILE_NAME), update).await;
    written.map(|()| true).inspect_err(|_| stats.finished().forget_saved())
}

/// Syncs what was appended to the file, and its last renaming.
async fn sync(data_dir: &Path) -> io::Result<()> {
    fs::File::open(data_dir.join(FILE_NAME)).await?.sync_data().await?;
    fs::File::open(data_dir).await?.sync_all().await
}

async fn write_part(path: &Path, update: Update) -> io::Result<()> {
    let is_whole = update.is_whole();
    let body = tokio::task::spawn_blocking(move || update.to_bytes()).await?;
    let head = [body.len() as u64, XxHash3_64::oneshot(&body)].map(u64::to_le_bytes);
    let new = path.with_extension("new");
    let mut file = match is_whole {
        true => fs::File::create(&new).await?,
        false => fs::File::options().append(true).open(path).await?,
    };
    file.write_all(head.as_flattened()).await?;
    file.write_all(&body).await?;
    file.flush().await?;
    if is_whole {
        // Else a power cut could leave the name with no bytes, at every edge at once.
        file.sync_data().await?;
        fs::rename(new, path).await?;
    }
    Ok(())
}

fn read_part(bytes: &[u8]) -> Option<(Update, &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    let is_sound = XxHash3_64::oneshot(body) == u64::from_le_bytes(*checksum);
    Some((Update::from_bytes(body).ok().filter(|_| is_sound)?, rest))
}

#[cfg(test)]
mod tests {
    use tidecast_sender::finished::{FinishedId, Place, Record};

    use super::*;

    fn finish(stats: &Stats, id: u64) {
        let place = Place { title: "patch".parse().unwrap(), links: Vec::new() }.into();
        let (id, bytes) = (FinishedId(id), Default::default());
        let record = Record { id, repeats: 0, second: 0, place, seconds_taken: 1, bytes };
        stats.finished().insert_new(&mut [record]);
    }

    async fn saved(folder: &Path) -> u64 {
        let stats = Stats::default();
        load(folder, &stats).await;
        stats.finished().sums().downloads
    }

    #[tokio::test]
    async fn the_file_keeps_old_and_new_downloads_and_a_torn_end_loses_only_the_last() {
        let (disk, stats) = (tempfile::tempdir().unwrap(), Stats::default());
        for id in 1..=12 {
            stats.finished().advance(Duration::from_secs(9));
            finish(&stats, id);
            save(disk.path(), &stats).await.unwrap();
            assert_eq!(saved(disk.path()).await, id);
        }
        finish(&stats, 13);
        save(disk.path(), &stats).await.unwrap();
        let mut file = fs::read(disk.path().join(FILE_NAME)).await.unwrap();
        file.pop();
        fs::write(disk.path().join(FILE_NAME), file).await.unwrap();
        assert_eq!(saved(disk.path()).await, 12);
    }

    #[tokio::test]
    async fn what_a_failed_write_left_out_is_saved_by_the_next() {
        let (disk, stats) = (tempfile::tempdir().unwrap(), Stats::default());
        save(disk.path(), &stats).await.unwrap();
        finish(&stats, 1);
        assert!(save(&disk.path().join("missing"), &stats).await.is_err());
        save(disk.path(), &stats).await.unwrap();
        assert_eq!(saved(disk.path()).await, 1);
    }
}
