//! Promise 1: an application reads the published bytes, all of them, and each once.

use tidecast_wire::block_set::BlockSet;
use tidecast_wire::ids::BlockIndex;

use super::Breach;
use crate::object::Object;

/// The object that each console asked for, and the blocks that it was handed.
pub(super) struct Bytes<'a>(Vec<(&'a Object, BlockSet)>);

impl<'a> Bytes<'a> {
    pub fn new(objects: impl Iterator<Item = &'a Object>) -> Self {
        Self(objects.map(|object| (object, BlockSet::empty(object.layout().blocks()))).collect())
    }

    pub fn delivered(
        &mut self,
        console: usize,
        block: BlockIndex,
        bytes: &[u8],
    ) -> Result<(), Breach> {
        let (object, handed) = &mut self.0[console];
        let right = object.stored(block).is_none_or(|published| published.data() == bytes);
        let new = !handed.contains(block);
        handed.insert(block);
        (right && new).then_some(()).ok_or(Breach::WrongBytes { console, block })
    }

    pub fn finished(&self, console: usize) -> Result<(), Breach> {
        let (object, handed) = &self.0[console];
        (handed.len() == object.layout().blocks())
            .then_some(())
            .ok_or(Breach::Unfinished { console })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn a_hole_and_a_repeat_are_caught() {
        let object = &*Object::all(&Scenario::steady(1, 1))[0];
        let mut bytes = Bytes::new([object].into_iter());
        for block in 1..object.layout().blocks() {
            assert_eq!(bytes.delivered(0, block, object.block(block).data()), Ok(()));
        }
        assert_eq!(bytes.finished(0), Err(Breach::Unfinished { console: 0 }));
        assert_eq!(bytes.delivered(0, 0, object.block(0).data()).and(bytes.finished(0)), Ok(()));
        let repeat = bytes.delivered(0, 0, object.block(0).data());
        assert_eq!(repeat, Err(Breach::WrongBytes { console: 0, block: 0 }));
    }
}
