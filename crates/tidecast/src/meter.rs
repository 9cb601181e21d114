//! Progress on standard error: a bar on a terminal, and a line now and then anywhere else.

use std::time::{Duration, Instant};

use indicatif::{DecimalBytes, ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::note;

const LINE_INTERVAL: Duration = Duration::from_secs(2);
const TEMPLATE: &str = "{percent:>3}% {bar:20} {decimal_bytes}/{decimal_total_bytes} {decimal_bytes_per_sec} {wide_msg}";
const SHARE_TEMPLATE: &str = "{percent:>3}% {bar:20} of {decimal_total_bytes}, {wide_msg}";

pub struct Meter {
    bar: ProgressBar,
    last_line: Instant,
    shows_share: bool,
}

impl Meter {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template(TEMPLATE).expect("the template is well formed");
        let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        Self { bar, last_line: Instant::now(), shows_share: false }
    }

    /// Prints a line that stays.
    pub fn say(&self, line: &str) {
        self.bar.suspend(|| note!("{line}"));
    }

    /// Shows a `fraction` of the work on so many bytes. That has no speed, since it is not of the bytes themselves.
    pub fn show_share(&mut self, fraction: f64, total: u64, remark: String) {
        if !std::mem::replace(&mut self.shows_share, true) {
            self.bar.set_style(
                ProgressStyle::with_template(SHARE_TEMPLATE).expect("the template is well formed"),
            );
        }
        self.show((fraction * total as f64) as u64, total, remark);
    }

    /// `total` is 0 while it is not known.
    pub fn show(&mut self, done: u64, total: u64, remark: String) {
        if self.bar.is_hidden() && self.last_line.elapsed() >= LINE_INTERVAL {
            self.last_line = Instant::now();
            match (100 * done).checked_div(total) {
                Some(percent) => note!("{percent:>3}% of {}, {remark}", DecimalBytes(total)),
                None => note!("{remark}"),
            }
        }
        self.bar.set_message(remark);
        if total > 0 {
            let first = self.bar.length().is_none();
            self.bar.set_length(total);
            self.bar.set_position(done);
            // What a resumed download starts with is no part of its speed.
            if first {
                self.bar.reset_eta();
            }
        }
    }
}
