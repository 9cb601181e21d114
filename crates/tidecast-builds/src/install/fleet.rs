//! Gets a build's titles from a fleet or a mirror. Each download runs on a thread of its own, while the caller's
//! thread works on the disk and passes events on.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};
use std::{panic, slice};

use tidecast_console::{
    self as console, Control, Download, Event, FileSink, Goal, Line, Name, NamedBy, Order,
    ProvenReader, Refusal, Sink, Sockets, Wait, no_thread,
};
use tidecast_threads::{Stack, Task};
use tidecast_wire::product::{Lineage, Product};

use super::control::InstallControl;
use super::ranges::RangeSink;
use super::unpacking::UnpackingSink;
use super::watch::{Need, Watch};
use crate::disk::Folder;
use crate::error::{Error, Result, cant, require};
use crate::index::{Index, Part};
use crate::update::{Labour, Replaced, Source, Stage, Unpacker, WORTH_A_CHANNEL, is_withheld};

/// How often a wait for bytes looks whether they have come.
const POLL: Duration = Duration::from_millis(20);
/// How often the application hears from an install that is busy on the disk.
const REMINDER: Duration = Duration::from_secs(2);
/// An edge may learn of a patch a moment after another has given its index.
const UNKNOWN_GRACE: Duration = Duration::from_secs(2);
/// In units of that. The application must hear from a download every 10 s.
const LONGEST_REST: u32 = 4;

pub struct Fleet<'a> {
    pub order: Order,
    pub sockets: &'static dyn Sockets,
    pub line: Line,
    pub control: InstallControl,
    pub events: &'a mut dyn FnMut(Event),
    pub folder: PathBuf,
    pub outwaits_expiry: bool,
    /// When the application last heard that the disk holds the install up, or a download last ran.
    pub last_heard: Instant,
    /// The full title of the build that is wanted. The update can do without any other part.
    pub full: Option<Part>,
    /// Whether that build is wanted only as what a branch names.
    pub follows_branch: bool,
    /// It has one once it has an index.
    pub goal: Option<Goal>,
    /// Whether an outage has kept it from asking the fleet what the folder's build is to that one.
    pub lacks_lineage: bool,
    pub arriving: Option<Arriving>,
    /// It has one while a launcher has chosen a provider.
    pub watch: Option<Watch>,
}

/// An index, and what is known of it besides.
pub struct Found {
    pub index: Index,
    /// Any product that the fleet has given its build.
    pub given_product: Option<Product>,
    /// Its bytes, if they came from the mirror.
    pub from_mirror: Option<Arc<[u8]>>,
}

pub struct Arriving {
    transfer: Transfer<()>,
    /// These have nothing if the title is not stored.
    reader: ProvenReader,
    path: String,
    /// If it is unpacked, with the room that its pieces had yet to take when that was last counted.
    unpacker: Option<(Arc<Unpacker>, u64)>,
}

/// A download on its thread. It is cancelled when this is dropped.
struct Transfer<S> {
    download: Control,
    install: InstallControl,
    events: Receiver<Event>,
    /// `None` once it has ended.
    thread: Option<Task<Outcome<S>>>,
    need: Need,
    follows_branch: bool,
    /// Since when the fleet has said that it has no such title.
    unknown_since: Option<Instant>,
    lineage: Option<Lineage>,
}

/// What a transfer's thread does with its download.
trait Job<S>: FnOnce(Download, &mut dyn FnMut(Event)) -> Outcome<S> + Send + 'static {}
impl<S, F: FnOnce(Download, &mut dyn FnMut(Event)) -> Outcome<S> + Send + 'static> Job<S> for F {}
type Outcome<S> = std::result::Result<S, console::Error>;

