//! Decides whether a download fits a disk, and how.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{FallocateFlags, SeekFrom, fallocate, fstatvfs, seek};
use rustix::process::{Resource, geteuid, getrlimit};

/// Rows take about one part in this many more than the blocks that they become: each has a header,
/// and a generation needs a few extra.
const ROW_OVERHEAD: u64 = 64;

/// What a disk has to offer to this user.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// The bytes that can still be stored. Those kept for root, or past a quota, don't count.
    pub free: u64,
    /// Whether part of a file can be freed, so that rows make way for blocks as they are decoded.
    pub can_punch: bool,
}

/// What a download has yet to put on one disk.
#[derive(Clone, Copy, Default)]
pub(crate) struct Demand {
    /// The room that blocks still need there.
    pub blocks: u64,
    /// The bytes that channels would bring.
    pub missing: u64,
    /// The room that rows take now, all of which can be had back by deleting them.
    pub rows_taken: u64,
    /// The length that the scratch file can reach, holes included.
    pub scratch_len: u64,
    /// The bytes of the largest generation.
    pub generation: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Plan {
    Channels,
    /// The blocks fit, but not by way of rows.
    Unicast,
    Refuse,
}

impl Room {
    /// Measures the disk that holds `file`, which must be open for writing.
    pub fn of(file: &File) -> io::Result<Self> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let can_punch =
            fallocate(file, flags, file.metadata()?.len(), 1) != Err(rustix::io::Errno::OPNOTSUPP);
        Ok(Self { free: free_bytes(file)?, can_punch })
    }

    pub(crate) fn plan(&self, demand: Demand) -> Plan {
        let room = self.free.saturating_add(demand.rows_taken);
        if room < demand.blocks {
            Plan::Refuse
        } else if room < self.with_channels(demand) {
            Plan::Unicast
        } else {
            Plan::Channels
        }
    }

    /// The least room in which blocks can come by way of rows. A generation must fit twice, so that a
    /// crash finds it as its rows or as its blocks.
    pub(crate) fn with_channels(&self, demand: Demand) -> u64 {
        if self.can_punch {
            let twice = demand.generation.min(demand.missing);
            demand.blocks.max(demand.missing) + demand.missing / ROW_OVERHEAD + twice
        } else {
            demand.blocks + demand.scratch_len
        }
    }
}

/// The bytes that can be added to `file` before its disk is full or its owner's quota is spent.
pub(crate) fn free_bytes(file: &File) -> io::Result<u64> {
    let disk = fstatvfs(file)?;
    // A file system that doesn't know its size says 0.
    let free =
        if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail.saturating_mul(disk.f_frsize) };
    if geteuid().is_root() {
        return Ok(free);
    }
    let found = file.metadata()?;
    let quotas = [(libc::USRQUOTA, found.uid()), (libc::GRPQUOTA, found.gid())];
    Ok(quotas.into_iter().filter_map(|(kind, id)| quota_left(file, kind, id)).fold(free, u64::min))
}

/// Syncs the whole disk, which also makes the count of free bytes exact.
/// Some file systems count freed room only once that is committed.
pub(crate) fn settle(file: &File) {
    let _leaves_the_count_low = rustix::fs::syncfs(file);
}

/// Whether this process has another file open for writing on the disk of `file`, besides its standard streams.
pub(crate) fn is_writing_beside(file: &File) -> bool {
    let (Ok(own), Ok(open)) = (file.metadata(), std::fs::read_dir("/proc/self/fd")) else {
        return false;
    };
    open.flatten().any(|link| {
        // The link's own mode says how the file was opened.
        !matches!(link.file_name().to_str(), Some("1" | "2"))
            && link.metadata().is_ok_and(|it| it.mode() & 0o200 != 0)
            && link.path().metadata().is_ok_and(|it| it.dev() == own.dev() && it.ino() != own.ino())
    })
}

/// `None` if there is no hard limit.
#[allow(unsafe_code, reason = "no library wraps this call")]
fn quota_left(file: &File, kind: libc::c_int, id: u32) -> Option<u64> {
    let command = libc::QCMD(libc::Q_GETQUOTA, kind);
    // SAFETY: a `dqblk` is plain integers, and the call writes nothing but one of those.
    let quota = unsafe {
        let mut quota: libc::dqblk = std::mem::zeroed();
        let status =
            libc::syscall(libc::SYS_quotactl_fd, file.as_raw_fd(), command, id, &raw mut quota);
        (status == 0 && quota.dqb_bhardlimit > 0).then_some(quota)?
    };
    // The limit is in KiB, and the use in bytes.
    Some(quota.dqb_bhardlimit.saturating_mul(1024).saturating_sub(quota.dqb_curspace))
}

/// Fails if `file` may not grow to `length`, as on FAT32 or under `ulimit -f`. To find that out by
/// writing could end the process with SIGXFSZ.
pub(crate) fn check_length(file: &File, length: u64) -> io::Result<()> {
    let is_allowed = getrlimit(Resource::Fsize).current.is_none_or(|limit| length <= limit);
    if is_allowed && seek(file, SeekFrom::Start(length)).is_ok() {
        return Ok(());
    }
    Err(io::Error::new(ErrorKind::FileTooLarge, format!("no file there may have {length} bytes")))
}

/// Whether a disk or a quota has no room.
pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Whether a file could not grow, for lack of room or by a limit on its length.
pub(crate) fn is_out_of_room(error: &io::Error) -> bool {
    is_disk_full(error) || error.kind() == ErrorKind::FileTooLarge
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_need_a_generation_more_than_their_blocks_or_room_of_their_own_without_holes() {
        let demand = Demand {
            blocks: 6400,
            missing: 6400,
            rows_taken: 400,
            scratch_len: 9600,
            generation: 500,
        };
        let plan = |free, can_punch| Room { free, can_punch }.plan(demand);
        assert_eq!(
            [5999, 6000, 6599, 6600].map(|free| plan(free, true)),
            [Plan::Refuse, Plan::Unicast, Plan::Unicast, Plan::Channels]
        );
        assert_eq!([15_599, 15_600].map(|free| plan(free, false)), [Plan::Unicast, Plan::Channels]);
    }
}
