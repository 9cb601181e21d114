//! The packet checker, on packets from the real sealer and on ones with planted faults.

use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::unix::fs::PermissionsExt;

use serde_json::json;
use tempfile::TempDir;
use tidecast_report::checker::{Findings, Slots, Tap, Unchecked};
use tidecast_report::{Checker, ObjectBytes, Record, Report};
use tidecast_wire::catalogue::{Epoch, Stripe, Title};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey, TAG_LEN};
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT, Sealer};
use tidecast_wire::proof::{ProvenBlock, prove_all};
use tidecast_wire::secret::Secret;
use tidecast_wire::time::{FleetTime, Time};

use crate::run::*;

const SOURCE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 18, 0, 1), 4433);
const GROUP: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(232, 1, 2, 3), 4434);
/// Each block has 12 source symbols.
const PARITY: u8 = 13;
const SECOND_OBJECT: &str = "[[object]]\nname='demo'\nsize='1MB'\n";

struct Channel {
    descriptor: Descriptor,
    blocks: Vec<ProvenBlock>,
}

impl Channel {
    fn new(object: usize) -> Self {
        let mut bytes = Vec::new();
        ObjectBytes::open(&scenario(SECOND_OBJECT), object).unwrap().write_to(&mut bytes).unwrap();
        let layout =
            Layout::new(ObjectId(blake3::hash(&bytes).into()), bytes.len() as u64, 14).unwrap();
        let title = Title::new(
            layout,
            vec![Stripe { first_block: 0, blocks: layout.blocks(), rate_bps: 1 << 27, tier: 0 }],
            Secret::new([1; 32]),
        );
        Self { descriptor: Descriptor::new(&title, 0), blocks: prove_all(&layout, &bytes).unwrap() }
    }

    fn number(&self, sequence: u64, lap: u64, block: u32, symbol: u8) -> u64 {
        let numbering = self.descriptor.numbering();
        numbering.number(numbering.first_lap(sequence) + lap, block, symbol)
    }

    fn seal(&self, sequence: u64, number: u64) -> Vec<u8> {
        let mut packet = vec![0; self.descriptor.layout().packet_len()];
        let block = &self.blocks[self.descriptor.numbering().locate(number).0 as usize];
        Sealer::new(&self.descriptor, &epoch(sequence)).seal(number, block, &mut packet);
        packet
    }

    fn lap(&self, sequence: u64, lap: u64) -> Vec<Vec<u8>> {
        let symbols = (0..self.blocks.len() as u32).flat_map(|b| (0..=PARITY).map(move |s| (b, s)));
        symbols.map(|(b, s)| self.seal(sequence, self.number(sequence, lap, b, s))).collect()
    }

    /// What a faulty sender would make: packet `number` with one bit of its plain text changed.
    fn seal_wrongly(&self, sequence: u64, number: u64, flipped: usize) -> Vec<u8> {
        let header_key = HeaderKey::new(CHANNEL_SUITE, &self.descriptor.header_secret());
        let key = PacketKey::new(CHANNEL_SUITE, &self.descriptor.secret(&epoch(sequence)));
        let mut packet = self.seal(sequence, number);
        header_key.unprotect(&mut packet, NUMBER_AT).unwrap();
        key.open(number, &mut packet, HEADER_LEN).unwrap();
        assert!(flipped < packet.len() - TAG_LEN);
        packet[flipped] ^= 0x20;
        key.seal(number, &mut packet, HEADER_LEN);
        header_key.protect(&mut packet, NUMBER_AT);
        packet
    }

    fn key_row(&self, sequence: u64) -> serde_json::Value {
        json!({
            "channel_id": hex::encode(self.descriptor.channel_id().0),
            "header_secret": hex::encode(self.descriptor.header_secret().expose()),
            "secret": hex::encode(self.descriptor.secret(&epoch(sequence)).expose()),
            "cipher_suite": 0x1301,
            "key_sequence": sequence,
            "from_packet_number": self.descriptor.numbering().first_number(sequence),
        })
    }
}

fn epoch(sequence: u64) -> Epoch {
    let (start, end) = (FleetTime::default(), FleetTime::default());
    Epoch { sequence, start, end, secret: Secret::new([sequence as u8; 32]) }
}

/// A host's checker with two taps, whose clock moves a millisecond with each packet.
struct Host {
    dir: TempDir,
    checker: Checker,
    taps: Vec<Tap>,
    now: Time,
}

