//! Lines that rate control finds hard to share. Each test of a known issue fails once that is mended.

use std::time::Duration;

use tidecast_fabric::{LineCounters, LineKind, Rival};
use tidecast_sim::bench::{Download, Size, play};
use tidecast_sim::{Mode, Scenario, run};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A console's stretch on such a line of 24 Mbit/s, and its rival's share of that.
fn stretch_and_rival(line: LineKind) -> (f64, f64) {
    let (stretch, counters) = download(0, 24_000_000, LineKind { delay: ms(20), ..line });
    (stretch, counters.rival_share)
}

fn download(seed: u64, rate_bps: u64, line: LineKind) -> (f64, LineCounters) {
    let mode = Mode::Measured { until: Duration::from_secs(200) };
    let mut scenario = Scenario { seed, length: 48 << 20, mode, ..Scenario::steady(1, 1) };
    let (provider, customer) = (&mut scenario.provider, &mut scenario.customers[0]);
    (provider.slowest_line_bps, provider.fastest_line_bps) = (8_000_000, 50_000_000);
    (customer.rate_bps, customer.line) = (rate_bps, line);
    let outcome = run(&scenario, false).unwrap();
    assert_eq!(outcome.breaches, []);
    let bits = rate_bps as f64 * outcome.took[0].unwrap().as_secs_f64();
    (bits / 8.0 / scenario.length as f64, outcome.lines[0])
}

/// Cubic's share of a line with a queue of 20 ms.
fn share_on_a_short_queue(seed: u64, rate_bps: u64) -> f64 {
    let (bucket, rival) = (Some(ms(20)), Some(Rival::Cubic));
    let [buffer, batch, delay, leave_delay] = [20, 1, 1, 2000].map(ms);
    let line = LineKind { bucket, buffer, batch, delay, leave_delay, rival, ..LineKind::default() };
    download(seed, rate_bps, line).1.rival_share
}

/// That would spoil most seeds. The next test has every seed meet the bound.
#[test]
fn another_download_whose_queue_is_partly_hidden_is_not_taken_to_have_ended() {
    for rate_bps in [17_654_321, 13_271_605] {
        let shares = [1, 2, 3, 4, 5].map(|seed| share_on_a_short_queue(seed, rate_bps));
        assert!(shares.iter().filter(|share| **share > 0.35).count() >= 4, "{shares:?}");
    }
}

#[test]
fn another_download_on_a_short_queue_always_keeps_its_share() {
    let others = (6..40).map(|seed| (seed, 13_271_605));
    for (seed, rate_bps) in [(1, 17_654_321), (5, 13_271_605)].into_iter().chain(others) {
        let share = share_on_a_short_queue(seed, rate_bps);
        assert!(share > 0.35, "{share} is too small a share, in seed {seed}");
    }
}

/// Its queue is back before a pause can show the line empty, and is short enough to pass for a policer.
#[test]
fn a_download_from_a_near_server_keeps_its_share_of_a_short_queue() {
    for (seed, buffer) in (0..8).flat_map(|seed| [(seed, 12), (seed, 14)]) {
        let (bucket, rival) = (Some(ms(20)), Some(Rival::Cubic));
        let [buffer, delay, leave_delay] = [buffer, 0, 2000].map(ms);
        let line = LineKind { bucket, buffer, delay, leave_delay, rival, ..LineKind::default() };
        let share = download(seed, 24_000_000, line).1.rival_share;
        assert!(share > 0.4, "it kept {share} of {buffer:?}, in seed {seed}");
    }
}

#[test]
fn a_policed_line_is_not_taken_for_the_link_before_it() {
    let (bucket, rival) = (Some(ms(20)), Some(Rival::Cubic));
    let line = LineKind { bucket, buffer: ms(0), delay: ms(20), rival, ..LineKind::default() };
    // The title is 40,000 packets.
    let drops = download(0, 24_000_000, line).1.queue_drops;
    assert!(drops < 4000, "{drops}");
}

#[test]
#[should_panic(expected = "the stretch was")]
fn a_line_with_no_bucket_and_no_queue_is_mostly_used() {
    let (stretch, _) = stretch_and_rival(LineKind { buffer: ms(0), ..LineKind::default() });
    assert!(stretch < 2.0, "the stretch was {stretch}");
}

#[test]
fn another_download_behind_a_policer_keeps_its_share() {
    let (bucket, rival) = (Some(ms(20)), Some(Rival::Cubic));
    let (_, share) =
        stretch_and_rival(LineKind { bucket, buffer: ms(0), rival, ..LineKind::default() });
    assert!(share > 0.0);
    assert!(share > 0.3, "it kept {share}");
}

#[test]
fn another_download_keeps_its_share_of_a_queue_that_is_too_short_to_show() {
    for (seed, buffer) in (0..8).zip([5, 10].into_iter().cycle()) {
        let (bucket, rival) = (Some(ms(20)), Some(Rival::Cubic));
        let line =
            LineKind { bucket, buffer: ms(buffer), delay: ms(10), rival, ..LineKind::default() };
        let share = download(seed, 16_000_000 + 1_000_000 * seed, line).1.rival_share;
        assert!(share > 0.3, "it kept {share}, in seed {seed}");
    }
}

fn played(case: &str, seed: u64) -> Download {
    play(&case.parse().unwrap(), Size::USUAL, seed, false).downloads.remove(0)
}

/// In some seeds BBR's queue does not show while the console first climbs.
#[test]
fn what_bbr_leaves_of_a_line_is_not_long_taken_for_all_of_it() {
    crate::chance::assert_fails_at_most((4, ", in seed "), (500..531).chain([2]), |seed| {
        let stretch = played("bbr+stays+line=50-200+gb=0.6+scale=4", seed).line_stretch;
        assert!(stretch < 3.5, "{stretch}, in seed {seed}");
    });
}