impl Fleet<'_> {
    /// The wanted build's index.
    pub fn fetch_index(&mut self) -> Result<Found> {
        self.watch.iter().for_each(Watch::forget_build);
        (self.goal, self.lacks_lineage) = (None, false);
        let name = self.order.name.clone();
        let found = self.index_of(&name, Need::Essential)?;
        let build = found.index.full.owner.clone();
        self.watch.iter().for_each(|watch| watch.note_build(build.clone()));
        let by_branch = found.from_mirror.clone().filter(|_| name.whole() != build.as_str());
        let named_by = by_branch.map(|index| NamedBy { branch: name, index });
        self.goal = Some(Goal { build, named_by });
        Ok(found)
    }

    fn index_of(&mut self, name: &Name, need: Need) -> Result<Found> {
        loop {
            let download = self.download(name.clone());
            // One byte more shows that a title is too long to be an index.
            let sink = RangeSink::new(slice::from_ref(&(0..Index::MAX_BYTES + 1)));
            let mut transfer = self.spawn(download, need, filling(sink))?;
            match self.collect(&mut transfer) {
                Err(error) if has_moved(&error) => {}
                title => {
                    let bytes = &title?.bytes[0];
                    let is_mirrors = transfer.download.progress().mirror_bytes > 0;
                    return Ok(Found {
                        index: Index::decode(bytes)?,
                        given_product: transfer.lineage.take().and_then(|it| it.product),
                        from_mirror: is_mirrors.then(|| bytes[..].into()),
                    });
                }
            }
        }
    }

    /// Ends its download, and forgets which build its last supplier named.
    pub fn end_leg(&mut self) {
        (self.arriving, self.full, self.goal, self.follows_branch) = (None, None, None, false);
    }

    /// Does nothing for a while that grows with the `repeats` so far, unless the install is cancelled.
    pub fn rest(&mut self, repeats: u32) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < UNKNOWN_GRACE * repeats.min(LONGEST_REST) {
            self.report(Stage::Downloading, 0, 0)?;
            thread::sleep(POLL);
        }
        Ok(())
    }

    fn download(&self, name: Name) -> Download {
        self.download_of(Order { name, multicast: false, ..self.order.clone() })
    }

    fn download_part(&self, part: &Part, multicast: bool) -> Download {
        let full = self.full.as_ref().filter(|full| full.owner == part.owner && *full != part);
        let (object, length, full) = (part.object, part.length, full.map(|full| full.object));
        let (name, part) = (part.name(), Some(console::KnownPart { object, length, full }));
        self.download_of(Order { name, multicast, part, ..self.order.clone() })
    }

    fn download_of(&self, order: Order) -> Download {
        let download = Download::of(order).with_sockets(self.sockets).on_line(&self.line);
        let download = download.towards(self.goal.clone());
        if self.outwaits_expiry { download.outwaiting_expiry() } else { download }
    }

    fn spawn_part<S: Send + 'static>(
        &self,
        part: &Part,
        multicast: bool,
        job: impl Job<S>,
    ) -> Result<Transfer<S>> {
        let download = self.download_part(part, multicast).expect_hash(part.object);
        let need = match &self.full {
            Some(full) if full.owner != part.owner => Need::Foreign,
            Some(full) if full.object != part.object => Need::Own,
            _ => Need::Essential,
        };
        self.spawn(download, need, job)
    }

    fn spawn<S: Send + 'static>(
        &self,
        download: Download,
        need: Need,
        job: impl Job<S>,
    ) -> Result<Transfer<S>> {
        let download = self.watch.iter().fold(download, |download, it| it.attach(download, need));
        let download = self.control.steer(download, need != Need::Foreign);
        let ((tell, events), control) = (mpsc::channel(), download.control());
        let run = move || job(download, &mut |event| _ = tell.send(event));
        let thread = tidecast_threads::spawn("download", Stack::Usual, run);
        let thread = Some(thread.map_err(|cause| console::Error::from(no_thread(cause)))?);
        let (install, follows_branch) = (self.control.clone(), self.follows_branch);
        Ok(Transfer {
            download: control,
            install,
            events,
            thread,
            need,
            follows_branch,
            unknown_since: None,
            lineage: None,
        })
    }

    fn collect<S>(&mut self, transfer: &mut Transfer<S>) -> Result<S> {
        loop {
            self.report(Stage::Downloading, 0, 0)?;
            if let Some(sink) = transfer.poll(POLL, self.events)? {
                return Ok(sink);
            }
        }
    }

    /// Waits until the download has ended, or `is_enough` says so of what has come.
    fn wait(&mut self, is_enough: impl Fn(&ProvenReader) -> bool) -> Result<&Arriving> {
        let arriving = self.arriving.as_mut().expect("a download was started");
        while arriving.transfer.thread.is_some() && !is_enough(&arriving.reader) {
            self.control.report(Stage::Downloading, 0, 0);
            arriving.poll(POLL, self.events)?;
        }
        Ok(arriving)
    }
}

