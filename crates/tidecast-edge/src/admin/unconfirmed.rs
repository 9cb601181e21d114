//! The entries that the fleet has committed and its archive still lacks, as the fleet's folder keeps them.
//!
//! A ban among them may be on no edge that is left when the operator goes on without most voters. They are kept apart
//! from the folder's copy, since they may yet lose their slots.
//!
//! If they do, and the fleet then lacks a ban among them, they stay as the witness of that until it is made again.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use tidecast_fleet::node::CURRENT_FOR;
use tidecast_fleet::{COPY_FILE, Chain, Format, LocalCopy, Place};
use tidecast_trust::{FleetDir, write_private};
use tokio::time::{Instant, sleep};

use super::Error;
use super::link::{RETRY, ask_fleet};
use super::protocol::{OwnCopy, Request, TimeOfDay};

/// How many of the lost bans an error names.
const MOST_NAMED: usize = 10;

/// Fails if the fleet has lost a ban among the entries that were kept. If it `can_keep` them, it keeps the fleet's
/// entries from the end of the `confirmed` ones to its `head`.
pub(super) async fn compare(
    fleet: &FleetDir,
    confirmed: Chain,
    head: Place,
    can_keep: bool,
) -> Result<(), Error> {
    if (confirmed.contains(head) || !can_keep) && !has_any(fleet) {
        return Ok(());
    }
    let fetched = fetch(fleet, &confirmed, head).await?;
    // Another command may have got further meanwhile.
    let copy = can_keep.then(|| LocalCopy::open(fleet.path())).transpose()?;
    let confirmed = match &copy {
        Some(copy) => copy.chain(&fleet.archive_key()?)?,
        None => confirmed,
    };
    let mut latest = if fetched.contains(confirmed.head()) { fetched } else { confirmed.clone() };
    let (old, mut new, mut lost) = (read(fleet)?, String::new(), BTreeSet::new());
    for line in old.iter().flat_map(|lines| lines.lines()) {
        match with_line(&latest, line) {
            Some(kept) if kept.contains(latest.head()) => latest = kept,
            Some(kept) => {
                let TimeOfDay { earliest, .. } = ask_fleet(fleet, &Request::TimeOfDay {}).await?;
                let today = earliest.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
                let bans = kept.bans_lost_to(&latest, today);
                new.extend((!bans.is_empty()).then(|| format!("{line}\n")));
                lost.extend(bans);
            }
            None => {}
        }
    }
    let slot = confirmed.head().slot;
    let waiting = Vec::from_iter(latest.after(slot).map(hex::encode));
    new.extend((!waiting.is_empty()).then(|| format!("{slot} {}\n", waiting.join(" "))));
    if can_keep && new.is_empty() && old.is_some() {
        // If it stays, it only adds nothing.
        fs::remove_file(file(fleet)).and_then(|()| fs::remove_file(spare(fleet))).ok();
    } else if can_keep && !new.is_empty() && old.as_ref() != Some(&new) {
        let text = format!("{}\n{new}", blake3::hash(new.as_bytes()));
        [file(fleet), spare(fleet)].iter().try_for_each(|path| write_private(path, &text))?;
    }
    let mut named = Vec::from_iter(lost.iter().take(MOST_NAMED).cloned());
    named
        .extend((lost.len() > MOST_NAMED).then(|| format!("and {} more", lost.len() - MOST_NAMED)));
    lost.is_empty().then_some(()).ok_or_else(|| Error::LostBans(named.join(", "), file(fleet)))
}

/// The fleet's history up to its `head`, or as far as its edges give that.
async fn fetch(fleet: &FleetDir, confirmed: &Chain, head: Place) -> Result<Chain, Error> {
    let kept = read(fleet)?.and_then(|lines| with_waiting(confirmed, &lines));
    let mut chain = kept.unwrap_or_else(|| confirmed.clone());
    let mut patience = Instant::now() + CURRENT_FOR;
    while !chain.contains(head) && Instant::now() < patience {
        let (after, before) = (chain.head().slot.min(head.slot - 1), chain.head());
        let OwnCopy { sealed, .. } =
            ask_fleet(fleet, &Request::OwnCopy { after, reads: Format::NEWEST }).await?;
        if sealed.is_empty() {
            sleep(RETRY / 10).await;
        } else if chain.extend(sealed).is_ok() {
            patience = Instant::now() + CURRENT_FOR;
        } else if before == confirmed.head() {
            break;
        } else {
            // Those that were kept have lost their slots.
            chain = confirmed.clone();
        }
    }
    Ok(chain)
}

