//! Publishes folders and updates others to them, with no fleet between.

mod crashes;
mod hostile;
mod memory_disk;
mod other_disks;
mod patches;
mod player;
mod preloads;
mod real_disks;
mod repairs;
mod studio;
mod tree;
