//! Reads a title's bytes from this edge's copy.

use std::ops::Range;

use bytes::Bytes;
use tidecast_wire::ids::{BlockIndex, Name};
use tidecast_wire::studio::CopyId;

use super::{Server, refused};
use crate::admin::protocol::{Answer, Excerpt, Failure, MAX_EXCERPT_BYTES};

impl Server {
    /// Consoles can't have a title that waits for the archive, but its publisher needs it to make a patch.
    pub(super) async fn excerpt(&self, name: &Name, range: Range<u64>) -> Answer<Excerpt> {
        let title = self.catalogue(true).titles.get(name).filter(|it| !it.withdrawn).cloned();
        let title =
            title.ok_or_else(|| refused(format!("{name} is not listed, or is withdrawn")))?;
        let is_inside = range.start <= range.end && range.end <= title.layout.length();
        if !is_inside || range.end - range.start > MAX_EXCERPT_BYTES {
            return Err(refused(format!(
                "a read must lie inside the title, and may have {MAX_EXCERPT_BYTES} bytes"
            )));
        }
        let bytes = self.read(title.copy().stored(), range).await;
        Ok(Excerpt { bytes: bytes.ok_or_else(|| Failure::NotNow("it has no good copy".into()))? })
    }

    pub(super) async fn read_whole(&self, id: CopyId) -> Option<Bytes> {
        self.read(id, 0..id.layout.length()).await
    }

    async fn read(&self, id: CopyId, range: Range<u64>) -> Option<Bytes> {
        let (copy, size) = (self.store.object(&id)?, id.layout.block_size() as u64);
        let read = move || {
            let mut bytes = Vec::new();
            for block in range.start / size..range.end.div_ceil(size) {
                bytes.extend(copy.read(block as BlockIndex, Vec::new()).ok()?.data());
            }
            let skipped = (range.start % size) as usize;
            Some(Bytes::from(bytes).slice(skipped..skipped + (range.end - range.start) as usize))
        };
        tokio::task::spawn_blocking(read).await.ok()?
    }
}
