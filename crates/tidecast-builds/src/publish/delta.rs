//! Finds what one frame can copy from the old build, and the context for the rest.

use std::cmp::Reverse;
use std::collections::HashMap;

use super::contents::{Contents, Reader};
use super::signature::Signature;
use crate::error::Result;
use crate::manifest::Piece;
use crate::pack::{Copy, Extent, MAX_CONTEXT_BYTES, Recipe};

/// A shorter copy takes more room in the table than its bytes take in the frame.
const SHORTEST_COPY: usize = 64;
/// A match of this length counts though it ends inside a chunk.
const LONG_MATCH: usize = 1024;

pub struct Differ<'a> {
    old: &'a Contents,
    signature: &'a Signature,
    reader: Reader<'a>,
    copies: Vec<Copy>,
    literals: Vec<u8>,
    /// How many of the literals come before the last copy.
    placed: usize,
    /// How much each old block resembles the literals.
    votes: HashMap<u64, u32>,
}

impl<'a> Differ<'a> {
    pub fn new(old: &'a Contents, signature: &'a Signature) -> Self {
        let (copies, literals, votes) = Default::default();
        Self { old, signature, reader: old.reader(), copies, literals, placed: 0, votes }
    }

    /// Takes the frame's next bytes, which are adjoining pieces of one file from `first` on.
    pub fn add(&mut self, first: Piece, bytes: &[u8]) -> Result<()> {
        // The old offset that lines up with `bytes[done]`, going by the last copy or else by the path.
        let was = self.old.manifest.find(first.file.path);
        let mut aligned = was.map(|file| file.start + first.offset);
        let mut done = 0;
        for chunk in self.signature.scale.chunks(bytes) {
            if chunk.end <= done {
                continue;
            }
            let at = chunk.start.max(done);
            let expected = aligned.map(|offset| offset + (at - done) as u64);
            let same = self.signature.find_chunk(&bytes[chunk.clone()], expected.unwrap_or(0));
            let same = same.map(|offset| offset + (at - chunk.start) as u64);
            for from in [expected, same].into_iter().flatten() {
                let ahead = self.common_ahead(from, &bytes[at..])?;
                if ahead < (chunk.end - at).clamp(SHORTEST_COPY, LONG_MATCH) {
                    continue;
                }
                let behind = self.common_behind(from, &bytes[done..at])?;
                let (fresh, from) = (&bytes[done..at - behind], from - behind as u64);
                self.add_literals(fresh, aligned);
                self.add_copy(Extent::new(from, behind + ahead));
                (done, aligned) = (at + ahead, Some(from + (behind + ahead) as u64));
                break;
            }
            if done == bytes.len() {
                break;
            }
        }
        self.add_literals(&bytes[done..], aligned);
        Ok(())
    }

    /// Fills in the recipe's copies and context, and returns the literals.
    pub fn finish(self, recipe: &mut Recipe) -> Vec<u8> {
        let (block, size) = (self.signature.scale.block, self.old.size());
        let mut best = Vec::from_iter(self.votes.into_iter().filter(|(at, _)| at * block < size));
        best.sort_unstable_by_key(|&(at, votes)| (Reverse(votes), at));
        // The encoder's time goes by the length of the context too.
        let limit = (2 * self.literals.len() as u64).clamp(1 << 20, MAX_CONTEXT_BYTES);
        best.truncate((limit / block) as usize);
        best.sort_unstable();
        let extent = |run: &[(u64, u32)]| {
            let start = run[0].0 * block;
            Extent::new(start, (run.len() as u64 * block).min(size - start) as usize)
        };
        recipe.context = best.chunk_by(|a, b| a.0 + 1 == b.0).map(extent).collect();
        recipe.copies = self.copies;
        self.literals
    }

    fn add_copy(&mut self, from: Extent) {
        let after_literals = (self.literals.len() - self.placed) as u32;
        self.placed = self.literals.len();
        match self.copies.last_mut() {
            Some(last) if after_literals == 0 && last.from.range().end == from.range().start => {
                last.from.len += from.len;
            }
            _ => self.copies.push(Copy { after_literals, from }),
        }
    }

    /// `aligned` is the offset of the old bytes that these seem to replace.
    fn add_literals(&mut self, bytes: &[u8], aligned: Option<u64>) {
        self.literals.extend_from_slice(bytes);
        let scale = self.signature.scale;
        let mut vote = |block, weight| *self.votes.entry(block).or_default() += weight;
        if let Some(start) = aligned.filter(|_| !bytes.is_empty()) {
            let end = start + bytes.len() as u64;
            (start / scale.block..end.div_ceil(scale.block)).for_each(|block| vote(block, 2));
        }
        let mut near = aligned.unwrap_or(0);
        scale.landmarks(bytes, |key, _| {
            if let Some(block) = self.signature.find_block(key, near) {
                near = block * scale.block;
                // What is alike tends to reach into the blocks on either side.
                for (block, weight) in [(block.saturating_sub(1), 1), (block, 4), (block + 1, 1)] {
                    vote(block, weight);
                }
            }
        });
    }

    /// How many of the first of `bytes` the old stream has from `from` on.
    fn common_ahead(&mut self, from: u64, bytes: &[u8]) -> Result<usize> {
        let limit = self.old.size().saturating_sub(from).min(bytes.len() as u64) as usize;
        let mut common = 0;
        while common < limit {
            let new = &bytes[common..limit.min(common + read_size(common))];
            let old = self.read(from + common as u64, new.len())?;
            if old != new {
                return Ok(common + old.iter().zip(new).take_while(|(a, b)| a == b).count());
            }
            common += new.len();
        }
        Ok(common)
    }

    /// How many of the last of `bytes` the old stream has just before `end`.
    fn common_behind(&mut self, end: u64, bytes: &[u8]) -> Result<usize> {
        let (limit, mut common) = (end.min(bytes.len() as u64) as usize, 0);
        while common < limit {
            let length = read_size(common).min(limit - common);
            let new = &bytes[bytes.len() - common - length..][..length];
            let old = self.read(end - (common + length) as u64, length)?;
            if old != new {
                return Ok(common + old.iter().zip(new).rev().take_while(|(a, b)| a == b).count());
            }
            common += length;
        }
        Ok(common)
    }

    fn read(&mut self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.reader.read(offset, &mut bytes).map(|()| bytes)
    }
}

/// Most guesses fail at once, so reads start small and grow with the match.
fn read_size(matched: usize) -> usize {
    matched.clamp(1 << 10, 256 << 10)
}
