//! The entries that the fleet has committed and its archive still lacks, as the fleet's folder keeps them.
//!
//! A ban among them may be on no edge that is left when the operator goes on without most voters. They are kept apart
//! from the folder's copy, since they may yet lose their slots.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use tidecast_fleet::node::CURRENT_FOR;
use tidecast_fleet::{Chain, LocalCopy, Place};
use tidecast_trust::{FleetDir, write_private};
use tokio::time::{Instant, sleep};

use super::Error;
use super::link::{RETRY, ask_fleet};
use super::protocol::{OwnCopy, Request};

/// Keeps the fleet's entries from the end of the `confirmed` ones to its `head`.
pub(super) async fn keep(fleet: &FleetDir, confirmed: &Chain, head: Place) -> Result<(), Error> {
    if confirmed.contains(head) && !file(fleet).exists() {
        return Ok(());
    }
    let mut chain = with_kept(confirmed.clone(), read(fleet)?.unwrap_or_default());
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
    let lines = read(fleet)?;
    let (is_whole, kept) =
        (lines.is_some(), with_kept(confirmed.clone(), lines.unwrap_or_default()));
    if chain.contains(confirmed.head()) && !kept.contains(chain.head()) {
        let lines = chain.after(confirmed.head().slot).map(|sealed| hex::encode(sealed) + "\n");
        let lines = String::from_iter(lines);
        write_private(&file(fleet), &format!("{}\n{lines}", blake3::hash(lines.as_bytes())))?;
    } else if is_whole && kept.head() == confirmed.head() {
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
    let lines = read(fleet)?.ok_or_else(|| {
        Error::Refused(format!(
            "{} is damaged, so its bans can't be handed on. Move it aside, run this again, and then repeat each ban that was not confirmed",
            file(fleet).display()
        ))
    })?;
    Ok(Some(with_kept(confirmed, lines)).filter(|chain| chain.head() != head))
}

/// An entry opens only in its own slot, so those that are confirmed by now are skipped.
fn with_kept(mut chain: Chain, lines: String) -> Chain {
    for sealed in lines.lines().filter_map(|line| hex::decode(line).ok()) {
        chain.push(sealed.into()).ok();
    }
    chain
}

/// The lines of entries, unless they are damaged.
fn read(fleet: &FleetDir) -> Result<Option<String>, Error> {
    let bytes = match fs::read(file(fleet)) {
        Ok(bytes) => bytes,
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Some(String::new())),
        Err(error) => {
            return Err(Error::Refused(format!("can't read {}: {error}", file(fleet).display())));
        }
    };
    let text = String::from_utf8_lossy(&bytes);
    let is_whole =
        |(hash, lines): &(&str, &str)| *hash == blake3::hash(lines.as_bytes()).to_string();
    Ok(text.split_once('\n').filter(is_whole).map(|(_, lines)| lines.into()))
}

/// Its first line is the hash of the others, each of which has a sealed entry in hex.
fn file(fleet: &FleetDir) -> PathBuf {
    fleet.path().join("history-unconfirmed")
}
