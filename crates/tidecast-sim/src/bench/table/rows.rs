//! Reads the table's rows from `rows.txt`.

use super::Row;

/// The whole table.
pub fn rows() -> Vec<Row> {
    let lines = include_str!("rows.txt").lines();
    let row = |line: &str| {
        let [name, seeds, case] = Vec::from_iter(line.split_whitespace())[..] else {
            panic!("a row has three parts: {line}")
        };
        let case = case.parse().unwrap_or_else(|why| panic!("{name}: {why}"));
        Row { name: name.into(), case, seeds: seeds.parse().expect("seeds are counted") }
    };
    lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(row).collect()
}
