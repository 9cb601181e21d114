//! The migration from format version 1.

mod catalogue;
pub mod records;
mod types;

pub type Failure = Box<dyn std::error::Error + Send + Sync>;
