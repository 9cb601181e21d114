//! Sums runs up as a row of a table.

use super::supply::Supply;
use super::{Case, Size};
use crate::{Breach, Cause, Outcome, Scenario, Second};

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
    /// The longest that a console had no block and no refusal, in seconds.
    pub silence: f64,
    /// What was offered to the shared link in the second at the 95th percentile, before scaling.
    pub link_gbit: f64,
    /// The percentage of packets that the link dropped.
    pub drop_percent: f64,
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
    /// What line and link would have carried in that time, over the title's length.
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
}

impl Figures {
    pub(super) fn new(scenario: &Scenario, size: Size, outcome: &Outcome) -> Self {
        let length = scenario.length as f64;
        let download = |console: usize| {
            let (customer, line) = (&scenario.customers[console], &outcome.lines[console]);
            let verified = outcome.took[console].unwrap_or(outcome.lasted - customer.arrives);
            let received = outcome.took[console].map_or(verified, |_| outcome.received[console]);
            let [wire, whole] = [received, verified]
                .map(|took| Supply::new(scenario, console, customer.arrives + took));
            let rival_part = wire.rival_seconds / received.as_secs_f64();
            Download {
                line_mbit: customer.rate_bps as f64 * size.scale / 1e6,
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
        let unicast: u64 =
            offered().filter(|(c, _)| **c != Cause::Channel).map(|(_, n)| n.bytes).sum();
        let packets: u64 = offered().map(|(_, count)| count.packets).sum();
        let dropped: u64 = outcome.traffic.iter().map(|second| second.dropped).sum();
        let bytes = |second: &Second| second.down.values().map(|count| count.bytes as f64).sum();
        Self {
            seed: scenario.seed,
            downloads: (0..scenario.customers.len()).map(download).collect(),
            unicast_percent: 100.0 * unicast as f64 / length / scenario.customers.len() as f64,
            silence: outcome.longest_silence.as_secs_f64(),
            link_gbit: 8e-9 * size.scale * percentile(outcome.traffic.iter().map(bytes), 95),
            drop_percent: 100.0 * dropped as f64 / packets as f64,
            short_decodes: outcome.failed_decodes.0,
            breaches: outcome.breaches.clone(),
        }
    }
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

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
}

fn percentile(values: impl Iterator<Item = f64>, rank: usize) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get((values.len() * rank).div_ceil(100).saturating_sub(1)).copied().unwrap_or_default()
}
