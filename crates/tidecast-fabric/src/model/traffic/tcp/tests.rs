//! The rivals against Linux behind a token bucket. journal/real-lines.md says how the kernel was measured.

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

/// The queue in milliseconds and the steady flow's load, then on Linux the rival's share, the steady flow's loss and
/// its mean wait in milliseconds.
type Measured = (u64, f64, f64, f64, f64);

const RENO_ON_LINUX: [Measured; 12] = [
    (0, 0.01, 0.782, 0.0008, 0.1),
    (0, 0.3, 0.578, 0.0005, 0.1),
    (0, 0.5, 0.453, 0.0010, 0.1),
    (0, 0.8, 0.202, 0.0019, 0.1),
    (20, 0.01, 0.990, 0.0015, 10.3),
    (20, 0.3, 0.700, 0.0002, 10.6),
    (20, 0.5, 0.501, 0.0006, 10.1),
    (20, 0.8, 0.202, 0.0032, 11.9),
    (250, 0.01, 0.989, 0.0000, 129.5),
    (250, 0.3, 0.701, 0.0000, 201.6),
    (250, 0.5, 0.503, 0.0000, 178.1),
    (250, 0.8, 0.203, 0.0016, 193.6),
];

const BBR_ON_LINUX: [Measured; 12] = [
    (0, 0.01, 0.970, 0.0618, 0.3),
    (0, 0.3, 0.716, 0.1003, 0.3),
    (0, 0.5, 0.557, 0.1326, 0.4),
    (0, 0.8, 0.296, 0.1221, 0.4),
    (20, 0.01, 0.970, 0.0128, 14.2),
    (20, 0.3, 0.694, 0.0228, 17.6),
    (20, 0.5, 0.513, 0.0417, 18.6),
    (20, 0.8, 0.248, 0.0606, 18.8),
    (250, 0.01, 0.970, 0.0000, 24.0),
    (250, 0.3, 0.688, 0.0000, 26.9),
    (250, 0.5, 0.493, 0.0000, 30.0),
    (250, 0.8, 0.200, 0.0000, 54.4),
];

#[test]
fn reno_and_bbr_share_a_line_as_they_do_on_linux() {
    for (rival, on_linux) in [(Rival::Reno, RENO_ON_LINUX), (Rival::Bbr, BBR_ON_LINUX)] {
        for (buffer_ms, load, share, loss, wait_ms) in on_linux {
            let model = beside_steady_flow(rival, buffer_ms, load);
            let case = format!("{rival:?}, {buffer_ms} ms, load {load}: {model:.3?}");
            println!("{case}");
            // The kernel's policer holds two packets, and the model's none.
            let (share_margin, loss_margin) =
                if buffer_ms == 0 { (0.06, 0.09) } else { (0.01, 0.015) };
            assert!((model.0 - share).abs() < share_margin, "{case}");
            assert!((model.1 - loss).abs() < loss_margin, "{case}");
            assert!((model.2 - wait_ms).abs() < 1.0 + 0.2 * wait_ms, "{case}");
        }
    }
}

#[test]
fn cubic_keeps_the_queue_between_its_reduced_window_and_full() {
    for buffer_ms in [20, 250] {
        let (share, loss, wait_ms) = beside_steady_flow(Rival::Cubic, buffer_ms, 0.01);
        let after_loss = 0.7 * (20 + buffer_ms) as f64 - 20.0;
        assert!(share > 0.98 && loss < 0.01, "{share} {loss}");
        assert!((after_loss..buffer_ms as f64).contains(&wait_ms), "{wait_ms}");
    }
}

#[test]
fn random_loss_slows_reno_by_the_square_root_law_and_hardly_slows_bbr() {
    let share = |rival, loss| {
        let kind = LineKind {
            delay: Duration::from_millis(10),
            loss,
            rival: Some(rival),
            ..LineKind::default()
        };
        let mut home = Household::new(1, RATE, &kind);
        [0, 100].into_iter().for_each(|at| _ = home.down(Time(Duration::from_secs(at)), 0, true));
        home.counters().rival_share
    };
    // Mathis et al., 1997: 1.22 / sqrt(loss) packets in each round trip.
    let law = 1.22 / 0.005f64.sqrt() * 1500.0 * 8.0 / 0.021 / RATE as f64;
    assert!(
        (share(Rival::Reno, 0.005) / law - 1.0).abs() < 0.2,
        "{}",
        share(Rival::Reno, 0.005) / law
    );
    assert!(share(Rival::Bbr, 0.005) > 0.9);
    assert_eq!([Rival::Cubic, Rival::Bbr].map(|rival| share(rival, 1.0)), [0.0; 2]);
}
