//! The console library against a running fleet, as an application would use it.

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle, sleep};
use std::time::Duration;
use std::{fs, io};

use tidecast_console::{
    BlockSet, ConsoleProfile, Control, Download, Error, Event, FileSink, Generation, Layout, Line,
    Options, ProvenBlock, ProvenReader, ProvenSpan, ReceivedRow, Scratch, ScratchFile, Sink,
    SinkError, SpanWriter, Summary, SymbolCounts, Wait, open_old_version,
};
use tidecast_fabric::FabricSockets;

use crate::harness::{Workdir, wait_for};

const LENGTH: usize = 30_000_000;
const SLOW_BPS: u64 = 8_000_000;

/// A download on a line of its own, as tests run side by side in one process.
pub fn download_of(work: &Workdir, name: &str) -> Download {
    Download::new(options_of(work, name)).with_sockets(&FabricSockets).on_line(&Line::new())
}

pub fn options_of(work: &Workdir, name: &str) -> Options {
    Options {
        profile: ConsoleProfile::load(work.path("fleet/console.toml")).unwrap(),
        token: work.run("token --fleet fleet den").trim().to_owned(),
        name: name.parse().unwrap(),
        multicast: true,
    }
}

/// Starts a slow download to `copy`, and returns once it has begun.
fn start(work: &Workdir) -> (Control, ProvenReader, JoinHandle<Result<Summary, Error>>) {
    let download = download_of(work, "patch");
    let mut sink = FileSink::new(work.path("copy")).unwrap();
    let (control, reader) = (download.control(), sink.reader());
    control.set_cap(Some(SLOW_BPS));
    let running = thread::spawn(move || download.run(&mut sink, &mut |_| {}));
    wait_for("a packet", || {
        control.progress().multicast_bytes + control.progress().unicast_bytes > 0
    });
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
    control.want([0..1, 20_000_000..20_500_000]);
    wait_for("multicast", || control.progress().multicast_bytes > 0);
    wait_for("the ranges", || reader.proven_until(20_000_000) >= 20_500_000);
    control.pause();
    wait_for_quiet(&control);
    let paused = control.progress();
    assert_eq!(paused.channels, 0);
    assert!(paused.received_bytes < LENGTH as u64 / 2, "{paused:?}");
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
    wait_for("some rows", || control.progress().received_bytes > 2_000_000);
    control.cancel();
    assert!(matches!(running.join().unwrap(), Err(Error::Cancelled)));
    let kept = control.progress().received_bytes;

    let (control, _, running) = start(&work);
    let resumed = control.progress();
    assert!(resumed.received_bytes >= kept, "{resumed:?}");
    assert!(
        resumed.multicast_bytes + resumed.unicast_bytes < resumed.received_bytes,
        "{resumed:?}"
    );
    control.set_cap(None);
    running.join().unwrap().unwrap();
    assert_eq!(work.hash("copy"), object);
}

/// A disk on which each call hangs until the test lets it go on, or drops the gate for good.
struct HangingDisk {
    sink: FileSink,
    gate: Arc<Mutex<Receiver<()>>>,
    may_move: bool,
}

struct HangingScratch(Arc<dyn Scratch>, Arc<Mutex<Receiver<()>>>);

impl Scratch for HangingScratch {
    fn symbols(&self) -> Vec<SymbolCounts> {
        self.0.symbols()
    }

    fn keep(&self, row: &ReceivedRow) -> io::Result<()> {
        let _ = self.1.lock().unwrap().recv();
        self.0.keep(row)
    }

    fn read(&self, generation: Generation, each: &mut dyn FnMut(&ReceivedRow)) -> io::Result<()> {
        self.0.read(generation, each)
    }

    fn discard(&self, generation: Generation) -> io::Result<()> {
        self.0.discard(generation)
    }
}

impl Sink for HangingDisk {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let _ = self.gate.lock().unwrap().recv();
        self.sink.open(layout)
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let _ = self.gate.lock().unwrap().recv();
        self.sink.write(offset, block)
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        self.sink.finish()
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        Ok(self
            .sink
            .scratch(layout)?
            .map(|it| Arc::new(HangingScratch(it, self.gate.clone())) as _))
    }

    fn as_send(&mut self) -> Option<&mut (dyn Sink + Send)> {
        if self.may_move { Some(self) } else { None }
    }
}

