//! Keeps an edge's totals of bytes through restarts, so that an upgrade does not wipe `status`'s.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crate::Stats;

const FILE_NAME: &str = "traffic";
/// The most that a crash loses of them.
const SAVE_EVERY: Duration = Duration::from_secs(10);

/// Reads what earlier runs sent and delivered. A file that is missing or damaged counts as nothing.
pub(crate) fn load(data_dir: &Path, stats: &Stats) {
    let text = fs::read_to_string(data_dir.join(FILE_NAME)).unwrap_or_default();
    let parse = |(sent, delivered): (&str, &str)| sent.parse().ok().zip(delivered.parse().ok());
    let (sent, delivered) = text.trim().split_once(' ').and_then(parse).unwrap_or_default();
    stats.earlier_sent_bytes.add(sent);
    stats.earlier_delivered_bytes.add(delivered);
}

pub(crate) async fn keep_saved(data_dir: Arc<Path>, stats: Arc<Stats>) {
    let mut saved = totals(&stats);
    loop {
        tokio::time::sleep(SAVE_EVERY).await;
        if std::mem::replace(&mut saved, totals(&stats)) != saved {
            save(&data_dir, &stats).await;
        }
    }
}

/// They are only for show, so nothing is synced, and a disk that fails or hangs is left to other checks.
pub(crate) async fn save(data_dir: &Path, stats: &Stats) {
    let ((sent, delivered), path) = (totals(stats), data_dir.join(FILE_NAME));
    let replace = async {
        tokio::fs::write(path.with_extension("new"), format!("{sent} {delivered}\n")).await?;
        tokio::fs::rename(path.with_extension("new"), &path).await
    };
    let _ = tokio::time::timeout(Duration::from_secs(1), replace).await;
}

fn totals(stats: &Stats) -> (u64, u64) {
    let stats = stats.snapshot();
    (stats.total_sent_bytes(), stats.total_delivered_bytes())
}
