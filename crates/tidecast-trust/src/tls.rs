//! TLS for those who hold a certificate: edges and admin commands. Callers add ALPN.

use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ServerConfig};
use tidecast_profile::tls::provider;

use crate::files::read_text;
use crate::key_file::load_key;
use crate::{Authority, Error, Role, role_of};

/// A certificate and its key, checked against each other and against the authority.
#[derive(Clone)]
pub(crate) struct Identity(Arc<CertifiedKey>);

impl Identity {
    pub(crate) fn load(
        authority: &Authority,
        role: Role,
        certificate_path: &Path,
        key_path: &Path,
    ) -> Result<Self, Error> {
        let wrong = |cause: String| Error::invalid(certificate_path, cause);
        let certificate = CertificateDer::from_pem_slice(read_text(certificate_path)?.as_bytes())
            .map_err(|cause| wrong(format!("not a PEM certificate: {cause}")))?;
        member_verifier(authority)
            .verify_client_cert(&certificate, &[], UnixTime::now())
            .map_err(|cause| wrong(format!("not issued by this fleet's authority: {cause}")))?;
        if role_of(&certificate) != Some(role) {
            return Err(wrong(format!("not the certificate of {}", role.name())));
        }
        let key = PrivateKeyDer::Pkcs8(load_key(key_path)?.serialize_der().into());
        let certified = CertifiedKey::from_der(vec![certificate], key, &provider())
            .map_err(|cause| wrong(format!("doesn't go with {}: {cause}", key_path.display())))?;
        Ok(Self(Arc::new(certified)))
    }

    fn resolver(self) -> Arc<SingleCertAndKey> {
        Arc::new(self.0.into())
    }
}

/// Verifies servers against the authority, and shows them `identity`.
pub(crate) fn client(authority: &Authority, identity: Identity) -> ClientConfig {
    let mut config = tidecast_profile::tls::client(authority);
    config.client_auth_cert_resolver = identity.resolver();
    config
}

/// Shows `identity`, and demands a certificate from `clients_from` if there is one.
pub(crate) fn server(identity: Identity, clients_from: Option<&Authority>) -> ServerConfig {
    let verifier = clients_from.map_or_else(WebPkiClientVerifier::no_client_auth, member_verifier);
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 suite")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(identity.resolver());
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}

fn member_verifier(authority: &Authority) -> Arc<dyn ClientCertVerifier> {
    WebPkiClientVerifier::builder_with_provider(authority.roots(), provider())
        .build()
        .expect("an authority has one root")
}
