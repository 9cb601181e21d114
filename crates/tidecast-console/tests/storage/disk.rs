//! A small disk of a test's own, which can be filled up and can lose power.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{FallocateFlags, fallocate, statvfs, syncfs};
use tempfile::TempDir;
use tidecast_testing::{system, unmount};

/// An ext4 file system as `mkfs` makes it, with blocks kept for root. It needs private mounts.
/// Its fields are its folder, its mount options, and whether it is thin.
pub struct Disk(TempDir, &'static str, bool);

impl Disk {
    pub fn new(bytes: u64) -> Self {
        Self::with(bytes, "defaults")
    }

    pub fn with(bytes: u64, mount_options: &'static str) -> Self {
        Self::make(TempDir::new().unwrap(), bytes, mount_options)
    }

    /// One whose image is sparse and in memory, so that it can [fail writes](Self::fail_writes).
    pub fn thin(bytes: u64, mount_options: &'static str) -> Self {
        let folder = TempDir::new().unwrap();
        let image = folder.path().join("image");
        system(&format!("mount -t tmpfs -o size={bytes} thin {}", folder.path().display()));
        let mut disk = Self::make(folder, bytes, mount_options);
        disk.2 = true;
        // Only the free blocks are holes, so the journal goes on working.
        system(&format!("fallocate -l {bytes} {}", image.display()));
        system(&format!("fstrim {}", disk.root().display()));
        disk
    }

    /// Makes a hole of each block that starts with these bytes, so that the next write to it can fail too.
    pub fn wear_out(&self, bytes: &[u8]) {
        let path = self.0.path().join("image");
        let image = fs::File::options().write(true).open(&path).unwrap();
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        for (block, found) in (0..).zip(fs::read(&path).unwrap().chunks(4096)) {
            if found.starts_with(bytes) {
                fallocate(&image, flags, block * 4096, 4096).unwrap();
            }
        }
    }

    /// A failed write of the file system's own stops it until the next mount.
    pub fn has_stopped(&self) -> bool {
        let probe = fs::File::create(self.root().join("probe"));
        probe.and_then(|probe| probe.sync_all()).is_err()
    }

    /// Fails each write to a block that has had none yet, those in the page cache too, while `during` runs.
    pub fn fail_writes<T>(&self, during: impl FnOnce() -> T) -> T {
        let (filler, figures) = (self.0.path().join("filler"), statvfs(self.0.path()).unwrap());
        let _ends_when_it_is_full =
            fs::write(&filler, vec![0; (figures.f_bavail * figures.f_frsize) as usize]);
        let outcome = during();
        let _fails_too = syncfs(fs::File::open(self.root()).unwrap());
        fs::remove_file(filler).unwrap();
        outcome
    }

    fn make(folder: TempDir, bytes: u64, mount_options: &'static str) -> Self {
        let disk = Self(folder, mount_options, false);
        let image = disk.0.path().join("image");
        fs::File::create(&image).unwrap().set_len(bytes).unwrap();
        system(&format!("mkfs.ext4 -q -b 4096 {}", image.display()));
        fs::create_dir(disk.root()).unwrap();
        disk.mount();
        fs::create_dir(disk.folder()).unwrap();
        disk.sync();
        disk
    }

    /// A folder that starts empty.
    pub fn folder(&self) -> PathBuf {
        self.root().join("games")
    }

    /// Fills it until there is this much room, counting what the folder's working files take.
    pub fn leave_room(&self, bytes: Option<u64>) {
        let filler = self.root().join("filler");
        let _ = fs::remove_file(&filler);
        self.sync();
        if let Some(bytes) = bytes {
            let figures = statvfs(self.root()).unwrap();
            let room = figures.f_bavail * figures.f_frsize + taken(&self.folder());
            system(&format!("fallocate -l {} {}", room - bytes, filler.display()));
        }
        self.sync();
    }

    /// Damages these bytes behind the file system's back.
    pub fn rot(&self, bytes: &[u8]) {
        assert!(self.lose(bytes));
    }

    /// The same wherever it has them, if anywhere. The page cache keeps them, as after a write that failed.
    pub fn lose(&self, bytes: &[u8]) -> bool {
        // This empties the journal, which would not be replayed with damage in it.
        for step in ["--freeze", "--unfreeze"] {
            system(&format!("fsfreeze {step} {}", self.root().display()));
        }
        let image = self.0.path().join("image");
        let offsets = Vec::from_iter(memchr::memmem::find_iter(&fs::read(&image).unwrap(), bytes));
        offsets.iter().for_each(|at| crate::harness::overwrite(image.clone(), *at as u64, b"rot"));
        !offsets.is_empty()
    }

    pub fn sync(&self) {
        system(&format!("sync -f {}", self.root().display()));
    }

    /// Nothing more reaches the disk, and all that `running` does to it fails. It then comes back.
    pub fn cut_power<T>(&self, running: T) {
        // This is EXT4_IOC_SHUTDOWN, with no flush.
        let script = "import fcntl, os, struct, sys
fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587d, struct.pack('I', 2))";
        let cut = Command::new("python3").args(["-c", script]).arg(self.root()).status();
        assert!(cut.unwrap().success());
        drop(running);
        unmount(self.root());
        self.mount();
    }

    fn root(&self) -> PathBuf {
        self.0.path().join("root")
    }

    fn mount(&self) {
        system(&format!("mount -o loop,{1} {0}/image {0}/root", self.0.path().display(), self.1));
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        system(&format!("umount --lazy {}", self.root().display()));
        if self.2 {
            system(&format!("umount --lazy {}", self.0.path().display()));
        }
    }
}

/// The room that a download's working files take.
pub fn taken(folder: &Path) -> u64 {
    use std::os::unix::fs::MetadataExt;
    let files = ["game.partial", "game.partial-rows", "game.resume"];
    files
        .iter()
        .flat_map(|name| folder.join(name).metadata())
        .map(|found| found.blocks() * 512)
        .sum()
}