impl Host {
    fn with_keys(channel: &Channel, sequences: impl IntoIterator<Item = u64>) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let logs = vec![dir.path().join("absent.log"), dir.path().join("edge.log")];
        let checker = Checker::start(&scenario(SECOND_OBJECT), logs, Some(dir.path())).unwrap();
        let host =
            Self { dir, taps: vec![checker.tap(), checker.tap()], checker, now: Time::default() };
        sequences.into_iter().for_each(|n| host.log(&format!("{}\n", channel.key_row(n))));
        host
    }

    fn log(&self, text: &str) {
        let log = File::options().create(true).append(true).open(self.dir.path().join("edge.log"));
        log.unwrap().write_all(text.as_bytes()).unwrap();
    }

    fn send(&mut self, tap: usize, packets: &[Vec<u8>]) {
        for packet in packets {
            self.now += s(0.001);
            self.taps[tap].packet(SOURCE, GROUP, self.now, packet);
        }
    }

    fn finish(self) -> (Findings, TempDir) {
        self.finish_with(&Slots::default())
    }

    fn finish_with(self, contested: &Slots) -> (Findings, TempDir) {
        drop(self.taps);
        (self.checker.finish(Time::default(), 0, contested).unwrap(), self.dir)
    }
}

/// Through each host's record on disk.
fn report_of<const N: usize>(mut hosts: [Host; N]) -> Report {
    hosts.iter_mut().for_each(|host| host.taps.clear());
    let contested = Slots::shared(hosts.iter().map(|host| host.checker.slots()));
    let records = (0..).zip(hosts).map(|(number, host)| {
        let scenario = scenario("");
        let mut record = if number == 0 {
            clean_run(&scenario)
        } else {
            Record::new(&scenario, false, number, 0)
        };
        let (findings, dir) = host.finish_with(&contested);
        (record.packets, record.run.hosts) = (findings, N as u32);
        record.save(dir.path()).unwrap();
        Record::load(dir.path()).unwrap()
    });
    Report::merge(records.collect()).unwrap()
}

#[test]
fn honest_senders_pass_however_they_overlap() {
    let (patch, demo) = (Channel::new(0), Channel::new(1));
    let mut hosts = [Host::with_keys(&patch, [1, 2]), Host::with_keys(&patch, [1, 2])];
    hosts[1].log(&format!("{}\n", demo.key_row(2)));
    hosts[1].send(1, &demo.lap(2, 0));
    for host in &mut hosts {
        host.send(0, &[patch.lap(1, 0), patch.lap(1, 1), patch.lap(2, 0)].concat());
        host.send(1, &patch.lap(1, 1)[5..]);
    }
    let report = report_of(hosts);
    assert_eq!(report.exit_code(), 0, "{report}");
    assert_eq!(
        (report.figures.fabric.checked_packets, report.figures.channels.epochs),
        (9 * 868 - 10, 1)
    );
}

#[test]
fn a_nonce_reused_many_epochs_later_is_caught_once() {
    let channel = Channel::new(0);
    let number = channel.number(1, 1, 7, PARITY);
    // In the payload, or only in the header's spin bit.
    for flipped in [700, 0] {
        let mut host = Host::with_keys(&channel, 1..9);
        (1..9).for_each(|n| host.send(0, &[channel.lap(n, 0), channel.lap(n, 1)].concat()));
        host.send(1, &vec![channel.seal_wrongly(1, number, flipped); 3]);
        let report = report_of([host]);
        assert_caught(&report, "promises.nonce_reuses");
        assert_eq!(report.figures.promises.nonce_reuses, 1);
    }
}

#[test]
fn other_parity_under_a_fresh_number_is_no_reuse_until_that_number_comes_again() {
    let channel = Channel::new(0);
    let number = channel.number(1, 1, 7, PARITY);
    for (again, reuses) in [(channel.seal_wrongly(1, number, 700), 0), (channel.seal(1, number), 1)]
    {
        let mut host = Host::with_keys(&channel, [1]);
        host.send(0, &channel.lap(1, 0));
        let first_of_slot = channel.seal(1, channel.number(1, 1, 7, 0));
        host.send(0, &[first_of_slot, channel.seal_wrongly(1, number, 700), again]);
        host.send(0, &channel.lap(1, 0));
        assert_eq!(host.finish().0.nonce_reuses, reuses);
    }
}

