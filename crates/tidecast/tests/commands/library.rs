//! The console library against a running fleet, as an application would use it.

use std::fs;
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, JoinHandle, sleep};
use std::time::Duration;

use tidecast_console::{
    BlockSet, ConsoleProfile, Control, Download, Error, FileSink, Layout, Line, Options,
    ProvenBlock, ProvenReader, Sink, SinkError, Summary,
};
use tidecast_fabric::FabricSockets;

use crate::harness::{Workdir, wait_for};

const LENGTH: usize = 30_000_000;
const SLOW_BPS: u64 = 8_000_000;

/// A download on a line of its own, as tests run side by side in one process.
pub fn download_of(work: &Workdir, name: &str) -> Download {
    Download::new(Options {
        profile: ConsoleProfile::load(work.path("fleet/console.toml")).unwrap(),
        token: work.run("token --fleet fleet den").trim().to_owned(),
        name: name.parse().unwrap(),
        multicast: true,
    })
    .with_sockets(&FabricSockets)
    .on_line(&Line::new())
}

/// Starts a slow download to `copy`, and returns once it has proven a block.
fn start(work: &Workdir) -> (Control, ProvenReader, JoinHandle<Result<Summary, Error>>) {
    let download = download_of(work, "patch");
    let mut sink = FileSink::new(work.path("copy")).unwrap();
    let (control, reader) = (download.control(), sink.reader());
    let before = reader.proven_bytes();
    control.set_cap(Some(SLOW_BPS));
    let running = thread::spawn(move || download.run(&mut sink, &mut |_| {}));
    wait_for("a block", || control.progress().proven_bytes > before);
    (control, reader, running)
}

fn wait_for_quiet(control: &Control) {
    wait_for("the line to go quiet", || {
        let before = control.progress();
        sleep(Duration::from_secs(2));
        control.progress() == before
    });
}

#[test]
fn a_paused_download_takes_nothing_and_can_be_read() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", LENGTH);
    let (control, reader, running) = start(&work);
    wait_for("multicast", || control.progress().multicast_bytes > 0);
    control.pause();
    wait_for_quiet(&control);
    let paused = control.progress();
    assert_eq!(paused.channels, 0);
    assert!(paused.proven_bytes < LENGTH as u64 / 2, "{paused:?}");
    assert_eq!(reader.proven_bytes(), paused.proven_bytes);

    let published = fs::read(work.path("patch")).unwrap();
    let mut buffer = vec![0; LENGTH];
    for range in reader.proven_ranges() {
        let length = reader.read_at(range.start, &mut buffer).unwrap();
        assert!(buffer[..length] == published[range.start as usize..range.end as usize]);
    }

    control.set_cap(None);
    control.resume();
    assert_eq!(running.join().unwrap().unwrap().layout.object().to_string(), object);
    assert_eq!(work.hash("copy"), object);
}

#[test]
fn a_cancelled_download_keeps_its_progress() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", LENGTH);
    let (control, _, running) = start(&work);
    wait_for("a few blocks", || control.progress().proven_bytes > 2_000_000);
    control.cancel();
    assert!(matches!(running.join().unwrap(), Err(Error::Cancelled)));
    let kept = control.progress().proven_bytes;

    let (control, _, running) = start(&work);
    let resumed = control.progress();
    assert!(resumed.proven_bytes > kept, "{resumed:?}");
    assert!(resumed.multicast_bytes + resumed.unicast_bytes < resumed.proven_bytes, "{resumed:?}");
    control.set_cap(None);
    running.join().unwrap().unwrap();
    assert_eq!(work.hash("copy"), object);
}

/// A disk on which each call hangs until the test lets it go on, or drops the gate for good.
struct HangingDisk {
    sink: FileSink,
    gate: Receiver<()>,
}

impl Sink for HangingDisk {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let _ = self.gate.recv();
        self.sink.open(layout)
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let _ = self.gate.recv();
        self.sink.write(offset, block)
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        self.sink.finish()
    }
}

#[test]
fn a_disk_that_hangs_pauses_the_download_and_loses_nothing() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 120_000_000);
    let (download, (go_on, gate)) = (download_of(&work, "patch"), mpsc::channel());
    let mut disk = HangingDisk { sink: FileSink::new(work.path("copy")).unwrap(), gate };
    let control = download.control();
    let running = thread::spawn(move || download.run(&mut disk, &mut |_| {}));
    wait_for("the sink to be opened", || control.is_waiting_for_sink());
    go_on.send(()).unwrap();

    // The network goes on while the first write hangs, but only so far.
    wait_for("a backlog", || control.progress().proven_bytes > 32 << 20);
    wait_for_quiet(&control);
    let paused = control.progress();
    assert!(control.is_waiting_for_sink());
    assert!(paused.channels == 0 && paused.proven_bytes < 80_000_000, "{paused:?}");

    drop(go_on);
    running.join().unwrap().unwrap();
    assert_eq!(work.hash("copy"), object);
}
