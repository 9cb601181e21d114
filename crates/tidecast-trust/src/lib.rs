//! Certificates, console tokens and the files that describe a fleet.
//!
//! A [`FleetDir`] is the operator's copy of everything. Each edge gets one folder of it, with an
//! [`EdgeConfig`] and that edge's own key. A console gets a [`ConsoleProfile`], which holds no
//! secret, and a token.

mod archive;
mod authority;
mod certificate;
mod channel_settings;
mod config_edits;
mod credentials;
mod edge_config;
mod error;
mod feed_file;
mod files;
mod fleet_dir;
mod identity;
mod key_file;
mod key_mark;
mod key_search;
mod map_file;
mod mirror_signer;
mod provider;
mod public_keys;
mod relay_config;
mod revocations;
mod role;
mod tls;
mod token;

pub use archive::{ARCHIVE_SERVER_NAME, ArchiveAddress, ArchiveConfig, ArchiveKey};
pub use certificate::{CERTIFICATE_LIFE, Certificate, EXPIRY_WARNING, Serial};
pub use channel_settings::ChannelSettings;
pub use credentials::Credentials;
pub use edge_config::{EdgeConfig, Peer};
pub use error::Error;
pub use feed_file::{BadLines, FeedReader};
pub use files::{create_private, parse_toml, read_text, read_toml, write_private};
pub use fleet_dir::{EdgeSpec, FleetDir, FleetSpec, Heard, Record};
pub use identity::console_id;
pub use key_search::{KeySearch, Signature};
pub use map_file::{MapText, parse_map, spell_differences, spell_map, spell_relay};
pub use mirror_signer::MirrorSigner;
pub use public_keys::{PublicKeys, parse_public_keys, to_jwk};
pub use relay_config::{RelayConfig, RelayIdentity};
pub use revocations::{ForeignList, Revocations};
pub use role::{Role, edge_server_name, role_of};
pub use tidecast_profile::{
    Authority, ConsoleProfile, EdgeAddress, FLEET_SERVER_NAME, Network, Outage, Version,
    decode_text, units,
};
pub use tls::KeyAndCertificate;
pub use token::{DEFAULT_AUDIENCE, TokenError, TokenIssuer, algorithm, verify_token};
