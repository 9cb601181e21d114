//! The entries that the fleet has committed and its archive still lacks, as the fleet's folder keeps them.
//!
//! A ban among them may be on no edge that is left when the operator goes on without most voters. They are kept apart
//! from the folder's copy, since they may yet lose their slots.

use std::fs;
use std::path::PathBuf;

use tidecast_fleet::node::CURRENT_FOR;
use tidecast_fleet::{Chain, LocalCopy, Place};
use tidecast_trust::{FleetDir, read_text, write_private};
use tokio::time::{Instant, sleep};

use super::Error;
use super::link::{RETRY, ask_fleet};
use super::protocol::{OwnCopy, Request};

/// Keeps the fleet's entries from the end of the `confirmed` ones to its `head`.
pub(super) async fn keep(fleet: &FleetDir, confirmed: &Chain, head: Place) -> Result<(), Error> {
    if confirmed.contains(head) && !file(fleet).exists() {
        return Ok(());
    }
    let mut chain = with_kept(confirmed.clone(), fleet)?;
    let mut patience = Instant::now() + CURRENT_FOR;
    while !chain.contains(head) && Instant::now() < patience {
        let (after, before) = (chain.head().slot.min(head.slot - 1), chain.head());
        let OwnCopy { sealed, .. } = ask_fleet(fleet, &Request::OwnCopy { after }).await?;
        if sealed.is_empty() {
            sleep(RETRY / 10).await;
        } else if sealed.into_iter().try_for_each(|entry| chain.push(entry)).is_ok() {
            patience = Instant::now() + CURRENT_FOR;
        } else if before == confirmed.head() {
            break;
        } else {
            // Those that were kept have lost their slots.
            chain = confirmed.clone();
        }
    }
    // Another command may have got further meanwhile.
    let copy = LocalCopy::open(fleet.path())?;
    let confirmed = copy.chain(&fleet.archive_key()?)?;
    let kept = with_kept(confirmed.clone(), fleet)?;
    if chain.contains(confirmed.head()) && !kept.contains(chain.head()) {
        let lines = chain.after(confirmed.head().slot).map(|sealed| hex::encode(sealed) + "\n");
        write_private(&file(fleet), &String::from_iter(lines))?;
    } else if kept.head() == confirmed.head() {
        // If it stays, it only adds nothing.
        fs::remove_file(file(fleet)).ok();
    }
    Ok(())
}

/// The folder's copy with the entries that follow it, if any do.
pub(super) fn chain(fleet: &FleetDir) -> Result<Option<Chain>, Error> {
    if !fleet.has_archive_key() || !file(fleet).exists() {
        return Ok(None);
    }
    let confirmed = LocalCopy::chain_in(fleet.path(), &fleet.archive_key()?)?;
    let head = confirmed.head();
    Ok(Some(with_kept(confirmed, fleet)?).filter(|chain| chain.head() != head))
}

/// An entry opens only in its own slot, so those that are confirmed by now are skipped.
fn with_kept(mut chain: Chain, fleet: &FleetDir) -> Result<Chain, Error> {
    let text = match read_text(&file(fleet)) {
        Err(_) if !file(fleet).exists() => String::new(),
        text => text?,
    };
    for sealed in text.lines().filter_map(|line| hex::decode(line).ok()) {
        chain.push(sealed.into()).ok();
    }
    Ok(chain)
}

/// It has a sealed entry on each line, in hex.
fn file(fleet: &FleetDir) -> PathBuf {
    fleet.path().join("history-unconfirmed")
}
