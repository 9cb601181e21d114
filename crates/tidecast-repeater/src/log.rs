//! The repeater's log, which has a few lines for each change of the network.

use std::io::Write;

/// Writes a line to standard error. A log that has gone is no reason to stop serving.
pub fn log(line: std::fmt::Arguments<'_>) {
    let _ = writeln!(std::io::stderr(), "{line}");
}
