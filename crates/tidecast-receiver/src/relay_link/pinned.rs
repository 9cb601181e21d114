//! TLS that accepts only the key that the edge has named for a relay.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, PeerIncompatible, SignatureScheme,
};
use tidecast_wire::relay::RelayKey;

/// How a server shows its key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Form {
    /// By itself (RFC 7250).
    RawKey,
    /// In a certificate, as HTTP servers must. Nothing else in that is believed.
    Certificate,
}

/// The same settings as `tls`, for a server that has `key`.
pub(super) fn pinned(tls: &ClientConfig, key: RelayKey, form: Form) -> ClientConfig {
    let algorithms = tls.crypto_provider().signature_verification_algorithms;
    let mut tls = tls.clone();
    tls.dangerous().set_certificate_verifier(Arc::new(Pinned { key, form, algorithms }));
    tls
}

#[derive(Debug)]
struct Pinned {
    key: RelayKey,
    form: Form,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let shown = match self.form {
            Form::RawKey => shown.to_vec(),
            Form::Certificate => {
                ParsedCertificate::try_from(shown)?.subject_public_key_info().to_vec()
            }
        };
        match shown == self.key.key_info() {
            true => Ok(ServerCertVerified::assertion()),
            false => Err(CertificateError::UnknownIssuer.into()),
        }
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls13RequiredForQuic.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        _: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature_with_raw_key(
            message,
            &self.key.key_info().into(),
            signature,
            &self.algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        self.form == Form::RawKey
    }
}
