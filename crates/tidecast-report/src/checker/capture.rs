//! `channels.pcap` and `keys.jsonl`.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::net::SocketAddrV4;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use tidecast_wire::layout::IP_UDP_OVERHEAD;
use tidecast_wire::time::Time;

use super::key_log::KeyRow;

const PCAP_MICROSECONDS: u32 = 0xa1b2_c3d4;
const PCAP_VERSION_2_4: u32 = 0x0004_0002;
const SNAP_LENGTH: u32 = 65_535;
const LINKTYPE_RAW: u32 = 101;
const IP_HEADER_LEN: usize = 20;

pub(super) struct Capture {
    packets: BufWriter<File>,
    keys: BufWriter<File>,
    /// The time of day when the host's own clock read zero.
    clock_origin: Duration,
    /// A tap can't stop for an error, so the first is kept for the end.
    written: io::Result<()>,
}

impl Capture {
    pub fn create(dir: &Path) -> io::Result<Self> {
        let mut packets =
            BufWriter::with_capacity(1 << 20, File::create(dir.join("channels.pcap"))?);
        let header = [PCAP_MICROSECONDS, PCAP_VERSION_2_4, 0, 0, SNAP_LENGTH, LINKTYPE_RAW];
        packets.write_all(header.map(u32::to_le_bytes).as_flattened())?;
        let mut private = File::options();
        private.write(true).create(true).truncate(true).mode(0o600);
        let keys = BufWriter::new(private.open(dir.join("keys.jsonl"))?);
        let today = SystemTime::UNIX_EPOCH.elapsed().map_err(io::Error::other)?;
        let clock_origin = today.saturating_sub(tidecast_net::now().0);
        Ok(Self { packets, keys, clock_origin, written: Ok(()) })
    }

    pub fn add(&mut self, source: SocketAddrV4, group: SocketAddrV4, at: Time, payload: &[u8]) {
        let stamp = self.clock_origin + at.0;
        let length = (IP_UDP_OVERHEAD + payload.len()) as u32;
        let entry = [stamp.as_secs() as u32, stamp.subsec_micros(), length, length];
        let entry = entry.map(u32::to_le_bytes);
        let parts = [entry.as_flattened(), &headers(source, group, length as u16), payload];
        if self.written.is_ok() {
            self.written = parts.iter().try_for_each(|part| self.packets.write_all(part));
        }
    }

    pub fn finish<'a>(&mut self, keys: impl Iterator<Item = &'a KeyRow>) -> io::Result<()> {
        std::mem::replace(&mut self.written, Ok(()))?;
        for row in keys {
            serde_json::to_writer(&mut self.keys, row)?;
            writeln!(self.keys)?;
        }
        self.keys.flush()?;
        self.packets.flush()
    }
}

/// IPv4 (RFC 791) and UDP (RFC 768) headers. The UDP checksum is optional, and left out.
fn headers(source: SocketAddrV4, group: SocketAddrV4, length: u16) -> [u8; IP_UDP_OVERHEAD] {
    const VERSION_4_NO_OPTIONS: u16 = 0x4500;
    const DONT_FRAGMENT: u16 = 0x4000;
    const TTL_64_UDP: u16 = 0x4011;
    let (from, to) = (source.ip().to_bits(), group.ip().to_bits());
    let addresses = [from >> 16, from, to >> 16, to].map(|half| half as u16);
    let fixed = [VERSION_4_NO_OPTIONS, length, 0, DONT_FRAGMENT, TTL_64_UDP];
    let sum: u32 = fixed.iter().chain(&addresses).map(|&word| u32::from(word)).sum();
    let folded = (sum & 0xffff) + (sum >> 16);
    let checksum = !((folded + (folded >> 16)) as u16);
    let udp = [source.port(), group.port(), length - IP_HEADER_LEN as u16, 0];
    let words = fixed.into_iter().chain([checksum]).chain(addresses).chain(udp);
    let mut bytes = [0; IP_UDP_OVERHEAD];
    for (place, word) in bytes.as_chunks_mut().0.iter_mut().zip(words) {
        *place = word.to_be_bytes();
    }
    bytes
}
