//! Wanted ranges, pinned hashes and titles that share a line, against a running fleet.

use std::fs;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use tidecast_console::{
    Control, Download, Error, Event, FileSink, Line, ObjectId, ProvenReader, Refusal, Summary, Wait,
};

use crate::harness::{Workdir, wait_for};
use crate::library::download_of;

const CAP_BPS: u64 = 8_000_000;

struct Running {
    control: Control,
    reader: ProvenReader,
    /// With whether it was told that it waits for its turn.
    thread: JoinHandle<(Result<Summary, Error>, bool)>,
}

fn start(work: &Workdir, download: Download, name: &str) -> Running {
    let mut sink = FileSink::new(work.path(&format!("{name}.copy"))).unwrap();
    let (control, reader, mut was_told) = (download.control(), sink.reader(), false);
    let thread = thread::spawn(move || {
        let mut note = |event| was_told |= matches!(event, Event::Waiting(Wait::Turn));
        (download.run(&mut sink, &mut note), was_told)
    });
    Running { control, reader, thread }
}

fn capped_line() -> Line {
    let line = Line::new();
    line.set_cap(Some(CAP_BPS));
    line
}

#[test]
fn a_title_with_another_hash_is_refused_before_any_byte() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("patch", 3_000_000);
    let layout = download_of(&work, "patch").look_up(&mut drop).unwrap();
    assert_eq!((layout.object().to_string(), layout.length()), (hash.clone(), 3_000_000));

    let wrong = ObjectId([7; 32]);
    let refused = start(&work, download_of(&work, "patch").expect_hash(wrong), "patch");
    let Err(Error::UnexpectedHash { expected, offered }) = refused.thread.join().unwrap().0 else {
        panic!("the hash was not checked");
    };
    assert_eq!((expected, offered, refused.reader.layout()), (wrong, layout.object(), None));

    let pinned = start(&work, download_of(&work, "patch").expect_hash(layout.object()), "patch");
    pinned.thread.join().unwrap().0.unwrap();
    assert_eq!(work.hash("patch.copy"), hash);
}

#[test]
fn wanted_ranges_come_first_while_channels_go_on() {
    let (work, _up) = Workdir::with_fleet();
    let (hash, line) = (work.publish("patch", 60_000_000), capped_line());
    line.set_cap(Some(3 * CAP_BPS));
    let patch = start(&work, download_of(&work, "patch").on_line(&line), "patch");
    wait_for("multicast", || patch.control.progress().multicast_bytes > 0);
    let ranges = [59_500_000..u64::MAX, 100..200, 30_000_000..30_500_000, 15_000_000..15_500_000];
    patch.control.want(ranges.clone());
    let is_proven = |range: &std::ops::Range<u64>| {
        patch.reader.proven_until(range.start) >= range.end.min(60_000_000)
    };
    wait_for("the ranges", || ranges.iter().all(is_proven));
    assert!(patch.reader.proven_bytes() < 30_000_000, "{:?}", patch.control.progress());

    line.set_cap(None);
    let progress = patch.thread.join().unwrap().0.unwrap().progress;
    assert!(progress.multicast_bytes > 45_000_000, "{progress:?}");
    assert_eq!(work.hash("patch.copy"), hash);
}

#[test]
fn the_hash_list_comes_no_faster_than_the_cap() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 40_000_000);
    // An old version is searched before anything else comes, which takes the whole list.
    work.write("patch.copy", 1_000_000);
    let (line, began) = (Line::new(), Instant::now());
    line.set_cap(Some(8000));
    let patch = start(&work, download_of(&work, "patch").on_line(&line), "patch");
    // The list has 4,896 bytes, and an edge sends 2,560 at a time.
    wait_for("the hash list", || patch.control.progress().hash_bytes > 2560);
    assert!(began.elapsed().as_secs_f64() > 2.5);
    patch.control.cancel();
    assert!(matches!(patch.thread.join().unwrap().0, Err(Error::Cancelled)));
}