#[test]
fn another_download_keeps_its_share_of_a_line_that_carries_every_layer() {
    for seed in 0..12 {
        let download = played("cubic+stays+line=98+fastest=100+queue=20+gb=0.3+scale=4", seed);
        assert!(download.rival_percent > Some(35.0), "{download:?}, in seed {seed}");
    }
}

#[test]
#[should_panic(expected = "it kept")]
fn a_download_that_came_first_behind_a_policer_always_keeps_its_share() {
    for seed in 0..12 {
        let percent = played("cubic+stays+policed+line=50-200+gb=0.3+scale=4", seed).rival_percent;
        assert!(percent > Some(30.0), "it kept {percent:?}, in seed {seed}");
    }
}

#[test]
fn busy_homes_below_a_link_with_room_leave_their_other_downloads_a_share() {
    let case = "lab=extra/shared-homes-access+sample=5".parse().unwrap();
    for download in play(&case, Size::USUAL, 511, false).downloads {
        let percent = download.rival_percent;
        assert!(percent.is_none_or(|it| it > 30.0), "it kept {percent:?}");
    }
}

#[test]
#[should_panic(expected = "a segment was late")]
fn no_segment_of_a_video_is_held_up() {
    for seed in 700..718 {
        let video = played("video+line=60-200+gb=0.8+scale=4", seed).video.unwrap();
        assert!(video.slowest_segment < ms(6000), "a segment was late in seed {seed}: {video:?}");
    }
}

#[test]
fn the_slowest_line_is_not_taken_for_wifi_when_it_is_shared() {
    let (bucket, rival) = (Some(ms(20)), Some(Rival::Cubic));
    let [buffer, delay, leave_delay] = [20, 10, 20].map(ms);
    let line = LineKind { bucket, buffer, delay, leave_delay, rival, ..LineKind::default() };
    for seed in 0..6 {
        let share = download(seed, 8_000_000, line.clone()).1.rival_share;
        assert!(share > 0.25, "it kept {share}, in seed {seed}");
    }
}

#[test]
fn a_console_that_starts_during_a_videos_segment_uses_its_pauses() {
    let download = played("video+line=60-200+gb=0.8+scale=4", 752);
    assert!(download.line_stretch < 1.7, "{download:?}");
}

#[test]
fn a_gateway_of_four_groups_drops_no_joins_at_a_change_of_part() {
    for seed in [500, 502, 505, 510] {
        let download = played("old+gb=24+scale=40", seed);
        assert!(download.unicast_percent < 0.1 && download.line_stretch < 1.22, "{download:?}");
    }
}

#[test]
fn a_download_that_starts_later_behind_a_policer_gets_its_share() {
    let case = "policed+cubic+line=100-300+gb=3+scale=20".parse().unwrap();
    let kept =
        (0..8).filter_map(|seed| play(&case, Size::USUAL, seed, false).downloads[0].rival_percent);
    let kept = Vec::from_iter(kept);
    assert!(kept.len() >= 4 && kept.iter().all(|it| *it > 30.0), "it kept {kept:?}");
}

#[test]
#[should_panic(expected = "the stretch was")]
fn bbr_on_a_short_queue_leaves_a_console_its_share() {
    let (bucket, rival) = (Some(ms(20)), Some(Rival::Bbr));
    let line = LineKind { bucket, buffer: ms(10), batch: ms(4), rival, ..LineKind::default() };
    let (stretch, _) = stretch_and_rival(line);
    assert!(stretch < 2.8, "the stretch was {stretch}");
}

#[test]
#[should_panic(expected = "more than it must")]
fn a_shared_link_that_slows_costs_its_consoles_little_more_than_it_must() {
    let size = Size { bytes: 6e9, scale: 100.0, decode_rate: 2e9 };
    let stretches = [0, 3].map(|seed| {
        let figures = play(&"deep+consoles=8+link=1200".parse().unwrap(), size, seed, false);
        assert_eq!(figures.breaches, []);
        figures.downloads.iter().map(|download| download.stretch).fold(0.0, f64::max)
    });
    assert!(stretches.iter().all(|stretch| *stretch <= 1.25), "more than it must: {stretches:?}");
}

/// The cap looks like a collapse, but one lost ping must not trip the breaker.
#[test]
fn a_home_that_caps_multicast_under_one_layer_keeps_its_unicast() {
    let mut scenario = Scenario { length: 4 << 20, channels: Some(1), ..Scenario::steady(1, 100) };
    let provider = &mut scenario.provider;
    (provider.slowest_line_bps, provider.fastest_line_bps) = (2_000_000, 2_000_000);
    (provider.backbone_bps, provider.narrowest_link_bps) = (1_000_000_000, 1_000_000_000);
    for customer in &mut scenario.customers {
        customer.rate_bps = 2_000_000;
        let line = &mut customer.line;
        (line.multicast_rate_bps, line.loss, line.delay) = (Some(150_000), 0.03, ms(35));
    }
    let mut took = Vec::from_iter(run(&scenario, false).unwrap().took.into_iter().flatten());
    took.sort_unstable();
    assert!(took[50] < ms(27_000) && took[99] < ms(32_000), "{took:?}");
}

/// A known issue, on about one seed in eight.
#[test]
#[should_panic(expected = "in seed")]
fn what_bbr_leaves_of_a_line_is_never_long_taken_for_all_of_it() {
    for seed in [501, 509, 518] {
        let stretch = played("bbr+stays+line=50-200+gb=0.6+scale=4", seed).line_stretch;
        assert!(stretch < 3.5, "{stretch}, in seed {seed}");
    }
}
