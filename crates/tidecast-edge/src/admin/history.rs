//! The operator's side of the fleet's history: beginning it, checking it, and the folder's copy.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use tidecast_archive::{Store, probe};
use tidecast_fleet::{
    Archive, ArchiveError, ArchiveId, Chain, Edge, Format, Genesis, LocalCopy, Members, Place,
    State, with_deadlines,
};
use tidecast_trust::{ArchiveAddress, ArchiveKey, Credentials, EdgeConfig, FleetDir};
use tokio::runtime::Builder;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::link::{RETRY, ask_edge, ask_fleet};
use super::protocol::{Done, Entries, Head, OwnCopy, Request};
use super::{Error, unconfirmed};

/// How long a fleet that has just had a majority may take to name the end of its history.
pub const HISTORY_WAIT: Duration = Duration::from_secs(5);
/// How much later than another an edge may learn that an entry is confirmed.
const CONFIRMATION_LAG: Duration = Duration::from_millis(500);

/// Checks, as this edge, every entry of its archive and that it can write there. Returns how many it has.
pub fn check_archive_of(config: &EdgeConfig) -> Result<u64, Error> {
    let credentials = Arc::new(Credentials::open(config)?);
    let store = tidecast_archive::for_edge(&config.archive, credentials.clone())?;
    let chain = on_own_runtime(check(with_deadlines(store), &config.archive_key()?))?;
    // An edge is not told of its own revocation.
    chain.state().revoked_certificates.iter().for_each(|list| _ = credentials.learn(list));
    check_certificate(&credentials).map(|()| chain.head().slot)
}

/// Fails if an edge's certificate is known to be revoked.
pub fn check_certificate(credentials: &Credentials) -> Result<(), Error> {
    let certificate = credentials.certificate();
    match credentials.is_revoked(&certificate) {
        true => Err(Error::Refused(format!(
            "the certificate of {0} is revoked. Run `tidecast certificate renew {0}`, and install its folder",
            certificate.holder
        ))),
        false => Ok(()),
    }
}

/// Has a folder that too few edges have answered hear of revocations from the archive. Without them, it could
/// issue a certificate that is revoked from the start.
pub fn hear_archive(fleet: &mut FleetDir) -> Result<(), Error> {
    if !fleet.has_heard() {
        let chain = archived(fleet)?;
        fleet.hear_archive(chain.state().revoked_certificates.iter());
    }
    Ok(())
}

/// What the history in the archive adds up to.
pub fn archived_state(fleet: &FleetDir) -> Result<State, Error> {
    Ok(archived(fleet)?.state().clone())
}

fn archived(fleet: &FleetDir) -> Result<Chain, Error> {
    let (store, key) = (open(fleet.archive()?, fleet)?, fleet.archive_key()?);
    let (archive, mut chain) = (Archive::new(store.clone(), &key), Chain::new(&key));
    let moves = on_own_runtime(async {
        archive.catch_up(&mut chain).await.map_err(unusable(&*store))?;
        archive.moves().await.map_err(unusable(&*store))
    })?;
    if chain.head().slot == 0 || !moves.is_empty() {
        return Err(Error::Refused(format!("the fleet's history is no longer in {store}")));
    }
    Ok(chain)
}

fn on_own_runtime<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let runtime = Builder::new_current_thread().enable_all().build().map_err(Error::Start)?;
    let outcome = runtime.block_on(work);
    // A mount that hangs keeps its thread.
    runtime.shutdown_background();
    outcome
}

pub(super) async fn check(store: Arc<dyn Store>, key: &ArchiveKey) -> Result<Chain, Error> {
    let mut chain = Chain::new(key);
    let archive = Archive::new(store.clone(), key);
    archive.catch_up(&mut chain).await.map_err(unusable(&*store))?;
    probe(&*store).await?;
    archive.try_writes(&chain).await.map_err(unusable(&*store))?;
    Ok(chain)
}

pub(super) fn open(address: &ArchiveAddress, fleet: &FleetDir) -> Result<Arc<dyn Store>, Error> {
    Ok(with_deadlines(tidecast_archive::for_admin(address, fleet)?))
}

/// Opens the place for a new archive, and makes sure that it is fit for one.
pub(super) async fn prepare(
    address: &ArchiveAddress,
    fleet: &FleetDir,
) -> Result<Arc<dyn Store>, Error> {
    if let ArchiveAddress::Folder(root) = address {
        tidecast_archive::Folder::new(root).make()?;
    }
    let store = open(address, fleet)?;
    probe(&*store).await?;
    Ok(store)
}

