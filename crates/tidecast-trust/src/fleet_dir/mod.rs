//! The operator's folder.
//!
//! | File | Who needs it |
//! |---|---|
//! | `fleet.toml`, `admin.pem`, `admin.key` | Admin commands |
//! | `revoked.crl`, once a certificate is revoked | The same |
//! | `authority.key`, `certificates.toml` | Whoever adds an edge, or renews or revokes a certificate |
//! | `archive.key`, `history` | Whoever keeps a copy of the fleet's history, or seeds an archive |
//! | `authority.pem` | Other tools, such as OpenSSL |
//! | `token.key` | Whoever issues console tokens |
//! | `console.toml` | Every console |
//! | `edge-N/` | Edge N |

mod archive;
mod certificates;
mod edges;
mod record;

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Access, access};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use tidecast_profile::{EdgeAddress, Network};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::token::PublicKey;
use zeroize::Zeroizing;

pub use self::certificates::Heard;
pub use self::record::Record;
use crate::authority::{self, Signer};
use crate::edge_config::check_peers;
use crate::files::{create_private, folder_of, read_text, read_toml, write_private, write_toml};
use crate::key_file::{create_key, load_key};
use crate::{
    ArchiveAddress, ArchiveKey, Authority, CERTIFICATE_LIFE, ChannelSettings, ConsoleProfile,
    Error, Peer, Role, TokenIssuer, Version, config_edits, provider,
};

const MANIFEST: &str = "fleet.toml";
/// The manifest's name until a new fleet is whole.
const DRAFT: &str = "fleet.toml.unfinished";
const HISTORY: &str = "history";
const LOCK: &str = "changes.lock";
const PROFILE: &str = "console.toml";
const AUTHORITY_KEY: &str = "authority.key";
const TOKEN_KEY: &str = "token.key";
const NEXT_TOKEN_KEY: &str = "token.next.key";
const ADMIN_CERTIFICATE: &str = "admin.pem";
const ADMIN_KEY: &str = "admin.key";

/// What a new fleet is to be.
#[derive(Clone, Debug)]
pub struct FleetSpec {
    /// The edges, which are numbered from 0 in this order.
    pub edges: Vec<EdgeSpec>,
    /// How edges and consoles reach each other.
    pub network: Network,
    /// What the operator knows of the network.
    pub provider: Provider,
}

/// The addresses of a new edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EdgeSpec {
    /// Where consoles reach it.
    pub console_address: SocketAddr,
    /// Where they reach it over IPv6, if the other is IPv4.
    pub ipv6_address: Option<SocketAddr>,
    /// Where other edges and admin commands reach it.
    pub peer_address: SocketAddr,
    /// Where it serves metrics.
    pub metrics_listen: Option<SocketAddr>,
}

impl EdgeSpec {
    /// The edge as others will see it.
    pub fn peer(&self, id: EdgeId) -> Peer {
        let Self { peer_address, console_address, ipv6_address, .. } = *self;
        Peer { id, peer_address, console_address, ipv6_address }
    }
}

/// A fleet's authority, credentials and configs. Keys are read only when they are needed.
#[derive(Clone, Debug)]
pub struct FleetDir {
    path: PathBuf,
    manifest: Manifest,
    heard: Heard,
    manifest_name: &'static str,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    version: Version,
    /// The ID of a removed edge is not used again, as its certificate still names it.
    next_edge_id: EdgeId,
    archive: Option<ArchiveAddress>,
    /// What the console profile lists in place of the edges' addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    profile_edges: Vec<EdgeAddress>,
    /// The edges that only vote, which the console profile leaves out.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    only_voting: BTreeSet<EdgeId>,
    #[serde(with = "hex")]
    token_public_key: [u8; 32],
    authority: Authority,
    network: Network,
    #[serde(with = "provider")]
    provider: Provider,
    #[serde(default)]
    channels: ChannelSettings,
    edges: Vec<Peer>,
}

impl FleetDir {
    /// Makes a new fleet in `dir`, which must not hold one already. Its archive is to be the
    /// [folder beside it](Self::folder_beside), which this does not write.
    pub fn create(dir: impl AsRef<Path>, spec: &FleetSpec) -> Result<Self, Error> {
        let archive = Self::archive_for(dir.as_ref(), None)?;
        Self::create_with(dir, spec, ChannelSettings::default(), archive)
    }

