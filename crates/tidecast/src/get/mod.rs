//! `tidecast get`: the console library under a progress bar.

mod job;
mod mirror;
mod plan;
mod suppliers;
mod unless_build;

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{mem, thread};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{BinaryBytes, DecimalBytes, HumanDuration};
use tidecast_builds::Stage;
use tidecast_console::{Event, Name, Progress, Refusal, Supplier, Wait, no_thread};
use tidecast_trust::units::{Rate, Size, Span};
use tidecast_wire::ids::ObjectId;

use self::job::{Handle, Job, News, Outcome, View, Way};
use self::suppliers::{SupplierOptions, Suppliers};
use crate::interrupt::Interrupt;
use crate::logging::LogOptions;
use crate::meter::Meter;
use crate::output::{counted, note};
use crate::{memory, say};

const TICK: Duration = Duration::from_millis(100);
/// An edge may learn of a title a moment after `publish` has returned.
const UNKNOWN_TITLE_GRACE: Duration = Duration::from_secs(2);
/// A download that is given up may take this long to save what it has, before the user is told of that.
const LAST_WRITES: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Get {
    /// The title, build or branch to download
    name: Name,
    /// Where to put the file, or the folder to install, update or repair. The same command resumes
    #[arg(short, long, value_name = "PATH")]
    output: PathBuf,
    /// An earlier version, whose unchanged parts are not fetched. The file at --output is always tried
    #[arg(long, value_name = "FILE")]
    reuse: Option<PathBuf>,
    /// Write only the blocks that differ into the file at --output, and make no second copy
    #[arg(long)]
    in_place: bool,
    /// Only download a preload, ahead of its release, and leave the folder's files as they are
    #[arg(long, conflicts_with_all = ["in_place", "reuse"])]
    preload: bool,
    /// Fail unless the build is of this product, as `publish` printed it. A folder with no record is taken for it
    #[arg(long, conflicts_with_all = ["in_place", "reuse"])]
    product: Option<tidecast_builds::Product>,
    /// Fail unless the build or the file has this hash, as `publish` printed it
    #[arg(long, value_name = "HASH")]
    expect_hash: Option<ObjectId>,
    /// Delete the game that the folder holds, even if it is of another product
    #[arg(long, conflicts_with = "in_place")]
    replace: bool,
    /// Read and repair every file of a folder, and not only those that the update changes. A run with nothing to
    /// update always does
    #[arg(long, conflicts_with_all = ["in_place", "reuse", "preload"])]
    full_check: bool,
    /// Only say what installing or updating the folder would take, and change nothing
    #[arg(long, conflicts_with_all = ["in_place", "reuse", "preload"])]
    dry_run: bool,
    /// The most to take from the line, multicast included, such as 50Mbit
    #[arg(long, value_name = "RATE")]
    max_rate: Option<Rate>,
    /// More memory for coded rows, such as 1GB. It spares the disk, and a crash loses what is in it
    #[arg(long, value_name = "SIZE")]
    extra_memory: Option<Size>,
    /// Join no channel
    #[arg(long)]
    unicast_only: bool,
    /// Give up after this long with nothing new. Waiting for the disk does not count
    #[arg(long, value_name = "TIME", default_value = "60s")]
    timeout: Span,
    /// Never give up: wait for the title to be published and released, or the fleet to return
    #[arg(long, conflicts_with = "timeout")]
    wait: bool,
    #[command(flatten)]
    log: LogOptions,
    #[command(flatten)]
    suppliers: SupplierOptions,
}

