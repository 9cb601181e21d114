//! A home's line: the kernel's token bucket, or the fabric's model of a home between two TAP devices.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Deserialize;
use tidecast_fabric::{Addressee, Change, Household, LineKind, Queuing, Wifi};
use tidecast_testing::NetworkNamespace;
use tidecast_trust::units::{Rate, Span};
use tidecast_wire::time::Time;
use tun_rs::{DeviceBuilder, Layer, SyncDevice};
use xshell::{Shell, cmd};

use crate::provider::{bring_up, plug_in};

const TICK: Duration = Duration::from_micros(300);
const STEP: Duration = Duration::from_secs(5);
/// Ethernet's, IPv4's and UDP's. The model adds the last two to a payload.
const HEADERS: usize = 14 + 20 + 8;

#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Emulation {
    /// Each way.
    delay: Option<Span>,
    buffer: Option<Span>,
    queuing: Queuing,
    loss: f64,
    /// The share of its rate that the line has for each 5 s, round and round.
    steps: Vec<f64>,
    /// With this, the line's rate is the air's, and the wire above has twice as much.
    wifi: Option<AccessPoint>,
}

#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct AccessPoint {
    basic_rate: Option<Rate>,
    fair: bool,
    multicast_loss: f64,
}

impl Emulation {
    fn share_at(&self, elapsed: Duration) -> f64 {
        self.steps
            .iter()
            .cycle()
            .nth(elapsed.div_duration_f64(STEP) as usize)
            .copied()
            .unwrap_or(1.0)
    }

    /// The time at its full rate that the line has offered by then.
    pub fn line_time(&self, elapsed: Duration) -> Duration {
        let starts = (0..).map(|step| STEP * step).take_while(|start| *start < elapsed);
        starts.map(|start| STEP.min(elapsed - start).mul_f64(self.share_at(start))).sum()
    }

    fn household(&self, Rate(rate): Rate) -> Household<Vec<u8>> {
        let wifi = self.wifi.as_ref().map(|point| Wifi {
            basic_rate_bps: point.basic_rate.map(|basic| basic.0),
            fair: point.fair,
            multicast_loss: point.multicast_loss,
            ..Wifi::new(rate)
        });
        let kind = LineKind {
            delay: self.delay.map_or(Duration::from_millis(10), |delay| delay.0),
            buffer: self.buffer.map_or(Duration::from_millis(50), |buffer| buffer.0),
            queuing: self.queuing,
            loss: self.loss,
            wifi,
            ..LineKind::default()
        };
        Household::new(rand::random(), if wifi.is_some() { 2 * rate } else { rate }, &kind)
    }
}

pub struct Line {
    pub home: NetworkNamespace,
    /// The emulation ends when this goes.
    _connected: Arc<()>,
}

impl Line {
    /// Makes a home, and moves this thread to it.
    pub fn connect(
        sh: &Shell,
        bridge: &NetworkNamespace,
        port: &str,
        address: &str,
        rate: Rate,
        emulation: Option<&Emulation>,
    ) -> Result<Self> {
        let connected = Arc::new(());
        let home = if let Some(emulation) = emulation.cloned() {
            bridge.enter();
            let above = tap(port)?;
            let home = NetworkNamespace::enter_new();
            let (below, connected) = (tap("eth0")?, Arc::downgrade(&connected));
            bring_up(sh, bridge, port, &home, address)?;
            thread::spawn(move || emulate(&emulation, rate, [above, below], &connected));
            home
        } else {
            let home = plug_in(sh, bridge, port, address)?;
            // The bucket holds 5 ms, or a batch of packets, and the queue 20 ms.
            let [rate, bucket] = [rate.0, (rate.0 / 8 / 200).max(1 << 17)].map(|n| n.to_string());
            bridge.enter();
            cmd!(sh, "tc qdisc add dev {port} root tbf rate {rate}bit burst {bucket} latency 20ms")
                .read()?;
            home
        };
        home.enter();
        Ok(Self { home, _connected: connected })
    }
}

fn tap(name: &str) -> Result<SyncDevice> {
    let device = DeviceBuilder::new().name(name).layer(Layer::L2).build_sync()?;
    device.set_nonblocking(true)?;
    Ok(device)
}

fn emulate(
    emulation: &Emulation,
    rate: Rate,
    [above, below]: [SyncDevice; 2],
    connected: &Weak<()>,
) {
    let (mut household, began) = (emulation.household(rate), Instant::now());
    let (mut flying, mut serial, mut share, mut buffer) = (BTreeMap::new(), 0_u64, 1.0, [0; 2048]);
    while connected.strong_count() > 0 {
        thread::sleep(TICK);
        let elapsed = began.elapsed();
        let now = Time::default() + elapsed;
        if share != emulation.share_at(elapsed) {
            share = emulation.share_at(elapsed);
            household.change(0, Some(Change::Rate { factor: share }));
        }
        for (from, to, is_down) in [(&above, &below, true), (&below, &above, false)] {
            while let Ok(length) = from.recv(&mut buffer) {
                let payload = length.saturating_sub(HEADERS);
                let arrives = if is_down {
                    household
                        .down_to(now, payload, addressee(&buffer), || buffer[..length].to_vec())
                } else {
                    household.up(now, payload)
                };
                serial += 1;
                flying.extend(arrives.map(|at| ((at, serial), (to, buffer[..length].to_vec()))));
            }
        }
        while let Some((at, frame)) = household.poll(now) {
            serial += 1;
            flying.insert((at, serial), (&below, frame));
        }
        while let Some(due) = flying.first_entry().filter(|first| first.key().0 <= now) {
            let (to, frame) = due.remove();
            let _ = to.send(&frame);
        }
    }
}

/// It reads every frame as IPv4 with no options. The few others land in some flow's queue.
fn addressee(frame: &[u8; 2048]) -> Addressee {
    let address = Ipv4Addr::new(frame[30], frame[31], frame[32], frame[33]);
    if address.is_multicast() {
        return Addressee::Group(address);
    }
    Addressee::Device { device: 0, flow: u16::from_be_bytes([frame[36], frame[37]]).into() }
}

#[test]
fn a_changing_line_is_charged_only_for_what_it_offered() {
    let emulation = Emulation { steps: vec![1.0, 0.5], ..Emulation::default() };
    assert_eq!(emulation.line_time(Duration::from_secs(17)), Duration::from_millis(13_500));
    assert_eq!(Emulation::default().line_time(Duration::from_secs(17)), Duration::from_secs(17));
}
