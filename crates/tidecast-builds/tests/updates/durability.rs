//! A folder that is called verified is on the disk, and not only in its cache.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;
use tidecast_testing::{cut_power, system, unmount, with_private_mounts};

use crate::real_disks::{made, player, take_turn};
use crate::studio::Studio;
use crate::tree::{MIB, Tree, noise};

/// A file system in a file, which is mounted while this lasts.
pub struct Image {
    pub root: PathBuf,
    pub file: PathBuf,
    _home: TempDir,
}

impl Image {
    pub fn mount(mkfs: &str, mebibytes: usize) -> Self {
        let home = TempDir::new().unwrap();
        let (file, root) = (home.path().join("image"), made(&home.path().join("root")));
        File::create(&file).unwrap().set_len((mebibytes * MIB) as u64).unwrap();
        system(&format!("{mkfs} {}", file.display()));
        let image = Self { root, file, _home: home };
        image.attach();
        image
    }

    fn attach(&self) {
        system(&format!("mount -o loop {} {}", self.file.display(), self.root.display()));
    }

    pub fn cut_power_and_restart(&self) {
        cut_power(&self.root);
        unmount(&self.root);
        self.attach();
    }
}

impl Drop for Image {
    fn drop(&mut self) {
        _ = Command::new("umount").arg(&self.root).status();
    }
}

fn files(count: u64) -> Tree {
    (0..count).fold(Tree::default(), |tree, it| tree.file(&format!("data/{it}"), noise(it, 9000)))
}

#[test]
fn files_that_an_update_only_found_are_synced_too() {
    let _turn = take_turn();
    with_private_mounts(|| {
        for count in [5, 100] {
            let (studio, disk) =
                (Studio::publish(&[&files(count)], 0), Image::mount("mkfs.ext4 -q", 64));
            studio.trees[0].write_to(&mut player(&disk.root).disk);
            player(&disk.root).get(&studio, 0);
            disk.cut_power_and_restart();
            assert_eq!(player(&disk.root).tree().without(".tidecast"), studio.trees[0]);
        }
    });
}

#[test]
fn many_files_are_synced_through_fuse() {
    let _turn = take_turn();
    let (studio, library) = (Studio::publish(&[&files(100)], 0), TempDir::new().unwrap());
    with_private_mounts(|| {
        let disk = Image::mount("mkfs.ext4 -q", 64);
        system(&format!("bindfs {} {}", disk.root.display(), library.path().display()));
        let outcome = player(&library).try_get(&studio, 0);
        // What a power cut would leave.
        let copy = disk.file.with_extension("cut");
        fs::copy(&disk.file, &copy).unwrap();
        system(&format!("umount -l {}", library.path().display()));
        system(&format!("mount -o loop {} {}", copy.display(), library.path().display()));
        let found = player(&library).tree().without(".tidecast");
        unmount(library.path());
        assert_eq!((outcome.unwrap(), found), (0, studio.trees[0].clone()));
    });
}

#[test]
fn bytes_that_are_right_only_in_the_cache_are_mended() {
    let _turn = take_turn();
    let studio = Studio::publish(&[&Tree::of(&[("main.pak", MIB)])], 0);
    with_private_mounts(|| {
        let disk = Image::mount("mkfs.ext4 -q -b 4096", 32);
        player(&disk.root).get_exactly(&studio, 0);
        let first = &studio.trees[0].bytes("main.pak")[..4096];
        let image = File::options().write(true).open(&disk.file).unwrap();
        let block = fs::read(&disk.file).unwrap().chunks(4096).position(|it| it == first).unwrap();
        image.write_all_at(b"lost", block as u64 * 4096).unwrap();
        player(&disk.root).get(&studio, 0);
        disk.cut_power_and_restart();
        assert!(player(&disk.root).tree().bytes("main.pak") == studio.trees[0].bytes("main.pak"));
    });
}
