//! Keeping an `edge.toml` in step with the fleet, without disturbing the operator's edits.

use std::path::Path;

use tidecast_wire::ids::EdgeId;
use toml_edit::{ArrayOfTables, DocumentMut, Table};

use crate::edge_config::Peer;
use crate::error::Error;
use crate::files::{read_text, write_private};

/// Makes the config at `path` list these edges. An edge that it lists already keeps its addresses there.
pub(crate) fn set_peers(path: &Path, edges: &[Peer]) -> Result<(), Error> {
    let mut config = read(path)?;
    let listed = config.remove("peers").and_then(|peers| peers.into_array_of_tables().ok());
    let listed = listed.unwrap_or_default();
    let mut peers = ArrayOfTables::new();
    for edge in edges {
        peers.push(match listed.iter().find(|table| id_of(table) == Some(edge.id)) {
            Some(table) => table.clone(),
            None => {
                toml_edit::ser::to_document(edge).map_err(|e| Error::invalid(path, e))?.into_table()
            }
        });
    }
    config.insert("peers", peers.into());
    write_private(path, &config.to_string())
}

/// Gives one key of the config at `path` another text.
pub(crate) fn set(path: &Path, key: &str, text: &str) -> Result<(), Error> {
    let mut config = read(path)?;
    config[key] = toml_edit::value(text);
    write_private(path, &config.to_string())
}

fn read(path: &Path) -> Result<DocumentMut, Error> {
    read_text(path)?.parse().map_err(|cause| Error::invalid(path, cause))
}

fn id_of(peer: &Table) -> Option<EdgeId> {
    peer.get("id")?.as_integer()?.try_into().ok().map(EdgeId)
}
