//! Promise 2: no key and packet number seal two different packets, fleet-wide.
//!
//! Few numbers are ever sealed twice, so it also checks that each packet has the symbol that its
//! number calls for. Any other would be a second packet as soon as another edge sent the first.

use std::collections::BTreeMap;
use std::rc::Rc;

use tidecast_wire::catalogue::Epoch;
use tidecast_wire::code::CodedRow;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::{ChannelId, LayerIndex};
use tidecast_wire::keys::{ChannelKey, TAG_LEN};
use tidecast_wire::packet::{Opener, channel_id_of, tagged_symbol};
use tidecast_wire::schedule::Schedule;

use super::Breach;
use crate::object::Object;

#[derive(Default)]
pub(crate) struct Nonces {
    /// By layer, oldest first.
    keys: BTreeMap<ChannelId, Vec<Rc<LayerKey>>>,
    /// By secret and number. Under one nonce, different packets have different tags.
    tags: BTreeMap<[u8; 32], BTreeMap<u64, [u8; TAG_LEN]>>,
    /// The row that each layer carried last.
    rows: BTreeMap<ChannelId, CodedRow>,
    /// How many packets had a key and number that had been used before.
    pub sealed_twice: u64,
}

/// One layer in one epoch.
pub(crate) struct LayerKey {
    pub descriptor: Descriptor,
    pub layer: LayerIndex,
    pub schedule: Schedule,
    pub key: ChannelKey,
    /// What members are given, and derive `key` from.
    pub channel_secret: [u8; 32],
    opener: Opener,
}

/// What a packet was sealed with.
pub(crate) struct Sealed {
    pub under: Rc<LayerKey>,
    pub number: u64,
    pub payload: Vec<u8>,
}

impl Nonces {
    pub fn key_in_use(&mut self, descriptor: &Descriptor, epoch: &Epoch) {
        let channel = descriptor.key(epoch);
        for layer in descriptor.layers() {
            let key = channel.for_layer(descriptor.plan(), layer);
            self.keys.entry(key.channel).or_default().push(Rc::new(LayerKey {
                descriptor: descriptor.clone(),
                layer,
                schedule: descriptor.schedule(layer),
                channel_secret: *channel.secret.expose(),
                opener: Opener::with_key(&key),
                key,
            }));
        }
    }

    pub fn packet(&mut self, packet: &[u8]) -> Result<Sealed, Breach> {
        let (sealed, tag) = self.open(packet).zip(packet.last_chunk()).ok_or(Breach::UnknownKey)?;
        let numbers = self.tags.entry(*sealed.under.key.secret.expose()).or_default();
        self.sealed_twice += u64::from(numbers.contains_key(&sealed.number));
        let first = numbers.entry(sealed.number).or_insert(*tag);
        if first == tag { Ok(sealed) } else { Err(Breach::ReusedNonce { number: sealed.number }) }
    }

    pub fn symbol(&mut self, sealed: &Sealed, object: &Object) -> Result<(), Breach> {
        let (Sealed { under, number, payload }, layout) = (sealed, object.layout());
        let place = under.schedule.place(*number);
        let make = || object.row(place.generation, place.row);
        let row = self.rows.entry(under.key.channel).or_insert_with(make);
        if (row.generation(), row.id()) != (place.generation, place.row) {
            *row = make();
        }
        let expected = row.bytes().chunks(layout.symbol_size()).nth(place.column.into());
        let is_right = tagged_symbol(layout, under.key.channel, *number, payload)
            .is_ok_and(|sent| sent.symbol.starts_with(expected.unwrap_or_default()));
        is_right.then_some(()).ok_or(Breach::WrongSymbol { number: *number })
    }

    pub fn open(&self, packet: &[u8]) -> Option<Sealed> {
        self.keys.get(&channel_id_of(packet)?)?.iter().rev().find_map(|under| {
            let mut copy = packet.to_vec();
            let opened = under.opener.open(&mut copy).ok()?;
            Some(Sealed {
                under: under.clone(),
                number: opened.number,
                payload: opened.payload.into(),
            })
        })
    }
}
