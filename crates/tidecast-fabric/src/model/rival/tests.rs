//! The rivals against Linux behind a token bucket. docs/fabric.md has the kernel's figures.

use std::time::Duration;

use tidecast_wire::time::Time;

use crate::{Household, LineKind, Rival};

const RATE: u64 = 50_000_000;

/// The rival's share of the line, the share of a steady flow that is lost, and the mean queue in milliseconds.
fn beside_steady_flow(rival: Rival, buffer_ms: u64, load: f64) -> (f64, f64, f64) {
    let kind = LineKind {
        delay: Duration::from_millis(10),
        bucket: Some(Duration::from_millis(20)),
        buffer: Duration::from_millis(buffer_ms),
        rival: Some(rival),
        ..LineKind::default()
    };
    let mut home = Household::new(1, RATE, &kind);
    let gap = Duration::from_secs_f64(1400.0 * 8.0 / (RATE as f64 * load));
    let sent = (30.0 / gap.as_secs_f64()) as u32;
    let lost = (0..sent).filter(|&nth| home.down(Time(gap * nth), 1372, true).is_none()).count();
    let counters = home.counters();
    (counters.rival_share, lost as f64 / f64::from(sent), counters.queue_delay.as_secs_f64() * 1e3)
}

#[test]
fn every_rival_takes_what_a_steady_flow_leaves() {
    for rival in [Rival::Reno, Rival::Cubic, Rival::Bbr] {
        for buffer_ms in [0, 20, 250] {
            for load in [0.01, 0.3, 0.5, 0.8] {
                let (share, lost, queue) = beside_steady_flow(rival, buffer_ms, load);
                println!("{rival:?} {buffer_ms} {load}: {share:.3} {lost:.4} {queue:.1}");
                let used = share + load * (1.0 - lost);
                assert!(
                    buffer_ms == 0 || (0.9..1.01).contains(&used),
                    "{rival:?} {buffer_ms} {load}: {used}"
                );
            }
        }
    }
}
