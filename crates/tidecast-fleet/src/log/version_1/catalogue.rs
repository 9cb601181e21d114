//! Turning version 1's titles and epochs into today's. Every edge must get the same result.

use std::sync::Arc;

use tidecast_trust::console_id;
use tidecast_wire::catalogue::{Catalogue, Epoch, Plan, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::secret::Secret;
use tidecast_wire::time::FleetTime;

use super::{Failure, types as old};

pub fn catalogue(state: old::State) -> Result<Catalogue, Failure> {
    let mut catalogue = Catalogue {
        edges: state.edges.into_iter().map(|(edge, address)| (EdgeId(edge), address)).collect(),
        epochs: state.epochs.into_iter().map(epoch).collect(),
        revoked: consoles(state.revoked)?,
        ..Catalogue::default()
    };
    for (name, old) in state.titles {
        catalogue.titles.insert(name.try_into()?, Arc::new(title(old)?));
    }
    Ok(catalogue)
}

pub fn title(old: old::Title) -> Result<Title, Failure> {
    // The packet format goes into a descriptor's hash, so the title gets new channels, which share
    // no key with its old ones.
    let layout = Layout::new(ObjectId(old.object), old.length, old.block_log2)?;
    let rates_bps: Vec<_> = old.stripes.iter().map(|stripe| stripe.rate_bps).collect();
    let plan = Plan::in_place_of_stripes(&layout, &rates_bps);
    Ok(Title {
        number: old.number,
        release_at: old.release_at,
        withdrawn: old.withdrawn,
        ..Title::new(layout, plan, Secret::new(old.incarnation))
    })
}

pub fn epoch(old::Epoch { sequence, start, end, secret }: old::Epoch) -> Epoch {
    Epoch { sequence, start: FleetTime(start), end: FleetTime(end), secret: Secret::new(secret) }
}

/// Version 1 kept invisible characters, which tokens now lose.
pub fn consoles<C: FromIterator<ConsoleId>>(ids: Vec<String>) -> Result<C, Failure> {
    Ok(ids.iter().map(|id| console_id(id).or_else(|_| id.parse())).collect::<Result<_, _>>()?)
}
