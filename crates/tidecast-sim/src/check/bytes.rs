//! Promise 1: an application reads the published bytes, all of them, and each once.

use std::collections::BTreeMap;
use std::ops::Range;

use tidecast_wire::code::ReceivedRow;

use super::Breach;
use crate::object::Object;

/// The object that each console asked for, and the start and end of each run that it was handed.
pub(super) struct Bytes<'a>(Vec<(&'a Object, BTreeMap<u64, u64>)>);

impl<'a> Bytes<'a> {
    pub fn new(objects: impl Iterator<Item = &'a Object>) -> Self {
        Self(objects.map(|object| (object, BTreeMap::new())).collect())
    }

    /// A measured run has no `bytes` for a block that was decoded.
    pub fn delivered(
        &mut self,
        console: usize,
        run: Range<u64>,
        bytes: Option<&[u8]>,
    ) -> Result<(), Breach> {
        let (object, handed) = &mut self.0[console];
        let right = (object.bytes())
            .is_none_or(|published| published.get(run.start as usize..run.end as usize) == bytes);
        let new = handed.insert(run.start, run.end).is_none();
        (right && new).then_some(()).ok_or(Breach::WrongBytes { console, offset: run.start })
    }

    /// A row that was passed as authentic must be the edges' own.
    pub fn kept(&self, console: usize, row: &ReceivedRow) -> Result<(), Breach> {
        let (object, _) = self.0[console];
        let published =
            || object.row(row.generation, row.id).received(row.symbol_size.into(), row.columns);
        (object.bytes().is_none() || published() == *row)
            .then_some(())
            .ok_or(Breach::WrongRow { console })
    }

    pub fn finished(&self, console: usize) -> Result<(), Breach> {
        let (object, handed) = &self.0[console];
        let end = handed.iter().try_fold(0, |end, (start, next)| (*start == end).then_some(*next));
        (end == Some(object.layout().length())).then_some(()).ok_or(Breach::Unfinished { console })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn a_hole_and_a_repeat_are_caught() {
        let object = &*Object::all(&Scenario { length: 3, ..Scenario::steady(1, 1) })[0];
        let mut bytes = Bytes::new([object].into_iter());
        let deliver = |bytes: &mut Bytes<'_>, at: usize| {
            bytes.delivered(0, at as u64..at as u64 + 1, object.bytes().map(|all| &all[at..=at]))
        };
        assert_eq!(deliver(&mut bytes, 0).and(deliver(&mut bytes, 2)), Ok(()));
        assert_eq!(bytes.finished(0), Err(Breach::Unfinished { console: 0 }));
        assert_eq!(deliver(&mut bytes, 1).and(bytes.finished(0)), Ok(()));
        assert_eq!(deliver(&mut bytes, 1), Err(Breach::WrongBytes { console: 0, offset: 1 }));
    }
}
