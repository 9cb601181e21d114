//! Sums runs up as a row of a table.

use std::collections::BTreeMap;
use std::time::Duration;

use tidecast_fabric::{DriveKind, GameCounters, VideoCounters};

use super::statistics::{mean, percentile};
use super::supply::Supply;
use super::{Case, best, home_kind, neighbours, regaining};
use crate::{Breach, Cause, Entries, Outcome, Scenario, Second, Trouble};

/// The heading for [`row`].
pub const HEADING: &str = "\
| Case                                     | Stretch | Worst (seed) | On the wire | Unicast %, most | Silence s | Changes/min, most | Link Gbit/s, drops % | Rival %, least | Queue ms, most |
|---|---|---|---|---|---|---|---|---|---|";

/// Another download that runs for less has no share worth reporting.
const RIVAL_SECONDS: f64 = 10.0;

/// What came of one run.
#[derive(Debug)]
pub struct Figures {
    /// Its seed.
    pub seed: u64,
    /// One for each console.
    pub downloads: Vec<Download>,
    /// Unicast bytes that left the edges, as a percentage of what consoles asked for.
    pub unicast_percent: f64,
    /// Those bytes for each console, with their headers, by cause.
    pub unicast_bytes: BTreeMap<Cause, u64>,
    /// What `unicast_percent` is for the relay.
    pub relayed_percent: Option<f64>,
    /// The longest that a console had no block and no refusal, in seconds.
    pub silence: f64,
    /// What was offered to the shared link in the second at the 95th percentile, before scaling.
    pub link_gbit: f64,
    /// The percentage of packets that links dropped, of those offered to the links that homes hang from.
    pub drop_percent: f64,
    /// The small packets that edges sent and received, for each console in a minute. They are what a member costs.
    pub control_packets: f64,
    /// How many refusals consoles reported.
    pub refusals: usize,
    /// What the links' neighbours got, over what they are owed.
    pub neighbours_keep: Option<f64>,
    /// How many decodes lacked rows.
    pub short_decodes: usize,
    /// The first breach of each kind.
    pub breaches: Vec<Breach>,
}

/// What came of one console's download.
#[derive(Debug)]
pub struct Download {
    /// Its line's rate, before scaling.
    pub line_mbit: f64,
    /// The seconds until it had a verified copy, or until the run was cut off.
    pub seconds: f64,
    /// Whether it had one.
    pub is_finished: bool,
    /// That time over what its own line needs for the bare bytes. Slower Wi-Fi counts as the line.
    pub line_stretch: f64,
    /// The same in a fluid model that wastes nothing.
    pub best_stretch: f64,
    /// The same with a perfect cache above its access link, and no multicast.
    pub cache_stretch: f64,
    /// Where the time went by which `line_stretch` is over one.
    pub ledger: Entries,
    /// What marks its home, such as `policed`.
    pub home: &'static str,
    /// The seconds that it took to regain its rate after a link's collapse.
    pub regained: Option<f64>,
    /// What line and link would have carried in its time, over the title's length.
    pub stretch: f64,
    /// The same up to its last packet.
    pub wire_stretch: f64,
    /// Unicast bytes that reached it, as a percentage of the title.
    pub unicast_percent: f64,
    /// Its joins and leaves a minute.
    pub changes: f64,
    /// The percentage of the line that another download got while it ran.
    pub rival_percent: Option<f64>,
    /// The mean wait in its line's queue.
    pub queue_ms: f64,
    /// What its line delivered, over the length of all that its home downloads.
    pub carried: f64,
    /// The most whole seconds in a row, up to its last packet, in which it ran and got nothing that it needed.
    pub longest_wait: f64,
    /// The seconds from its last packet to its verified copy.
    pub last_wait: f64,
    /// The seconds of its line that channels took while it was stopped.
    pub unheard_seconds: f64,
    /// How its home's game fared.
    pub game: Option<GameCounters>,
    /// How its home's video did.
    pub video: Option<VideoCounters>,
    /// Its kind of drive.
    pub drive: Option<DriveKind>,
    /// What that wrote, over the title's length.
    pub written: f64,
}

impl Figures {
    /// The twentieth of its downloads for which `stretch` is greatest, and one at least.
    pub fn slowest(&self, stretch: fn(&Download) -> f64) -> Vec<&Download> {
        let mut downloads = Vec::from_iter(&self.downloads);
        downloads.sort_by(|one, other| stretch(other).total_cmp(&stretch(one)));
        downloads.truncate(self.downloads.len().div_ceil(20));
        downloads
    }