impl Source for Fleet<'_> {
    fn start(&mut self, part: &Part, path: &str) -> Result<()> {
        self.stop();
        let sink =
            FileSink::in_own_folder(self.folder.join(path)).map_err(cant("download to", path))?;
        let control = self.control.clone();
        let sink = sink.pausing_in(move || control.wait_while_held());
        let multicast = self.order.multicast && part.length >= WORTH_A_CHANNEL;
        let (reader, transfer) = (sink.reader(), self.spawn_part(part, multicast, closing(sink))?);
        self.arriving = Some(Arriving { transfer, reader, path: path.into(), unpacker: None });
        self.control.note_start(part.length);
        Ok(())
    }

    fn unpack(&mut self, unpacker: Arc<Unpacker>) -> Result<()> {
        self.stop();
        let multicast = self.order.multicast && unpacker.part().length >= WORTH_A_CHANNEL;
        let sink = UnpackingSink::new(
            unpacker.clone(),
            Folder::open(&self.folder)?,
            multicast,
            self.control.clone(),
        )?;
        let transfer = self.spawn_part(unpacker.part(), multicast, closing(sink))?;
        let (reader, path) = Default::default();
        let room = unpacker.room_needed();
        self.control.note_start(unpacker.part().length);
        self.control.expect(Labour::Staging, room);
        self.arriving = Some(Arriving { transfer, reader, path, unpacker: Some((unpacker, room)) });
        Ok(())
    }

    fn read(&mut self, range: Range<u64>) -> Result<Vec<u8>> {
        let arriving = self.wait(|reader| reader.proven_until(range.start) >= range.end)?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let read = arriving.reader.read_at(range.start, &mut bytes);
        check_length(read.map_err(cant("read", &arriving.path))?, &range).map(|()| bytes)
    }

    fn finish(&mut self) -> Result<()> {
        self.wait(|_| false).map(drop)
    }

    fn stop(&mut self) {
        self.arriving = None;
    }

    fn fetch(&mut self, part: &Part, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>> {
        let (is_whole, fill) =
            (ranges.first() == Some(&(0..part.length)), filling(RangeSink::new(ranges)));
        let job = move |download: Download, events: &mut dyn FnMut(Event)| {
            fill(if is_whole { download } else { download.uncounted() }, events)
        };
        let mut transfer = self.spawn_part(part, false, job)?;
        let all = self.collect(&mut transfer)?.bytes;
        all.iter().zip(ranges).try_for_each(|(bytes, range)| check_length(bytes.len(), range))?;
        Ok(all)
    }

    fn look_up(&mut self, name: &Name) -> Result<Index> {
        let found = self.index_of(name, Need::Foreign);
        if let Err(Error::Download(console::Error::Refused(Refusal::Withdrawn))) = found {
            self.watch.iter().for_each(|watch| watch.note_withdrawal(name));
        }
        Ok(found?.index)
    }

    fn lineage(&mut self, installed: &Name) -> Result<Option<Lineage>> {
        let download = self.download(self.order.name.clone());
        let download = download.having_installed(installed.clone());
        let mut transfer = self.spawn(download, Need::Essential, Download::look_up)?;
        self.collect(&mut transfer)?;
        self.lacks_lineage |= self.watch.as_ref().is_some_and(Watch::is_on_mirror);
        Ok(transfer.lineage.take())
    }

    fn has_title(&mut self, part: &Part) -> Result<bool> {
        let download = self.download_part(part, false);
        let mut transfer = self.spawn(download, Need::Foreign, Download::look_up)?;
        match self.collect(&mut transfer) {
            Err(Error::Download(console::Error::Refused(why))) if is_withheld(why) => {
                Ok(why == Refusal::Withdrawn)
            }
            layout => Ok(layout?.object() == part.object),
        }
    }

    fn report(&mut self, stage: Stage, done: u64, total: u64) -> Result<()> {
        if let Some(arriving) = &mut self.arriving {
            arriving.poll(Duration::ZERO, self.events)?;
        }
        // A download that is waited for is paused itself, and its events must still be passed on.
        while stage != Stage::Downloading && self.control.is_held() {
            match self.arriving.as_mut().filter(|it| it.transfer.thread.is_some()) {
                Some(arriving) => arriving.poll(POLL, self.events)?,
                None => thread::sleep(POLL),
            }
        }
        let is_downloading = stage == Stage::Downloading
            || self.arriving.as_ref().is_some_and(|it| it.transfer.thread.is_some());
        if is_downloading || self.last_heard.elapsed() >= REMINDER {
            self.last_heard = Instant::now();
            if !is_downloading {
                (self.events)(Event::Waiting(Wait::Storage));
            }
        }
        match self.control.report(stage, done, total) {
            true => Ok(()),
            false => Err(console::Error::Cancelled.into()),
        }
    }

    fn expect(&mut self, labour: Labour, bytes: u64) {
        self.control.expect(labour, bytes);
    }

    fn count(&mut self, labour: Labour, bytes: u64) {
        self.control.count(labour, bytes);
    }

    fn tell(&mut self, replaced: Replaced) {
        self.control.note(replaced);
    }
}

