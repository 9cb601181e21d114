//! The folder's list of edges, which is a cache of the fleet's, and each edge's own folder.

use std::collections::BTreeSet;
use std::path::PathBuf;

use tidecast_wire::ids::EdgeId;

use super::{EdgeSpec, FleetDir, MANIFEST, check, too_many_edges};
use crate::authority::Signer;
use crate::files::{create_subfolder, write_toml};
use crate::{
    CERTIFICATE_LIFE, EdgeConfig, Error, KeyAndCertificate, Peer, Role, Version, config_edits,
};

impl FleetDir {
    /// An ID above that of every edge which this folder has listed.
    pub fn next_edge_id(&self) -> EdgeId {
        self.manifest.next_edge_id
    }

    /// Writes a folder with fresh credentials for an edge, new or in place of one with that ID.
    /// The running fleet is not told.
    pub fn put_edge(&mut self, id: EdgeId, edge: &EdgeSpec) -> Result<(), Error> {
        self.put_edge_like(id, edge, None)
    }

    /// The same, with the settings of another edge.
    pub fn put_edge_like(
        &mut self,
        id: EdgeId,
        edge: &EdgeSpec,
        model: Option<EdgeConfig>,
    ) -> Result<(), Error> {
        let signer = self.signer()?;
        self.note_found()?;
        self.list(edge.peer(id))?;
        self.note_issued(&[self.write_edge(&signer, id, edge, model)?])?;
        self.save_edges()
    }

    /// Fails if [`Self::put_edge`] would refuse the edge. It writes nothing.
    pub fn check_edge(&self, id: EdgeId, edge: &EdgeSpec) -> Result<(), Error> {
        self.signer().and(self.archive_key()).and(self.clone().list(edge.peer(id)))
    }

    /// Takes an edge out of `fleet.toml`, the console profile and the other edges' configs.
    /// The running fleet is not told.
    pub fn remove_edge(&mut self, id: EdgeId) -> Result<(), Error> {
        self.set_edges(self.edges_but(id).collect())?;
        self.save_edges()
    }

    /// Lists the `members`, each with whether it serves, and not those that are `gone`. An edge that
    /// is listed keeps its addresses. It writes nothing, and returns whether any of that was news.
    pub fn follow_edges(&mut self, members: &[(Peer, bool)], gone: &BTreeSet<EdgeId>) -> bool {
        let mut new = self.clone();
        new.manifest.edges.retain(|edge| !gone.contains(&edge.id));
        for &(edge, serves) in members {
            // An entry that the fleet does not know may have this one's address. `status` shows that.
            if new.edges().iter().any(|it| it.id == edge.id) || new.list(edge).is_ok() {
                new.set_serves(edge.id, serves);
            }
        }
        let is_news = !new.edges().is_empty()
            && (new.edges(), &new.manifest.only_voting)
                != (self.edges(), &self.manifest.only_voting);
        if is_news {
            *self = new;
        }
        is_news
    }

    /// Says whether the console profile is to list an edge, from the next time that it is written.
    pub fn set_serves(&mut self, edge: EdgeId, serves: bool) {
        match serves {
            true => self.manifest.only_voting.remove(&edge),
            false => self.manifest.only_voting.insert(edge),
        };
    }

    /// Writes the list of edges to every file that has it.
    pub fn save_edges(&self) -> Result<(), Error> {
        self.edge_configs().try_for_each(|path| config_edits::set_peers(&path, self.edges()))?;
        // A named admin's folder has no profile.
        match self.console_profile_path().exists() || self.has_archive_key() {
            true => self.save(),
            false => write_toml(&self.path.join(MANIFEST), &self.manifest),
        }
    }

    fn list(&mut self, edge: Peer) -> Result<(), Error> {
        let next = EdgeId(edge.id.0.checked_add(1).ok_or_else(|| too_many_edges(&self.path))?);
        let mut edges: Vec<_> = self.edges_but(edge.id).chain([edge]).collect();
        edges.sort_by_key(|edge| edge.id);
        self.set_edges(edges)?;
        self.manifest.next_edge_id = self.manifest.next_edge_id.max(next);
        Ok(())
    }

    fn edges_but(&self, id: EdgeId) -> impl Iterator<Item = Peer> {
        self.edges().iter().copied().filter(move |edge| edge.id != id)
    }

    fn set_edges(&mut self, edges: Vec<Peer>) -> Result<(), Error> {
        check(&edges, &self.manifest.provider, &self.manifest.channels)
            .map_err(|cause| Error::invalid(&self.path, cause))?;
        self.manifest.edges = edges;
        Ok(())
    }

    /// The configs that are here. An edge's folder may have been moved to its host.
    pub(super) fn edge_configs(&self) -> impl Iterator<Item = PathBuf> {
        self.edges().iter().map(|edge| self.edge_config_path(edge.id)).filter(|path| path.exists())
    }

    pub(super) fn edge_folder(&self, id: EdgeId) -> PathBuf {
        self.path.join(Role::Edge(id).name())
    }

    pub(super) fn write_edge(
        &self,
        signer: &Signer,
        id: EdgeId,
        edge: &EdgeSpec,
        model: Option<EdgeConfig>,
    ) -> Result<KeyAndCertificate, Error> {
        let folder = self.edge_folder(id);
        create_subfolder(&folder)?;
        let (certificate, key) = self.files_of(Role::Edge(id));
        let config = EdgeConfig {
            version: Version,
            id,
            data_dir: folder.join("data"),
            console_address: edge.console_address,
            ipv6_address: edge.ipv6_address,
            peer_listen: edge.peer_address,
            metrics_listen: edge.metrics_listen,
            max_members: None,
            max_connections: None,
            port_rate: None,
            threads: None,
            key_log: None,
            wall_clock_offset_file: None,
            shared_objects: None,
            scrub_every: None,
            archive: self.archive()?.clone(),
            certificate,
            key,
            token_public_key: self.manifest.token_public_key,
            authority: self.manifest.authority.clone(),
            network: self.manifest.network.clone(),
            provider: self.manifest.provider,
            channels: self.manifest.channels,
            peers: self.edges().to_vec(),
        };
        let config = model.into_iter().fold(config, EdgeConfig::set_up_like);
        let issued = self.issue(signer, Role::Edge(id), CERTIFICATE_LIFE)?;
        self.revocations()?.save(&folder)?;
        self.archive_key()?.save(&folder)?;
        config.save(self.edge_config_path(id)).map(|()| issued)
    }
}
