//! The packet checker, on packets from the real sealer and on ones with planted faults.

use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::unix::fs::PermissionsExt;
use std::sync::{Arc, LazyLock};

use serde_json::json;
use tempfile::TempDir;
use tidecast_fabric::Stubs;
use tidecast_report::checker::{Findings, PacketStubs, Published, PublishedRows, Tap, Unchecked};
use tidecast_report::{Checker, ObjectBytes, Record, Report};
use tidecast_wire::catalogue::{Epoch, Plan, Title};
use tidecast_wire::code::Precoded;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::{LayerIndex, ObjectId};
use tidecast_wire::keys::{CHANNEL_SUITE, ChannelKey, HeaderKey, PacketKey, TAG_LEN};
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT, Sealer};
use tidecast_wire::secret::Secret;
use tidecast_wire::time::{FleetTime, Time};

use crate::run::*;

const SOURCE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 18, 0, 1), 4433);
const GROUP: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(232, 1, 2, 3), 4434);
/// The packets that each layer sends in an epoch.
const LAYERS: [u32; 2] = [20, 480];
const PER_EPOCH: u64 = 500;
/// Places in a packet: in its offset, its symbol, the key that a row's last discloses, and its tag.
const IN_OFFSET: usize = HEADER_LEN + 10;
const IN_SYMBOL: usize = 700;
const IN_DISCLOSED_KEY: usize = HEADER_LEN + 11 + 1255;
const IN_TAG: usize = HEADER_LEN + 11 + 1262;

struct Channel {
    descriptor: Descriptor,
    rows: Arc<Precoded>,
}

static PATCH: LazyLock<Channel> = LazyLock::new(|| Channel::new("patch"));
static DEMO: LazyLock<Channel> = LazyLock::new(|| Channel::new("demo"));

impl Channel {
    fn new(name: &str) -> Self {
        let mut bytes = Vec::new();
        ObjectBytes::seeded(1, name, 1_000_000).write_to(&mut bytes).unwrap();
        let layout =
            Layout::new(ObjectId(blake3::hash(&bytes).into()), bytes.len() as u64, 14).unwrap();
        let plan = Plan {
            layers: LAYERS.into(),
            channels: std::iter::once(0..1).collect(),
            dwell_ms: None,
            short_dwell: None,
        };
        let title = Title::new(layout, plan, Secret::new([1; 32]));
        Self { descriptor: Descriptor::new(&title, 0), rows: Precoded::of(&layout, &bytes).into() }
    }

    /// A packet of layer 1 that ends a row.
    fn number(&self, sequence: u64) -> u64 {
        let schedule = self.descriptor.schedule(1);
        schedule.numbers(sequence).skip(50).find(|&n| schedule.place(n).column == 12).unwrap()
    }

    fn seal_with(&self, sealer: &mut Sealer, layer: LayerIndex, number: u64) -> Vec<u8> {
        let mut packet = vec![0; self.descriptor.layout().packet_len()];
        let place = self.descriptor.schedule(layer).place(number);
        sealer.seal(layer, number, &self.rows.row(place.generation, place.row), &mut packet);
        packet
    }

    fn seal(&self, sequence: u64) -> Vec<u8> {
        let mut sealer = Sealer::new(&self.descriptor, &epoch(sequence));
        self.seal_with(&mut sealer, 1, self.number(sequence))
    }

    fn whole_epoch(&self, sequence: u64) -> Vec<Vec<u8>> {
        let mut sealer = Sealer::new(&self.descriptor, &epoch(sequence));
        let numbers = |layer| self.descriptor.schedule(layer).numbers(sequence);
        let packets = self.descriptor.layers().flat_map(|it| numbers(it).map(move |n| (it, n)));
        packets.map(|(layer, number)| self.seal_with(&mut sealer, layer, number)).collect()
    }

    fn key(&self, sequence: u64, layer: LayerIndex) -> ChannelKey {
        self.descriptor.key(&epoch(sequence)).for_layer(self.descriptor.plan(), layer)
    }

