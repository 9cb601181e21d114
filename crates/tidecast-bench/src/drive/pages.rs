//! A drive's contents. Zeros take no room, so a title of the real length fits in memory.

use std::collections::HashMap;

pub const PAGE: usize = 4096;
const GRAIN: usize = 64;

/// For each page that is not all zeros, the part from its first other byte to its last, and where that starts.
#[derive(Default)]
pub struct Pages(HashMap<u64, (usize, Box<[u8]>)>);

/// FUSE can cut a request inside a page, whatever the size of the loop device's sectors.
fn is_whole_pages(offset: u64, length: usize) -> bool {
    offset.is_multiple_of(PAGE as u64) && length.is_multiple_of(PAGE)
}

impl Pages {
    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
        if !is_whole_pages(offset, bytes.len()) {
            let (mut pages, skipped) = self.around(offset, bytes.len());
            pages[skipped..][..bytes.len()].copy_from_slice(bytes);
            return self.write(offset - skipped as u64, &pages);
        }
        for (number, page) in (offset / PAGE as u64..).zip(bytes.chunks(PAGE)) {
            let (grains, _) = page.as_chunks::<GRAIN>();
            let is_used = |grain: &[u8; GRAIN]| *grain != [0; GRAIN];
            let first = grains.iter().position(is_used);
            match first.and_then(|first| Some(first..=grains.iter().rposition(is_used)?)) {
                Some(used) => self
                    .0
                    .insert(number, (used.start() * GRAIN, grains[used].as_flattened().into())),
                None => self.0.remove(&number),
            };
        }
    }

    pub fn discard(&mut self, offset: u64, length: u64) {
        for number in offset / PAGE as u64..(offset + length) / PAGE as u64 {
            self.0.remove(&number);
        }
    }

    pub fn read(&self, offset: u64, bytes: &mut [u8]) {
        if !is_whole_pages(offset, bytes.len()) {
            let (pages, skipped) = self.around(offset, bytes.len());
            let length = bytes.len();
            return bytes.copy_from_slice(&pages[skipped..][..length]);
        }
        bytes.fill(0);
        for (number, page) in (offset / PAGE as u64..).zip(bytes.chunks_mut(PAGE)) {
            if let Some((start, used)) = self.0.get(&number) {
                page[*start..][..used.len()].copy_from_slice(used);
            }
        }
    }

    /// The whole pages that hold a range, and where it starts in them.
    fn around(&self, offset: u64, length: usize) -> (Vec<u8>, usize) {
        let skipped = (offset % PAGE as u64) as usize;
        let mut pages = vec![0; (skipped + length).next_multiple_of(PAGE)];
        self.read(offset - skipped as u64, &mut pages);
        (pages, skipped)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn pages_read_back_like_a_plain_array() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut pages, mut plain) = (Pages::default(), vec![0; 8 * PAGE]);
        for _ in 0..500 {
            let (start, length) =
                (random.random_range(0..6) * PAGE, random.random_range(1..3) * PAGE);
            let part = &mut plain[start..][..length];
            part.fill(0);
            if random.random_bool(0.2) {
                pages.discard(start as u64, length as u64);
            } else {
                for _ in 0..random.random_range(0..4) {
                    part[random.random_range(0..length)] = random.random();
                }
                pages.write(start as u64, part);
            }
            let mut read = vec![1; plain.len()];
            pages.read(0, &mut read);
            assert!(read == plain);
        }
    }

    #[test]
    fn a_request_may_be_cut_inside_a_page() {
        let plain = Vec::from_iter((0..3 * PAGE).map(|at| (at % 251) as u8));
        let (mut pages, mut read) = (Pages::default(), vec![0; plain.len()]);
        pages.write(0, &plain[..2560]);
        pages.write(2560, &plain[2560..]);
        pages.read(0, &mut read[..6656]);
        pages.read(6656, &mut read[6656..]);
        assert!(read == plain);
    }
}
