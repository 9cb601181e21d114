//! What a revoked console does: it stays on its layers, and tries every key that it ever had.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use tidecast_fabric::FabricSockets;
use tidecast_net::{Network, Sockets, now};
use tidecast_wire::packet::{Opener, channel_id_of};

use super::event_log::{self, EventLog, Join, LogEntry};

/// Returns at once if the console was not revoked. Otherwise it listens until the lab kills it.
pub(super) fn eavesdrop(path: &Path, network: &Network, edge: SocketAddr) -> io::Result<()> {
    let (mut revoked, mut joined, mut latest) = (false, BTreeMap::<_, Join>::new(), None);
    event_log::read(path, 0, |_, note| match note {
        LogEntry::Revoked => revoked = true,
        LogEntry::Started if !revoked => joined.clear(),
        LogEntry::Joined(join) => {
            latest = Some(join.clone());
            if !revoked {
                joined.insert(join.channel, join);
            }
        }
        LogEntry::Left { channel, .. } if !revoked => drop(joined.remove(&channel)),
        _ => {}
    })?;
    if !revoked {
        return Ok(());
    }
    // One that was between layers goes back to its last.
    if let Some(join) = latest.filter(|_| joined.is_empty()) {
        joined.insert(join.channel, join);
    }
    // An opener picks one key for a packet, so each key gets its own.
    let mut openers = BTreeMap::new();
    event_log::read(path, 0, |_, note| {
        if let LogEntry::Key { key, .. } = note
            && joined.contains_key(&key.channel.0)
        {
            openers.insert((key.channel, key.sequence), Opener::with_key(&key));
        }
    })?;

    let event_log = EventLog::open(path)?;
    let mut socket = FabricSockets.console(network, edge)?;
    for join in joined.values() {
        socket.join(join.group, &join.sources)?;
    }
    let mut packet = Vec::new();
    loop {
        let (mut opened, mut locked_out) = (BTreeMap::<u64, u64>::new(), false);
        socket.receive(now() + Duration::from_secs(1), &mut |datagram| {
            let Some(channel) = channel_id_of(datagram.bytes).filter(|_| datagram.multicast) else {
                return;
            };
            let mut keys = openers.range((channel, 0)..=(channel, u64::MAX)).rev();
            let key = keys.find(|(_, opener)| {
                datagram.bytes[..].clone_into(&mut packet);
                opener.open(&mut packet).is_ok()
            });
            match key {
                Some((&(_, sequence), _)) => *opened.entry(sequence).or_default() += 1,
                None => locked_out = true,
            }
        })?;
        for (sequence, packets) in opened {
            event_log.write(&LogEntry::Opened { sequence, packets })?;
        }
        if locked_out {
            event_log.write(&LogEntry::LockedOut)?;
        }
    }
}
