//! Consoles that fetch large blocks on a small share of a link, or on a slow line. A block takes up
//! to a minute, and each console must keep what it is sent.

use std::time::Duration;

use rand::Rng;
use tidecast_wire::catalogue::Provider;

use crate::recovery::run_unfinished;
use crate::scenario::pick;
use crate::{Breach, Mode, Outcome, Scenario};

/// The title is planned for this network, which gives it blocks of this size.
const PLANNED_FOR: Provider = Provider {
    slowest_line_bps: 25_000_000,
    fastest_line_bps: 50_000_000,
    backbone_bps: 1_000_000_000,
    narrowest_link_bps: 1_000_000_000,
};
const BLOCK_BYTES: u64 = 256 << 10;
/// A run lasts as long as this many blocks take.
const BLOCKS: u64 = 6;
/// The blocks that a console may be sent and not keep: the one that is arriving as the run ends,
/// and what has yet to leave its edge.
const UNKEPT_BLOCKS: u64 = 2;

pub(crate) fn trial(seed: u64, trace: bool) -> Result<Outcome, Breach> {
    let outcome = run_unfinished(&scenario(seed), trace)?;
    for (console, (seconds, &sent)) in outcome.intake.iter().zip(&outcome.blocks_sent).enumerate() {
        let kept = seconds.iter().map(|second| second.needed_bytes).sum();
        if kept == 0 || kept + UNKEPT_BLOCKS * BLOCK_BYTES < sent {
            return Err(Breach::Waste { console, sent, kept });
        }
    }
    Ok(outcome)
}

fn scenario(seed: u64) -> Scenario {
    let rng = &mut Scenario::calm(seed).generator("thin");
    let consoles = pick(rng, &[1, 4, 20]);
    // A line of 40 kbit/s would take 2.4 s to send each packet of a handshake up.
    let share_bps = 1000 * pick(rng, if consoles == 1 { &[90, 300] } else { &[40, 90, 300] });
    let mut scenario = Scenario { seed, ..Scenario::steady(pick(rng, &[1, 3]), consoles) };
    (scenario.planned_for, scenario.length) = (Some(PLANNED_FOR), 512 * BLOCK_BYTES);
    let (is_line_slow, multicast) = (consoles == 1, rng.random());
    let link_bps = if is_line_slow { PLANNED_FOR.backbone_bps } else { consoles * share_bps };
    scenario.provider =
        Provider { backbone_bps: link_bps, narrowest_link_bps: link_bps, ..PLANNED_FOR };
    (scenario.limits.members, scenario.symmetric) = (0, true);
    for customer in &mut scenario.customers {
        customer.rate_bps = if is_line_slow { share_bps } else { PLANNED_FOR.slowest_line_bps };
        customer.multicast = multicast;
    }
    let until = scenario.healed() + Duration::from_secs(8 * BLOCKS * BLOCK_BYTES / share_bps);
    Scenario { mode: Mode::Measured { until }, ..scenario }
}
