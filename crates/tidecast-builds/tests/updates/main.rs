//! Publishes folders and updates others to them, with no fleet between.

mod arrival;
mod crashes;
mod durability;
mod gathering;
mod hostile;
mod long_files;
mod lost_indexes;
mod meddling;
mod memory_disk;
mod obstacles;
mod old_journals;
mod older_folders;
mod other_disks;
mod ownership;
mod patches;
mod plans;
mod player;
mod preloads;
mod products;
mod quick;
mod real_disks;
mod repairs;
mod routes;
mod studio;
mod tree;
mod unpacking;
