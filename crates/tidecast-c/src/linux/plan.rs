//! Asking what an install would take.

use std::ffi::c_char;

use tidecast_builds as builds;

use super::download::Download;
use super::{optional_path, reserve};
use crate::arguments::{Growable, required, size, write_struct};
use crate::status::{Status, guard};

/// What `tidecast_download_to_folder` would do, as far as the folder's record and the names of its files show.
/// Damage to files that a patch needs will cost more than it says.
#[repr(C)]
pub struct Plan {
    /// `sizeof(tidecast_plan)`.
    pub size: usize,
    /// What there is to do.
    pub need: Need,
    /// How many patches it would take.
    pub patches: u32,
    /// The bytes in the build's files.
    pub build_bytes: u64,
    /// About how many bytes it would download, beyond what a preload or an earlier try has left.
    pub download_bytes: u64,
    /// The bytes of the new build that the folder lacks in their places.
    pub changed_bytes: u64,
    /// About how much free room it needs. Where that depends on the disk or on a changed file, this is the most.
    pub room_bytes: u64,
    /// The hash of the build that the name stands for, which the option `expected_hash` pins.
    pub hash: [u8; 32],
    /// That of the version that the folder holds, or zeros if none is known.
    pub installed_hash: [u8; 32],
}

/// What a folder needs to be a build.
#[repr(u32)]
pub enum Need {
    /// It has the build, and no file is missing. A download to it would make a full check.
    Nothing = 0,
    /// It has no version of the game.
    Install = 1,
    /// It has another version.
    Update = 2,
    /// It has the build, but for some files.
    Repair = 3,
    /// An update was cut short, and the game must not run until one has ended.
    Finish = 4,
}

// SAFETY: integers that fill whole words.
unsafe impl Growable for Plan {
    const FIRST_SIZE: usize = std::mem::offset_of!(Self, installed_hash) + 32;
}

/// Fills `plan`, and changes nothing in the folder at `path`, so the game may be running. It fails as
/// `tidecast_download_to_folder` would if that holds another game. This counts as the download's one run, and waits as
/// that would.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_plan(
    download: Option<&Download>,
    path: *const c_char,
    plan: *mut Plan,
) -> Status {
    // SAFETY: the header's rules.
    guard(|| unsafe {
        let (handle, path) =
            (required(download, "download")?, required(optional_path(path), "path")?);
        size(plan, "plan")?;
        let (_, install) = handle.start()?;
        let events = &mut |event| handle.listener.tell(event);
        let found = reserve::guarding(|| Ok(install.plan(path, events)?))?;
        write_struct(plan, found.into(), "plan")
    })
}

impl From<builds::Plan> for Plan {
    fn from(plan: builds::Plan) -> Self {
        Self {
            size: size_of::<Self>(),
            need: match plan.need {
                builds::Need::Nothing => Need::Nothing,
                builds::Need::Install => Need::Install,
                builds::Need::Update => Need::Update,
                builds::Need::Repair => Need::Repair,
                builds::Need::Finish => Need::Finish,
            },
            patches: plan.patches as u32,
            build_bytes: plan.size,
            download_bytes: plan.download_bytes,
            changed_bytes: plan.changed_bytes,
            room_bytes: plan.room_bytes,
            hash: plan.build.0,
            installed_hash: plan.installed.unwrap_or_default().0,
        }
    }
}