    /// The same, with settings for its channels, and an archive from [`Self::archive_for`].
    pub fn create_with(
        dir: impl AsRef<Path>,
        spec: &FleetSpec,
        channels: ChannelSettings,
        archive: ArchiveAddress,
    ) -> Result<Self, Error> {
        Self::draft(dir, spec, channels, archive)?.finish()
    }

    /// The same, but no command takes the folder for a fleet's until [`Self::finish`]. It replaces
    /// any earlier draft.
    pub fn draft(
        dir: impl AsRef<Path>,
        spec: &FleetSpec,
        channels: ChannelSettings,
        archive: ArchiveAddress,
    ) -> Result<Self, Error> {
        let manifest_path = dir.as_ref().join(MANIFEST);
        let path = folder_of(&manifest_path)?;
        if Self::exists(&path) {
            return Err(Error::invalid(&path, "there is a fleet here already"));
        }
        Self::discard_draft(&path)?;
        if let Some(taken) = own_files().map(|name| path.join(name)).find(|file| file.exists()) {
            return Err(Error::invalid(
                &taken,
                "a new fleet would overwrite this: use another folder",
            ));
        }
        let count = u16::try_from(spec.edges.len()).map_err(|_| too_many_edges(&path))?;
        let edges: Vec<_> = (0..count).zip(&spec.edges).map(|(id, e)| e.peer(EdgeId(id))).collect();
        check(&edges, &spec.provider, &channels)
            .and(provider::check_fastest_line(spec.provider.fastest_line_bps))
            .map_err(|cause| Error::invalid(&path, cause))?;

        create_private_folder(&path)?;
        write_private(&path.join(DRAFT), "")?;
        let signer = Signer::create(&path.join(AUTHORITY_KEY))?;
        let authority =
            signer.own_certificate()?.try_into().map_err(|e| Error::invalid(&path, e))?;
        let token_key = create_key(&path.join(TOKEN_KEY))?;
        let manifest = Manifest {
            version: Version,
            next_edge_id: EdgeId(count),
            archive: Some(archive),
            profile_edges: Vec::new(),
            only_voting: BTreeSet::new(),
            token_public_key: public_half(&token_key),
            authority,
            network: spec.network.clone(),
            provider: spec.provider,
            channels,
            edges,
        };
        let fleet = Self { path, manifest, heard: Heard::default(), manifest_name: DRAFT };
        fleet.save()?;
        fleet.make_archive_key()?;
        fleet.write_authority(fleet.manifest.authority.clone().into())?;
        let mut issued = vec![fleet.issue(&signer, Role::Admin, CERTIFICATE_LIFE)?];
        for (id, edge) in (0..count).zip(&spec.edges) {
            issued.push(fleet.write_edge(&signer, EdgeId(id), edge, None)?);
        }
        fleet.note_issued(&issued)?;
        Ok(fleet)
    }

    /// Makes a draft a fleet's folder, in one step.
    pub fn finish(self) -> Result<Self, Error> {
        let renamed = fs::rename(self.path.join(DRAFT), self.path.join(MANIFEST));
        let synced = renamed.and_then(|()| File::open(&self.path)?.sync_all());
        synced.map_err(|cause| Error::io(&self.path, cause))?;
        Ok(Self { manifest_name: MANIFEST, ..self })
    }

    /// Removes the files of any draft in `dir`, and the folder of its archive's server.
    pub fn discard_draft(dir: &Path) -> Result<(), Error> {
        let remove = |file: PathBuf| match file.exists() {
            true => fs::remove_file(&file).map_err(|cause| Error::io(&file, cause)),
            false => Ok(()),
        };
        if !dir.join(DRAFT).exists() {
            return Ok(());
        }
        // It is empty until the keys are made, and nothing else has been written by then.
        if let Ok(draft) = Self::open_by(dir, DRAFT) {
            draft.discard_archive_server()?;
            for folder in draft.edges().iter().map(|edge| draft.edge_folder(edge.id)) {
                let names =
                    ["edge.toml", "edge.pem", "edge.key", "edge.next.key", ArchiveKey::FILE_NAME];
                names.iter().try_for_each(|name| remove(folder.join(name)))?;
                fs::remove_dir(folder).ok();
            }
        }
        own_files().chain([DRAFT]).try_for_each(|name| remove(dir.join(name)))
    }

