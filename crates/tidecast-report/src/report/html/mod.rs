//! `report.html`: one page with no script and nothing to fetch.

mod charts;
mod escape;
mod page;
mod plot;
mod series;
mod tables;
mod timeline;

pub(super) use page::page;
