//! One thread's summary consoles: when each starts, takes a turn and ends.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidecast_fabric::SummaryLines;
use tidecast_net::now;
use tidecast_report::record::{ConsoleRecord, Outcome};
use tidecast_wire::time::Time;

use super::console::{Buffers, Setup, SummaryConsole};
use super::{Job, Results};
use crate::progress::Progress;

/// A round lasts about this long, which is the longest that unicast waits on a host with CPU to spare.
const ROUND: Duration = Duration::from_millis(2);
/// Real consoles take no processor time from edges, whose shards are at 5.
const NICENESS: i32 = 10;
/// A thread keeps the account of where the time went for about this many of its consoles.
const ACCOUNTS: usize = 100;

pub(super) struct Runner {
    pub time_zero: Option<Time>,
    /// From time 0, once the run has ended.
    pub end: Option<Duration>,
    pub progress: Progress,
    setup: Arc<Setup>,
    lines: SummaryLines,
    /// By the place of their lines, while they run.
    consoles: Vec<Option<Box<SummaryConsole>>>,
    /// When those yet to arrive will, the last first.
    to_come: Vec<(Duration, usize)>,
    timers: Timers,
    records: Vec<ConsoleRecord>,
    buffers: Buffers,
    turns: TurnTimes,
}

/// How long turns have taken, by which the thread's processor time is divided between the kinds.
#[derive(Default)]
struct TurnTimes {
    all: Duration,
    light: Duration,
}

/// When each console's next turn is.
struct Timers {
    due: Vec<Option<Time>>,
    /// Holds those, in nanoseconds, among older entries that no longer match.
    heap: BinaryHeap<Reverse<(u64, u32)>>,
}

impl Runner {
    pub fn new(setup: Arc<Setup>, lines: SummaryLines) -> Self {
        let drawn = || lines.lines().iter().map(|&line| &setup.population.consoles[line as usize]);
        let mut to_come = Vec::from_iter(drawn().map(|console| console.arrives).zip(0..));
        to_come.sort_unstable_by(|a, b| b.cmp(a));
        let wanted_bytes = drawn().map(|console| setup.scenario.objects[console.object].size).sum();
        Self {
            time_zero: None,
            end: None,
            progress: Progress { consoles: to_come.len(), wanted_bytes, ..Progress::default() },
            consoles: drawn().map(|_| None).collect(),
            timers: Timers { due: vec![None; to_come.len()], heap: BinaryHeap::new() },
            to_come,
            records: Vec::new(),
            buffers: Buffers::default(),
            turns: TurnTimes::default(),
            setup,
            lines,
        }
    }

    pub fn run(mut self, jobs: &mpsc::Receiver<Job>) -> Results {
        let _only_a_courtesy = rustix::process::nice(NICENESS);
        while self.end.is_none() {
            let round_ends = now() + ROUND;
            jobs.try_iter().for_each(|job| job(&mut self));
            self.lines.exchange(now(), |place, due| self.timers.bring_forward(place, due));
            // A flood of mail must not leave the consoles no time to answer it.
            let round_ends = round_ends.max(now() + ROUND / 2);
            while self.take_next_turn(round_ends).is_some() {}
            std::thread::sleep(round_ends - now());
        }
        let ended = now();
        for console in self.consoles.iter_mut().flatten() {
            console.catch_up(ended, &mut self.lines, &mut self.buffers);
        }
        let cpu: Duration = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        for place in 0..self.consoles.len() {
            self.finish(place, self.end.unwrap_or_default());
        }
        let light_share = self.turns.light.div_duration_f64(self.turns.all.max(ROUND));
        let links = self.lines.link_totals().collect();
        Results { records: self.records, links, cpu, light_cpu: cpu.mul_f64(light_share) }
    }

    pub fn have_all_ended(&self) -> bool {
        self.records.len() == self.consoles.len()
    }

    pub fn downloading(&self, numbers: &Range<u32>) -> Vec<u32> {
        let all = self.lines.lines().iter().zip(&self.consoles).filter(|it| numbers.contains(it.0));
        let running =
            all.filter(|(_, console)| console.as_ref().is_some_and(|it| !it.is_revoked()));
        running.map(|(&number, _)| number).collect()
    }

    pub fn revoke(&mut self, number: u32, asked: Time) {
        if let Ok(place) = self.lines.lines().binary_search(&number)
            && let Some(console) = &mut self.consoles[place]
        {
            console.revoke(asked);
        }
    }

    /// Gives a turn to the console that has waited longest, unless none is due or the round is over.
    fn take_next_turn(&mut self, round_ends: Time) -> Option<()> {
        let (zero, now) = (self.time_zero?, now());
        let arrival = self.to_come.last().map(|&(at, place)| (zero + at, place));
        let next = arrival.into_iter().chain(self.timers.first()).min();
        let (due, place) = next.filter(|&(due, _)| due <= now && now < round_ends)?;
        if next == arrival {
            self.to_come.pop();
            let number = self.lines.lines()[place];
            let console = SummaryConsole::start(&self.setup, (number, place), zero, now);
            match console.is_light() {
                true => self.lines.attach_light(place, now),
                false => self.lines.attach(place, now),
            }
            self.consoles[place] = Some(console.into());
            self.progress.started += 1;
        }
        self.timers.due[place] = None;
        let Some(console) = &mut self.consoles[place] else { return Some(()) };
        self.lines.note_lag(now - due);
        console.builder.takes_turn(due, now);
        let before = (console.builder.is_member(), console.builder.received_bytes());
        let next_turn = console.take_turn(now, &mut self.lines, &mut self.buffers);
        let took = tidecast_net::now() - now;
        self.turns.all += took;
        self.turns.light += if console.is_light() { took } else { Duration::ZERO };
        let Progress { members, delivered_bytes, .. } = &mut self.progress;
        *members = *members + usize::from(console.builder.is_member()) - usize::from(before.0);
        *delivered_bytes = *delivered_bytes + console.builder.received_bytes() - before.1;
        match next_turn {
            // A timer that is due at once must not keep the others waiting.
            Some(due) => self.timers.bring_forward(place, due.max(round_ends)),
            None => self.finish(place, now - zero),
        }
        Some(())
    }

    fn finish(&mut self, place: usize, end: Duration) {
        let Some(console) = self.consoles[place].take() else { return };
        let is_sampled =
            !console.is_light() && place.is_multiple_of(self.consoles.len().div_ceil(ACCOUNTS));
        let mut record = console.builder.finish(end, false);
        record.add_line(&self.lines.counters(place));
        self.lines.detach(place, now());
        if !is_sampled {
            record.time_spent.clear();
        }
        self.progress.complete += usize::from(record.outcome == Outcome::Complete);
        self.records.push(record);
    }
}

impl Timers {
    fn bring_forward(&mut self, place: usize, due: Time) {
        if self.due[place].is_none_or(|set| due < set) {
            self.due[place] = Some(due);
            self.heap.push(Reverse((due.0.as_nanos() as u64, place as u32)));
        }
    }

    fn first(&mut self) -> Option<(Time, usize)> {
        loop {
            let &Reverse((nanos, place)) = self.heap.peek()?;
            let (due, place) = (Time(Duration::from_nanos(nanos)), place as usize);
            if self.due[place] == Some(due) {
                return Some((due, place));
            }
            self.heap.pop();
        }
    }
}
