//! A relay's folder: its config, its own key and a console profile. Nothing in it is the fleet's secret.

use std::fs;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rcgen::{CertificateParams, KeyPair, SigningKey};
use rustls::ServerConfig;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use serde::{Deserialize, Serialize};
use tidecast_wire::relay::{CREDENTIAL_TEXT, RELAY_SERVER_NAME, RelayKey};

use crate::files::{folder_of, read_toml, write_private, write_toml};
use crate::key_file::{create_key, load_key};
use crate::units::{Size, Span};
use crate::{ConsoleProfile, Error, Version, tls};

/// One relay's `relay.toml`. Paths in the file are relative to it, and here they are absolute.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    version: Version,
    /// Where it listens for consoles.
    pub listen: SocketAddr,
    /// Where it also listens, if that is IPv4.
    pub listen_ipv6: Option<SocketAddr>,
    /// Where it keeps its copies.
    pub data_dir: PathBuf,
    /// The most that it keeps there.
    pub size: Size,
    /// Threads that serve consoles.
    pub threads: Option<NonZero<u8>>,
    /// How often every copy is checked for rot, read or not. A day, if not given.
    pub scrub_every: Option<Span>,
    profile: PathBuf,
    key: PathBuf,
}

/// A relay's own key, in the forms in which it uses that.
pub struct RelayIdentity {
    /// What the map lists.
    pub key: RelayKey,
    /// What it shows to edges.
    pub credential: String,
    /// TLS for QUIC, which shows the key by itself.
    pub tls: ServerConfig,
    /// TLS for HTTPS, which shows it in a certificate.
    pub https: ServerConfig,
}

impl RelayConfig {
    /// The config's name in a relay's folder.
    pub const FILE_NAME: &str = "relay.toml";

    /// Writes a relay's files, with a new key, into a folder that does not exist yet.
    pub fn create(
        folder: &Path,
        profile: &ConsoleProfile,
        ((listen, listen_ipv6), data_dir, size): ((SocketAddr, Option<SocketAddr>), PathBuf, Size),
    ) -> Result<Self, Error> {
        let path = folder.join(Self::FILE_NAME);
        create_folder(folder)?;
        let config = Self {
            version: Version,
            listen,
            listen_ipv6,
            data_dir,
            size,
            threads: None,
            scrub_every: None,
            profile: "console.toml".into(),
            key: "relay.key".into(),
        };
        create_key(&folder.join(&config.key))?;
        write_toml(&folder.join(&config.profile), profile)?;
        write_toml(&path, &config)?;
        Self::load(path)
    }

    /// Reads a config, and checks it and the files that it names.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let (mut config, folder) = (read_toml::<Self>(&path)?, folder_of(path.as_ref())?);
        for path in [&mut config.data_dir, &mut config.profile, &mut config.key] {
            *path = folder.join(&path);
        }
        if config.scrub_every.is_some_and(|Span(every)| every < Duration::from_secs(1)) {
            return Err(Error::invalid(path.as_ref(), "`scrub_every` must be 1s or more"));
        }
        if config.listen_ipv6.is_some_and(|it| it.is_ipv4() || config.listen.is_ipv6()) {
            return Err(Error::invalid(
                path.as_ref(),
                "`listen_ipv6` must be IPv6, beside an IPv4 `listen`",
            ));
        }
        config.identity().and(config.profile())?;
        Ok(config)
    }

    /// How it reaches the fleet.
    pub fn profile(&self) -> Result<ConsoleProfile, Error> {
        ConsoleProfile::load(&self.profile).map_err(|error| Error::io(&error.path, error.cause))
    }

    /// Reads its key.
    pub fn identity(&self) -> Result<RelayIdentity, Error> {
        let pair: KeyPair = load_key(&self.key)?;
        let key = public_key(&pair);
        let der = PrivatePkcs8KeyDer::from(pair.serialize_der());
        let signer = tidecast_profile::tls::provider().key_provider.load_private_key(der.into());
        let signer = signer.map_err(|cause| Error::invalid(&self.key, cause))?;
        let shown = Arc::new(CertifiedKey::new(vec![key.key_info().into()], signer.clone()));
        let certified = CertifiedKey::new(vec![certificate(&pair)?.into()], signer);
        Ok(RelayIdentity {
            key,
            credential: key.credential(&pair.sign(CREDENTIAL_TEXT)?),
            tls: tls::server(Arc::new(AlwaysResolvesServerRawPublicKeys::new(shown)), None),
            https: tls::server(Arc::new(SingleCertAndKey::from(certified)), None),
        })
    }

    /// Writes a new key and the certificates that a cache of this relay needs, into a folder that
    /// does not exist yet. Returns the cache's key and then the relay's.
    pub fn create_cache(&self, folder: &Path) -> Result<[RelayKey; 2], Error> {
        let origin = load_key(&self.key)?;
        create_folder(folder)?;
        let own = create_key(&folder.join("cache.key"))?;
        write_private(&folder.join("cache.crt"), &certificate(&own)?.pem())?;
        write_private(&folder.join("origin.crt"), &certificate(&origin)?.pem())?;
        Ok([&own, &origin].map(public_key))
    }
}

fn create_folder(folder: &Path) -> Result<(), Error> {
    let created = folder.parent().map_or(Ok(()), fs::create_dir_all);
    created.and_then(|()| fs::create_dir(folder)).map_err(|cause| Error::io(folder, cause))
}

fn public_key(pair: &KeyPair) -> RelayKey {
    RelayKey(pair.public_key_raw().try_into().expect("an Ed25519 key has 32 bytes"))
}

/// A certificate that only holds a key. It never expires, and is the same whenever it is made.
fn certificate(pair: &KeyPair) -> Result<rcgen::Certificate, Error> {
    Ok(CertificateParams::new([RELAY_SERVER_NAME.to_owned()])?.self_signed(pair)?)
}
