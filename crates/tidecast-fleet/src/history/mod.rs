//! The fleet's history: one chain of sealed entries, and the state that it leads to. Nothing here does I/O.

mod adoption;
pub mod backlog;
mod builds;
pub mod chain;
pub mod checkpoint;
pub mod command;
pub mod edit;
mod embargoes;
pub mod entry;
#[cfg(test)]
mod fixture;
mod format;
mod guard;
mod lapses;
pub mod lists;
mod lost_moves;
pub mod maps;
pub mod memory;
mod order;
mod orphans;
mod products;
mod releases;
mod repeats;
mod returns;
pub mod roster;
mod rules;
pub mod seal;
pub mod since;
pub mod state;
mod stranded;
mod studios;
#[cfg(test)]
mod tests;
mod unfinished;
mod whole_catalogue;
