//! The generator of random links: that the lab can play what it draws, and that it draws what its words say.

use std::collections::BTreeSet;

use tidecast_report::Scenario;
use tidecast_sim::bench::{Case, Size, play};
use tidecast_sim::in_parallel;

fn drawn(case: &str) -> Vec<Scenario> {
    let case: Case = case.parse().unwrap();
    let parse =
        |file: String| Scenario::parse(&file, &[]).unwrap_or_else(|why| panic!("{why}{file}"));
    (0..200).chain([u64::MAX]).map(|seed| parse(case.scenario_file(seed).unwrap())).collect()
}

fn mean(scenarios: &[Scenario], of: impl Fn(&Scenario) -> f64) -> f64 {
    scenarios.iter().map(of).sum::<f64>() / scenarios.len() as f64
}

fn homes(scenario: &Scenario) -> f64 {
    scenario.crowds.iter().map(|crowd| f64::from(crowd.consoles)).sum()
}

#[test]
fn each_word_draws_its_own_numbers_of_homes_and_titles_and_its_own_room() {
    for (word, usual_homes, titles, fastest_lines) in [
        ("crowded-links", 54.0, 1.67, 1.9),
        ("full-links", 54.0, 1.67, 1.9),
        ("several-titles", 52.0, 7.0, 2.0),
        ("busy-neighbours", 22.0, 1.67, 1.9),
        ("wide-link", 24.0, 1.67, 6.0),
        ("collapsing-link", 27.0, 1.0, 1.9),
    ] {
        let scenarios = drawn(word);
        let room =
            |it: &Scenario| it.links[1].rate_bps as f64 / it.provider().fastest_line_bps as f64;
        let means = [
            mean(&scenarios, homes) / usual_homes,
            mean(&scenarios, |it| it.objects.len() as f64) / titles,
            mean(&scenarios, room) / fastest_lines,
        ];
        assert!(means.iter().all(|it| (0.93..1.07).contains(it)), "{word}: {means:?}");
        assert_eq!(BTreeSet::from_iter(scenarios.iter().map(|it| &it.text)).len(), scenarios.len());
    }
}

#[test]
fn length_and_scale_change_sizes_and_rates_and_keep_the_homes() {
    let [usual, longer, finer] =
        ["", "+gb=24", "+scale=5"].map(|it| drawn(&format!("crowded-links{it}")));
    let measures = |scenarios: &[Scenario]| {
        let size = mean(scenarios, |it| it.objects[0].size as f64);
        [size, mean(scenarios, |it| it.links[1].rate_bps as f64), mean(scenarios, homes)]
    };
    for (scenarios, factors) in [(longer, [6.0, 1.0, 1.0]), (finer, [10.0, 10.0, 1.0])] {
        for ((got, usual), factor) in
            measures(&scenarios).into_iter().zip(measures(&usual)).zip(factors)
        {
            assert!((got / usual / factor - 1.0).abs() < 0.01, "{got} {usual} {factor}");
        }
    }
}

#[test]
fn the_smallest_and_largest_settings_give_valid_scenarios() {
    for settings in ["gb=0.1+scale=200", "gb=60+scale=1+lower-effort"] {
        for word in ["crowded-links", "busy-neighbours", "collapsing-link"] {
            drawn(&format!("{word}+{settings}"));
        }
    }
}

/// On these seeds, 0.6 took 57.2 packets a minute for each console. Any change to timing moves that by about 2%.
#[test]
fn a_calm_link_costs_no_more_feedback_than_it_did_with_no_samples() {
    let case = "wide-link".parse().unwrap();
    let packets = |seed: &u64| play(&case, Size::USUAL, *seed, false).control_packets;
    let mean = in_parallel(&[0, 1, 2, 3], 2, packets).iter().sum::<f64>() / 4.0;
    assert!(mean < 1.05 * 57.2, "{mean} packets a minute");
}

/// A known issue. The link is cut within a second, but downloads of ten seconds end before it has settled.
#[test]
#[should_panic(expected = "far from the best")]
fn a_link_that_is_full_before_consoles_come_is_cut() {
    let run = play(&"full-links+gb=0.6".parse().unwrap(), Size::USUAL, 0, false);
    assert!(run.tail_over_best() < 1.5, "far from the best: {}", run.tail_over_best());
}