    /// What a faulty sender would make: [`Self::seal`]'s packet with one bit of plain text changed.
    fn seal_wrongly(&self, sequence: u64, flipped: usize) -> Vec<u8> {
        let (secrets, number) = (self.key(sequence, 1), self.number(sequence));
        let header_key = HeaderKey::new(CHANNEL_SUITE, &secrets.header_secret);
        let key = PacketKey::new(CHANNEL_SUITE, &secrets.secret);
        let mut packet = self.seal(sequence);
        header_key.unprotect(&mut packet, NUMBER_AT).unwrap();
        key.open(number, &mut packet, HEADER_LEN).unwrap();
        assert!(flipped < packet.len() - TAG_LEN);
        packet[flipped] ^= 0x20;
        key.seal(number, &mut packet, HEADER_LEN);
        header_key.protect(&mut packet, NUMBER_AT);
        packet
    }

    fn key_row(&self, sequence: u64, layer: LayerIndex) -> serde_json::Value {
        let key = self.key(sequence, layer);
        json!({
            "channel_id": hex::encode(key.channel.0),
            "header_secret": hex::encode(key.header_secret.expose()),
            "secret": hex::encode(key.secret.expose()),
            "cipher_suite": 0x1301,
            "key_sequence": sequence,
            "from_packet_number": key.from_packet_number,
        })
    }

    /// What an edge logs before it sends an epoch.
    fn logged(&self, sequence: u64) -> String {
        let line = |layer| {
            let mut row = self.key_row(sequence, layer);
            row["layout"] = json!(self.descriptor.layout());
            row["plan"] = json!(self.descriptor.plan());
            row["chain"] = json!(hex::encode(self.descriptor.chain_keys(sequence).concat()));
            (row["channel"], row["layer"]) = (json!(0), json!(layer));
            format!("{row}\n")
        };
        self.descriptor.layers().map(line).collect()
    }

    fn object(&self) -> ObjectId {
        self.descriptor.layout().object()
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
    fn with_keys(sequences: impl IntoIterator<Item = u64>) -> Self {
        let published =
            [&PATCH, &DEMO].map(|it| (it.object(), it.rows.clone() as Arc<dyn PublishedRows>));
        Self::new(published.into(), sequences)
    }

    fn new(published: Published, sequences: impl IntoIterator<Item = u64>) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let logs = vec![dir.path().join("absent.log"), dir.path().join("edge.log")];
        let checker = Checker::start(published, logs, Some(dir.path())).unwrap();
        let host =
            Self { dir, taps: vec![checker.tap(), checker.tap()], checker, now: Time::default() };
        sequences.into_iter().for_each(|sequence| host.log(&PATCH.logged(sequence)));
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
        drop(self.taps);
        (self.checker.finish(Time::default(), 0).unwrap(), self.dir)
    }
}

/// Through each host's record on disk.
fn report_of<const N: usize>(hosts: [Host; N]) -> Report {
    let records = (0..).zip(hosts).map(|(number, host)| {
        let scenario = scenario("");
        let mut record = if number == 0 {
            clean_run(&scenario)
        } else {
            Record::new(&scenario, false, number, 0)
        };
        let (findings, dir) = host.finish();
        (record.packets, record.run.hosts) = (findings, N as u32);
        record.save(dir.path()).unwrap();
        Record::load(dir.path()).unwrap()
    });
    Report::merge(records.collect()).unwrap()
}

#[test]
fn honest_senders_pass_however_they_overlap() {
    let mut hosts = [Host::with_keys([1, 2]), Host::with_keys([1, 2])];
    hosts[1].log(&DEMO.logged(2));
    hosts[1].send(1, &DEMO.whole_epoch(2));
    for host in &mut hosts {
        host.send(0, &[PATCH.whole_epoch(1), PATCH.whole_epoch(2)].concat());
        host.send(1, &PATCH.whole_epoch(1)[5..]);
    }
    let report = report_of(hosts);
    assert_eq!(report.exit_code(), 0, "{report}");
    assert_eq!(
        (report.figures.fabric.checked_packets, report.figures.channels.epochs),
        (7 * PER_EPOCH - 10, 1)
    );
}

