//! Everything that decides a channel's bytes, and the ID and secrets that are derived from it.
//!
//! A key is derived from the descriptor's hash, so it can never meet another object, plan, code or
//! packet format. Under one descriptor a layer's packet number has one content. Together these rule
//! out nonce reuse, whichever edges send and whatever they have forgotten.

use crate::catalogue::{Epoch, MAX_CHANNELS, MAX_LAYERS, Plan, Title};
use crate::ids::{ChannelId, ChannelIndex, LayerIndex};
use crate::keys::{CHANNEL_SUITE, ChannelKey};
use crate::layout::Layout;
pub use crate::packet::reference_digest;
use crate::schedule::Schedule;
use crate::secret::Secret;
use crate::tesla::{Anchor, Chain, ChainKey, DISCLOSURE_LAG, INTERVALS};

/// The version of the packet format, the schedule, the key chain and the erasure code.
pub const FORMAT_VERSION: u64 = 2;

/// One channel of a title. Only edges have it: its hash is secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Descriptor {
    layout: Layout,
    plan: Plan,
    channel: ChannelIndex,
    hash: Secret,
    channel_id: ChannelId,
}

impl Descriptor {
    /// The descriptor of one of the title's channels.
    ///
    /// Before sending, check that [`reference_digest`] gives [`Title::reference`] in this build.
    pub fn new(title: &Title, channel: ChannelIndex) -> Self {
        let Title { layout, plan, incarnation, reference, .. } = title;
        assert!(usize::from(channel) < plan.channels.len().min(MAX_CHANNELS), "no such channel");
        let mut integers = vec![
            FORMAT_VERSION,
            CHANNEL_SUITE.tls_number().into(),
            layout.length(),
            layout.symbol_size() as u64,
            INTERVALS,
            DISCLOSURE_LAG,
            channel.into(),
            plan.layers.len() as u64,
        ];
        integers.extend(plan.layers.iter().copied().map(u64::from));
        integers.extend(plan.channels.iter().flat_map(|run| [run.start, run.end]).map(u64::from));
        integers.extend(plan.dwell_ms.iter().flatten().copied().map(u64::from));
        let integers: Vec<_> = integers.into_iter().flat_map(u64::to_be_bytes).collect();
        let integers = [integers, labelled_integers(layout, plan)].concat();
        let parts: [&[u8]; _] = [incarnation.expose(), &layout.object().0, reference, &integers];
        let hash = Secret::derive("tidecast 2 descriptor", &parts);
        let [a, b, c, d, e, f, g, ..] =
            *Secret::derive("tidecast 2 channel id", &[hash.expose()]).expose();
        // A stream ID has only two bits of the channel's index, so this byte gives it the others.
        let g = if plan.channels.len() > 4 { g & !3 | channel as u8 >> 2 } else { g };
        let channel_id = ChannelId([a, b, c, d, e, f, g, channel as u8 * MAX_LAYERS as u8]);
        Self { layout: *layout, plan: plan.clone(), channel, hash, channel_id }
    }

    /// The object.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The title's plan.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The channel's place in the plan.
    pub fn channel(&self) -> ChannelIndex {
        self.channel
    }

    /// The indexes of the channel's layers.
    pub fn layers(&self) -> impl Iterator<Item = LayerIndex> + use<> {
        0..self.plan.layers.len() as LayerIndex
    }

    /// The schedule of one of them.
    pub fn schedule(&self, layer: LayerIndex) -> Schedule {
        Schedule::new(&self.layout, &self.plan, self.channel, layer)
    }

    /// The ID by which frames name the channel.
    pub fn channel_id(&self) -> ChannelId {
        self.channel_id
    }

    /// The secret behind header protection, which is the same in every epoch.
    pub fn header_secret(&self) -> Secret {
        Secret::derive("tidecast 2 header secret", &[self.hash.expose()])
    }

    /// The secret behind packet protection in one epoch.
    pub fn secret(&self, epoch: &Epoch) -> Secret {
        let parts: [&[u8]; _] =
            [self.hash.expose(), epoch.secret.expose(), &epoch.sequence.to_be_bytes()];
        Secret::derive("tidecast 2 channel secret", &parts)
    }

    /// Both secrets for one epoch, from which each layer's are derived.
    pub fn key(&self, epoch: &Epoch) -> ChannelKey {
        ChannelKey {
            channel: self.channel_id,
            header_secret: self.header_secret(),
            secret: self.secret(epoch),
            sequence: epoch.sequence,
            from_packet_number: 0,
        }
    }

    /// The anchor of an epoch's key chain. It takes 200 hashes, so keep it for the epoch.
    pub fn anchor(&self, sequence: u64) -> Anchor {
        self.chain(sequence).anchor()
    }

    /// The keys that an epoch's packets disclose or use, for a checker: the last
    /// [`DISCLOSURE_LAG`] of the epoch before, then its own.
    pub fn chain_keys(&self, sequence: u64) -> Vec<ChainKey> {
        self.chain(sequence).into_keys()
    }

    pub(crate) fn chain(&self, sequence: u64) -> Chain {
        Chain::new(&self.hash, self.channel_id, sequence)
    }
}

/// The numbers that version 0.6 lacked. Each is left out while it has the value that 0.6 implied, so
/// that older titles keep their hashes. It follows a label of eight letters, which is far larger than
/// any of the unlabelled numbers that could be in its place.
fn labelled_integers(layout: &Layout, plan: &Plan) -> Vec<u8> {
    let integers = [
        (b"runspans", layout.has_long_runs().then_some(layout.run_spans().into())),
        (b"shortdms", plan.short_dwell.map(|it| it.millis.into())),
        (b"shortdly", plan.short_dwell.map(|it| it.layers.into())),
    ];
    let labelled = |(label, value): (&[u8; 8], Option<u64>)| Some([*label, value?.to_be_bytes()]);
    integers.into_iter().filter_map(labelled).flatten().flatten().collect()
}
