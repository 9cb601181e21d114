//! What C says of a download, whichever way it runs it.

use std::ffi::{c_char, c_void};
use std::mem::offset_of;

use tidecast_profile::{ConsoleProfile, Network};
use tidecast_wire::ids::{Name, ObjectId};
use tidecast_wire::product::Product;

use crate::arguments::{Growable, array, invalid, text};
use crate::event::Event;
use crate::status::{Result, Status};

/// What to download, and as whom.
#[repr(C)]
pub struct Options {
    /// `sizeof(tidecast_options)`.
    pub size: usize,
    /// The title's name: 1 to 128 bytes, with no control characters.
    pub name: *const c_char,
    /// This console's token. A launcher's download does not read it.
    pub token: *const c_char,
    /// The 32 bytes of the BLAKE3 hash that the title must have, or NULL to take the edge's word.
    pub expected_hash: *const u8,
    /// Told what happens during the download. It may be NULL.
    pub on_event: Option<unsafe extern "C-unwind" fn(context: *mut c_void, event: *const Event)>,
    /// Passed to `on_event`.
    pub context: *mut c_void,
    /// If this is not 0, the download joins no multicast group.
    pub unicast_only: u64,
    /// The path of an earlier version, whose unchanged parts are then not fetched. It may be NULL.
    /// The file that `tidecast_download_to_file` replaces is always tried.
    pub old_version: *const c_char,
    /// If this is not 0, `tidecast_download_to_folder` deletes another game that the folder holds.
    pub replace: u64,
    /// The product that the name and the folder are for, as `tidecast publish` printed it, or NULL. A build of
    /// another is refused. A build that states no product, or a folder with no record, is taken to be of this one.
    pub product: *const c_char,
    /// If this is not 0, `tidecast_download_to_folder` reads and repairs every file, even in an update.
    pub full_check: u64,
}

// SAFETY: integers and nullable pointers, the last of which is as aligned as any.
unsafe impl Growable for Options {
    const FIRST_SIZE: usize = offset_of!(Self, unicast_only) + size_of::<u64>();
}

impl Options {
    pub(crate) unsafe fn name(&self) -> Result<Name> {
        // SAFETY: the header's rules.
        let name = unsafe { text(self.name, "name") }?.parse::<Name>();
        name.map_err(|why| invalid("name", format!("is bad: {why}")))
    }

    #[cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "only folders have one"))]
    pub(crate) unsafe fn product(&self) -> Result<Option<Product>> {
        if self.product.is_null() {
            return Ok(None);
        }
        // SAFETY: the header's rules.
        let product = unsafe { text(self.product, "product") }?.parse();
        product.map(Some).map_err(|why| invalid("product", format!("is bad: {why}")))
    }

    pub(crate) unsafe fn expected_hash(&self) -> Option<ObjectId> {
        // SAFETY: the header's rules.
        unsafe { self.expected_hash.cast::<[u8; 32]>().as_ref() }.map(|hash| ObjectId(*hash))
    }
}

/// The bytes from `start` up to, and not including, `end`. This struct never grows.
#[repr(C)]
pub struct Range {
    /// The first offset.
    pub start: u64,
    /// It may be past the title's end.
    pub end: u64,
}

pub(crate) unsafe fn read_ranges(
    ranges: *const Range,
    count: usize,
) -> Result<Vec<std::ops::Range<u64>>> {
    // SAFETY: the header's rules.
    let ranges = unsafe { array(ranges, count, "ranges") }?;
    if let Some(Range { start, end }) = ranges.iter().find(|range| range.start > range.end) {
        return Err(invalid("ranges", format!("has one that runs back from {start} to {end}")));
    }
    Ok(ranges.iter().map(|range| range.start..range.end).collect())
}

pub(crate) unsafe fn read_profile(profile: *const c_char, length: usize) -> Result<ConsoleProfile> {
    // SAFETY: the header's rules.
    let bytes = unsafe { array(profile.cast::<u8>(), length, "profile") }?;
    let bad = |why: String| Status::BadProfile.because(format!("the profile is bad: {why}"));
    let text = tidecast_profile::decode_text(bytes).map_err(|why| bad(why.to_string()))?;
    let profile = text.parse::<ConsoleProfile>().map_err(|why| bad(why.to_string()))?;
    if let Network::Fabric(_) = profile.network {
        return Err(bad("it is for a simulated network: use a fleet from `tidecast init`".into()));
    }
    Ok(profile)
}

pub(crate) fn cap(bits_per_second: u64) -> Option<u64> {
    (bits_per_second > 0).then_some(bits_per_second)
}
