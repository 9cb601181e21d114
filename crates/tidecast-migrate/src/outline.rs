//! Telling whether an old fleet has gone on since it was migrated, as it may on the way back.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use immutable_chunkmap::set::SetS;
use serde::{Deserialize, Serialize};
use tidecast_trust::{FleetDir, read_toml, write_private};
use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name, ObjectId};
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::token::TokenKeys;

use crate::configs::LOG_NAME;
use crate::log::Log;
use crate::state::State;

const FILE_NAME: &str = "migrated.toml";

/// All that an operator can have changed in an old fleet.
#[derive(PartialEq, Serialize)]
pub struct Outline {
    titles: BTreeMap<Name, (ObjectId, Option<u64>, bool)>,
    revoked: SetS<ConsoleId>,
    network: Option<Arc<NetworkMap>>,
    token_keys: Option<Arc<TokenKeys>>,
    /// The edges that had joined or were joining.
    edges: BTreeSet<EdgeId>,
    removed: BTreeSet<EdgeId>,
}

/// A note in each edge's folder of the log that was migrated.
#[derive(Debug, Serialize, Deserialize)]
pub struct Migrated {
    /// The hash of its file, and of each other log's that it covers.
    files: BTreeSet<String>,
    /// The term and the index of its last entry.
    end: (u64, u64),
    /// The hash of its [`Outline`].
    outline: String,
}

impl Outline {
    pub(crate) fn of(state: &State) -> Self {
        Self {
            titles: titles(&state.catalogue.titles),
            revoked: state.catalogue.revoked.clone(),
            network: state.catalogue.network.clone(),
            token_keys: state.catalogue.token_keys.clone(),
            edges: state.membership.nodes.keys().map(|node| node.edge).collect(),
            removed: state.removed.clone(),
        }
    }

    /// What it says otherwise than a history that begins with this catalogue and these edges.
    pub fn differences(&self, first: &Catalogue, edges: &BTreeSet<EdgeId>) -> Vec<&'static str> {
        let parts = [
            ("titles", self.titles == titles(&first.titles)),
            ("revoked consoles", self.revoked == first.revoked),
            ("map", self.network == first.network),
            ("token keys", self.token_keys == first.token_keys),
            ("edges", self.edges.is_subset(edges) && self.removed.is_disjoint(edges)),
        ];
        parts.into_iter().filter(|(_, is_same)| !is_same).map(|(name, _)| name).collect()
    }

    fn hash(&self) -> String {
        blake3::hash(&minicbor_serde::to_vec(self).expect("it is plain data")).to_string()
    }
}

impl Migrated {
    pub(crate) fn new(state: &State, files: BTreeSet<String>) -> Self {
        let end = state.applied.map_or((0, 0), |end| (end.term(), end.index));
        Self { files, end, outline: Outline::of(state).hash() }
    }

    /// Writes it beside each edge's config.
    pub fn save(&self, fleet: &FleetDir) -> Result<()> {
        let text = toml_edit::ser::to_string(self)?;
        let configs = fleet.edges().iter().map(|edge| fleet.edge_config_path(edge.id));
        for config in configs.filter(|path| path.exists()) {
            write_private(&config.with_file_name(FILE_NAME), &text)?;
        }
        Ok(())
    }
}

/// Fails if an edge's old log has later changes than the logs that were migrated.
pub fn check_edge(config: &Path, data_dir: &Path) -> Result<()> {
    let (note, path) = (config.with_file_name(FILE_NAME), data_dir.join(LOG_NAME));
    if !note.exists() || !path.exists() {
        return Ok(());
    }
    let migrated: Migrated = read_toml(note)?;
    let hash = hash_file(&path).with_context(|| format!("can't read {}", path.display()))?;
    // Replaying a log can take much memory. One that is damaged shows nothing.
    let is_other = !migrated.files.contains(&hash);
    let Some(Ok(log)) = is_other.then(|| Log::read(&path)) else { return Ok(()) };
    let own = Migrated::new(&log.state, [hash].into());
    ensure!(
        own.end < migrated.end || own.outline == migrated.outline,
        "{} has changes from after the fleet was migrated, or after its logs were copied. Run \
         `tidecast migrate` with new copies of the logs, or delete that file to give its changes up",
        path.display()
    );
    Ok(())
}

pub fn hash_file(path: &Path) -> Result<String> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().to_string())
}

fn titles(all: &BTreeMap<Name, Arc<Title>>) -> BTreeMap<Name, (ObjectId, Option<u64>, bool)> {
    let listed = all.iter().filter(|(_, title)| !title.is_reserved());
    listed
        .map(|(name, it)| (name.clone(), (it.layout.object(), it.release_at, it.withdrawn)))
        .collect()
}
