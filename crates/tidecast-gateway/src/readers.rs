//! Which clients are part-way through a title. Only while one is does their token have its key's grace.

use std::ops::Range;

use crate::demand::ClientName;

/// The clients that are remembered, and the separate ranges of each.
const MAX_CLIENTS: usize = 16;
const MAX_RANGES: usize = 256;

#[derive(Default)]
pub(crate) struct Readers {
    responses: usize,
    /// What each has been sent by responses that have ended, the latest client last.
    unfinished: Vec<(ClientName, Vec<Range<u64>>)>,
}

impl Readers {
    pub fn is_any_under_way(&self) -> bool {
        self.responses > 0 || !self.unfinished.is_empty()
    }

    pub fn begin(&mut self) {
        self.responses += 1;
    }

    /// A response has ended, having `sent` so much of a title of this length.
    pub fn end(&mut self, client: &ClientName, mut sent: Vec<Range<u64>>, length: u64) {
        self.responses = self.responses.saturating_sub(1);
        sent.extend(self.unfinished.extract_if(.., |it| it.0 == *client).flat_map(|it| it.1));
        sent.sort_by_key(|range| range.start);
        sent.dedup_by(|next, last| {
            (next.start <= last.end).then(|| last.end = last.end.max(next.end)).is_some()
        });
        sent.truncate(MAX_RANGES);
        if !sent.is_empty() {
            self.unfinished.push((client.clone(), sent));
        }
        // Until then, a response that overlaps the others would pass for the start of another download.
        if self.responses == 0 {
            self.unfinished.retain(|(_, sent)| sent[0] != (0..length));
        }
        self.unfinished.drain(..self.unfinished.len().saturating_sub(MAX_CLIENTS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_title_is_under_way_until_each_client_has_had_all_its_pieces() {
        let mut readers = Readers::default();
        let pieces = [(1, 50..100), (2, 0..60), (1, 0..20), (1, 10..50), (2, 60..100)];
        let after = pieces.map(|(host, piece)| {
            readers.begin();
            readers.end(&([10, 0, 0, host].into(), None), vec![piece], 100);
            readers.is_any_under_way()
        });
        assert_eq!(after, [true, true, true, true, false]);
    }
}
