//! The titles that an edge can't send, where they are too many to list in one heartbeat.

use std::collections::BTreeMap;
use std::time::Duration;

use super::heartbeat::Item;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

/// The titles that [`Item::Edge`] lists.
const LISTED: usize = 64;
/// The rest go in pages, which have a bit for each of so many numbers.
const PAGE: u32 = 4096;

/// Of title numbers in rising order, those to list and the items for the rest.
pub(super) fn tell(titles: &[u32]) -> (Vec<u32>, impl Iterator<Item = Item>) {
    // A page may be lost, and the newest titles are the likeliest to be wanted.
    let (rest, listed) = titles.split_at(titles.len().saturating_sub(LISTED));
    let pages = rest.chunk_by(|a, b| a / PAGE == b / PAGE).map(|titles| {
        let mut bits = Vec::new();
        for (byte, bit) in titles.iter().copied().map(place) {
            bits.resize(byte + 1, 0);
            bits[byte] |= bit;
        }
        Item::AlsoLacks { page: titles[0] / PAGE, bits }
    });
    (listed.into(), pages)
}

/// The other edges' pages, each with when it came.
#[derive(Default)]
pub(super) struct Pages(BTreeMap<(EdgeId, u32), (Time, Vec<u8>)>);

impl Pages {
    pub fn hear(&mut self, now: Time, from: EdgeId, page: u32, bits: Vec<u8>) {
        self.0.insert((from, page), (now, bits));
    }

    pub fn forget_old(&mut self, now: Time, age: Duration) {
        self.0.retain(|_, (heard, _)| now - *heard < age);
    }

    pub fn lacks(&self, edge: EdgeId, title: u32) -> bool {
        let (page, (byte, bit)) = (self.0.get(&(edge, title / PAGE)), place(title));
        page.and_then(|(_, bits)| bits.get(byte)).is_some_and(|byte| byte & bit != 0)
    }
}

fn place(title: u32) -> (usize, u8) {
    ((title % PAGE / 8) as usize, 1 << (title % 8))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::heartbeat::{MAX_LEN, decode, encode};

    #[test]
    fn any_set_of_a_full_catalogues_titles_gets_across() {
        let is_lacking = |title: &u32| title.count_ones() % 3 == 1;
        let titles = Vec::from_iter((0..1 << 16).filter(is_lacking));
        let ((listed, items), mut pages) = (tell(&titles), Pages::default());
        for heartbeat in encode(&Vec::from_iter(items)) {
            assert!(heartbeat.len() <= MAX_LEN);
            for item in decode(&heartbeat).unwrap() {
                let Item::AlsoLacks { page, bits } = item else { panic!("{item:?}") };
                pages.hear(Time::default(), EdgeId(1), page, bits);
            }
        }
        let heard = (0..1 << 16).filter(|it| pages.lacks(EdgeId(1), *it) || listed.contains(it));
        assert!(heard.eq(titles));
    }
}
