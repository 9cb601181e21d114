//! Which clients are part-way through a title. Only while one is does their token have its key's grace.
//!
//! Clients behind one proxy look alike. So bytes that went twice may be a retry, or the start of a twin's
//! copy, and only another request tells which.

use std::ops::Range;
use std::time::Duration;

use tidecast_wire::time::Time;

use crate::demand::ClientName;

/// The clients that are remembered, and the separate ranges of each.
const MAX_CLIENTS: usize = 16;
const MAX_RANGES: usize = 256;
/// How long any request counts as that one, once the other has finished. Later it must go on from those bytes.
const TWIN_RETURNS: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Readers {
    responses: usize,
    /// The latest is last.
    unfinished: Vec<Reader>,
    /// Those that made no request in time, and have no grace.
    resting: Vec<Reader>,
}

struct Reader {
    name: ClientName,
    /// By responses that have ended, with each byte as often as it went.
    sent: Vec<Range<u64>>,
    /// Set if that is only what a whole copy left over.
    until: Option<Time>,
}

impl Readers {
    pub fn is_any_under_way(&mut self, now: Time) -> bool {
        if self.responses == 0 {
            let is_over = |it: &mut Reader| it.until.is_some_and(|until| now >= until);
            self.resting.extend(self.unfinished.extract_if(.., is_over));
            self.resting.drain(..self.resting.len().saturating_sub(MAX_CLIENTS));
        }
        self.responses > 0 || !self.unfinished.is_empty()
    }

    /// A request from where a resting client left off shows that it was a twin. Returns whether this is one.
    pub fn resume(&mut self, now: Time, client: &ClientName, offset: u64) -> bool {
        // It may have been sent more than it took in. A new copy starts at 0.
        let goes_on = |sent: &Range<u64>| offset > 0 && (sent.start..=sent.end).contains(&offset);
        let is_twin = |it: &mut Reader| it.name == *client && it.sent.iter().any(goes_on);
        let Some(mut twin) = self.resting.extract_if(.., is_twin).next() else { return false };
        twin.until = Some(now + TWIN_RETURNS);
        match self.unfinished.iter_mut().find(|it| it.name == *client) {
            Some(other) => other.sent.extend(twin.sent),
            None => self.unfinished.push(twin),
        }
        true
    }

    pub fn begin(&mut self) {
        self.responses += 1;
    }

    /// A response has ended, having `sent` so much of a title of this length.
    pub fn end(&mut self, now: Time, client: &ClientName, mut sent: Vec<Range<u64>>, length: u64) {
        self.responses = self.responses.saturating_sub(1);
        // A whole copy continues nobody's.
        let goes_on = sent.iter().any(|range| *range != (0..length));
        let earlier = self.unfinished.extract_if(.., |it| it.name == *client).next();
        let until = earlier.as_ref().and_then(|it| it.until).filter(|_| !goes_on);
        sent.extend(earlier.into_iter().flat_map(|it| it.sent));
        let copies = std::iter::from_fn(|| (!sent.is_empty()).then(|| take_copy(&mut sent)));
        let sent = copies.flatten().take(MAX_RANGES).collect();
        self.unfinished.push(Reader { name: client.clone(), sent, until });
        // Until then, a response that overlaps the others would pass for a twin's next request.
        if self.responses == 0 {
            for reader in &mut self.unfinished {
                if reader.sent.extract_if(.., |range| *range == (0..length)).count() > 0 {
                    reader.until.get_or_insert(now + TWIN_RETURNS);
                }
            }
        }
        self.unfinished.retain(|it| !it.sent.is_empty());
        self.unfinished.drain(..self.unfinished.len().saturating_sub(MAX_CLIENTS));
    }
}

/// Takes each byte out of `ranges` once, and leaves those that were there more often.
fn take_copy(ranges: &mut Vec<Range<u64>>) -> Vec<Range<u64>> {
    let mut copy = std::mem::take(ranges);
    copy.sort_by_key(|range| range.start);
    copy.dedup_by(|next, last| {
        ranges.extend(Some(next.start..next.end.min(last.end)).filter(|both| !both.is_empty()));
        (next.start <= last.end).then(|| last.end = last.end.max(next.end)).is_some()
    });
    copy
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a title of 100 bytes is under way so many seconds after these hosts' pieces, which are 10 s apart.
    fn is_under_way(pieces: &[(u8, Range<u64>)], seconds: u64) -> bool {
        let (mut readers, mut now) = (Readers::default(), Time::default());
        for (host, piece) in pieces.iter().cloned() {
            now += Duration::from_secs(10);
            readers.begin();
            readers.end(now, &([10, 0, 0, host].into(), None), vec![piece], 100);
        }
        readers.is_any_under_way(now + Duration::from_secs(seconds))
    }

    #[test]
    fn a_title_is_under_way_until_each_client_has_had_all_its_pieces() {
        let pieces = [(1, 50..100), (2, 0..60), (1, 0..20), (1, 10..50), (2, 60..100)];
        let after = [1, 2, 3, 4, 5].map(|count| is_under_way(&pieces[..count], 3600));
        assert_eq!(after, [true, true, true, true, false]);
        assert!(!is_under_way(&[(1, 0..100)], 0));
    }

    #[test]
    fn a_twin_that_has_paused_gets_its_grace_back_only_by_going_on() {
        let (twin, stranger) = (([10, 0, 0, 1].into(), None), ([10, 0, 0, 2].into(), None));
        let (mut readers, later) = (Readers::default(), Time(Duration::from_secs(3600)));
        for piece in [0..30, 0..100] {
            readers.begin();
            readers.end(Time::default(), &twin, vec![piece], 100);
        }
        assert!(!readers.is_any_under_way(later));
        for (client, offset, is_back) in
            [(&twin, 0, false), (&twin, 31, false), (&stranger, 30, false), (&twin, 25, true)]
        {
            readers.resume(later, client, offset);
            assert_eq!(readers.is_any_under_way(later), is_back, "{offset}");
        }
        readers.begin();
        readers.end(later, &twin, Vec::from_iter(Some(30..100)), 100);
        assert!(!readers.is_any_under_way(later) && !readers.resume(later, &twin, 30));
    }

    #[test]
    fn a_twin_that_goes_on_keeps_the_grace_and_whole_copies_do_not() {
        let with = |last| [(1, 0..10), (1, 0..30), (1, 10..100), (1, last)];
        assert!(is_under_way(&with(30..40)[..3], 14));
        assert!(is_under_way(&with(30..40), 3600));
        assert!(!is_under_way(&with(30..100), 0));
        assert!(!is_under_way(&with(0..100), 5));
    }
}
