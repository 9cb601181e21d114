//! What the fleet keeps of one finished download.

use std::sync::Arc;

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::message::Measurements;

use crate::census::ByRoute;

/// One report of a finished download. Its fields have numbers, and a reader skips those that it does not know.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Record {
    /// The same for every repeat of the report.
    #[n(0)]
    pub id: FinishedId,
    /// How often the console had made the report before.
    #[n(1)]
    pub repeats: u8,
    /// When an edge took it, by the clock of its [set](super::FinishedSet).
    #[n(2)]
    pub second: u32,
    /// What was downloaded, and where.
    #[cbor(n(3), encode_with = "encode_place", decode_with = "decode_place")]
    pub place: Arc<Place>,
    /// How long the download took.
    #[n(4)]
    pub seconds_taken: u32,
    /// What the console received, from all of its edges.
    #[n(5)]
    pub bytes: ByRoute,
}

/// A hash of a console's identity, its title and its last report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct FinishedId(pub u64);

/// A title and the links above a console. Many records share one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Place {
    /// The title's name.
    #[n(0)]
    pub title: Name,
    /// The console's own link, and each above it.
    #[n(1)]
    pub links: Vec<Name>,
}

impl FinishedId {
    /// The hash is cryptographic, since a console chooses its report, and must not be able to take another's ID.
    pub(crate) fn new(console: &ConsoleId, title: &Name, report: &Measurements) -> Self {
        let figures = (report.elapsed_ms, report.channel_packets, report.unicast_bytes);
        let text = minicbor::to_vec((console, title, figures)).expect("a vector takes any value");
        let hash = blake3::hash(&text);
        Self(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

fn encode_place<C, W: encode::Write>(
    place: &Arc<Place>,
    encoder: &mut Encoder<W>,
    context: &mut C,
) -> Result<(), encode::Error<W::Error>> {
    Place::encode(place, encoder, context)
}

fn decode_place<C>(
    decoder: &mut Decoder<'_>,
    context: &mut C,
) -> Result<Arc<Place>, decode::Error> {
    Place::decode(decoder, context).map(Arc::new)
}
