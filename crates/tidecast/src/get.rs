//! `tidecast get`: the console library under a progress bar.

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use indicatif::DecimalBytes;
use tidecast_console::{
    Control, Download, Error, Event, FileSink, Name, Options, Progress, Refusal, SinkError,
};
use tidecast_net::Network;
use tidecast_trust::units::{Rate, Span};
use tidecast_trust::{ConsoleProfile, FleetDir, read_text};
use tidecast_wire::ids::ConsoleId;

use crate::interrupt::Interrupt;
use crate::logging::LogOptions;
use crate::meter::Meter;
use crate::say;

const TICK: Duration = Duration::from_millis(100);
/// An edge may learn of a title a moment after `publish` has returned.
const UNKNOWN_TITLE_GRACE: Duration = Duration::from_secs(2);
/// Long enough for the largest object on the slowest line.
const OWN_TOKEN_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Args)]
pub struct Get {
    /// The title to download
    name: Name,
    /// Where to put it. Until it is whole it is FILE.partial, and the same command resumes it
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
    /// The fleet's folder, from which to take the profile and issue a token
    #[arg(long, value_name = "DIR", required_unless_present = "profile")]
    fleet: Option<PathBuf>,
    /// A console.toml, for a machine that doesn't have the fleet's folder
    #[arg(long, value_name = "FILE", conflicts_with = "fleet", requires = "token_file")]
    profile: Option<PathBuf>,
    /// A file that holds a token from `tidecast token`
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The identity to download as, when the token comes from --fleet. The default is a new one
    #[arg(long, value_name = "CONSOLE_ID", conflicts_with = "token_file")]
    console: Option<ConsoleId>,
    /// The most to take from the line, multicast included, such as 50Mbit
    #[arg(long, value_name = "RATE")]
    max_rate: Option<Rate>,
    /// The interface on which to join channels [default: the routing table's choice]
    #[arg(long)]
    interface: Option<String>,
    /// Join no channel
    #[arg(long)]
    unicast_only: bool,
    /// Give up after this long with no new block
    #[arg(long, value_name = "TIME", default_value = "60s")]
    timeout: Span,
    /// Never give up: wait for the title to be published and released, or the fleet to return
    #[arg(long, conflicts_with = "timeout")]
    wait: bool,
    #[command(flatten)]
    log: LogOptions,
}

impl Get {
    pub fn run(self) -> Result<()> {
        ensure!(self.max_rate != Some(Rate(0)), "--max-rate must be above 0");
        self.log.start()?;
        let download = Download::new(self.options()?);
        let control = download.control();
        control.set_cap(self.max_rate.map(|rate| rate.0));
        let mut sink = FileSink::new(&self.output)
            .with_context(|| format!("can't download to {}", self.output.display()))?;
        let resumed = sink.reader().proven_bytes();
        if resumed > 0 {
            eprintln!("Resuming with {} already proven", DecimalBytes(resumed));
        }

        let interrupt = Interrupt::catch()?;
        let started = Instant::now();
        let (refused, refusals) = mpsc::sync_channel(1);
        let (outcome, watched) = thread::scope(|scope| {
            let running = scope.spawn(move || {
                download.run(&mut sink, &mut |event| {
                    if let Event::Refused { reason, .. } = event {
                        let _shown_unless_one_waits = refused.try_send(reason);
                    }
                })
            });
            let watched = self.watch(&control, &refusals, &interrupt);
            control.cancel();
            (running.join().expect("the download does not panic"), watched)
        });
        let summary = outcome.map_err(|error| match (error, watched) {
            (Error::Cancelled, Err(reason)) => reason,
            (Error::Sink(full @ SinkError::DiskFull { .. }), _) => {
                anyhow!("{full}. Make room, and the same command resumes")
            }
            (error, _) => error.into(),
        });
        let summary = summary.with_context(|| format!("can't get {:?}", self.name.as_str()))?;

        let Progress { total_bytes, multicast_bytes, unicast_bytes, .. } = summary.progress;
        eprintln!(
            "{} verified in {:.1?}: {} came by multicast and {} by unicast",
            DecimalBytes(total_bytes),
            started.elapsed(),
            DecimalBytes(multicast_bytes),
            DecimalBytes(unicast_bytes),
        );
        Ok(say!("{}  {}", summary.layout.object(), self.output.display())?)
    }

    fn options(&self) -> Result<Options> {
        let fleet = || FleetDir::open(self.fleet.as_ref().expect("clap demands one or the other"));
        let mut profile = match &self.profile {
            Some(path) => ConsoleProfile::load(path)?,
            None => fleet()?.console_profile(),
        };
        if let Network::Kernel { interface, .. } = &mut profile.network {
            *interface = self.interface.clone().or(interface.take());
        }
        let token = match &self.token_file {
            Some(path) => read_text(path)?.trim().to_owned(),
            None => fleet()?.token_issuer()?.issue(&self.identity()?, OWN_TOKEN_LIFE),
        };
        Ok(Options { profile, token, name: self.name.clone(), multicast: !self.unicast_only })
    }

    /// Commands that shared an identity would share its few connections to each edge.
    fn identity(&self) -> anyhow::Result<ConsoleId> {
        let own = || format!("operator-{:08x}", rand::random::<u32>()).parse();
        Ok(self.console.clone().map_or_else(own, Ok)?)
    }

    /// Shows progress until the download ends, or returns the reason to give up on it.
    fn watch(
        &self,
        control: &Control,
        refusals: &Receiver<Option<Refusal>>,
        interrupt: &Interrupt,
    ) -> Result<()> {
        let mut meter = Meter::new();
        let (mut proven, mut advanced, mut refusal) = (0, Instant::now(), None);
        loop {
            match refusals.recv_timeout(TICK) {
                Ok(reason) => refusal = Some(reason.unwrap_or(Refusal::Overloaded)),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            let progress = control.progress();
            if progress.proven_bytes != proven {
                (proven, advanced, refusal) = (progress.proven_bytes, Instant::now(), None);
            }
            let state = describe(&progress, refusal);
            ensure!(!interrupt.happened(), "interrupted. The same command resumes");
            let patience = match refusal {
                Some(Refusal::UnknownTitle) => UNKNOWN_TITLE_GRACE,
                Some(Refusal::NotReleased) => Duration::ZERO,
                _ => self.timeout.0,
            };
            if !self.wait && advanced.elapsed() >= patience {
                bail!("{state}. Gave up after {:.0?}; --wait keeps trying", advanced.elapsed());
            }
            meter.show(proven, progress.total_bytes, state);
        }
    }
}

fn describe(progress: &Progress, refusal: Option<Refusal>) -> String {
    match (refusal, progress.total_bytes, progress.channels) {
        (Some(refusal), ..) => refusal.to_string(),
        (None, 0, _) => "no edge has answered".into(),
        (None, _, 0) => "on no channel".into(),
        (None, _, 1) => "on 1 channel".into(),
        (None, _, channels) => format!("on {channels} channels"),
    }
}
