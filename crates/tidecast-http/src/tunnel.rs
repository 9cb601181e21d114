//! Fetches `https://` URLs whose hosts are IPv6 addresses through a proxy.
//!
//! In its own tunnels, reqwest gives TLS such an address with its brackets, which fails. So the tunnel is made
//! here, and reqwest reaches it through a Unix socket.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

use http::Uri;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel as Connect;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use reqwest::Url;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;
use tempfile::TempDir;
use tokio::net::UnixListener;
use tokio::task::AbortHandle;
use tower_service::Service;

use crate::{Error, causes};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// One connection to a URL's server. It ends when this is dropped.
pub struct Tunnel {
    task: AbortHandle,
    socket: PathBuf,
    _folder: (TempDir, File),
    failure: Arc<Mutex<Option<Error>>>,
}

/// The proxy, if a URL needs a tunnel.
pub fn proxy_for(url: &Url) -> Option<Intercept> {
    let is_affected = url.scheme() == "https" && url.host_str()?.starts_with('[');
    Matcher::from_env().intercept(&origin(url).filter(|_| is_affected)?)
}

impl Tunnel {
    /// `authorities` vouch for an `https://` proxy, or else the system's do. Call it within a runtime.
    pub fn open(
        url: &Url,
        proxy: &Intercept,
        authorities: &[CertificateDer<'static>],
    ) -> Result<Self> {
        // Only its owner can enter it, and so use the proxy's password.
        let folder =
            tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o700)).tempdir()?;
        let open_folder = File::open(&folder)?;
        let socket = socket_in(&folder, &open_folder);
        let mut connect = Connect::new(proxy.uri().clone(), to_proxy(proxy, authorities)?);
        if let Some(password) = proxy.basic_auth() {
            connect = connect.with_auth(password.clone());
        }
        let (origin, failure) = (origin(url).ok_or("its host is not valid")?, Arc::default());
        let (listener, noted): (_, Arc<Mutex<_>>) =
            (UnixListener::bind(&socket)?, Arc::clone(&failure));
        let task = tokio::spawn(async move {
            let (mut near, _) = listener.accept().await?;
            match connect.call(origin).await {
                Ok(far) => {
                    _ = tokio::io::copy_bidirectional(&mut near, &mut TokioIo::new(far)).await?
                }
                Err(error) => {
                    *noted.lock().unwrap_or_else(PoisonError::into_inner) =
                        Some(Error::Connection(causes(&error)))
                }
            }
            io::Result::Ok(())
        });
        Ok(Self { task: task.abort_handle(), socket, _folder: (folder, open_folder), failure })
    }

    pub fn socket(&self) -> PathBuf {
        self.socket.clone()
    }

    /// Why the proxy gave no tunnel, if it did not.
    pub fn failure(&self) -> Option<Error> {
        self.failure.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

impl Drop for Tunnel {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn socket_in(folder: &TempDir, open_folder: &File) -> PathBuf {
    let path = folder.path().join("socket");
    // A socket's path may have only about 100 bytes, and TMPDIR may take them all.
    let short = |_| format!("/proc/self/fd/{}/socket", open_folder.as_raw_fd()).into();
    SocketAddr::from_pathname(&path).map_or_else(short, |_| path)
}

fn to_proxy(
    proxy: &Intercept,
    authorities: &[CertificateDer<'static>],
) -> Result<HttpsConnector<HttpConnector>> {
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let tls =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let tls = if authorities.is_empty() && proxy.uri().scheme_str() == Some("https") {
        tls.with_platform_verifier()?
    } else {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(authorities.iter().cloned());
        tls.with_root_certificates(roots)
    };
    let builder = HttpsConnectorBuilder::new().with_tls_config(tls.with_no_client_auth());
    Ok(builder.https_or_http().enable_http1().build())
}

pub fn origin(url: &Url) -> Option<Uri> {
    url.origin().ascii_serialization().parse().ok()
}
