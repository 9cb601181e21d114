//! The certificate that a fleet's edges are checked against.

use std::sync::Arc;

use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

/// The authority's certificate, which is public. Config files hold it as PEM.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Authority {
    pem: String,
    roots: Arc<RootCertStore>,
}

impl Authority {
    /// Its public key, however the file spells the certificate.
    pub fn public_key(&self) -> &[u8] {
        &self.roots.roots[0].subject_public_key_info
    }

    /// It, as TLS wants it.
    pub fn roots(&self) -> Arc<RootCertStore> {
        self.roots.clone()
    }
}

impl TryFrom<String> for Authority {
    type Error = String;

    fn try_from(pem: String) -> Result<Self, String> {
        let certificate = CertificateDer::from_pem_slice(pem.as_bytes())
            .map_err(|cause| format!("the authority is not a PEM certificate: {cause}"))?;
        let mut roots = RootCertStore::empty();
        roots.add(certificate).map_err(|cause| format!("the authority is unusable: {cause}"))?;
        Ok(Self { pem, roots: Arc::new(roots) })
    }
}

impl From<Authority> for String {
    fn from(authority: Authority) -> String {
        authority.pem
    }
}