    /// The mean stretch of its slowest twentieth, over that of the fluid model's.
    pub fn tail_over_best(&self) -> f64 {
        let tail = |stretch| mean(self.slowest(stretch).into_iter().map(stretch));
        tail(|it| it.line_stretch) / tail(|it| it.best_stretch)
    }

    pub(super) fn new(scenario: &Scenario, outcome: &Outcome) -> Self {
        let consoles = || 0..scenario.customers.len();
        let length_of =
            |console: usize| scenario.length_of(scenario.customers[console].title) as f64;
        let home_of = |console: usize| scenario.customers[console].housemate.unwrap_or(console);
        let neighbours = neighbours::rates(scenario, outcome);
        let owed = Vec::from_iter(neighbours.iter().map(|it| it.owed));
        let (line_times, best) = (best::line_times(scenario), best::stretches(scenario, &owed));
        let with_caches = best::with_caches(scenario, &owed);
        let owed = Some(owed.iter().sum::<f64>()).filter(|owed| *owed > 0.0);
        let download = |console: usize| {
            let (customer, line) = (&scenario.customers[console], &outcome.lines[console]);
            let verified = outcome.took[console].unwrap_or(outcome.lasted - customer.arrives);
            let received = outcome.took[console].map_or(verified, |_| outcome.received[console]);
            let [wire, whole] = [received, verified]
                .map(|took| Supply::new(scenario, console, customer.arrives + took));
            let rival_part = wire.rival_seconds / received.as_secs_f64();
            let length = length_of(console);
            let in_home: f64 =
                consoles().filter(|it| home_of(*it) == home_of(console)).map(length_of).sum();
            let (longest_wait, last_wait) = waits(scenario, outcome, console, verified);
            Download {
                is_finished: outcome.took[console].is_some(),
                line_stretch: verified.as_secs_f64() / line_times[console],
                best_stretch: best[console],
                cache_stretch: with_caches[console],
                ledger: outcome.ledgers[console].stretches(line_times[console]),
                home: home_kind::of(scenario, console),
                regained: regaining::seconds(scenario, console, &outcome.intake[console]),
                carried: (line.multicast_bytes + line.unicast_bytes) as f64 / in_home,
                longest_wait,
                last_wait,
                unheard_seconds: 8.0 * line.unheard_bytes as f64 / customer.rate_bps as f64,
                game: line.game,
                video: line.video,
                drive: customer.drive.map(|drive| drive.spec.kind),
                written: outcome.drives[console].written as f64
                    / customer.drive.map_or(1.0, |it| it.scale)
                    / length,
                line_mbit: customer.rate_bps as f64 * scenario.scale / 1e6,
                seconds: verified.as_secs_f64(),
                stretch: whole.bits / 8.0 / length,
                wire_stretch: wire.bits / 8.0 / length,
                unicast_percent: 100.0 * line.unicast_bytes as f64 / length,
                changes: 60.0 * line.membership_changes as f64 / received.as_secs_f64(),
                rival_percent: (wire.rival_seconds >= RIVAL_SECONDS)
                    .then(|| 100.0 * line.rival_share / rival_part),
                queue_ms: 1000.0 * line.queue_delay.as_secs_f64(),
            }
        };
        let offered = || outcome.traffic.iter().flat_map(|second| &second.down);
        let percent = |counts: fn(Cause) -> bool| {
            let bytes: u64 = offered().filter(|it| counts(*it.0)).map(|it| it.1.bytes).sum();
            100.0 * bytes as f64 / consoles().map(length_of).sum::<f64>()
        };
        let bytes = |second: &Second| second.down.values().map(|count| count.bytes as f64).sum();
        let downloads = Vec::from_iter(consoles().map(download));
        let both_ways = offered().chain(outcome.traffic.iter().flat_map(|second| &second.up));
        let control = both_ways.filter(|it| *it.0 == Cause::Control).map(|it| it.1.packets as f64);
        let minutes: f64 = downloads.iter().map(|it| it.seconds / 60.0).sum();
        let is_from_edge = |cause| !matches!(cause, Cause::Channel | Cause::Relay);
        let mut unicast_bytes = BTreeMap::new();
        for (cause, count) in offered().filter(|it| is_from_edge(*it.0)) {
            *unicast_bytes.entry(*cause).or_default() += count.bytes;
        }
        unicast_bytes.values_mut().for_each(|bytes| *bytes /= downloads.len() as u64);
        Self {
            unicast_bytes,
            seed: scenario.seed,
            downloads,
            control_packets: control.sum::<f64>() / minutes,
            unicast_percent: percent(is_from_edge),
            relayed_percent: scenario.relay_bps.map(|_| percent(|cause| cause == Cause::Relay)),
            silence: outcome.longest_silence.as_secs_f64(),
            link_gbit: 8e-9 * scenario.scale * percentile(outcome.traffic.iter().map(bytes), 95),
            drop_percent: 100.0 * dropped_share(scenario, outcome),
            refusals: outcome.refusals,
            neighbours_keep: owed
                .map(|owed| neighbours.iter().map(|it| it.got).sum::<f64>() / owed),
            short_decodes: outcome.failed_decodes.0,
            breaches: outcome.breaches.clone(),
        }
    }
}

