//! A sweep of a title that is scaled down. One of its dwells stands for many real ones, so this does
//! for the real generations what the client does for its own: it decodes each at once, or at the end.

use std::time::Duration;

use tidecast_console::access_pattern::MAX_STORED_ROW;
use tidecast_wire::code::Generation;

use super::{Files, Step, Swept};

impl Files {
    /// Keeps a row of a sweep, which fills the real generations one after another.
    pub fn keep_swept_row(
        &mut self,
        mut now: Duration,
        generation: Generation,
        bytes: usize,
    ) -> Duration {
        let (all, bytes) = (self.real_generations(generation), self.stored_len(bytes));
        let mut filling =
            self.swept.whole.range(all.clone()).next_back().map_or(all.start, |it| it + 1);
        for _ in all.clone() {
            now = self.rows.keep(&mut self.volume, now, filling, bytes);
            let enough = self.coding.rows(filling) + self.coding.surplus(filling);
            let is_whole = self.rows.len_of(filling) >= u64::from(enough) * MAX_STORED_ROW as u64;
            // The client itself asks for the last to be decoded.
            if is_whole && filling + 1 < all.end {
                self.swept.whole.insert(filling);
                self.swept.fresh.push_back(filling);
                filling += 1;
            }
        }
        now
    }

    /// The steps for an idle decoder, if a sweep has brought a real generation that is still in memory.
    pub fn decode_fresh(&mut self) -> Vec<Step> {
        while let Some(late) = self.swept.fresh.pop_front_if(|it| !self.rows.is_buffered(*it)) {
            self.swept.late.push(late);
        }
        self.swept.fresh.pop_front().map(|it| self.decode_real(it, 0.0)).unwrap_or_default()
    }

    /// The steps of decoding the others.
    pub fn decode_late(&mut self) -> Vec<Step> {
        let Swept { fresh, late, .. } = std::mem::take(&mut self.swept);
        fresh.into_iter().chain(late).flat_map(|it| self.decode_real(it, 0.0)).collect()
    }
}
