//! What goes over HTTPS: a tunnel for a console's datagrams to an edge, and blocks from a relay.
//!
//! Both are served on the TCP port that has the same number as the server's UDP port.

use std::ops::Range;

use crate::ids::BlockIndex;
use crate::layout::Layout;
use crate::relay::Ticket;

/// The application protocol.
pub const ALPN: &[u8] = b"http/1.1";
/// A `GET` of this path, with this in `Upgrade`, opens a tunnel.
pub const TUNNEL: (&str, &str) = ("/v1/tunnel", "tidecast");
/// A chunk has 1 MiB of the object. A cache checks a ticket only once for each request, so this is
/// also the most that it can send after a ticket's end.
const CHUNK_LOG2: u8 = 20;

/// Appends a datagram to a tunnel's bytes.
pub fn put_datagram(out: &mut Vec<u8>, datagram: &[u8]) {
    let length = u16::try_from(datagram.len()).expect("UDP carries no more");
    out.extend(length.to_be_bytes());
    out.extend_from_slice(datagram);
}

/// Takes the next datagram off a tunnel's bytes, if all of it has arrived.
pub fn take_datagram<'a>(stream: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = stream.split_first_chunk()?;
    let datagram;
    (datagram, *stream) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
    Some(datagram)
}

/// What a relay is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// Blocks.
    Chunk(Chunk),
    /// Whether a ticket is good for an object. A cache asks this before it serves a chunk.
    Check(Layout),
}

impl Resource {
    /// What a path stands for.
    pub fn parse(path: &str) -> Option<Self> {
        let (object, last) = path.strip_prefix("/v1/")?.split_once('/')?;
        let [hash, length, block_log2] = Vec::from_iter(object.split('-')).try_into().ok()?;
        let layout =
            Layout::new(hash.parse().ok()?, length.parse().ok()?, block_log2.parse().ok()?);
        let layout = layout.ok()?;
        if last == "ticket" {
            return Some(Self::Check(layout));
        }
        let chunk = Chunk { layout, index: last.parse().ok()? };
        // With one spelling for each chunk, a console can't make a cache keep many copies.
        let exists = u64::from(chunk.index) << CHUNK_LOG2 < layout.length();
        (exists && chunk.path() == path).then_some(Self::Chunk(chunk))
    }
}

/// A run of blocks, each followed by its whole proof. It never changes, and is what a cache keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// The object.
    pub layout: Layout,
    index: u32,
}

impl Chunk {
    /// The chunk that has a block, and where in it that starts.
    pub fn of(layout: Layout, block: BlockIndex) -> (Self, usize) {
        let chunk = Self { layout, index: block >> (CHUNK_LOG2 - layout.block_log2()) };
        (chunk, (block - chunk.blocks().start) as usize * chunk.stride())
    }

    /// Its path in a request.
    pub fn path(&self) -> String {
        let Self { layout, index } = self;
        format!("/v1/{}-{}-{}/{index}", layout.object(), layout.length(), layout.block_log2())
    }

    /// How many bytes it has.
    pub fn size(&self) -> usize {
        self.blocks().map(|block| self.layout.proven_len(block)).sum()
    }

    /// The block in which some of its bytes start, and those of them that are in it.
    pub fn first_piece(&self, bytes: &Range<usize>) -> (BlockIndex, Range<usize>) {
        let block = self.blocks().start + (bytes.start / self.stride()) as BlockIndex;
        let start = bytes.start % self.stride();
        (block, start..self.layout.proven_len(block).min(start + bytes.len()))
    }

    fn blocks(&self) -> Range<BlockIndex> {
        let count = 1 << (CHUNK_LOG2 - self.layout.block_log2());
        self.index * count..self.layout.blocks().min((self.index + 1) * count)
    }

    fn stride(&self) -> usize {
        self.layout.block_size() + self.layout.proof_len()
    }
}

impl Ticket {
    /// The ticket as a bearer token.
    pub fn to_bearer(&self) -> String {
        let Self { sequence, holder, rate_bps, tag } = self;
        format!("{sequence}.{holder}.{rate_bps}.{}", hex::encode(tag))
    }

    /// Reads a bearer token, and checks only its form.
    pub fn from_bearer(token: &str) -> Option<Self> {
        let [sequence, holder, rate_bps, tag] = Vec::from_iter(token.split('.')).try_into().ok()?;
        Some(Self {
            sequence: sequence.parse().ok()?,
            holder: holder.parse().ok()?,
            rate_bps: rate_bps.parse().ok()?,
            tag: hex::FromHex::from_hex(tag).ok()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::ObjectId;

    #[test]
    fn every_block_is_in_one_chunk_that_has_one_path() {
        let layout = Layout::new(ObjectId([0xab; 32]), (2 << 20) + 70_000, 16).unwrap();
        for block in 0..layout.blocks() {
            let (chunk, start) = Chunk::of(layout, block);
            let whole = (block, 0..layout.proven_len(block));
            assert_eq!(chunk.first_piece(&(start..chunk.size())), whole);
            assert_eq!(Resource::parse(&chunk.path()), Some(Resource::Chunk(chunk)));
        }
        let first = Chunk::of(layout, 0).0.path();
        let object = first.strip_suffix('0').unwrap();
        assert_eq!(Resource::parse(&format!("{object}ticket")), Some(Resource::Check(layout)));
        for last in ["3", "00", "+1", "4294967295", "", "0/"] {
            assert_eq!(Resource::parse(&format!("{object}{last}")), None, "{last}");
        }
    }

    #[test]
    fn a_datagram_comes_out_of_a_tunnel_whole_or_not_at_all() {
        let mut bytes = Vec::new();
        put_datagram(&mut bytes, b"one");
        assert!((0..bytes.len()).all(|cut| take_datagram(&mut &bytes[..cut]).is_none()));
        put_datagram(&mut bytes, b"two");
        let mut stream = &bytes[..];
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| take_datagram(&mut stream))),
            [b"one", b"two"]
        );
    }
}
