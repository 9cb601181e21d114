//! Homes, links and disks that a download shares or waits for, on real processes.

use crate::harness::Lab;

const NETWORK: &str = r#"
name = "sharing"
time_limit = "2m"
fleet = { edges = 1 }
object = [{ name = "patch", size = "4MiB" }, { name = "other", size = "4MiB" }]
link = [
  { name = "backbone", rate = "200Mbit" },
  { name = "node", parent = "backbone", rate = "100Mbit", lower_effort = true, neighbours = [{ count = 2, line = "5Mbit" }] },
]
"#;

fn crowd(name: &str, wants: &str, home: &str) -> String {
    format!(
        "[[crowd]]\nname = '{name}'\nunder = 'node'\nconsoles = 2\nwants = {{ {wants} }}\narrive = {{}}\n\
         line = {{ min = '8Mbit', max = '8Mbit' }}\n{home}\n"
    )
}

/// A busy machine only makes downloads slower, so stretch is bounded from below alone.
#[test]
fn each_kind_of_home_costs_its_time_and_is_measured() {
    let crowds = [
        crowd(
            "air",
            "patch = 1",
            "wifi = { rate = '20Mbit', basic_rate = '3Mbit' }\ngame = '50kbit'",
        ),
        crowd("fair", "patch = 1", "queuing = 'fq-codel'\ngame = '50kbit'\nvideo = '1Mbit'"),
        crowd("disk", "patch = 1", "disk = { kind = 'emmc', scale = 60 }"),
        crowd("pair", "patch = 0.5, other = 0.5", "housemates = true"),
    ];
    let lab = Lab::new(&(NETWORK.to_owned() + &crowds.concat()));
    lab.play();
    assert_eq!(lab.rows_with("complete").len(), 8);
    let [air, fair] =
        ["air", "fair"].map(|crowd| lab.figure(&format!("crowds.{crowd}.game.worst_lag_s")));
    assert!(air >= 0.003 && fair > 0.0, "{air} {fair}");
    assert!(lab.figure("crowds.fair.video.quality") > 0.5);
    assert!(lab.figure("crowds.disk.stretch.p50") > 1.6);
    assert!(lab.figure("crowds.pair.stretch.max") > 1.8);
    assert!((lab.figure("links.node.neighbours_keep") - 1.0).abs() < 0.05);
}
