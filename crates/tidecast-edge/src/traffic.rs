//! Keeps an edge's totals of bytes and downloads through restarts, so that an upgrade does not wipe `status`'s.

use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

use tidecast_wire::ids::EdgeId;

use crate::Stats;

/// Two numbers of bytes, and in JSON the outcomes of downloads and the bytes and times of titles.
const FILE_NAMES: [&str; 3] = ["traffic", "downloads", "crowds"];
/// Has the number of the edge that counted them.
const OWNER: &str = "counted-by";
/// The most that a crash loses of them, if no other edge keeps running.
pub(crate) const SAVE_EVERY: Duration = Duration::from_secs(1);

/// When this machine's clock began, since 1970.
static ORIGIN: LazyLock<Duration> = LazyLock::new(|| {
    UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(tidecast_net::now().0)
});

/// Reads what earlier runs counted. A file that is missing or damaged counts as nothing.
pub(crate) fn load(data_dir: &Path, edge: EdgeId, stats: &Stats) {
    let (path, own) = (data_dir.join(OWNER), edge.to_string());
    let owner = fs::read_to_string(&path).unwrap_or_default();
    // The other edges keep the counts of one that has left, so whoever gets its disk starts afresh.
    let is_anothers = owner.parse().is_ok_and(|owner: u16| owner != edge.0);
    if is_anothers {
        FILE_NAMES.iter().for_each(|name| _ = fs::remove_file(data_dir.join(name)));
    }
    if owner != own {
        fs::write(path, own).ok();
    }
    let [bytes, outcomes, crowds] =
        FILE_NAMES.map(|name| fs::read_to_string(data_dir.join(name)).unwrap_or_default());
    let parse = |(sent, delivered): (&str, &str)| sent.parse().ok().zip(delivered.parse().ok());
    let (sent, delivered) = bytes.trim().split_once(' ').and_then(parse).unwrap_or_default();
    stats.earlier_sent_bytes.add(sent);
    stats.earlier_delivered_bytes.add(delivered);
    stats.restore_outcomes(
        serde_json::from_str(&outcomes).unwrap_or_default(),
        *ORIGIN,
        tidecast_net::now(),
    );
    stats.census.set_earlier(serde_json::from_str(&crowds).unwrap_or_default());
}

pub(crate) async fn keep_saved(data_dir: Arc<Path>, stats: Arc<Stats>) {
    let mut saved = texts(&stats);
    loop {
        tokio::time::sleep(SAVE_EVERY).await;
        for ((name, text), saved) in FILE_NAMES.iter().zip(texts(&stats)).zip(&mut saved) {
            if text != *saved {
                replace(&data_dir.join(name), &text).await;
                *saved = text;
            }
        }
    }
}

pub(crate) async fn save(data_dir: &Path, stats: &Stats) {
    for (name, text) in FILE_NAMES.iter().zip(texts(stats)) {
        replace(&data_dir.join(name), &text).await;
    }
}

/// They are only for show, so nothing is synced, and a disk that fails or hangs is left to other checks.
pub(crate) async fn replace(path: &Path, text: &str) {
    let replace = async {
        tokio::fs::write(path.with_extension("new"), text).await?;
        tokio::fs::rename(path.with_extension("new"), path).await
    };
    let _ = tokio::time::timeout(Duration::from_secs(1), replace).await;
}

fn texts(stats: &Stats) -> [String; 3] {
    let figures = stats.snapshot();
    [
        format!("{} {}\n", figures.total_sent_bytes(), figures.total_delivered_bytes()),
        serde_json::to_string(&stats.save_outcomes(*ORIGIN)).expect("its keys are names"),
        serde_json::to_string(&stats.census.past_of_titles()).expect("its keys are names"),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_come_back_only_to_the_edge_that_made_them() {
        let disk = tempfile::tempdir().unwrap();
        let mut found = Vec::new();
        for edge in [0, 0, 3, 3] {
            let stats = Stats::default();
            load(disk.path(), EdgeId(edge), &stats);
            found.push(stats.snapshot().total_delivered_bytes());
            stats.delivered_bytes.add(7);
            for (name, text) in FILE_NAMES.iter().zip(texts(&stats)) {
                fs::write(disk.path().join(name), text).unwrap();
            }
        }
        assert_eq!(found, [0, 7, 0, 7]);
    }
}
