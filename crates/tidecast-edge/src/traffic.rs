//! Keeps an edge's totals of bytes and downloads through restarts, so that an upgrade does not wipe `status`'s.

use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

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
            save_if_changed(&data_dir.join(name), text, saved).await;
        }
    }
}

pub(crate) async fn save(data_dir: &Path, stats: &Stats) {
    for (name, text) in FILE_NAMES.iter().zip(texts(stats)) {
        let path = data_dir.join(name);
        // A disk that hangs must not keep the edge from stopping.
        let _ = tokio::time::timeout(Duration::from_secs(1), replace(&path, &text)).await;
    }
}

/// `saved` is what the file holds, so the next call makes up for a write that fails.
pub(crate) async fn save_if_changed(path: &Path, text: String, saved: &mut String) {
    if text != *saved && replace(path, &text).await.is_ok() {
        *saved = text;
    }
}

/// A disk that fails or hangs is left to other checks.
async fn replace(path: &Path, text: &str) -> io::Result<()> {
    let new = path.with_extension("new");
    tokio::fs::write(&new, text).await?;
    // Else a power cut could leave the name with no bytes, at every edge at once.
    tokio::fs::File::open(&new).await?.sync_data().await?;
    tokio::fs::rename(new, path).await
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

    #[tokio::test]
    async fn counts_that_could_not_be_saved_are_saved_later_though_they_have_not_changed() {
        let disk = tempfile::tempdir().unwrap();
        let (folder, mut saved) = (disk.path().join("data"), String::new());
        let path = folder.join("traffic");
        save_if_changed(&path, "1 1".into(), &mut saved).await;
        fs::create_dir(folder).unwrap();
        save_if_changed(&path, "1 1".into(), &mut saved).await;
        assert_eq!(fs::read_to_string(path).unwrap(), "1 1");
    }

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
