//! Bounds what the search decodes, since a few kilobytes can unpack to terabytes.

use std::io::{self, Read};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::{Result, ensure};

/// A file may decode to so many times its length. That is about the most that one layer of deflate gives.
const RATIO: u64 = 1024;
/// All the files of one publish may go past that by so much, together.
const RESERVE_GIB: u64 = 1;

/// How much of the reserve a publish's files have used.
#[derive(Default)]
pub struct Reserve(AtomicU64);

/// What one file may decode to, over all its layers.
pub struct Allowance<'a> {
    own: u64,
    spent: AtomicU64,
    reserve: &'a Reserve,
    is_exceeded: AtomicBool,
}

/// A decoder whose output is taken from an allowance.
pub struct Metered<'a> {
    pub decoder: &'a mut dyn Read,
    pub allowance: &'a Allowance<'a>,
}

impl<'a> Allowance<'a> {
    pub fn new(length: u64, reserve: &'a Reserve) -> Self {
        let (spent, is_exceeded) = Default::default();
        Self { own: length.saturating_mul(RATIO), spent, reserve, is_exceeded }
    }

    /// Returns whether the search may go on.
    pub fn spend(&self, bytes: u64) -> bool {
        let spent = self.spent.fetch_add(bytes, Relaxed) + bytes;
        let excess = spent.saturating_sub(self.own).min(bytes);
        if excess > 0 && self.reserve.0.fetch_add(excess, Relaxed) + excess > RESERVE_GIB << 30 {
            self.is_exceeded.store(true, Relaxed);
        }
        !self.is_exceeded.load(Relaxed)
    }

    /// Fails if the search was cut short, as the rest might hold a key.
    pub fn check(&self) -> Result<()> {
        ensure!(
            !self.is_exceeded.load(Relaxed),
            "it unpacks to too much to be searched for private keys. A file may unpack to {RATIO} times its length, \
             and all files together to {RESERVE_GIB} GiB more. Put its contents in a folder uncompressed, and publish that"
        );
        Ok(())
    }
}

impl Read for Metered<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.decoder.read(buffer)?;
        match self.allowance.spend(length as u64) {
            true => Ok(length),
            false => Err(io::ErrorKind::QuotaExceeded.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_share_the_reserve_and_lend_each_other_nothing() {
        let reserve = Reserve::default();
        let [large, first, second] = [1 << 30, 1, 1].map(|length| Allowance::new(length, &reserve));
        assert!(first.spend(RATIO + (1 << 29)) && second.spend(RATIO + (1 << 29)));
        assert!(!second.spend(1) && second.check().is_err());
        assert!(large.spend(RATIO << 30) && large.check().is_ok() && first.check().is_ok());
    }
}