#[test]
fn a_nonce_reused_by_an_edge_on_another_host_is_caught() {
    let channel = Channel::new(0);
    let mut hosts = [Host::with_keys(&channel, [1]), Host::with_keys(&channel, [1])];
    hosts[0].send(0, &channel.lap(1, 0));
    hosts[1].send(0, &[channel.seal_wrongly(1, channel.number(1, 0, 30, PARITY), 700)]);
    assert_caught(&report_of(hosts), "promises.nonce_reuses");
}

#[test]
fn a_long_run_compares_hosts_wherever_they_overlap_and_is_void_if_they_always_do() {
    let channel = Channel::new(0);
    let laps: Vec<_> = (0..90).flat_map(|lap| channel.lap(1, lap)).collect();
    let wrong = |lap| vec![channel.seal_wrongly(1, channel.number(1, lap, 60, PARITY), 700)];
    for (other, exit_code) in [(wrong(89), 1), (wrong(45), 1), (laps.clone(), 2)] {
        let mut hosts = [Host::with_keys(&channel, [1]), Host::with_keys(&channel, [1])];
        hosts[0].send(0, &laps);
        hosts[1].send(0, &other);
        assert_eq!(report_of(hosts).exit_code(), exit_code, "{} packets", other.len());
    }
}

#[test]
fn other_bytes_at_an_offset_are_caught_under_any_key() {
    let channel = Channel::new(0);
    let mut host = Host::with_keys(&channel, [1, 2]);
    host.send(0, &channel.lap(1, 0));
    host.send(0, &[0, 1].map(|lap| channel.seal_wrongly(2, channel.number(2, lap, 7, 3), 700)));
    let report = report_of([host]);
    assert_caught(&report, "promises.offset_conflicts");
    assert_eq!(report.figures.promises.offset_conflicts, 1);
}

#[test]
fn a_key_may_be_logged_late_in_pieces_or_after_a_torn_row() {
    let channel = Channel::new(0);
    let mut host = Host::with_keys(&channel, []);
    let row = format!("{}\n", channel.key_row(1));
    for piece in [&row[..40], &row[..90], &row[90..]] {
        host.send(0, &channel.lap(1, 0));
        host.log(piece);
    }
    let findings = host.finish().0;
    assert_eq!((findings.checked, findings.unchecked), (3 * 868, [].into()));
}

#[test]
fn a_packet_that_cannot_be_checked_voids_the_run() {
    let channel = Channel::new(0);
    let packets = [
        (channel.seal(2, channel.number(2, 0, 0, 0)), Unchecked::NoKey),
        (channel.seal(1, channel.number(1, 0, 0, 0))[..20].to_vec(), Unchecked::NoKey),
        (Vec::new(), Unchecked::NoKey),
        (channel.seal_wrongly(1, channel.number(1, 1, 0, 0), HEADER_LEN), Unchecked::UnknownFrame),
    ];
    for (packet, why) in packets {
        let mut host = Host::with_keys(&channel, [1]);
        host.send(0, &[packet]);
        host.send(0, &channel.lap(1, 0));
        let report = report_of([host]);
        assert_eq!(report.verdict.void, [format!("1 channel packets could not be checked: {why}")]);
        assert_eq!(report.exit_code(), 2);
    }
}

#[test]
fn a_capture_holds_every_packet_and_each_key_once() {
    let channel = Channel::new(0);
    let mut host = Host::with_keys(&channel, [1, 1, 2]);
    let packets = channel.lap(1, 0);
    host.send(0, &packets);
    let dir = host.finish().1;

    let keys = dir.path().join("keys.jsonl");
    assert_eq!(fs::metadata(&keys).unwrap().permissions().mode() & 0o777, 0o600);
    let keys = fs::read_to_string(keys).unwrap();
    let rows: Vec<serde_json::Value> = keys.lines().map(|row| row.parse().unwrap()).collect();
    assert_eq!(rows, [channel.key_row(1), channel.key_row(2)]);

    let pcap = fs::read(dir.path().join("channels.pcap")).unwrap();
    assert_eq!(hex::encode(&pcap[..24]), "d4c3b2a1020004000000000000000000ffff000065000000");
    let entries: Vec<_> = pcap[24..].chunks(16 + 28 + packets[0].len()).collect();
    assert!(entries.iter().map(|entry| &entry[44..]).eq(packets.iter().map(Vec::as_slice)));
    let ip = &entries[0][16..36];
    assert_eq!(ip[12..], [198, 18, 0, 1, 232, 1, 2, 3]);
    let sum: u32 = ip.as_chunks().0.iter().map(|word| u32::from(u16::from_be_bytes(*word))).sum();
    assert_eq!(sum % 0xffff, 0, "the header checksum");
}
