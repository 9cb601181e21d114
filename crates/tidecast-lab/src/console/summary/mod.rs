//! Summary consoles: real clients with real connections, which are told of their channels in counts.
//! Light consoles, which are told only whether their channels are sent, share their threads.
//!
//! They run on threads of the fabric node's process, so that their packets cross no further socket.

mod console;
mod eavesdropper;
mod mirror_use;
mod runner;

use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tidecast_fabric::{LinkTotals, Node};
use tidecast_report::record::{ConsoleRecord, EventRecord, SummaryRecords};
use tidecast_report::{Population, Scenario};
use tidecast_trust::FleetDir;
use tidecast_wire::time::Time;

use self::console::Setup;
use self::runner::Runner;
use crate::error::{At, Error};
use crate::progress::Progress;
use crate::usage::{Memory, cores};

/// Something for a thread to do between two rounds.
type Job = Box<dyn FnOnce(&mut Runner) + Send>;

/// A thread's records, its processor time, and the part of that which went to light consoles.
struct Results {
    records: Vec<ConsoleRecord>,
    cpu: Duration,
    light_cpu: Duration,
    links: Vec<(u32, LinkTotals)>,
}

/// This host's summary consoles.
pub(crate) struct SummaryCrowd {
    setup: Option<Arc<Setup>>,
    threads: Vec<(mpsc::Sender<Job>, JoinHandle<Results>)>,
    peak_private_bytes: u64,
}

impl SummaryCrowd {
    /// Starts a thread for each core, if the host has any such console.
    pub fn new(
        node: &Node,
        scenario: &Scenario,
        fleet: &FleetDir,
        multicast: bool,
    ) -> Result<Self, Error> {
        let mut crowd = Self { setup: None, threads: Vec::new(), peak_private_bytes: 0 };
        let shares = node.summary_lines(cores());
        if shares.is_empty() {
            return Ok(crowd);
        }
        let profile = fleet.console_profile();
        let setup = crowd.setup.insert(Arc::new(Setup {
            scenario: scenario.clone(),
            population: Population::new(scenario),
            edges: profile.edges.iter().filter_map(|edge| edge.ip()).collect(),
            tls: profile.tls(),
            tokens: fleet.token_issuer()?,
            multicast,
        }));
        for lines in shares {
            let ((jobs, inbox), setup) = (mpsc::channel(), setup.clone());
            let thread = thread::Builder::new().name("lab-summaries".into());
            let thread = thread.spawn(move || Runner::new(setup, lines).run(&inbox));
            crowd.threads.push((jobs, thread.to("start a thread of summary consoles")?));
        }
        Ok(crowd)
    }

    /// Lets the consoles arrive.
    pub fn start(&self, time_zero: Time) {
        self.ask(move |runner| runner.time_zero = Some(time_zero));
    }

    /// Those among `numbers` that are downloading now.
    pub fn downloading(&self, numbers: Range<u32>) -> Vec<u32> {
        self.ask(move |runner| runner.downloading(&numbers)).concat()
    }

    /// Notes that the operator is removing these consoles.
    pub fn revoke(&self, numbers: Vec<u32>) {
        let asked = tidecast_net::now();
        self.ask(move |runner| numbers.iter().for_each(|&number| runner.revoke(number, asked)));
    }

    /// How the consoles are doing, and whether all have ended.
    pub fn progress(&mut self) -> (Progress, bool) {
        let memory = Memory::of(rustix::process::getpid()).map_or(0, |memory| memory.private);
        self.peak_private_bytes = self.peak_private_bytes.max(memory);
        let parts = self.ask(|runner| (runner.progress, runner.have_all_ended())).into_iter();
        parts.fold((Progress::default(), true), |all, part| (all.0 + part.0, all.1 && part.1))
    }

    /// Ends every console, and gives the records as of `end`. `events` have the fleet's answers to revocations.
    pub fn finish(self, end: Duration, events: &[EventRecord]) -> SummaryRecords {
        self.ask(move |runner| runner.end = Some(end));
        let Some(setup) = self.setup else { return SummaryRecords::default() };
        let (mut records, mut cpu, mut light_cpu) = (Vec::new(), Duration::ZERO, Duration::ZERO);
        let mut links = Vec::new();
        for (_, thread) in self.threads {
            let results = thread.join().expect("no console panics");
            records.extend(results.records);
            links.extend(results.links);
            cpu += results.cpu;
            light_cpu += results.light_cpu;
        }
        records.sort_unstable_by_key(|record| record.console);
        for (event, confirmation) in events.iter().filter_map(|it| Some((it, it.confirmation?))) {
            for number in &event.consoles {
                if let Ok(place) = records.binary_search_by_key(number, |record| record.console)
                    && let Some(revocation) = &mut records[place].revocation
                {
                    revocation.locked_out_from = Some(confirmation.locked_out_from);
                }
            }
        }
        let mut packed = SummaryRecords::pack(records, &setup.population);
        (packed.cpu, packed.light_cpu, packed.links) = (cpu, light_cpu, links);
        packed.peak_private_bytes = self.peak_private_bytes;
        packed
    }

    /// Has every thread do the same, and waits for their answers.
    fn ask<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Runner) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let (reply, replies) = mpsc::channel();
        for (jobs, _) in &self.threads {
            let (job, reply) = (job.clone(), reply.clone());
            jobs.send(Box::new(move |runner| _ = reply.send(job(runner))))
                .expect("no console panics");
        }
        drop(reply);
        replies.iter().collect()
    }
}
