//! `tidecast archive`: serves a folder to a fleet's edges and to its first admin.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use tidecast_trust::{ArchiveConfig, Certificate, Revocations, Role};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::folder::Folder;
use crate::protocol::{ALPN, Call, Verb, receive, send};
use crate::store::Store;

/// Handshakes under way. Strangers can hold no more sockets than this.
const MAX_HANDSHAKES: usize = 256;
const HANDSHAKE_WAIT: Duration = Duration::from_secs(3);
/// How long a connection may take over its next call and the reply.
const CALL_WAIT: Duration = Duration::from_secs(300);
/// The pause after `accept` fails, as it does when the process is out of files.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

type Connection = tokio_rustls::server::TlsStream<TcpStream>;

/// Serves the config's folder on `listener`. It returns only if it can't begin.
pub async fn serve(
    listener: TcpListener,
    config: ArchiveConfig,
) -> Result<Infallible, tidecast_trust::Error> {
    let mut tls = config.tls()?;
    tls.alpn_protocols = vec![ALPN.to_vec()];
    let server = Arc::new(Server {
        tls: Arc::new(tls).into(),
        folder: Folder::new(&config.archive_dir),
        revoked: config.revocations().map(|it| (it, true))?.into(),
        config,
    });
    let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
    let mut connections = tokio::task::JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        let turn = handshakes.clone().acquire_owned().await.expect("it is never closed");
        match listener.accept().await {
            Ok((socket, _)) => _ = connections.spawn(server.clone().converse(socket, turn)),
            Err(error) => {
                tracing::warn!(%error, "can't accept a connection");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

struct Server {
    tls: TlsAcceptor,
    folder: Folder,
    /// With whether they are all on disk.
    revoked: Mutex<(Revocations, bool)>,
    config: ArchiveConfig,
}

impl Server {
    async fn converse(
        self: Arc<Self>,
        socket: TcpStream,
        turn: OwnedSemaphorePermit,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let mut connection = timeout(HANDSHAKE_WAIT, self.tls.accept(socket)).await??;
        drop(turn);
        let shown = connection.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let caller =
            shown.and_then(Certificate::from_der).ok_or(io::ErrorKind::PermissionDenied)?;
        loop {
            timeout(CALL_WAIT, self.answer(&mut connection, &caller)).await??;
        }
    }

    async fn answer(&self, to: &mut Connection, caller: &Certificate) -> io::Result<()> {
        let Call { revoked, key, verb } = receive(to).await?;
        if let Err(why) = self.admit(caller, &revoked) {
            tracing::warn!(caller.holder, why, "refused a call");
            return send(to, &Err::<(), _>(format!("the certificate of {} {why}", caller.holder)))
                .await;
        }
        let folder = &self.folder;
        match verb {
            Verb::Create(bytes) => {
                send(to, &folder.create(&key, bytes).await.map_err(logged)).await
            }
            Verb::Get => send(to, &folder.get(&key).await.map_err(logged)).await,
            Verb::List => send(to, &folder.list(&key).await.map_err(logged)).await,
        }
    }

    fn admit(&self, caller: &Certificate, heard: &str) -> Result<(), &'static str> {
        let (revoked, is_saved) = &mut *self.revoked.lock().unwrap();
        let is_news = revoked.merge(&self.config.parse_revocations(heard));
        if is_news || !*is_saved {
            let saved = self.config.save_revocations(revoked);
            *is_saved = saved.is_ok();
            if is_news && let Err(error) = saved {
                tracing::warn!(%error, "can't keep the revoked certificates, and will try at each call");
            }
        }
        match () {
            () if revoked.contains(caller) => Err("is revoked"),
            () if caller.time_left(SystemTime::now()).is_none() => Err("has expired"),
            // A named admin or a studio has no key to the entries, and could only spoil a slot.
            () if !matches!(caller.role(), Some(Role::Edge(_)))
                && caller.holder != Role::Admin.name() =>
            {
                Err("is neither an edge's nor that of the fleet's own folder")
            }
            () => Ok(()),
        }
    }
}

fn logged(error: crate::store::Error) -> String {
    tracing::warn!(%error, "a call failed");
    error.0
}