#[test]
fn a_nonce_reused_many_epochs_later_is_caught_once() {
    // In the payload, or only in the header's spin bit.
    for (flipped, offset_conflicts) in [(IN_SYMBOL, 1), (0, 0)] {
        let mut host = Host::with_keys(1..9);
        (1..9).for_each(|sequence| host.send(0, &PATCH.whole_epoch(sequence)));
        host.send(1, &vec![PATCH.seal_wrongly(1, flipped); 3]);
        let report = report_of([host]);
        let promises = &report.figures.promises;
        assert_eq!((promises.nonce_reuses, promises.offset_conflicts), (1, offset_conflicts));
        assert_eq!(report.exit_code(), 1);
    }
}

#[test]
fn two_senders_with_different_bytes_are_caught_on_any_hosts_and_neither_need_be_right() {
    for (other, reuses) in [
        (PATCH.whole_epoch(1), 1),
        (vec![PATCH.seal_wrongly(1, IN_TAG)], 1),
        (vec![PATCH.seal_wrongly(1, IN_SYMBOL)], 0),
    ] {
        let mut hosts = [Host::with_keys([1]), Host::with_keys([1])];
        hosts[0].send(0, &other);
        hosts[1].send(0, &[PATCH.seal_wrongly(1, IN_SYMBOL)]);
        assert_eq!(report_of(hosts).figures.promises.nonce_reuses, reuses);
    }
}

#[test]
fn one_secret_on_two_channels_is_a_reuse_though_each_packet_is_right() {
    let mut host = Host::with_keys([1]);
    let (theirs, ours) = (PATCH.key(1, 1), DEMO.key(1, 1));
    let [their_secret, our_secret] = [&theirs, &ours].map(|key| hex::encode(key.secret.expose()));
    host.log(&DEMO.logged(1).replace(&our_secret, &their_secret));
    let (mut packet, number) = (DEMO.seal(1), DEMO.number(1));
    let header_key = HeaderKey::new(CHANNEL_SUITE, &ours.header_secret);
    header_key.unprotect(&mut packet, NUMBER_AT).unwrap();
    PacketKey::new(CHANNEL_SUITE, &ours.secret).open(number, &mut packet, HEADER_LEN).unwrap();
    PacketKey::new(CHANNEL_SUITE, &theirs.secret).seal(number, &mut packet, HEADER_LEN);
    header_key.protect(&mut packet, NUMBER_AT);
    host.send(0, &[PATCH.seal(1), packet]);
    assert_caught(&report_of([host]), "promises.nonce_reuses");
}

#[test]
fn a_wrong_byte_anywhere_in_the_stream_is_caught_though_it_is_sent_only_once() {
    for (flipped, offsets) in
        [(IN_SYMBOL, 1), (IN_DISCLOSED_KEY, 1), (IN_TAG, 1), (IN_OFFSET, 1276)]
    {
        let mut host = Host::with_keys([1, 2]);
        host.send(0, &PATCH.whole_epoch(1));
        host.send(0, &[PATCH.seal_wrongly(2, flipped)]);
        let report = report_of([host]);
        assert_caught(&report, "promises.offset_conflicts");
        assert_eq!(report.figures.promises.offset_conflicts, offsets);
    }
}

#[test]
fn rows_from_other_precoded_data_or_of_no_published_object_are_caught() {
    let rotten = [(PATCH.object(), DEMO.rows.clone() as Arc<dyn PublishedRows>)];
    for published in [rotten.into(), Published::new()] {
        let mut host = Host::new(published, [1]);
        host.send(0, &[PATCH.seal(1)]);
        assert_caught(&report_of([host]), "promises.offset_conflicts");
    }
}

