//! Known issues of rate control. Each test fails once its issue is mended.

use std::time::Duration;

use tidecast_fabric::{LineKind, Rival};
use tidecast_sim::bench::{Size, play};
use tidecast_sim::{Mode, Scenario, run};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A console's stretch on such a line of 24 Mbit/s, and its rival's share of that.
fn stretch_and_rival(line: LineKind) -> (f64, f64) {
    let mode = Mode::Measured { until: Duration::from_secs(200) };
    let mut scenario = Scenario { length: 48 << 20, mode, ..Scenario::steady(1, 1) };
    let (provider, customer) = (&mut scenario.provider, &mut scenario.customers[0]);
    (provider.slowest_line_bps, provider.fastest_line_bps) = (8_000_000, 50_000_000);
    (customer.rate_bps, customer.line) = (24_000_000, LineKind { delay: ms(20), ..line });
    let outcome = run(&scenario, false).unwrap();
    assert_eq!(outcome.breaches, []);
    let bits = 24e6 * outcome.took[0].unwrap().as_secs_f64();
    (bits / 8.0 / scenario.length as f64, outcome.lines[0].rival_share)
}

#[test]
fn a_line_with_no_bucket_and_no_queue_is_still_under_half_used() {
    let (stretch, _) = stretch_and_rival(LineKind { buffer: ms(0), ..LineKind::default() });
    assert!(stretch > 2.0, "{stretch}");
}

#[test]
fn another_download_behind_a_policer_is_still_starved() {
    let (bucket, rival) = (Some(ms(20)), Some(Rival::Cubic));
    let (_, share) =
        stretch_and_rival(LineKind { bucket, buffer: ms(0), rival, ..LineKind::default() });
    assert!(share > 0.0 && share < 0.3, "{share}");
}

#[test]
fn bbr_on_a_short_queue_can_still_leave_a_console_a_third_of_its_line() {
    let (bucket, rival) = (Some(ms(20)), Some(Rival::Bbr));
    let line = LineKind { bucket, buffer: ms(10), batch: ms(4), rival, ..LineKind::default() };
    let (stretch, _) = stretch_and_rival(line);
    assert!(stretch > 2.8, "{stretch}");
}

#[test]
fn a_shared_link_that_slows_still_costs_some_consoles_more_than_it_must() {
    let size = Size { bytes: 6e9, scale: 100.0, decode_rate: 2e9 };
    let stretches = [0, 3].map(|seed| {
        let figures = play(&"deep+consoles=8+link=1200".parse().unwrap(), size, seed, false);
        assert_eq!(figures.breaches, []);
        figures.downloads.iter().map(|download| download.stretch).fold(0.0, f64::max)
    });
    assert!(stretches.iter().any(|stretch| *stretch > 1.5), "{stretches:?}");
}
