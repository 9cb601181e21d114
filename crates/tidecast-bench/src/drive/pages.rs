//! A drive's contents. Zeros take no room, so a title of the real length fits in memory.

use std::collections::HashMap;

pub const PAGE: usize = 4096;
const GRAIN: usize = 64;

/// For each page that is not all zeros, the part from its first other byte to its last, and where that starts.
#[derive(Default)]
pub struct Pages(HashMap<u64, (usize, Box<[u8]>)>);

impl Pages {
    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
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
        bytes.fill(0);
        for (number, page) in (offset / PAGE as u64..).zip(bytes.chunks_mut(PAGE)) {
            if let Some((start, used)) = self.0.get(&number) {
                page[*start..][..used.len()].copy_from_slice(used);
            }
        }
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
}