impl Get {
    pub fn run(mut self) -> Result<()> {
        ensure!(self.max_rate != Some(Rate(0)), "--max-rate must be above 0");
        ensure!(
            self.output != Path::new("-"),
            "blocks arrive in any order, so the output must be a file, and can't be standard output"
        );
        if !memory::fit_download(self.extra_memory)? && !mem::replace(&mut self.unicast_only, true)
        {
            note!(
                "Channels need {} of memory, so this comes by unicast",
                BinaryBytes(memory::FOR_CHANNELS)
            );
        }
        self.log.start()?;
        let mut suppliers = self.suppliers.open()?;
        ensure!(
            !suppliers.has_choice() || !self.in_place && self.reuse.is_none(),
            "--in-place and --reuse need a single provider, and no address"
        );
        // A title has no audience before its release.
        self.unicast_only |= suppliers.has_passes();
        // To leave while a file is being written in place would leave it as neither version.
        let interrupt = if self.in_place { Interrupt::catch_all() } else { Interrupt::catch() }?;
        let is_folder = self.output.is_dir() || self.output.as_os_str().as_bytes().ends_with(b"/");
        let mut way = match (is_folder, self.in_place) {
            _ if self.preload => Way::Preload,
            _ if self.dry_run => Way::Plan,
            _ if self.product.is_some() || suppliers.has_choice() => Way::Folder,
            (true, _) => Way::Folder,
            (false, true) => Way::InPlace,
            (false, false) => Way::FileUnlessBuild,
        };
        let (got, took) = loop {
            match self.try_by(way, &interrupt, &mut suppliers)? {
                (Outcome::Got(got), took) => break (got, took),
                (Outcome::Planned(plan), _) => return Ok(say!("{}", plan::describe(&plan))?),
                (Outcome::Instead(_), _) if !suppliers.has_provider() => {
                    bail!("what the mirror has as {:?} is no build", self.name.as_str())
                }
                (Outcome::Instead(_), _) if self.product.is_some() => {
                    bail!("{:?} is a single file, which has no product", self.name.as_str())
                }
                (Outcome::Instead(other), _) => way = other,
            }
        };
        note!(
            "{} {} in {:.1?}: {}",
            DecimalBytes(if self.preload { got.progress.total_bytes } else { got.size }),
            match (self.preload, got.is_verified) {
                (true, _) => "preloaded",
                (false, true) => "verified",
                (false, false) => "updated",
            },
            took,
            describe_origins(&got.progress),
        );
        say!("{}  {}", got.hash, self.output.display())?;
        tidecast_console::flush_reports();
        Ok(())
    }

    fn try_by(
        &self,
        way: Way,
        interrupt: &Interrupt,
        suppliers: &mut Suppliers,
    ) -> Result<(Outcome, Duration)> {
        let job = Job::new(way, suppliers, self)?;
        let control = job.handle(self.max_rate.map(|rate| rate.0));
        let (tell, news) = mpsc::channel();
        let output = self.output.clone();
        let run = move || drop(tell.send(News::Ended(job.run(&output, &tell))));
        thread::Builder::new().spawn(run).map_err(no_thread)?;
        let mut started = None;
        let outcome =
            self.watch(&control, (&news, &mut started), interrupt, suppliers).inspect_err(|_| {
                control.cancel();
                await_end(&news, started.is_some());
            });
        control.replaced().iter().for_each(|line| note!("{line}"));
        for path in control.left() {
            note!("{path:?} is not the build's, and was left as it is. --full-check repairs it");
        }
        outcome.with_context(|| {
            format!(
                "can't get {}{:?}",
                if self.preload { "a preload of " } else { "" },
                self.name.as_str()
            )
        })
    }