    /// Whether `dir` holds a fleet.
    pub fn exists(dir: impl AsRef<Path>) -> bool {
        dir.as_ref().join(MANIFEST).exists()
    }

    /// Opens a folder that [`create`](Self::create) made, or a copy of it.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self, Error> {
        Self::open_by(dir.as_ref(), MANIFEST)
    }

    fn open_by(dir: &Path, manifest_name: &'static str) -> Result<Self, Error> {
        let manifest_path = dir.join(manifest_name);
        let manifest: Manifest = read_toml(&manifest_path)?;
        check(&manifest.edges, &manifest.provider, &manifest.channels)
            .map_err(|cause| Error::invalid(&manifest_path, cause))?;
        Ok(Self {
            path: folder_of(&manifest_path)?,
            manifest,
            heard: Heard::default(),
            manifest_name,
        })
    }

    /// The folder, as an absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether this user owns it and can write to it. Nobody else's command saves what it learns there.
    pub fn is_own(&self) -> bool {
        let owner = self.path.join(MANIFEST).metadata().map(|it| it.uid());
        owner.is_ok_and(|owner| owner == geteuid().as_raw())
            && access(&self.path, Access::WRITE_OK).is_ok()
    }

    /// Whether its copy of the history can be written. An empty one is made if there is none.
    pub fn can_keep_history(&self) -> bool {
        let path = self.path.join(HISTORY);
        create_private(&path).is_ok() && access(&path, Access::WRITE_OK).is_ok()
    }

    /// The file that a command locks while it changes the folder.
    pub fn lock_file(&self) -> Result<File, Error> {
        let path = self.path.join(LOCK);
        create_private(&path)?;
        // NFS locks only a file that is open for writing, but root may have left one that can only be read.
        let opened = File::options().write(true).open(&path);
        opened
            .or_else(|cause| match self.is_own() {
                true => File::open(&path),
                false => Err(cause),
            })
            .map_err(|cause| Error::io(&path, cause))
    }

    /// Tells this fleet from any other.
    pub fn authority_fingerprint(&self) -> String {
        authority::fingerprint(&self.manifest.authority)
    }

    /// The fleet's edges.
    pub fn edges(&self) -> &[Peer] {
        &self.manifest.edges
    }

    /// What the operator knows of the network.
    pub fn provider(&self) -> Provider {
        self.manifest.provider
    }

    /// Where an edge's config is. Its folder holds all that the edge needs.
    pub fn edge_config_path(&self, id: EdgeId) -> PathBuf {
        self.edge_folder(id).join("edge.toml")
    }

    /// What a console needs to reach this fleet.
    pub fn console_profile(&self) -> ConsoleProfile {
        let mut network = self.manifest.network.clone();
        // The edges' interface means nothing on a console.
        if let Network::Kernel { interface, .. } = &mut network {
            *interface = None;
        }
        let mut edges = self.manifest.profile_edges.clone();
        if edges.is_empty() {
            let serving =
                || self.edges().iter().filter(|it| !self.manifest.only_voting.contains(&it.id));
            edges.extend(serving().map(|edge| edge.console_address.into()));
            edges.extend(serving().filter_map(|edge| Some(edge.ipv6_address?.into())));
        }
        ConsoleProfile::new(edges, self.manifest.authority.clone(), network)
    }

    /// Where the console profile is written.
    pub fn console_profile_path(&self) -> PathBuf {
        self.path.join(PROFILE)
    }

    /// Where admin commands reach each edge.
    pub fn admin_addresses(&self) -> Vec<(EdgeId, SocketAddr)> {
        self.edges().iter().map(|edge| (edge.id, edge.peer_address)).collect()
    }

    /// What signs console tokens.
    pub fn token_issuer(&self) -> Result<TokenIssuer, Error> {
        TokenIssuer::load(&self.path.join(TOKEN_KEY))
    }

    /// Whether it has `token.key`, which a named admin's or a studio's does not.
    pub fn has_token_key(&self) -> bool {
        self.path.join(TOKEN_KEY).exists()
    }

    /// The authority's, and that of the fleet's own token key.
    pub(crate) fn public_keys(&self) -> [Vec<u8>; 2] {
        [authority::public_key(&self.manifest.authority), self.manifest.token_public_key.into()]
    }

    /// The public half of `token.key`, which need not be here.
    pub fn token_public_key(&self) -> PublicKey {
        PublicKey::EdDSA(self.manifest.token_public_key.to_vec())
    }

    /// The public half of the key that is to replace `token.key`, which is made if there is none yet.
    pub fn next_token_key(&self) -> Result<PublicKey, Error> {
        // The key would go on signing good tokens after that admin's certificate was revoked.
        if self.admin_certificate()?.holder != Role::Admin.name() {
            let cause =
                "a named admin's folder can't hold a key that signs tokens: use the fleet's own";
            return Err(Error::invalid(&self.path, cause));
        }
        let path = self.path.join(NEXT_TOKEN_KEY);
        if !path.exists() {
            create_key(&path)?;
        }
        Ok(TokenIssuer::load(&path)?.public_key().clone())
    }

    /// Makes that key `token.key`, and the one that a fleet founded from these configs starts with.
    /// The running fleet must trust it first.
    pub fn adopt_next_token_key(&mut self) -> Result<(), Error> {
        let next = self.path.join(NEXT_TOKEN_KEY);
        self.manifest.token_public_key = public_half(&load_key(&next)?);
        let spelt = hex::encode(self.manifest.token_public_key);
        self.edge_configs()
            .try_for_each(|path| config_edits::set(&path, "token_public_key", &spelt))?;
        self.save()?;
        write_private(&self.path.join(TOKEN_KEY), &Zeroizing::new(read_text(&next)?))?;
        self.discard_next_token_key()
    }

    /// Deletes the key that was to replace `token.key`.
    pub fn discard_next_token_key(&self) -> Result<(), Error> {
        let next = self.path.join(NEXT_TOKEN_KEY);
        fs::remove_file(&next).map_err(|cause| Error::io(&next, cause))
    }

    /// Records that the whole fleet now uses another network, as a local one does on each start.
    pub fn set_network(&mut self, network: Network) -> Result<(), Error> {
        self.manifest.network = network;
        self.save()
    }

    /// Has the console profile list these from now on. With none, it lists the edges' addresses.
    pub fn set_profile_edges(&mut self, edges: Vec<EdgeAddress>) -> Result<(), Error> {
        self.manifest.profile_edges = edges;
        self.save()
    }

    /// The manifest goes last, so a folder that has one is complete.
    fn save(&self) -> Result<(), Error> {
        write_toml(&self.console_profile_path(), &self.console_profile())?;
        write_toml(&self.path.join(self.manifest_name), &self.manifest)
    }
}

/// The files that a new fleet may write in its folder, but for the manifest.
fn own_files() -> impl Iterator<Item = &'static str> {
    let keys = [AUTHORITY_KEY, TOKEN_KEY, ADMIN_KEY, ArchiveKey::FILE_NAME];
    [PROFILE, ADMIN_CERTIFICATE, HISTORY].into_iter().chain(keys).chain(certificates::FILES)
}

fn check(edges: &[Peer], provider: &Provider, channels: &ChannelSettings) -> Result<(), String> {
    if edges.is_empty() {
        return Err("a fleet needs one edge at least".into());
    }
    check_peers(edges)?;
    channels.check(edges[0].console_address.ip())?;
    provider::check(provider)
}

fn public_half(key: &rcgen::KeyPair) -> [u8; 32] {
    key.public_key_raw().try_into().expect("Ed25519 keys have 32 bytes")
}

fn too_many_edges(path: &Path) -> Error {
    Error::invalid(path, format!("edge IDs end at {}", u16::MAX - 1))
}

fn create_private_folder(path: &Path) -> Result<(), Error> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(|e| Error::io(path, e))
}
