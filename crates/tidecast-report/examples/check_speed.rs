//! Measures what the lab's checks cost, since they share the machine with what they check.
//!
//!     cargo run --release -p tidecast-report --example check_speed

use std::error::Error;
use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidecast_report::checker::PublishedRows;
use tidecast_report::{Checker, ObjectBytes, Population, Scenario};
use tidecast_wire::catalogue::{Epoch, Plan, Title};
use tidecast_wire::code::{Coding, Precoded};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::keys::CHANNEL_SUITE;
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::Sealer;
use tidecast_wire::secret::Secret;
use tidecast_wire::time::Time;

/// An epoch of a layer of about 1 Gbit/s.
const PACKETS: u32 = 1_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let text = include_str!("../../../scenarios/full-size.toml")
        .replace("48GB", "1GB")
        .replace("consoles = 24", "consoles = 2000000");
    let scenario = Scenario::parse(&text, &[])?;

    let start = Instant::now();
    let consoles = Population::new(&scenario).consoles.len();
    println!("population: {consoles} consoles in {:.2?}", start.elapsed());

    let object = ObjectBytes::open(&scenario, 0)?;
    let mut block = vec![0; 1 << 18];
    object.fill(0, &mut block)?;
    let start = Instant::now();
    for _ in 0..40_000 {
        assert_eq!(object.differing(0, std::hint::black_box(&block))?, 0);
    }
    let bytes = 40_000.0 * block.len() as f64;
    println!("compare: {:.1} GB/s", bytes / 1e9 / start.elapsed().as_secs_f64());

    check_a_layer(&object)
}

/// Only the checking is timed.
fn check_a_layer(object: &ObjectBytes) -> Result<(), Box<dyn Error>> {
    let mut bytes = Vec::new();
    object.write_to(&mut bytes)?;
    let layout = Layout::new(ObjectId(blake3::hash(&bytes).into()), object.size(), 18)?;
    let rows = Arc::new(Precoded::of(&layout, &bytes));
    let channels = std::iter::once(0..Coding::new(&layout).generations()).collect();
    let title = Title::new(
        layout,
        Plan { layers: vec![PACKETS], channels, dwell_ms: None, short_dwell: None },
        Secret::new([1; 32]),
    );
    let (descriptor, (start, end)) = (Descriptor::new(&title, 0), Default::default());
    let epoch = Epoch { sequence: 1, start, end, secret: Secret::new([2; 32]) };
    let key = descriptor.key(&epoch).for_layer(&title.plan, 0);
    let logged = serde_json::json!({
        "channel_id": hex::encode(key.channel.0), "secret": hex::encode(key.secret.expose()),
        "header_secret": hex::encode(key.header_secret.expose()), "key_sequence": 1,
        "cipher_suite": CHANNEL_SUITE.tls_number(), "from_packet_number": key.from_packet_number,
        "layout": layout, "plan": title.plan, "channel": 0, "layer": 0,
        "chain": hex::encode(descriptor.chain_keys(1).concat()),
    });
    let log = tempfile::NamedTempFile::new()?;
    fs::write(&log, format!("{logged}\n"))?;

    let published = [(layout.object(), rows.clone() as Arc<dyn PublishedRows>)];
    let checker = Checker::start(published.into(), vec![log.path().to_owned()], None)?;
    let (mut tap, mut sealer) = (checker.tap(), Sealer::new(&descriptor, &epoch));
    let (address, schedule) = (SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0), descriptor.schedule(0));
    let (mut packet, mut spent) = (vec![0; layout.packet_len()], Duration::ZERO);
    for number in schedule.numbers(1) {
        let place = schedule.place(number);
        sealer.seal(0, number, &rows.row(place.generation, place.row), &mut packet);
        let start = Instant::now();
        tap.packet(address, address, Time(spent), &packet);
        spent += start.elapsed();
    }
    drop(tap);
    let findings = checker.finish(Time::default(), 0)?;
    assert_eq!((findings.checked, findings.offset_conflicts), (PACKETS.into(), 0));
    let gigabits = (findings.checked * layout.packet_bits()) as f64 / 1e9;
    println!("check: {:.1} Gbit/s on one core", gigabits / spent.as_secs_f64());
    Ok(())
}