#[test]
fn titles_take_turns_under_one_cap() {
    let (work, _up) = Workdir::with_fleet();
    let hashes = [work.publish("first", 40_000_000), work.publish("second", 39_000_000)];
    let tiny_hash = work.publish("tiny", 300_000);
    let (line, began) = (capped_line(), Instant::now());
    let start = |name| start(&work, download_of(&work, name).on_line(&line), name);
    let first = start("first");
    wait_for("a block", || first.control.progress().received_bytes > 0);
    let second = start("second");
    wait_for("the second to wait", || second.control.is_waiting_for_turn());
    assert_eq!(second.control.progress().total_bytes, 39_000_000);

    // Neither a tiny title nor a wanted range waits for a turn, even once its title has hung up.
    start("tiny").thread.join().unwrap().0.unwrap();
    assert_eq!(work.hash("tiny.copy"), tiny_hash);
    wait_for("3 s of the cap", || first.control.progress().received_bytes > 3_000_000);
    assert_eq!(second.control.progress().received_bytes, 0);
    second.control.want(Some(1_000_000..1_400_000));
    wait_for("the range", || second.reader.proven_until(1_000_000) >= 1_400_000);
    let mut bytes = vec![0; 400_000];
    second.reader.read_at(1_000_000, &mut bytes).unwrap();
    assert!(bytes == fs::read(work.path("second")).unwrap()[1_000_000..1_400_000]);
    assert!(second.control.is_waiting_for_turn() && !first.control.is_waiting_for_turn());
    assert_eq!(second.control.progress().multicast_bytes, 0);

    second.control.set_priority(1);
    wait_for("the line to change hands", || second.control.progress().received_bytes > 2_000_000);
    assert!(first.control.is_waiting_for_turn() && first.control.progress().channels == 0);
    second.control.pause();
    wait_for("a paused title to give way", || !first.control.is_waiting_for_turn());
    second.control.resume();
    let proven = first.control.progress().received_bytes + second.control.progress().received_bytes;
    assert!(8.0 * (proven as f64) < CAP_BPS as f64 * began.elapsed().as_secs_f64());

    line.set_cap(None);
    for ((running, name), hash) in [(first, "first"), (second, "second")].into_iter().zip(hashes) {
        let (outcome, was_told) = running.thread.join().unwrap();
        assert!(outcome.is_ok() && was_told, "{outcome:?}");
        assert_eq!(work.hash(&format!("{name}.copy")), hash);
    }
}

#[test]
fn a_download_keeps_saying_that_it_waits_for_its_turn_or_its_cap() {
    let (work, _up) = Workdir::with_fleet();
    let line = Line::new();
    let running = [("first", Wait::Cap), ("second", Wait::Turn)].map(|(name, cause)| {
        work.publish(name, 3_000_000);
        let (tell, told) = mpsc::channel();
        let download = download_of(&work, name).on_line(&line).observe(move |event| {
            _ = tell.send(matches!(event, Event::Waiting(why) if *why == cause))
        });
        download.control().set_cap(Some(500));
        let (running, mut times) = (start(&work, download, name), 0);
        wait_for("it to say so three times", || {
            times += told.try_iter().filter(|is_cause| *is_cause).count();
            times >= 3
        });
        running
    });
    // Their own caps are none of this one's.
    let hash = work.publish("tiny", 2_000_000);
    let tiny = start(&work, download_of(&work, "tiny").on_line(&line), "tiny");
    wait_for("the tiny title", || tiny.thread.is_finished());
    assert_eq!(work.hash("tiny.copy"), hash);
    for Running { control, thread, .. } in running {
        control.cancel();
        assert!(matches!(thread.join().unwrap().0, Err(Error::Cancelled)));
    }
}

#[test]
fn more_titles_than_an_edge_allows_connections_all_complete() {
    let (work, _up) = Workdir::with_fleet();
    let (names, line) = ((0..12).map(|index| format!("title-{index}")), Line::new());
    let titles: Vec<_> = names.map(|name| (work.publish(&name, 2_200_000), name)).collect();
    let start = |(_, name): &(_, String)| {
        let mut sink = FileSink::new(work.path(&format!("{name}.copy"))).unwrap();
        let download = download_of(&work, name).on_line(&line);
        thread::spawn(move || {
            let mut events = Vec::new();
            download.run(&mut sink, &mut |event| events.push(event)).unwrap();
            events
        })
    };
    let running: Vec<_> = titles.iter().map(start).collect();
    wait_for("every title", || running.iter().all(JoinHandle::is_finished));
    for event in running.into_iter().flat_map(|title| title.join().unwrap()) {
        assert!(!matches!(event, Event::Refused { reason: Some(Refusal::Superseded), .. }));
    }
    for (hash, name) in &titles {
        assert_eq!(work.hash(&format!("{name}.copy")), *hash);
    }
}
