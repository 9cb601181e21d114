//! A fast disk that is busy as its download begins.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidecast_console::{
    BlockSet, Generation, Layout, ProvenBlock, ReceivedRow, Scratch, Sink, SinkError, SymbolCounts,
};

use crate::harness::{Run, Title};

/// A sink and scratch space that only have a disk's timings to give, the last first.
#[derive(Clone)]
struct Timings(Arc<Mutex<Vec<u64>>>);

impl Scratch for Timings {
    fn prepare(&self, _: u64, _: usize) -> Option<u64> {
        Some(self.0.lock().unwrap().pop().expect("it was timed too often"))
    }

    fn symbols(&self) -> Vec<SymbolCounts> {
        Vec::new()
    }

    fn keep(&self, _: &ReceivedRow) -> io::Result<()> {
        unreachable!()
    }

    fn read(&self, _: Generation, _: &mut dyn FnMut(&ReceivedRow)) -> io::Result<()> {
        unreachable!()
    }

    fn discard(&self, _: Generation) -> io::Result<()> {
        unreachable!()
    }
}

impl Sink for Timings {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        Ok(BlockSet::empty(layout.blocks()))
    }

    fn scratch(&mut self, _: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        Ok(Some(Arc::new(self.clone())))
    }

    fn write(&mut self, _: u64, _: &ProvenBlock) -> Result<(), SinkError> {
        unreachable!()
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        unreachable!()
    }
}

#[test]
fn a_disk_that_seemed_slow_is_timed_after_quick_decodes_until_it_proves_fast() {
    let title = Title::new(1_000_000);
    let timings = Timings(Arc::new(vec![400_000_000, 90_000_000, 136_000_000].into()));
    let mut storage = Run::new(&title, timings).storage;
    let news = [500, 1, 1, 1, 1].map(|millis| storage.review_disk(Duration::from_millis(millis)));
    assert_eq!(news, [None, None, Some(400_000_000), None, None]);
    assert_eq!(storage.inventory().disk_speed.map(|it| it.write_rate), Some(400_000_000));
}