    /// Shows progress until the download ends, or there is reason to give up on it.
    fn watch(
        &self,
        control: &Handle,
        (news, started): (&Receiver<News>, &mut Option<Instant>),
        interrupt: &Interrupt,
        suppliers: &mut Suppliers,
    ) -> Result<(Outcome, Duration)> {
        let has_passes = suppliers.has_passes();
        let (mut meter, mut wait, mut is_on_mirror) = (Meter::new(), None, false);
        let (mut bytes, mut advanced, mut refusal) = ((0, 0, 0), Instant::now(), None);
        loop {
            let news = news.recv_timeout(TICK);
            let event = if let Ok(News::Event(event)) = &news { Some(event) } else { None };
            let is_by_launcher = suppliers.has_choice() && matches!(control, Handle::Install(_));
            if let Some(token) = suppliers.renew_tokens(event).filter(|_| !is_by_launcher) {
                control.renew_token(token);
            }
            if let Err(error) = suppliers.renew_headers() {
                meter.say(&format!("Going on with the last headers: {error:#}"));
            }
            match news {
                Ok(News::Event(Event::TokenExpiring { .. })) if has_passes => {}
                // Another pass would be for the same names.
                Ok(News::Event(Event::Refused { reason: Some(Refusal::NotEntitled), .. }))
                    if has_passes =>
                {
                    bail!("this folder's certificate is not for that name")
                }
                Ok(News::Event(Event::Supplier(supplier))) => {
                    if suppliers.turn_to(&supplier) {
                        meter.say(&format!("Now {supplier}"));
                    }
                    is_on_mirror =
                        matches!(supplier, Supplier::Mirror | Supplier::MirrorInOutage { .. });
                    (wait, refusal) = (None, None);
                }
                Ok(News::Started) => *started = Some(Instant::now()),
                Ok(News::Event(Event::Progress(Progress {
                    received_bytes: held @ 1.., ..
                }))) => {
                    meter.say(&format!("Resuming with {} already on disk", DecimalBytes(held)));
                }
                Ok(News::Event(Event::Refused { reason: Some(why), retry_after }))
                    if retry_after == Some(Duration::ZERO)
                        && (why.needs_another_token()
                            || matches!(why, Refusal::TokenNotYetValid | Refusal::Revoked)) =>
                {
                    meter.say(&format!("Going on with the newest token not yet refused: {why}"))
                }
                Ok(News::Event(Event::Refused { reason, .. })) => {
                    refusal = Some(reason.unwrap_or(Refusal::Overloaded))
                }
                Ok(News::Event(Event::TokenExpiring { left })) => meter.say(&format!(
                    "The token expires in {left:?}. Write a new one to its file to go on"
                )),
                Ok(News::Event(Event::Release { at: tidecast_fleet::HELD, .. })) => {
                    meter.say("The build is held until a branch moves to it")
                }
                Ok(News::Event(Event::Release { left, .. })) => {
                    meter.say(&format!("The title is released in {}", HumanDuration(left)))
                }
                Ok(News::Event(Event::Waiting(why @ Wait::Mirror(_)))) if wait != Some(why) => {
                    meter.say(&format!("Trying again: {why}"));
                    (wait, refusal) = (Some(why), None);
                }
                Ok(News::Event(Event::Waiting(why))) => (wait, refusal) = (Some(why), None),
                Ok(News::Event(Event::Connected(_))) => {
                    _ = refusal.take_if(|why| why.needs_another_token())
                }
                Ok(News::Event(Event::NoMulticast(cause))) => {
                    meter.say(&format!("No multicast, so this comes by unicast: {cause}"))
                }
                Ok(News::Event(Event::Rerouted(tidecast_console::Route::Unicast))) => {
                    meter.say("Multicast is slow here, as on much Wi-Fi, so this comes by unicast")
                }
                Ok(News::Event(Event::Slow(cause))) => {
                    meter.say(&format!("This is slower than it could be: {cause}"))
                }
                Ok(News::Event(Event::Rerouted(route))) => {
                    meter.say(&format!("Channels now come by {route}"))
                }
                Ok(News::Ended(outcome)) => {
                    return Ok((outcome?, started.map(|at| at.elapsed()).unwrap_or_default()));
                }
                Ok(News::Event(_)) | Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => bail!("the download stopped unexpectedly"),
            }
            ensure!(!interrupt.happened(), "interrupted. The same command resumes");
            let View { progress, is_on_disk, is_decoding, install } = control.view();
            let Progress { received_bytes, proven_bytes, total_bytes, .. } = progress;
            let on_disk = started.is_none() || is_on_disk;
            // On a small share of a link, one block can take longer than the time limit.
            let latest =
                (received_bytes, proven_bytes, progress.unicast_bytes + progress.hash_bytes);
            if latest != bytes || on_disk || is_decoding {
                // Pieces of a block still trickle in on a slow link.
                wait.take_if(|why| *why != Wait::SlowLink || latest.0 != bytes.0);
                (bytes, advanced) = (latest, Instant::now());
                // The last bytes may be counted after the refusal that ended them.
                refusal.take_if(|why| !why.needs_another_token());
            }
            let has_fetched = progress.multicast_bytes + progress.unicast_bytes > 0;
            let state = match (on_disk, is_decoding) {
                (true, _) if proven_bytes == total_bytes || !has_fetched => {
                    "checking what is on disk".into()
                }
                (true, _) => "waiting for the disk".into(),
                (false, true) => format!("decoding, with {} proven", DecimalBytes(proven_bytes)),
                _ if self.preload && refusal == Some(Refusal::UnknownTitle) => {
                    "it is neither a preload, nor a branch that is set to move to one".into()
                }
                _ if is_on_mirror && refusal.is_none() && wait.is_none() => {
                    "from the mirror".into()
                }
                (false, false) => describe(&progress, refusal, wait),
            };
            let patience = match refusal {
                Some(Refusal::UnknownTitle) => UNKNOWN_TITLE_GRACE,
                Some(Refusal::NotReleased) => Duration::ZERO,
                _ => self.timeout.0,
            };
            if !self.wait && advanced.elapsed() >= patience {
                bail!("{state}. Gave up after {:.0?}; --wait keeps trying", advanced.elapsed());
            }
            match install {
                Some(install) => {
                    let task = task_of(install.stage, is_on_disk).map_or(state, String::from);
                    let left =
                        install.time_left.map(|left| format!("{} left, ", HumanDuration(left)));
                    meter.show_share(
                        install.fraction,
                        install.build_bytes,
                        left.unwrap_or_default() + &task,
                    );
                }
                None => meter.show(received_bytes, total_bytes, state),
            }
        }
    }
}