impl Arriving {
    /// [`Transfer::poll`], and counts what has been staged meanwhile.
    fn poll(&mut self, patience: Duration, tell: &mut dyn FnMut(Event)) -> Result<()> {
        self.transfer.poll(patience, tell)?;
        if let Some((unpacker, counted)) = &mut self.unpacker {
            let now = unpacker.room_needed();
            self.transfer.install.count(Labour::Staging, std::mem::replace(counted, now) - now);
        }
        Ok(())
    }
}

impl<S> Transfer<S> {
    /// Passes events on, after waiting up to `patience` for the first. Returns the sink at the end.
    fn poll(&mut self, mut patience: Duration, tell: &mut dyn FnMut(Event)) -> Result<Option<S>> {
        while self.thread.is_some() {
            self.install.take_announced().into_iter().for_each(&mut *tell);
            match self.events.recv_timeout(std::mem::take(&mut patience)) {
                Ok(Event::Refused { reason: Some(Refusal::UnknownTitle), .. })
                    if self.need != Need::Essential =>
                {
                    self.unknown_since.get_or_insert_with(Instant::now);
                }
                // A download would wait for a release or another token, but there are other routes.
                // With no wait, it only goes on with another token that it has.
                Ok(Event::Refused { reason: Some(why), retry_after })
                    if self.need == Need::Foreign
                        && is_withheld(why)
                        && retry_after != Some(Duration::ZERO) =>
                {
                    return Err(console::Error::Refused(why).into());
                }
                // Only an edge says these. The branch gave this build, so it may have left it.
                // If not, the wait is for its index.
                Ok(Event::Refused {
                    reason: Some(Refusal::NotEntitled | Refusal::NotReleased),
                    retry_after,
                }) if self.follows_branch && retry_after != Some(Duration::ZERO) => {
                    return Err(console::Error::Refused(Refusal::Replaced).into());
                }
                Ok(Event::Release { .. }) if self.need == Need::Foreign || self.follows_branch => {}
                Ok(Event::Offered) => {}
                Ok(Event::Lineage(lineage)) => self.lineage = Some(lineage),
                Ok(event) => tell(event),
                Err(RecvTimeoutError::Timeout) => break,
                Err(RecvTimeoutError::Disconnected) => {
                    let ended = self.thread.take().expect("it was running").join();
                    return Ok(Some(ended.unwrap_or_else(|why| panic::resume_unwind(why))?));
                }
            }
        }
        let is_unknown = self.unknown_since.is_some_and(|it| it.elapsed() > UNKNOWN_GRACE)
            && self.download.progress().total_bytes == 0;
        match is_unknown {
            true => Err(console::Error::Refused(Refusal::UnknownTitle).into()),
            false => Ok(None),
        }
    }
}

impl<S> Drop for Transfer<S> {
    fn drop(&mut self) {
        self.download.cancel();
        let _nobody_asks_any_more = self.thread.take().map(Task::join);
        self.install.release();
    }
}

fn filling<S: Sink + Send + 'static>(mut sink: S) -> impl Job<S> {
    move |download: Download, events: &mut dyn FnMut(Event)| {
        download.run(&mut sink, events).map(|_| sink)
    }
}

fn closing(mut sink: impl Sink + Send + 'static) -> impl Job<()> {
    move |download: Download, events: &mut dyn FnMut(Event)| {
        download.run(&mut sink, events).map(drop)
    }
}

/// Whether a download has ended because its branch has moved.
pub fn has_moved(error: &Error) -> bool {
    matches!(error, Error::Download(console::Error::Refused(Refusal::Replaced)))
}

fn check_length(found: usize, asked: &Range<u64>) -> Result<()> {
    require(found as u64 == asked.end - asked.start, "a title is shorter than its index says")
}
