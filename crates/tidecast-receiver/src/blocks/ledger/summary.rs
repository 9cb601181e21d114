//! Does for [summaries](crate::summary) what `Ledger::add_row` does for a row.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::code::MAX_COLUMNS;

use super::Ledger;
use crate::summary::PacketRun;

impl Ledger {
    /// Counts the symbols that the uncounted packets carry, and returns whether any was needed.
    /// Which of them were lost is drawn at random.
    pub fn count_runs(&mut self) -> bool {
        let (before, columns) = (self.received_bytes, self.layout.columns() as u64);
        let mut gains = vec![[0_i32; MAX_COLUMNS]; self.generations.len()];
        for PacketRun { schedule, generations, numbers, lost } in
            std::mem::take(&mut self.uncounted)
        {
            // A short dwell's bursts even out over a download, and following them would cost a step for every row.
            let schedule = schedule.without_short_dwell();
            // After so many packets, a layer is back at the same column of the same generation.
            let round = generations.len() as u64 * columns;
            let rounds = (numbers.end - numbers.start) / round;
            for generation in generations.filter(|_| rounds > 0) {
                gains[generation as usize].iter_mut().for_each(|gain| *gain += rounds as i32);
            }
            let mut next = numbers.start + rounds * round;
            while next < numbers.end {
                let place = schedule.place(next);
                let length = (columns - u64::from(place.column)).min(numbers.end - next);
                let row = &mut gains[place.generation as usize][place.column.into()..];
                row[..length as usize].iter_mut().for_each(|gain| *gain += 1);
                next += length;
            }
            let mut random = SmallRng::seed_from_u64(numbers.start ^ before);
            for _ in 0..lost {
                let place = schedule.place(random.random_range(numbers.clone()));
                gains[place.generation as usize][usize::from(place.column)] -= 1;
            }
        }
        for (generation, gains) in (0..).zip(gains).filter(|(_, it)| *it != [0; MAX_COLUMNS]) {
            let count = &mut self.generations[generation as usize];
            if count.needed > 0 {
                for (symbols, gain) in count.symbols.iter_mut().zip(gains) {
                    *symbols = (i32::from(*symbols) + gain).clamp(0, u16::MAX.into()) as u16;
                }
                self.review(generation);
            }
        }
        self.received_bytes > before
    }
}
