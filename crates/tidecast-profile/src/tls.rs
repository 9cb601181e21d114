//! The TLS 1.3 settings that both ends share. Callers add ALPN.
//!
//! One key exchange and one cipher suite keep each side's first flight within one datagram.
//! Sessions are never resumed: a console seldom returns to the same edge, and tickets cost bytes.

use std::sync::Arc;

use rustls::ClientConfig;
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};

use crate::Authority;

/// Verifies servers against the authority, and shows them no certificate.
pub fn client(authority: &Authority) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 suite")
        .with_root_certificates(authority.roots())
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    config
}

/// The key exchange and the cipher suite.
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}
