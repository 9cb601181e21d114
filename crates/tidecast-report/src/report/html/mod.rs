//! `report.html`: one page with no script and nothing to fetch.

mod charts;
mod escape;
mod page;
mod plot;
mod series;
mod tables;
mod timeline;

pub use escape::escape;
pub use page::STYLE;
pub(super) use page::page;