pub(super) fn has_any(fleet: &FleetDir) -> bool {
    file(fleet).exists()
}

/// The folder's copy with the entries that follow it, if any do.
pub(super) fn chain(fleet: &FleetDir) -> Result<Option<Chain>, Error> {
    if !fleet.has_archive_key() || !has_any(fleet) {
        return Ok(None);
    }
    let confirmed = LocalCopy::chain_in(fleet.path(), &fleet.archive_key()?)?;
    let (path, copy) = (file(fleet), fleet.path().join(COPY_FILE));
    let damaged = match read(fleet)? {
        Some(lines) if lines.lines().filter_map(split).all(|it| it.0 <= confirmed.head().slot) => {
            return Ok(with_waiting(&confirmed, &lines));
        }
        Some(_) => copy.display(),
        None => path.display(),
    };
    Err(Error::Refused(format!(
        "{damaged} is damaged, so the bans that wait can't be handed on. Move {} aside, run this again, and then repeat each ban that was not confirmed",
        path.display()
    )))
}

/// Only the last line can have entries that still wait.
fn with_waiting(confirmed: &Chain, lines: &str) -> Option<Chain> {
    with_line(confirmed, lines.lines().last()?).filter(|kept| kept.contains(confirmed.head()))
}

/// The history that ends with a line's entries, unless the chain has them all.
fn with_line(chain: &Chain, line: &str) -> Option<Chain> {
    let (after, entries) = split(line)?;
    let entries = entries.split(' ').map_while(|entry| hex::decode(entry).ok());
    chain.with_other_entries(after, entries.map(Into::into))
}

fn split(line: &str) -> Option<(u64, &str)> {
    line.split_once(' ').and_then(|(after, entries)| Some((after.parse().ok()?, entries)))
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
    Ok(whole_lines(&bytes).or_else(|| mended(&bytes, &fs::read(spare(fleet)).ok()?)))
}

fn whole_lines(bytes: &[u8]) -> Option<String> {
    let (hash, lines) = str::from_utf8(bytes).ok()?.split_once('\n')?;
    (hash == blake3::hash(lines.as_bytes()).to_string()).then(|| lines.into())
}

/// The spare's lines, if the hash or the lines of the damaged file show that it had the same. An older spare lacks bans.
fn mended(damaged: &[u8], spare: &[u8]) -> Option<String> {
    let lines = whole_lines(spare)?;
    let hash = &spare[..2 * blake3::OUT_LEN];
    let has_lines = damaged.len() == spare.len() && damaged.ends_with(lines.as_bytes());
    (damaged.starts_with(hash) || has_lines).then_some(lines)
}

fn spare(fleet: &FleetDir) -> PathBuf {
    file(fleet).with_extension("spare")
}

/// Its first line is the hash of the others, each of which has a slot, and the sealed entries after it in hex.
fn file(fleet: &FleetDir) -> PathBuf {
    fleet.path().join("history-unconfirmed")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file_of(lines: &str) -> Vec<u8> {
        format!("{}\n{lines}", blake3::hash(lines.as_bytes())).into()
    }

    #[test]
    fn a_spare_mends_any_flipped_bit_unless_it_is_older_than_the_file() {
        let lines = "4 abcd\n7 ef01 2345\n";
        let (file, older) = (file_of(lines), file_of("4 abcd\n"));
        for at in 0..file.len() {
            let mut damaged = file.clone();
            damaged[at] ^= 1;
            assert_eq!(whole_lines(&damaged), None);
            assert_eq!(mended(&damaged, &file).as_deref(), Some(lines), "byte {at}");
            assert_eq!(mended(&damaged, &older), None, "byte {at}");
        }
        assert_eq!(mended(&file[..70], &file).as_deref(), Some(lines));
    }
}
