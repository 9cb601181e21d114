//! A command's result, on standard output. Progress and remarks go to standard error.

use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;
use tabwriter::TabWriter;

/// Prints a line. Unlike `println!`, it returns an error if the pipe has closed.
macro_rules! say {
    ($($text:tt)*) => {{
        use std::io::Write;
        writeln!(std::io::stdout(), $($text)*)
    }};
}
pub(crate) use say;

/// Prints a line to standard error. `eprintln!` would end the program if that is a full disk.
macro_rules! note {
    ($($text:tt)*) => {{
        use std::io::Write;
        let _nowhere_to_report_it = writeln!(std::io::stderr(), $($text)*);
    }};
}
pub(crate) use note;

pub fn print_json(value: &impl Serialize) -> Result<()> {
    Ok(say!("{}", serde_json::to_string_pretty(value)?)?)
}

pub fn print_table<const N: usize>(
    headings: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Result<()> {
    let mut table = TabWriter::new(io::stdout());
    writeln!(table, "{}", headings.join("\t"))?;
    for row in rows {
        writeln!(table, "{}", row.join("\t"))?;
    }
    Ok(table.flush()?)
}

/// A number and its noun, such as "1 channel" or "2 channels".
pub fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
