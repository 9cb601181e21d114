//! All that an update asks of the network and tells its application.

use std::ops::Range;
use std::sync::Arc;

use tidecast_wire::ids::Name;
use tidecast_wire::product::Lineage;

use super::replaced::Replaced;
use super::unpack::Unpacker;
use crate::error::Result;
use crate::index::{Index, Part};

/// Gives proven bytes of a build's titles, and downloads one whole title at a time.
pub trait Source {
    /// Starts or resumes the download of `part` to a file at `path` in the folder, in the background.
    fn start(&mut self, part: &Part, path: &str) -> Result<()>;
    /// The same, but it stores nothing. It gives `unpacker` the bytes that it lacks, and can't be read.
    fn unpack(&mut self, unpacker: Arc<Unpacker>) -> Result<()>;
    /// Waits for some bytes of that download.
    fn read(&mut self, range: Range<u64>) -> Result<Vec<u8>>;
    /// Waits until its file is whole and durable, or its unpacker lacks nothing. A file can still be read.
    fn finish(&mut self) -> Result<()>;
    /// Ends it, if there is one, and closes its files.
    fn stop(&mut self);
    /// Fetches only these bytes of a title.
    fn fetch(&mut self, part: &Part, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>>;
    /// Fetches another build's index or preview, and waits for no release and no token.
    fn look_up(&mut self, name: &Name) -> Result<Index>;
    /// Asks whether the wanted build is a version of the one that has this part, or this hash in hex. An edge of 0.6
    /// gives no answer.
    fn lineage(&mut self, installed: &Name) -> Result<Option<Lineage>>;
    /// Whether the fleet has or had a title, as far as this console may know.
    fn has_title(&mut self, part: &Part) -> Result<bool>;
    /// Says how many bytes of a stage are done. It fails if the update should end.
    fn report(&mut self, stage: Stage, done: u64, total: u64) -> Result<()>;
    /// Says how many bytes of a kind of work are left, as far as is known by now. A download counts until it starts.
    fn expect(&mut self, _: Labour, _bytes: u64) {}
    /// Says that so many bytes of the disk's work have been done.
    fn count(&mut self, _: Labour, _bytes: u64) {}
    /// Says that a file which differed from the build's is being replaced.
    fn tell(&mut self, replaced: Replaced);
}

/// What an update is doing on the disk. A download may go on meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stage {
    /// Nothing, until bytes arrive.
    #[default]
    Downloading,
    /// Reading what the folder has.
    Checking,
    /// Making the new bytes.
    Applying,
    /// Putting files in their places, and reading them back.
    Finishing,
}

/// A kind of work that takes time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Labour {
    /// Getting titles.
    Download,
    /// Making new pieces, which can go on during a download.
    Staging,
    /// All else on the disk.
    Other,
}

/// Plain bytes of `part`, from the fleet.
pub fn fetch_one(source: &mut dyn Source, part: &Part, range: Range<u64>) -> Result<Vec<u8>> {
    Ok(part.open(range.start, source.fetch(part, &[range])?.swap_remove(0)))
}

/// Plain bytes of `part`, which is the download that the source has started.
pub fn read(source: &mut dyn Source, part: &Part, range: Range<u64>) -> Result<Vec<u8>> {
    Ok(part.open(range.start, source.read(range)?))
}