#[test]
fn a_key_may_be_logged_late_in_pieces_or_after_a_torn_row() {
    let mut host = Host::with_keys([]);
    let rows = PATCH.logged(1);
    for piece in [&rows[..3400], &rows[..90], &rows[90..]] {
        host.send(0, &PATCH.whole_epoch(1));
        host.log(piece);
    }
    let findings = host.finish().0;
    assert_eq!((findings.checked, findings.unchecked), (3 * PER_EPOCH, [].into()));
}

#[test]
fn a_packet_that_cannot_be_checked_voids_the_run() {
    let packets = [
        (PATCH.seal(3), Unchecked::NoKey),
        (PATCH.seal(1)[..20].to_vec(), Unchecked::NoKey),
        (Vec::new(), Unchecked::NoKey),
        (PATCH.seal_wrongly(2, HEADER_LEN), Unchecked::UnknownFrame),
    ];
    for (packet, why) in packets {
        let mut host = Host::with_keys([1, 2]);
        host.send(0, &[packet]);
        host.send(0, &PATCH.whole_epoch(1));
        let report = report_of([host]);
        assert_eq!(report.verdict.void, [format!("1 channel packets could not be checked: {why}")]);
        assert_eq!(report.exit_code(), 2);
    }
}

#[test]
fn a_capture_holds_every_packet_and_each_layers_key_once() {
    let mut host = Host::with_keys([1, 1, 2]);
    let packets = PATCH.whole_epoch(1);
    host.send(0, &packets);
    let dir = host.finish().1;

    let keys = dir.path().join("keys.jsonl");
    assert_eq!(fs::metadata(&keys).unwrap().permissions().mode() & 0o777, 0o600);
    let keys = fs::read_to_string(keys).unwrap();
    let rows: Vec<serde_json::Value> = keys.lines().map(|row| row.parse().unwrap()).collect();
    assert_eq!(rows, [(1, 0), (1, 1), (2, 0), (2, 1)].map(|(it, layer)| PATCH.key_row(it, layer)));

    let pcap = fs::read(dir.path().join("channels.pcap")).unwrap();
    assert_eq!(hex::encode(&pcap[..24]), "d4c3b2a1020004000000000000000000ffff000065000000");
    let entries: Vec<_> = pcap[24..].chunks(16 + 28 + packets[0].len()).collect();
    assert!(entries.iter().map(|entry| &entry[44..]).eq(packets.iter().map(Vec::as_slice)));
    let ip = &entries[0][16..36];
    assert_eq!(ip[12..], [198, 18, 0, 1, 232, 1, 2, 3]);
    let sum: u32 = ip.as_chunks().0.iter().map(|word| u32::from(u16::from_be_bytes(*word))).sum();
    assert_eq!(sum % 0xffff, 0, "the header checksum");
}

#[test]
fn a_stub_gives_the_very_packet_that_it_was_made_from_or_none() {
    let edge = Host::with_keys([6, 7]);
    let published =
        Published::from([(PATCH.object(), PATCH.rows.clone() as Arc<dyn PublishedRows>)]);
    let mut near = PacketStubs::new(Published::new(), vec![edge.dir.path().join("edge.log")]);
    let mut far = PacketStubs::new(published, Vec::new());
    let mut cross = |packet: &[u8], with_keys: bool| {
        if with_keys {
            far.learn_keys(&near.take_keys());
        }
        let stub = near.shorten(packet).unwrap();
        assert_eq!(stub.len(), 45);
        far.restore(&stub).map(<[u8]>::to_vec)
    };
    assert_eq!(cross(&PATCH.seal(7), false), None);
    for packet in [7, 6].into_iter().flat_map(|sequence| PATCH.whole_epoch(sequence)) {
        assert_eq!(cross(&packet, true), Some(packet));
    }
    for flipped in [IN_OFFSET, IN_SYMBOL, IN_DISCLOSED_KEY, IN_TAG] {
        assert_eq!(cross(&PATCH.seal_wrongly(7, flipped), true), None);
    }
    assert_eq!(cross(&PATCH.seal(8), true), None);
}