/// A console's longest wait for a packet, and its wait from the last until it `ended`, in seconds.
fn waits(scenario: &Scenario, outcome: &Outcome, console: usize, ended: Duration) -> (f64, f64) {
    let (customer, intake) = (&scenario.customers[console], &outcome.intake[console]);
    let stops = Vec::from_iter(scenario.faults.iter().filter(|fault| {
        matches!(fault.trouble, Trouble::PauseDownload(it) | Trouble::FreezeConsole(it) | Trouble::KillConsole(it) if it == console)
    }));
    let mut left: u64 = intake.iter().map(|second| second.needed_bytes).sum();
    // A decode that lacks a row or two fetches them long after the rest, if the drive is slow.
    let stragglers = customer.drive.map_or(0, |_| left / 1000);
    let (mut second, mut wait, mut longest) = (customer.arrives.as_secs(), 0, 0);
    while left > stragglers {
        let (bytes, at) = (intake[second as usize].needed_bytes, Duration::from_secs(second));
        let runs = at >= customer.arrives
            && !stops.iter().any(|it| (it.at..it.at + it.lasts).contains(&at));
        wait = if runs && bytes == 0 { wait + 1 } else { 0 };
        (left, second, longest) = (left - bytes, second + 1, longest.max(wait));
    }
    let last = (customer.arrives + ended).saturating_sub(Duration::from_secs(second));
    (f64::from(longest), last.as_secs_f64())
}

fn dropped_share(scenario: &Scenario, outcome: &Outcome) -> f64 {
    let (dropped, packets): (u64, u64) = if scenario.links.is_empty() {
        let offered = outcome.traffic.iter().flat_map(|second| second.down.values());
        (outcome.traffic.iter().map(|it| it.dropped).sum(), offered.map(|it| it.packets).sum())
    } else {
        let has_homes = |link: &usize| scenario.customers.iter().any(|it| it.link == *link);
        let offered =
            (0..scenario.links.len()).filter(has_homes).map(|it| outcome.links[it].packets);
        (outcome.links.iter().map(|it| it.queue_drops).sum(), offered.sum())
    };
    dropped as f64 / packets as f64
}

/// One line for all the runs of a case. Stretch and changes are medians over all consoles, and
/// other figures are means unless the heading says otherwise.
pub fn row(case: &Case, runs: &[Figures]) -> String {
    let downloads = || runs.iter().flat_map(|run| &run.downloads);
    let ranked = |of: fn(&Download) -> f64, rank| percentile(downloads().map(of), rank);
    let worst = ranked(|one| one.stretch, 100);
    let worst_run = runs.iter().find(|run| run.downloads.iter().any(|one| one.stretch == worst));
    let rivals = || downloads().filter_map(|one| one.rival_percent);
    let cells = [
        format!("{case:40}"),
        format!("{:7.3}", ranked(|one| one.stretch, 50)),
        format!("{worst:6.3} {:5}", format!("({})", worst_run.map_or(0, |run| run.seed))),
        format!("{:.3} {:.3}", ranked(|d| d.wire_stretch, 50), ranked(|d| d.wire_stretch, 100)),
        format!(
            "{:7.2} {:7.2}",
            mean(runs.iter().map(|run| run.unicast_percent)),
            ranked(|one| one.unicast_percent, 100)
        ),
        format!("{:9.1}", percentile(runs.iter().map(|run| run.silence), 100)),
        format!("{:8.1} {:8.1}", ranked(|one| one.changes, 50), ranked(|one| one.changes, 100)),
        format!(
            "{:10.2} {:9.2}",
            mean(runs.iter().map(|run| run.link_gbit)),
            mean(runs.iter().map(|run| run.drop_percent))
        ),
        match rivals().next() {
            Some(_) => format!("{:7.0} {:6.0}", mean(rivals()), percentile(rivals(), 0)),
            None => format!("{:14}", ""),
        },
        format!(
            "{:7.1} {:6.1}",
            mean(downloads().map(|one| one.queue_ms)),
            ranked(|one| one.queue_ms, 100)
        ),
    ];
    format!("| {} |", cells.join(" | "))
}
