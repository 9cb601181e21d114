//! Short forms of the real-length benchmark's cases.

use tidecast_sim::bench::{Figures, Size, play};

fn figures(case: &str) -> Figures {
    let figures =
        play(&case.parse().unwrap(), Size { bytes: 4e9, scale: 50.0, decode_rate: 2e9 }, 0, false);
    assert_eq!(figures.breaches, []);
    figures
}

#[test]
fn a_calm_line_is_near_the_floor_that_headers_set() {
    let download = &figures("calm+line=300").downloads[0];
    assert!((1.05..1.2).contains(&download.wire_stretch), "{download:?}");
    assert!(download.stretch > download.wire_stretch, "{download:?}");
}

#[test]
fn two_titles_cross_the_link_once_each() {
    let link_gbit = figures("consoles=6+titles=2+edges=3+line=300+link=5000").link_gbit;
    assert!((0.55..1.9).contains(&link_gbit), "{link_gbit}");
}
