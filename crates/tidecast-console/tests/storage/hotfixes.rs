//! What a hotfix costs, by unicast, after another hotfix, and for a sink that reads nothing back.

use std::io::Write;
use std::sync::Arc;

use tempfile::TempDir;
use tidecast_console::storage::Settings;
use tidecast_console::{BlockReader, FileSink};

use crate::harness::{Memory, Run, SPAN, SURPLUS, Title, complete, settings};

#[test]
fn unicast_brings_only_what_the_rows_of_the_previous_version_lack() {
    let (old, folder) = (Title::new(40 * SPAN), TempDir::new().unwrap());
    let new = old.changed(&[39]);
    Run::in_folder(&old, folder.path()).receive(0, 580);
    let sink = FileSink::new(folder.path().join("game")).unwrap();
    let run = Run::with(&new, sink, Settings { uses_channels: false, ..settings() }).unwrap();
    assert_eq!(run.storage.inventory().changed, [156, 157, 158, 159]);
    assert!(run.finish().0 <= 60 + 16 + SURPLUS);
}

#[test]
fn of_two_earlier_versions_the_one_with_more_rows_counts() {
    let first = Title::new(40 * SPAN);
    let second = first.changed(&[3]);
    let third = second.changed(&[30]);
    for (rows, worth) in [([400, 60], 400 - 32), ([100, 400], 400 - 16)] {
        let folder = TempDir::new().unwrap();
        Run::in_folder(&first, folder.path()).receive(0, rows[0]);
        Run::in_folder(&second, folder.path()).receive(0, rows[1]);
        Run::in_folder(&third, folder.path()).receive(0, 10);
        let extra = 10 + complete(&third, folder.path()) + worth - third.rows();
        assert!(extra <= SURPLUS, "{rows:?}: {extra} rows too many");
    }
}

#[test]
fn a_sink_that_reads_nothing_back_needs_rows_only_for_what_changed() {
    let old = Title::new(41 * SPAN);
    let (new, mut file) = (old.changed(&[3, 4]), tempfile::tempfile().unwrap());
    file.write_all(&old.bytes).unwrap();
    let old_versions = vec![Arc::new(file) as Arc<dyn BlockReader>];
    let run = Run::with(&new, Memory::default(), Settings { old_versions, ..settings() });
    let (rows, sink) = run.unwrap().complete();
    assert!(rows <= 32 + SURPLUS && sink.bytes == new.bytes, "{rows} rows");
}

#[test]
fn blocks_that_such_a_sink_got_before_any_row_count_too() {
    let title = Title::new(42 * SPAN);
    let mut run = Run::new(&title, Memory::default());
    (0..16).for_each(|_| _ = run.fetch(0));
    assert!(run.complete().0 <= title.rows() + SURPLUS);
}

#[test]
fn a_rollback_costs_no_more_than_a_second_hotfix() {
    let first = Title::new(40 * SPAN);
    let second = first.changed(&[3]);
    for rows in [[400, 0], [400, 60], [100, 400]] {
        let folder = TempDir::new().unwrap();
        Run::in_folder(&first, folder.path()).receive(0, rows[0]);
        Run::in_folder(&second, folder.path()).receive(0, rows[1]);
        let extra = complete(&first, folder.path()) + 400 - 16 - first.rows();
        assert!(extra <= SURPLUS, "{rows:?}: {extra} rows too many");
    }
}

#[test]
fn a_check_of_the_installed_version_keeps_a_partial_download_whose_record_is_lost() {
    let (installed, folder) = (Title::new(8 * SPAN), TempDir::new().unwrap());
    let next = Title::new(9 * SPAN);
    std::fs::write(folder.path().join("game"), &installed.bytes).unwrap();
    Run::in_folder(&next, folder.path()).receive(0, 100);
    std::fs::remove_file(folder.path().join("game.resume")).unwrap();
    assert_eq!(Run::in_folder(&installed, folder.path()).complete().0, 0);
    assert!(complete(&next, folder.path()) <= next.rows() - 100 + SURPLUS);
}

#[test]
fn an_emptied_partial_file_costs_no_rows_whatever_runs_next() {
    let (installed, next) = (Title::new(8 * SPAN), Title::new(9 * SPAN));
    for then in ["a check", "no answer", "a cancel"] {
        let folder = TempDir::new().unwrap();
        std::fs::write(folder.path().join("game"), &installed.bytes).unwrap();
        let mut run = Run::in_folder(&next, folder.path());
        run.receive(0, 100);
        let run = (then == "a cancel").then_some(run);
        std::fs::write(folder.path().join("game.partial"), "").unwrap();
        match then {
            "a check" => assert_eq!(Run::in_folder(&installed, folder.path()).complete().0, 0),
            "no answer" => drop(tidecast_console::FileSink::new(folder.path().join("game"))),
            _ => drop(run),
        }
        assert!(complete(&next, folder.path()) <= next.rows() - 100 + SURPLUS, "{then}");
    }
}

#[test]
fn the_rows_of_the_installed_version_go_though_their_record_is_lost() {
    let (title, folder) = (Title::new(8 * SPAN), TempDir::new().unwrap());
    Run::in_folder(&title, folder.path()).receive(0, 100);
    std::fs::remove_file(folder.path().join("game.resume")).unwrap();
    std::fs::write(folder.path().join("game"), &title.bytes).unwrap();
    assert_eq!(complete(&title, folder.path()), 0);
}
