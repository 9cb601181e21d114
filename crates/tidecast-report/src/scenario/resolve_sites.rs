//! Checks the `[[site]]` tables.

use std::time::Duration;

use super::check::ensure;
use super::file::SiteTable;
use super::site::Site;

const MAX_DELAY: Duration = Duration::from_secs(1);

/// Numbers the fleet's `edges` site by site.
pub(super) fn resolve(tables: &[SiteTable], edges: u16) -> Result<Vec<Site>, String> {
    let placed: u64 = tables.iter().map(|table| u64::from(table.edges)).sum();
    ensure(
        placed == u64::from(edges),
        format_args!("they have {placed} edges, and the fleet {edges}"),
    )?;
    let archives = tables.iter().filter(|table| table.archive).count();
    ensure(archives <= 1, "only one can have the archive")?;
    let mut sites = Vec::<Site>::new();
    for SiteTable { name, edges, delay, archive } in tables {
        ensure(*edges > 0, format_args!("\"{name}\" has no edge"))?;
        ensure(delay.0 <= MAX_DELAY, format_args!("`delay` is {MAX_DELAY:?} at most"))?;
        let first = sites.last().map_or(0, |site| site.edges.end);
        sites.push(Site {
            name: name.clone(),
            edges: first..first + edges,
            delay: delay.0,
            has_archive: *archive,
        });
    }
    Ok(sites)
}
