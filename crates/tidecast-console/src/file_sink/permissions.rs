//! Who may read a file, so that its replacement has the same readers.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use rustix::buffer::spare_capacity;
use rustix::fs::{Mode, XattrFlags, fchmod, fremovexattr, fsetxattr, lgetxattr, llistxattr};
use rustix::io::Errno;

use crate::work_file::{WorkFile, naming};

const ACL: &str = "system.posix_acl_access";
/// The namespaces of attributes that can decide who reads a file: other kinds of ACL, and labels.
const ACLS: &str = "system.";
const LABELS: &str = "security.";
/// File systems have these without listing them.
const UNLISTED: [&str; 5] =
    [ACL, "system.nfs4_acl", "system.cifs_acl", "system.ntfs_acl", "system.ntfs_security"];
/// These decide no reader. They vouch for the old bytes, give those privileges, or ask for audits.
const NOT_PASSED_ON: [&str; 5] = [
    "security.ima",
    "security.evm",
    "security.capability",
    "security.SMACK64EXEC",
    "system.nfs4_sacl",
];
/// The longest value that Linux lets an attribute have, and the longest list of them.
const LONGEST: usize = 64 << 10;
/// The tag of an ACL's entry for the file's group.
const OWNING_GROUP: u8 = 4;

#[derive(Clone, PartialEq)]
pub struct Permissions {
    owner: u32,
    group: u32,
    mode: u32,
    acl: Option<Vec<u8>>,
    /// The rest of the mode: set-user-ID, set-group-ID and sticky.
    special: Mode,
    /// Labels and other ACLs, by name. What they mean is not known, so they must stay as they are.
    attributes: BTreeMap<String, Vec<u8>>,
}

impl Permissions {
    pub fn of(path: &Path, found: &Metadata) -> io::Result<Self> {
        let failed = |errno: Errno| naming("can't read the permissions of", path)(errno.into());
        let mut listed = Vec::with_capacity(LONGEST);
        match llistxattr(path, spare_capacity(&mut listed)) {
            Ok(_) | Err(Errno::OPNOTSUPP) => {}
            Err(errno) => return Err(failed(errno)),
        }
        let decides = |name: &&str| {
            (name.starts_with(ACLS) || name.starts_with(LABELS)) && !NOT_PASSED_ON.contains(name)
        };
        let mut attributes = BTreeMap::new();
        for name in String::from_utf8_lossy(&listed).split('\0').filter(decides).chain(UNLISTED) {
            let mut value = Vec::with_capacity(LONGEST);
            match lgetxattr(path, name, spare_capacity(&mut value)) {
                Ok(_) => _ = attributes.insert(name.to_owned(), value),
                Err(Errno::NODATA | Errno::OPNOTSUPP) => {}
                Err(errno) => return Err(failed(errno)),
            }
        }
        Ok(Self {
            owner: found.uid(),
            group: found.gid(),
            mode: found.mode() & 0o777,
            acl: attributes.remove(ACL),
            special: Mode::from_raw_mode(found.mode() & 0o7000),
            attributes,
        })
    }

    /// Gives `file` as much of them as this user can, and fails unless that makes for the same readers.
    pub fn give_to(&self, file: &WorkFile) -> io::Result<()> {
        let now = || Self::of(file.path(), &file.file().metadata()?);
        let before = now()?;
        if before == (Self { special: Mode::empty(), ..self.clone() }) {
            return Ok(());
        }
        // Any step may be refused, and only the outcome counts. It is private until it has its group.
        let open = file.file();
        let _ = fchmod(open, Mode::from_raw_mode(0o600));
        let has_group = fchown(open, None, Some(self.group)).is_ok();
        let _ = fremovexattr(open, ACL);
        for name in before.attributes.keys().filter(|name| !self.attributes.contains_key(*name)) {
            let _ = fremovexattr(open, name);
        }
        let give = |namespace| {
            for (name, value) in self.attributes.iter().filter(|it| it.0.starts_with(namespace)) {
                let _ = fsetxattr(open, name, value, XattrFlags::empty());
            }
        };
        give(LABELS);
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
        // A change of mode rewrites these.
        if has_group {
            give(ACLS);
        }
        let _ = fchown(open, Some(self.owner), None);
        if now()?.readers() == self.readers() {
            return Ok(());
        }
        let Self { owner, group, mode, .. } = self;
        let names = self.acl.iter().map(|_| "an ACL").chain(self.attributes.keys().map(|it| &**it));
        let mut why = format!(
            "this user can't give a new file the old one's permissions (user {owner}, group {group}, mode \
             {mode:o}{}), so other users would be able to read it. Download it as its owner or as root",
            String::from_iter(names.map(|name| format!(", {name}")))
        );
        if !file.is_empty() {
            why += &format!(". If another user left {}, delete that", file.path().display());
        }
        Err(io::Error::new(ErrorKind::PermissionDenied, why))
    }

    /// Gives the rest of the mode to a file that is whole, as half a program must not run as someone
    /// else. Nor may it run as another user or group than the old one did.
    pub fn finish(&self, file: &WorkFile) -> io::Result<()> {
        let (found, mut special) = (file.file().metadata()?, self.special);
        special.remove(if found.uid() == self.owner { Mode::empty() } else { Mode::SUID });
        special.remove(if found.gid() == self.group { Mode::empty() } else { Mode::SGID });
        if !special.is_empty() {
            let _changes_no_reader =
                fchmod(file.file(), Mode::from_raw_mode(found.mode()) | special);
        }
        Ok(())
    }

    /// All that decides who can read. An owner or a group that is treated like everyone is left out.
    fn readers(&self) -> impl PartialEq + use<> {
        let [owner, group, others] = [0o400, 0o040, 0o004].map(|bit| self.mode & bit != 0);
        let acl = self.acl.clone().filter(|acl| denies_reading(acl));
        let group_matters = acl.is_some() || group != others;
        let owner_matters = group_matters || owner != others;
        let (owner, group) =
            (owner_matters.then_some(self.owner), group_matters.then_some(self.group));
        (owner, group, self.mode & 0o444, acl, self.attributes.clone())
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