#[test]
fn a_disk_that_hangs_pauses_the_download_and_loses_nothing() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 120_000_000);
    let (download, (go_on, gate)) = (download_of(&work, "patch"), mpsc::channel());
    let gate = Arc::new(Mutex::new(gate));
    let mut disk =
        HangingDisk { sink: FileSink::new(work.path("copy")).unwrap(), gate, may_move: false };
    let control = download.control();
    let running = thread::spawn(move || download.run(&mut disk, &mut |_| {}));
    wait_for("the sink to be opened", || control.is_waiting_for_sink());
    go_on.send(()).unwrap();

    // The network goes on while the first write hangs, but only so far.
    wait_for("a backlog", || control.progress().received_bytes > 30 << 20);
    wait_for_quiet(&control);
    let paused = control.progress();
    assert!(control.is_waiting_for_sink());
    assert!(paused.channels == 0 && paused.received_bytes < 80_000_000, "{paused:?}");

    drop(go_on);
    running.join().unwrap().unwrap();
    assert_eq!(work.hash("copy"), object);
}

#[test]
fn an_application_is_told_of_a_write_that_hangs() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", 100_000);
    let (download, (go_on, gate)) = (download_of(&work, "patch"), mpsc::channel());
    let (sink, gate) = (FileSink::new(work.path("copy")).unwrap(), Arc::new(Mutex::new(gate)));
    let mut disk = HangingDisk { sink, gate: gate.clone(), may_move: true };
    let (control, (tell, told)) = (download.control(), mpsc::channel());
    go_on.send(()).unwrap();
    let running = thread::spawn(move || download.run(&mut disk, &mut |it| _ = tell.send(it)));
    wait_for("a write", || control.progress().received_bytes > 0 && gate.try_lock().is_err());
    told.try_iter().for_each(drop);
    for word in ["word of the wait", "word that it goes on"] {
        wait_for(word, || told.try_iter().any(|it| matches!(it, Event::Waiting(Wait::Storage))));
    }
    drop(go_on);
    running.join().unwrap().unwrap();
    assert_eq!(work.hash("copy"), object);
}

/// Its decodes hang until the test drops the gate.
struct HangingDecode(FileSink, Arc<Mutex<Receiver<()>>>);

struct HangingWriter(Arc<dyn SpanWriter>, Arc<Mutex<Receiver<()>>>);

impl SpanWriter for HangingWriter {
    fn write_span(&self, span: &ProvenSpan<'_>) -> io::Result<()> {
        let _ = self.1.lock().unwrap().recv();
        self.0.write_span(span)
    }
}

impl Sink for HangingDecode {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        self.0.open(layout)
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        self.0.write(offset, block)
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        self.0.finish()
    }

    fn span_writer(&self) -> Option<Arc<dyn SpanWriter>> {
        Some(Arc::new(HangingWriter(self.0.span_writer()?, self.1.clone())))
    }
}

#[test]
fn an_application_is_told_of_a_decode_that_holds_its_download_up() {
    let (work, _up) = Workdir::with_fleet();
    let object = work.publish("patch", LENGTH);
    let (download, (go_on, gate)) = (download_of(&work, "patch"), mpsc::channel());
    let mut sink = HangingDecode(FileSink::new(work.path("copy")).unwrap(), Arc::new(gate.into()));
    let (control, (tell, told)) = (download.control(), mpsc::channel());
    let running = thread::spawn(move || download.run(&mut sink, &mut |it| _ = tell.send(it)));
    for word in ["word of the wait", "word that it goes on"] {
        wait_for(word, || {
            let is_decoding = control.is_decoding();
            told.try_iter().any(|it| matches!(it, Event::Waiting(Wait::Storage))) && is_decoding
        });
    }
    drop(go_on);
    running.join().unwrap().unwrap();
    assert_eq!(work.hash("copy"), object);
}

/// A sink with only the calls that every sink must have.
struct Memory(Vec<u8>, Option<BlockSet>);

impl Sink for Memory {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        self.0.resize(layout.length() as usize, 0);
        Ok(self.1.get_or_insert_with(|| BlockSet::empty(layout.blocks())).clone())
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        assert!(self.1.as_mut().unwrap().insert(block.index()), "a block came twice");
        self.0[offset as usize..][..block.data().len()].copy_from_slice(block.data());
        Ok(())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(())
    }
}

