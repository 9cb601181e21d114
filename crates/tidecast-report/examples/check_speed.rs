//! Measures what the lab's checks cost, since they share the machine with what they check.
//!
//!     cargo run --release -p tidecast-report --example check_speed [OBJECT_GB [LAPS]]

use std::error::Error;
use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use tidecast_report::{Checker, ObjectBytes, Population, Scenario};
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey, TAG_LEN};
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT};
use tidecast_wire::secret::Secret;
use tidecast_wire::time::Time;

const SYMBOL: u64 = 1400;
const SYMBOLS_PER_BLOCK: u64 = 188;
const FRAME_HEADER: usize = 10;
const PACKET: usize = HEADER_LEN + FRAME_HEADER + SYMBOL as usize + TAG_LEN;

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |n, default| std::env::args().nth(n).map_or(Ok(default), |text| text.parse());
    let (gigabytes, laps): (u64, u64) = (argument(1, 1)?, argument(2, 4)?);
    let text = include_str!("../../../scenarios/full-size.toml")
        .replace("48GB", &format!("{gigabytes}GB"))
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

    check_carousel(&scenario, &object, laps)?;
    let status = fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    Ok(())
}

/// One channel over the whole object, with a key for each lap. Only the checking is timed.
fn check_carousel(
    scenario: &Scenario,
    object: &ObjectBytes,
    laps: u64,
) -> Result<(), Box<dyn Error>> {
    let blocks = object.size() / (SYMBOL * SYMBOLS_PER_BLOCK);
    let secret = |lap: u64| [lap as u8; 32];
    let row = |lap| {
        let row = serde_json::json!({
            "channel_id": hex::encode([0; 8]), "header_secret": hex::encode([0; 32]),
            "secret": hex::encode(secret(lap)), "cipher_suite": CHANNEL_SUITE.tls_number(),
            "key_sequence": lap, "from_packet_number": 0,
        });
        format!("{row}\n")
    };
    let log = tempfile::NamedTempFile::new()?;
    fs::write(&log, (0..laps).map(row).collect::<String>())?;

    let checker = Checker::start(scenario, vec![log.path().to_owned()], None)?;
    let mut tap = checker.tap();
    let address = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
    let header_key = HeaderKey::new(CHANNEL_SUITE, &Secret::new([0; 32]));
    let mut packets = vec![[0; PACKET]; SYMBOLS_PER_BLOCK as usize];
    let mut spent = Duration::ZERO;
    for lap in 0..laps {
        let key = PacketKey::new(CHANNEL_SUITE, &Secret::new(secret(lap)));
        for block in 0..blocks {
            for (symbol, packet) in (0..).zip(&mut packets) {
                let (number, offset) =
                    (block * 256 + symbol, (block * SYMBOLS_PER_BLOCK + symbol) * SYMBOL);
                packet[0] = 0x43;
                packet[NUMBER_AT..HEADER_LEN].copy_from_slice(&(number as u32).to_be_bytes());
                let (frame, rest) = packet[HEADER_LEN..].split_at_mut(FRAME_HEADER);
                // STREAM with an offset, on stream 3.
                frame[..2].copy_from_slice(&[0x0c, 3]);
                frame[2..].copy_from_slice(&(offset | 3 << 62).to_be_bytes());
                object.fill(offset, &mut rest[..SYMBOL as usize])?;
                key.seal(number, packet, HEADER_LEN);
                header_key.protect(packet, NUMBER_AT);
            }
            let start = Instant::now();
            packets.iter().for_each(|packet| tap.packet(address, address, Time(spent), packet));
            spent += start.elapsed();
        }
    }
    drop(tap);
    let findings = checker.finish(Time::default(), 0, &Default::default())?;
    assert_eq!(
        (findings.nonce_reuses, findings.offset_conflicts, findings.unchecked.len()),
        (0, 0, 0)
    );
    let gigabits = (findings.checked * PACKET as u64 * 8) as f64 / 1e9;
    println!(
        "check: {} packets, {:.1} Gbit/s on one core",
        findings.checked,
        gigabits / spent.as_secs_f64()
    );
    Ok(())
}
