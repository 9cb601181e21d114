//! Who a certificate belongs to. The role is one of its DNS names.

use rustls::pki_types::{CertificateDer, ServerName};
use tidecast_wire::ids::EdgeId;

const ADMIN_NAME: &str = "admin";
const STUDIO_NAME: &str = "studio";
const EDGE_PREFIX: &str = "edge-";

/// What the holder of a certificate from the fleet's authority is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// One of the edges.
    Edge(EdgeId),
    /// The operator's commands.
    Admin,
    /// A studio's commands, which reach only the names with its prefix.
    Studio,
}

impl Role {
    /// The role of `edge-N`, `admin`, `admin-NAME` or `studio-NAME`.
    pub fn of_holder(holder: &str) -> Option<Self> {
        match holder.split_once('-').map_or(holder, |(first, _)| first) {
            ADMIN_NAME => Some(Self::Admin),
            STUDIO_NAME => Some(Self::Studio),
            _ => Some(Self::Edge(EdgeId(holder.strip_prefix(EDGE_PREFIX)?.parse().ok()?))),
        }
    }

    /// Its DNS name, which is also the holder of an edge's certificate and of the first admin's.
    pub fn name(self) -> String {
        match self {
            Self::Edge(id) => format!("{EDGE_PREFIX}{id}"),
            Self::Admin => ADMIN_NAME.to_owned(),
            Self::Studio => STUDIO_NAME.to_owned(),
        }
    }
}

/// The role that a certificate states. It means something only once TLS has verified the chain.
pub fn role_of(certificate: &CertificateDer<'_>) -> Option<Role> {
    webpki::EndEntityCert::try_from(certificate).ok()?.valid_dns_names().find_map(Role::of_holder)
}

/// The name to verify when connecting to one particular edge.
pub fn edge_server_name(id: EdgeId) -> ServerName<'static> {
    ServerName::try_from(Role::Edge(id).name()).expect("a word, a hyphen and digits are a DNS name")
}
