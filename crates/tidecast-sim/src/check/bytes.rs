//! Promise 1: an application reads the published bytes, all of them, and each once.

use std::collections::BTreeMap;

use super::Breach;

pub(super) struct Bytes<'a> {
    published: &'a [u8],
    /// The offset and length of each run that each console was handed.
    handed: Vec<BTreeMap<u64, usize>>,
}

impl<'a> Bytes<'a> {
    pub fn new(published: &'a [u8], consoles: usize) -> Self {
        Self { published, handed: vec![BTreeMap::new(); consoles] }
    }

    pub fn delivered(&mut self, console: usize, offset: u64, bytes: &[u8]) -> Result<(), Breach> {
        let right =
            self.published.get(offset as usize..).is_some_and(|rest| rest.starts_with(bytes));
        let new = self.handed[console].insert(offset, bytes.len()).is_none();
        (right && new).then_some(()).ok_or(Breach::WrongBytes { console, offset })
    }

    pub fn finished(&self, console: usize) -> Result<(), Breach> {
        let mut runs = self.handed[console].iter();
        let end =
            runs.try_fold(0, |end, (offset, len)| (*offset as usize == end).then_some(end + len));
        (end == Some(self.published.len())).then_some(()).ok_or(Breach::Unfinished { console })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hole_is_caught() {
        let mut bytes = Bytes::new(b"abc", 1);
        assert_eq!(bytes.delivered(0, 0, b"a").and(bytes.delivered(0, 2, b"c")), Ok(()));
        assert_eq!(bytes.finished(0), Err(Breach::Unfinished { console: 0 }));
        assert_eq!(bytes.delivered(0, 1, b"b").and(bytes.finished(0)), Ok(()));
    }
}
