//! Who may read a file, so that its replacement has the same readers.

use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use rustix::buffer::spare_capacity;
use rustix::fs::{Mode, XattrFlags, fchmod, fremovexattr, fsetxattr, lgetxattr};
use rustix::io::Errno;

use crate::work_file::{WorkFile, naming};

const ACL: &str = "system.posix_acl_access";
/// On NFSv4 every file has this. The mode shows what it gives the owner, the group and everyone.
const NFS_ACL: &str = "system.nfs4_acl";
/// The longest value that Linux lets an attribute have.
const LONGEST_ACL: usize = 64 << 10;
/// The tag of an ACL's entry for the file's group.
const OWNING_GROUP: u8 = 4;

#[derive(PartialEq)]
pub struct Permissions {
    owner: u32,
    group: u32,
    mode: u32,
    acl: Option<Vec<u8>>,
    nfs_acl: Option<Vec<u8>>,
}

impl Permissions {
    pub fn of(path: &Path, found: &Metadata) -> io::Result<Self> {
        let read = |name| {
            let mut acl = Vec::with_capacity(LONGEST_ACL);
            match lgetxattr(path, name, spare_capacity(&mut acl)) {
                Ok(_) => Ok(Some(acl)),
                Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(None),
                Err(errno) => Err(naming("can't read the ACL of", path)(errno.into())),
            }
        };
        let (acl, nfs_acl) = (read(ACL)?, read(NFS_ACL)?);
        Ok(Self {
            owner: found.uid(),
            group: found.gid(),
            mode: found.mode() & 0o777,
            acl,
            nfs_acl,
        })
    }

    /// Gives `file` as much of them as this user can, and fails unless that makes for the same readers.
    pub fn give_to(&self, file: &WorkFile) -> io::Result<()> {
        let now = || Self::of(file.path(), &file.file().metadata()?);
        if now()? == *self {
            return Ok(());
        }
        // Any step may be refused, and only the outcome counts. It is private until it has its group.
        let open = file.file();
        let _ = fchmod(open, Mode::from_raw_mode(0o600));
        let has_group = fchown(open, None, Some(self.group)).is_ok();
        let _ = fremovexattr(open, ACL);
        let _ = match &self.acl {
            Some(acl) if has_group => fsetxattr(open, ACL, acl, XattrFlags::empty()),
            Some(acl) if denies_reading(acl) => Ok(()),
            Some(acl) => {
                fsetxattr(open, ACL, &for_another_group(acl, self.mode), XattrFlags::empty())
            }
            None if has_group => fchmod(open, Mode::from_raw_mode(self.mode)),
            // Another group gets only what everyone has.
            None => fchmod(open, Mode::from_raw_mode(self.mode & 0o707 | (self.mode & 0o7) << 3)),
        };
        if let Some(acl) = self.nfs_acl.as_ref().filter(|_| has_group) {
            let _ = fsetxattr(open, NFS_ACL, acl, XattrFlags::empty());
        }
        let _ = fchown(open, Some(self.owner), None);
        if now()?.readers() == self.readers() {
            return Ok(());
        }
        let Self { owner, group, mode, .. } = self;
        let why = format!(
            "this user can't give a new file the old one's permissions (user {owner}, group {group}, mode \
             {mode:o}{}), so other users would be able to read it. Download it as its owner or as root",
            if self.acl.is_some() || self.nfs_acl.is_some() { ", and an ACL" } else { "" }
        );
        Err(io::Error::new(ErrorKind::PermissionDenied, why))
    }

    /// All that decides who can read. An owner or a group that is treated like everyone is left out.
    fn readers(&self) -> impl PartialEq + use<> {
        let [owner, group, others] = [0o400, 0o040, 0o004].map(|bit| self.mode & bit != 0);
        let acl = self.acl.clone().filter(|acl| denies_reading(acl));
        let group_matters = acl.is_some() || group != others;
        let owner_matters = group_matters || owner != others;
        let (owner, group) =
            (owner_matters.then_some(self.owner), group_matters.then_some(self.group));
        (owner, group, self.mode & 0o444, acl, self.nfs_acl.clone())
    }
}

/// After its version, an ACL has entries of 8 bytes, with a tag in the first and the rights in the third.
fn denies_reading(acl: &[u8]) -> bool {
    acl.iter().skip(6).step_by(8).any(|rights| rights & 4 == 0)
}

/// The same ACL, where the file's group has only what `mode` gives everyone.
fn for_another_group(acl: &[u8], mode: u32) -> Vec<u8> {
    let mut acl = acl.to_vec();
    for entry in acl[4..].chunks_mut(8).filter(|entry| entry[0] == OWNING_GROUP) {
        entry[2] = mode as u8 & 0o7;
    }
    acl
}