#[test]
fn a_sink_with_no_scratch_space_gets_multicast_and_resumes() {
    let (work, _up) = Workdir::with_fleet();
    let (object, mut sink) = (work.publish("own-storage", LENGTH), Memory(Vec::new(), None));
    let first = download_of(&work, "own-storage");
    let control = first.control();
    let cancelled = first.run(&mut sink, &mut |event| {
        if matches!(event, Event::Progress(progress) if progress.received_bytes > 15_000_000) {
            control.cancel();
        }
    });
    assert!(matches!(cancelled, Err(Error::Cancelled)), "{cancelled:?}");
    assert!(control.progress().multicast_bytes > 10_000_000, "{:?}", control.progress());

    let second = download_of(&work, "own-storage").on_one_thread();
    // On an open line, what is still on its way at the end would hide what was saved.
    second.control().set_cap(Some(5 * SLOW_BPS));
    let progress = second.run(&mut sink, &mut drop).unwrap().progress;
    assert!(progress.multicast_bytes + progress.unicast_bytes < 22_000_000, "{progress:?}");
    assert_eq!(blake3::hash(&sink.0).to_string(), object);
}

/// A sink with a scratch file, which lists no block and counts how often it is opened.
struct Unsynced(Memory, PathBuf, u32);

impl Sink for Unsynced {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        self.2 += 1;
        self.0.open(layout).map(|_| BlockSet::empty(layout.blocks()))
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        self.0.write(offset, block)
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(())
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        Ok(Some(Arc::new(ScratchFile::open(&self.1, layout)?)))
    }
}

#[test]
fn a_hotfix_over_rows_opens_a_sink_once_and_fetches_what_changed_first() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("first", LENGTH);
    let mut bytes = fs::read(work.path("first")).unwrap();
    fs::write(work.path("installed"), &bytes[..2_000_000]).unwrap();
    bytes[LENGTH - 9] ^= 1;
    fs::write(work.path("hotfix"), &bytes).unwrap();
    work.run("publish --fleet fleet hotfix --name hotfix");

    let sink = || Unsynced(Memory(Vec::new(), None), work.path("rows"), 0);
    let first = download_of(&work, "first");
    let control = first.control();
    control.set_cap(Some(5 * SLOW_BPS));
    let cancel = &mut |_| {
        let progress = control.progress();
        if progress.received_bytes - progress.proven_bytes > 15_000_000 {
            control.cancel();
        }
    };
    assert!(matches!(first.run(&mut sink(), cancel), Err(Error::Cancelled)));

    let (mut sink, installed) = (sink(), open_old_version(&work.path("installed")).unwrap());
    let options = Options { multicast: false, ..options_of(&work, "hotfix") };
    let hotfix = Download::new(options).with_sockets(&FabricSockets).on_line(&Line::new());
    let progress = hotfix.reusing(installed).run(&mut sink, &mut drop).unwrap().progress;
    assert!(sink.0.0 == bytes && sink.2 == 1, "it was opened {} times", sink.2);
    assert!(progress.unicast_bytes < 17_000_000, "{progress:?}");
}

#[test]
fn the_time_to_renew_a_token_counts_from_when_a_busy_application_hears_of_it() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 1_000_000);
    let options = options_of(&work, "patch");
    let (renewal, (tell, refused)) = (options.token.clone(), mpsc::channel());
    let token = work.run("token --fleet fleet den --valid-for 3s");
    let download = Download::new(Options { token, ..options }).observe(move |event| {
        if let Event::Refused { reason: Some(why), retry_after: Some(wait) } = event
            && why.needs_another_token()
        {
            _ = tell.send(*wait);
        }
    });
    let (control, mut refused) = (download.control(), Some(refused));
    control.set_cap(Some(10_000));
    let mut hear = |event| {
        // A sink that is slow to open holds this thread up in the same way.
        if let Some(refused) = refused.take() {
            sleep(refused.recv().unwrap() + Duration::from_secs(2));
        }
        if matches!(event, Event::TokenExpiring { .. }) {
            control.renew_token(&renewal);
            control.set_cap(None);
        }
    };
    let download = download.with_sockets(&FabricSockets).on_line(&Line::new());
    download.run(&mut FileSink::new(work.path("copy")).unwrap(), &mut hear).unwrap();
}
