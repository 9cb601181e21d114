//! The records of summary and light consoles, which must be small: millions of them are gathered after a run.
//!
//! Each field is rounded, and kept in a column of its own, where it compresses well. Times that a
//! promise or a stretch rests on are only ever rounded up.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_fabric::LinkTotals;

use super::console::{ConsoleRecord, Outcome, Revocation};
use crate::monitor::Observations;
use crate::population::{ConsoleKind, Population};
use crate::recovery::Recovery;

/// Counts keep this many leading bits, and so are within 0.4%.
const KEPT_BITS: u32 = 8;
/// Ten million counts this large still add up in 64 bits.
const MAX_COUNT: u64 = 1 << 40;
/// The units of a download's length, and of times within it.
const FINE: Duration = Duration::from_millis(10);
const COARSE: Duration = Duration::from_millis(100);

/// Some consoles' [`ConsoleRecord`]s. Each counts as started when it was due.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SummaryRecords {
    /// User and kernel time of the threads that ran them.
    pub cpu: Duration,
    /// The part of that which went to light consoles.
    pub light_cpu: Duration,
    /// The most private memory that their process had.
    pub peak_private_bytes: u64,
    /// The summarised links above them, by their places among all the scenario's copies.
    pub links: Vec<(u32, LinkTotals)>,
    /// From each console's number to the next.
    steps: Vec<u32>,
    lengths: Vec<u32>,
    outcomes: Vec<Outcome>,
    missing_bytes: Vec<u64>,
    counts: [Vec<u16>; 6],
    connections: Vec<Vec<(u32, u16)>>,
    observations: Vec<Observations>,
    /// The times until it was back, and that it lost.
    recoveries: Vec<Option<[u16; 2]>>,
    /// By console, for the few that have them.
    revocations: BTreeMap<u32, Revocation>,
    time_spent: BTreeMap<u32, BTreeMap<String, f32>>,
}

impl SummaryRecords {
    /// Rounds and packs the records.
    pub fn pack(mut records: Vec<ConsoleRecord>, population: &Population) -> Self {
        records.sort_unstable_by_key(|record| record.console);
        let (mut all, mut last) = (Self::default(), 0);
        for record in records {
            let (number, console) = (record.console, &population.consoles[record.console as usize]);
            let units = |at: Duration, unit: Duration| {
                at.saturating_sub(console.arrives).as_nanos().div_ceil(unit.as_nanos()) as u32
            };
            all.steps.push(number - std::mem::replace(&mut last, number));
            all.lengths.push(units(record.end, FINE));
            all.outcomes.push(record.outcome);
            all.missing_bytes.push(console.lacks.saturating_sub(record.delivered_bytes));
            let counts = [
                record.multicast_bytes,
                record.unicast_bytes,
                record.upstream_packets,
                record.waiting_packets,
                record.membership_changes,
                record.queue_delay.as_micros() as u64 / 100,
            ];
            all.counts.iter_mut().zip(counts).for_each(|(column, it)| column.push(shorten(it)));
            let coarse =
                |&(at, edge): &(f32, u16)| (units(Duration::from_secs_f32(at), COARSE), edge);
            all.connections.push(record.connections.iter().map(coarse).collect());
            let mut seen = record.observations.rounded_up(COARSE);
            seen.first_block = seen.first_block.map(|at| COARSE * units(at, COARSE));
            all.observations.push(seen);
            let steps = |seconds: f32| (seconds / COARSE.as_secs_f32()).ceil() as u16;
            all.recoveries.push(record.recovery.map(|it| [it.back_s, it.lost_s].map(steps)));
            all.revocations.extend(record.revocation.map(|revocation| (number, revocation)));
            all.time_spent.extend(Some((number, record.time_spent)).filter(|it| !it.1.is_empty()));
        }
        all
    }

    /// How many consoles it has.
    pub fn count(&self) -> usize {
        self.steps.len()
    }

    /// The records, unless a column is short or a console is missing from `population` or whole there.
    pub(crate) fn unpack(mut self, population: &Population) -> Option<Vec<ConsoleRecord>> {
        let (mut records, mut number) = (Vec::new(), 0_u32);
        for (row, step) in self.steps.into_iter().enumerate() {
            number = number.checked_add(step)?;
            let console = population
                .consoles
                .get(number as usize)
                .filter(|it| it.kind != ConsoleKind::Whole)?;
            let count = |column: usize| self.counts[column].get(row).copied().map(lengthen);
            let (start, mut observations) = (console.arrives, self.observations.get(row)?.clone());
            observations.first_block = observations.first_block.map(|it| start.saturating_add(it));
            let connection = |&(at, edge): &(u32, u16)| ((start + COARSE * at).as_secs_f32(), edge);
            let mut revocation = self.revocations.remove(&number);
            let opened = revocation.iter_mut().flat_map(|it| it.opened.values_mut());
            opened.for_each(|packets| *packets = (*packets).min(u32::MAX.into()));
            records.push(ConsoleRecord {
                console: number,
                start,
                end: start + FINE * *self.lengths.get(row)?,
                outcome: *self.outcomes.get(row)?,
                delivered_bytes: console.lacks.checked_sub(*self.missing_bytes.get(row)?)?,
                multicast_bytes: count(0)?,
                unicast_bytes: count(1)?,
                upstream_packets: count(2)?,
                waiting_packets: count(3)?,
                membership_changes: count(4)?,
                queue_delay: Duration::from_micros(100 * count(5)?),
                connections: self.connections.get(row)?.iter().map(connection).collect(),
                observations,
                recovery: self.recoveries.get(row)?.map(|steps| {
                    let [back_s, lost_s] = steps.map(|it| (COARSE * it.into()).as_secs_f32());
                    Recovery { back_s, lost_s }
                }),
                revocation,
                time_spent: self.time_spent.remove(&number).unwrap_or_default(),
                ..ConsoleRecord::default()
            });
        }
        Some(records)
    }
}

/// A count as a small floating-point number.
fn shorten(count: u64) -> u16 {
    let count = count.min(MAX_COUNT);
    let shift = (u64::BITS - count.leading_zeros()).saturating_sub(KEPT_BITS);
    (u64::from(shift) << (KEPT_BITS + 1) | (count + (1 << shift >> 1)) >> shift) as u16
}

fn lengthen(short: u16) -> u64 {
    let (shift, digits) = (short >> (KEPT_BITS + 1), short % (2 << KEPT_BITS));
    (u64::from(digits) << shift.min(40)).min(MAX_COUNT)
}
