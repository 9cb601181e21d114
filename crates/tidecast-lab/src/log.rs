//! Log files of a bounded size, which keep how a log began and how it ended.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, PipeWriter, Read, Write};
use std::path::Path;
use std::process::Stdio;
use std::thread::{self, JoinHandle};

use crate::error::{At, Error};

/// A file that any number of processes write to, one after another or at once.
pub(crate) struct Log {
    pipe: Option<PipeWriter>,
    copier: Option<JoinHandle<io::Result<()>>>,
}

impl Log {
    /// The first half of `limit` is written as it comes, and the last half when the log is dropped.
    pub fn create(path: &Path, limit: usize) -> Result<Self, Error> {
        let file = File::create(path).at(path)?;
        let (reader, pipe) = io::pipe().at(path)?;
        let copier = thread::spawn(move || copy_both_ends(reader, file, limit / 2));
        Ok(Self { pipe: Some(pipe), copier: Some(copier) })
    }

    /// What to give a process as its standard error.
    pub fn stdio(&self) -> io::Result<Stdio> {
        self.pipe.as_ref().map_or(Ok(Stdio::null()), |pipe| pipe.try_clone().map(Stdio::from))
    }
}

/// Waits until every process that writes to the log has ended.
impl Drop for Log {
    fn drop(&mut self) {
        self.pipe = None;
        if let Some(Ok(Err(error))) = self.copier.take().map(JoinHandle::join) {
            tracing::warn!(%error, "a log is incomplete");
        }
    }
}

fn copy_both_ends(mut from: impl Read, mut to: impl Write, half: usize) -> io::Result<()> {
    // A full disk must not close the pipe under the process that writes to it.
    let head = io::copy(&mut from.by_ref().take(half as u64), &mut to);
    let (mut tail, mut left_out) = (VecDeque::new(), 0);
    let mut buffer = [0; 8192];
    while let read @ 1.. = from.read(&mut buffer)? {
        tail.extend(&buffer[..read]);
        left_out += tail.drain(..tail.len().saturating_sub(half)).len();
    }
    head?;
    if left_out > 0 {
        writeln!(to, "\n[{left_out} bytes left out]")?;
    }
    to.write_all(tail.make_contiguous())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_middle_of_a_long_log_is_lost() {
        let kept = |text: &str| {
            let mut kept = Vec::new();
            copy_both_ends(text.as_bytes(), &mut kept, 3).unwrap();
            String::from_utf8(kept).unwrap()
        };
        assert_eq!(kept("abcdef"), "abcdef");
        assert_eq!(kept("abcdefghij"), "abc\n[4 bytes left out]\nhij");
    }
}