/// Waits for a cancelled job to store what it has. One that has not started is only reading, and may be left.
fn await_end(news: &Receiver<News>, mut has_started: bool) {
    let deadline = Instant::now() + LAST_WRITES;
    loop {
        match news.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok(news) => has_started |= matches!(news, News::Started),
            Err(RecvTimeoutError::Timeout) if has_started => break,
            Err(_) => return,
        }
    }
    note!("Waiting for the disk to take what has come");
    news.iter().for_each(drop);
}

fn describe_origins(progress: &Progress) -> String {
    let Progress { multicast_bytes, unicast_bytes, mirror_bytes, .. } = *progress;
    let bytes = [multicast_bytes, unicast_bytes - mirror_bytes, mirror_bytes];
    let [multicast, unicast, mirror] = bytes.map(DecimalBytes);
    match bytes {
        [_, _, 0] => format!("{multicast} came by multicast and {unicast} by unicast"),
        [0, 0, _] => format!("{mirror} came from the mirror"),
        _ => format!(
            "{multicast} came by multicast, {unicast} by unicast and {mirror} from the mirror"
        ),
    }
}

/// What an install is doing, unless it waits for the network.
fn task_of(stage: Stage, is_on_disk: bool) -> Option<&'static str> {
    match stage {
        Stage::Downloading => is_on_disk.then_some("storing the download"),
        Stage::Checking => Some("checking the folder"),
        Stage::Applying => Some("making the new files"),
        Stage::Finishing => Some("finishing"),
    }
}

fn describe(progress: &Progress, refusal: Option<Refusal>, wait: Option<Wait>) -> String {
    let hindrance = refusal.map(|why| why.to_string()).or(wait.map(|why| why.to_string()));
    match (hindrance, progress.total_bytes, progress.channels) {
        (Some(why), ..) => why,
        (None, 0, _) => "no edge has answered".into(),
        (None, _, 0) => "on no channel".into(),
        (None, _, channels) => format!("on {}", counted(channels as u64, "layer")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancelled_job_is_awaited_however_long_its_writes_take() {
        let (tell, news) = mpsc::channel();
        let job = thread::spawn(move || {
            thread::sleep(LAST_WRITES + 5 * TICK);
            tell.send(News::Started).is_ok()
        });
        await_end(&news, true);
        drop(news);
        assert!(job.join().unwrap());
    }
}