pub(super) async fn begin(
    fleet: &FleetDir,
    address: &ArchiveAddress,
    mut genesis: Genesis,
) -> Result<(), Error> {
    let store = prepare(address, fleet).await?;
    let is_empty = store.list("log").await?.is_empty();
    if !is_empty && !fleet.has_archive_key() {
        return Err(Error::HasHistory(store.to_string()));
    }
    let (key, revoked) = (fleet.make_archive_key()?, fleet.revocations()?.to_pem());
    genesis.revoked_certificates.extend(Some(revoked).filter(|lists| !lists.is_empty()));
    if fleet.edges().iter().any(|peer| !genesis.members.edges.contains_key(&peer.id))
        || genesis.members.voters.new.is_empty()
    {
        let Members { edges: described, removed, .. } = genesis.members;
        let edges = fleet
            .edges()
            .iter()
            .map(|peer| described.get(&peer.id).cloned().unwrap_or(Edge::from(*peer)));
        genesis.members = Members { removed, ..Members::first(edges) };
    }
    let chain = Chain::begin(&key, genesis, rand::random());
    let archive = Archive::new(store.clone(), &key);
    if !is_empty {
        // A command that was cut short may have begun the same history.
        let mut begun = Chain::new(&key);
        archive.catch_up(&mut begun).await.map_err(unusable(&*store))?;
        let is_same = begun.head().slot == 1 && begun.state().catalogue == chain.state().catalogue;
        is_same.then_some(()).ok_or_else(|| Error::HasHistory(store.to_string()))?;
        return Ok(LocalCopy::open(fleet.path())?.save(&begun, 0)?);
    }
    LocalCopy::open(fleet.path())?.save(&chain, 0)?;
    archive.seed(&chain, ArchiveId::default()).await.map_err(unusable(&*store))
}

/// Compares the folder's copy with the fleet's history. A majority has `wait` to name the end of that history.
///
/// If it `may_write`, it keeps the entries that the folder lacks, and tells the edges of a loss for their alerts.
pub(super) async fn compare(
    fleet: &FleetDir,
    wait: Duration,
    may_write: bool,
) -> Result<(), Error> {
    if !fleet.has_archive_key() {
        return Ok(());
    }
    if !unconfirmed::has_any(fleet)
        && let Some(known) = read_copy(fleet, LocalCopy::quick_head).await?
        && head_within(fleet, wait).await? == known
    {
        return Ok(());
    }
    let chain = read_copy(fleet, LocalCopy::chain_in).await??;
    let finding = Request::NoteLoss { lacked: chain.head() };
    let outcome = follow(fleet, chain, wait, may_write).await;
    if may_write && matches!(outcome, Err(Error::LostHistory(_))) {
        let tell = async |edge| ask_edge::<Done>(fleet, edge, &finding).await;
        join_all(fleet.edges().iter().map(|edge| edge.id).map(tell).collect::<Vec<_>>()).await;
    }
    outcome
}

async fn read_copy<T: Send + 'static>(
    fleet: &FleetDir,
    read: fn(&Path, &ArchiveKey) -> T,
) -> Result<T, Error> {
    let (path, key) = (fleet.path().to_owned(), fleet.archive_key()?);
    spawn_blocking(move || read(&path, &key)).await.map_err(|cause| Error::Start(cause.into()))
}

async fn head_within(fleet: &FleetDir, wait: Duration) -> Result<Place, Error> {
    let late = |_| Error::NoQuorum { waited: wait, cause: "no edge answered for it".into() };
    let Head { place, .. } =
        timeout(wait, ask_fleet(fleet, &Request::Head {})).await.map_err(late)??;
    Ok(place)
}

/// The copy is locked only while it is read or written, so a command that waits holds up no other.
async fn follow(
    fleet: &FleetDir,
    mut chain: Chain,
    wait: Duration,
    may_write: bool,
) -> Result<(), Error> {
    let (known, place) = (chain.head(), head_within(fleet, wait).await?);
    if place.slot <= known.slot && place != known {
        return Err(Error::LostHistory(known.slot));
    }
    let can_keep = may_write && fleet.can_keep_history();
    // Each entry vouches for all before it.
    let wanted = if can_keep { place.slot } else { place.slot.min(known.slot + 1) };
    let patience = Instant::now() + CONFIRMATION_LAG;
    while chain.head().slot < wanted {
        let request = Request::Confirmed { after: chain.head().slot, reads: Format::NEWEST };
        let Entries { sealed } = ask_fleet(fleet, &request).await?;
        if sealed.is_empty() {
            if Instant::now() > patience {
                break;
            }
            sleep(RETRY / 10).await;
        }
        extend(&mut chain, sealed, known)?;
    }
    if chain.head() == known && place != known {
        // An entry that waits for the archive shows as well what it follows.
        let OwnCopy { sealed, .. } =
            ask_fleet(fleet, &Request::OwnCopy { after: known.slot, reads: Format::NEWEST })
                .await?;
        extend(&mut chain.clone(), sealed, known)?;
    } else if can_keep && place != known {
        let mut copy = LocalCopy::open(fleet.path())?;
        let key = fleet.archive_key()?;
        let kept = match LocalCopy::quick_head(fleet.path(), &key) {
            Some(head) => head,
            None => copy.chain(&key)?.head(),
        };
        if chain.contains(kept) {
            copy.save(&chain, kept.slot)?;
        }
    }
    if can_keep {
        LocalCopy::keep_checkpoint(fleet.path(), &chain);
    }
    unconfirmed::compare(fleet, chain, place, can_keep).await
}

fn extend(chain: &mut Chain, sealed: Vec<Bytes>, known: Place) -> Result<(), Error> {
    chain.extend(sealed).map_err(|_| Error::LostHistory(known.slot))
}

pub(super) fn unusable(store: &dyn Store) -> impl Fn(ArchiveError) -> Error {
    move |cause| Error::Refused(format!("{store}: {cause}"))
}
