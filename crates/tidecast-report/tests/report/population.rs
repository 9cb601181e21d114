//! The consoles that a seed draws.

use tidecast_report::population::{Console, pick};
use tidecast_report::{Population, Scenario};

use crate::run::*;

fn spread(consoles: u32, shape: &str) -> Scenario {
    let text = BASE
        .replace("consoles = 100", &format!("consoles = {consoles}"))
        .replace(
            r#""0s", over = "0s", shape = "even""#,
            &format!("'10s', over = '100s', shape = '{shape}'"),
        )
        .replace(r#"max = "400kbit""#, "max = '40Mbit'")
        .replace("patch = 1.0", "patch = 0.6, demo = 0.3999, rare = 0.0001");
    let objects = "[[object]]\nname='demo'\nsize='1MB'\n[[object]]\nname='rare'\nsize='1MB'";
    Scenario::parse(&(text + objects), &[]).unwrap()
}

fn count(scenario: &Scenario, which: impl Fn(&Console) -> bool) -> usize {
    Population::new(scenario).consoles.iter().filter(|console| which(console)).count()
}

#[test]
fn the_seed_alone_decides_the_cast() {
    let scenario = spread(1000, "even");
    assert_eq!(Population::new(&scenario), Population::new(&scenario));
    assert_ne!(
        Population::new(&scenario),
        Population::new(&Scenario { seed: 2, ..scenario.clone() })
    );
    assert_eq!(Population::new(&scenario).crowd(0), 0..1000);
}

#[test]
fn arrivals_have_their_shape() {
    for (shape, early) in [("even", 150), ("front-loaded", 500)] {
        let scenario = spread(1000, shape);
        assert_eq!(count(&scenario, |console| console.arrives < s(25.0)), early, "{shape}");
        assert_eq!(
            count(&scenario, |console| (s(10.0)..s(110.0)).contains(&console.arrives)),
            1000
        );
    }
}

#[test]
fn lines_are_log_uniform_and_unrelated_to_arrival() {
    let scenario = spread(1000, "even");
    assert_eq!(count(&scenario, |console| console.line_bps < 4_000_000), 500);
    assert_eq!(
        count(&scenario, |console| (400_000..=40_000_000).contains(&console.line_bps)),
        1000
    );
    let slow_and_early = count(&scenario, |it| it.line_bps < 4_000_000 && it.arrives < s(60.0));
    assert!((220..280).contains(&slow_and_early), "{slow_and_early}");
}

#[test]
fn consoles_are_spread_over_copies_and_every_object_gets_one_at_least() {
    let scenario = spread(1000, "even");
    assert_eq!(count(&scenario, |console| console.under.copy == 0), 500);
    let receivers =
        |scenario| [0, 1, 2].map(|object| count(scenario, |console| console.object == object));
    assert_eq!(receivers(&scenario), [599, 400, 1]);
    assert_eq!(receivers(&spread(3, "even")), [1, 1, 1]);
}

#[test]
fn an_events_share_rounds_to_the_nearest_console_and_one_at_least() {
    let scenario = scenario("");
    let hit = |event, share, downloading| pick(&scenario, event, share, (0..downloading).collect());
    assert_eq!(
        [hit(0, 0.026, 100), hit(0, 0.001, 100), hit(0, 1.0, 0)].map(|hit| hit.len()),
        [3, 1, 0]
    );
    assert_eq!(hit(0, 0.1, 100), pick(&scenario, 0, 0.1, (0..100).rev().collect()));
    assert_ne!(hit(0, 0.1, 100), hit(1, 0.1, 100));
}
