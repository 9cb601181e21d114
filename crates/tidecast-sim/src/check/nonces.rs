//! Promise 2: no key and packet number seal two different packets, fleet-wide.

use std::collections::BTreeMap;
use std::rc::Rc;

use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::{ChannelKey, TAG_LEN};
use tidecast_wire::packet::{Opener, channel_id_of};

use super::Breach;

#[derive(Default)]
pub(crate) struct Nonces {
    keys: BTreeMap<ChannelId, Vec<(Rc<ChannelKey>, Opener)>>,
    /// By secret and number. Under one nonce, different packets have different tags.
    tags: BTreeMap<[u8; 32], BTreeMap<u64, [u8; TAG_LEN]>>,
    /// Each channel's last packet number.
    pub latest: BTreeMap<ChannelId, u64>,
}

/// What a packet was sealed with.
pub(crate) struct Sealed {
    pub key: Rc<ChannelKey>,
    pub number: u64,
}

impl Nonces {
    pub fn key_in_use(&mut self, key: ChannelKey) {
        let opener = Opener::with_key(&key);
        self.keys.entry(key.channel).or_default().push((key.into(), opener));
    }

    pub fn packet(&mut self, packet: &[u8]) -> Result<Sealed, Breach> {
        let (sealed, tag) = self.open(packet).zip(packet.last_chunk()).ok_or(Breach::UnknownKey)?;
        self.latest.insert(sealed.key.channel, sealed.number);
        let first = self
            .tags
            .entry(*sealed.key.secret.expose())
            .or_default()
            .entry(sealed.number)
            .or_insert(*tag);
        if first == tag { Ok(sealed) } else { Err(Breach::ReusedNonce { number: sealed.number }) }
    }

    pub fn open(&self, packet: &[u8]) -> Option<Sealed> {
        let channel = channel_id_of(packet)?;
        self.keys.get(&channel)?.iter().rev().find_map(|(key, opener)| {
            let mut copy = packet.to_vec();
            let opened = opener.open(&mut copy).ok()?;
            Some(Sealed { key: key.clone(), number: opened.number })
        })
    }
}
