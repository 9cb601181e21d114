//! A report in a few lines of text, and the spelling of its numbers.

use std::fmt;

use super::Report;
use super::row::INCOMPLETE_STRETCH;
use super::verdict::Check;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (figures, verdict) = (&self.figures, &self.verdict);
        let (consoles, stretches) = (&figures.consoles, &figures.stretch);
        let backbone = &figures.links[&self.scenario.links[0].name];
        let Report { scenario, .. } = self;
        writeln!(f, "{}, seed {}, {:.0} s", scenario.name, scenario.seed, figures.duration_s)?;
        write!(f, "  consoles   {} of {} complete", consoles.complete, consoles.total)?;
        let others = [
            (consoles.revoked, "revoked"),
            (consoles.killed, "killed"),
            (consoles.refused, "refused"),
            (consoles.unfinished, "unfinished"),
        ];
        for (count, outcome) in others.into_iter().filter(|(count, _)| *count > 0) {
            write!(f, ", {count} {outcome}")?;
        }
        let [p50, p99, max] = [stretches.p50, stretches.p99, stretches.max].map(stretch);
        writeln!(f, "\n  stretch    median {p50}, p99 {p99}, worst {max}")?;
        writeln!(
            f,
            "  backbone   carried {} to deliver {} ({:.1} times), peak {}",
            scaled((backbone.multicast_bytes + backbone.unicast_bytes) as f64, "B"),
            scaled(figures.delivered_bytes as f64, "B"),
            figures.offload,
            scaled(backbone.peak_bps as f64, "bit/s"),
        )?;
        let [all, with_multicast] = [figures.unicast_share_all, figures.unicast_share].map(percent);
        writeln!(
            f,
            "  unicast    {all} of all bytes, and {with_multicast} in homes with multicast"
        )?;
        writeln!(f, "  waiting    at most {:.1} s for a block", consoles.longest_wait_s)?;
        let fabric = &figures.fabric;
        if fabric.late_packets > 0 {
            let (late, all) = (grouped(fabric.late_packets), grouped(fabric.packets));
            writeln!(
                f,
                "  fabric     ran late for {late} of {all} packets, by up to {:.2} s",
                fabric.worst_lag_s
            )?;
        }
        for reason in &verdict.void {
            writeln!(f, "  void       {reason}")?;
        }
        for (label, checks) in [("broken", &verdict.promises), ("missed", &verdict.expectations)] {
            for check in checks.iter().filter(|check| !check.held) {
                let (path, value, bounds) = (&check.path, check.value_text(), check.bounds_text());
                writeln!(f, "  {label}     {path} is {value}, and should be {bounds}")?;
            }
        }
        write!(f, "{}.", verdict.headline())
    }
}

impl Check {
    pub(super) fn value_text(&self) -> String {
        self.value.map_or("not in the report".to_owned(), number)
    }

    pub(super) fn bounds_text(&self) -> String {
        match (self.bounds.min.map(number), self.bounds.max.map(number)) {
            (Some(min), Some(max)) => format!("{min} to {max}"),
            (Some(min), None) => format!("at least {min}"),
            (None, Some(max)) if max != "0" => format!("at most {max}"),
            (None, _) => "0".to_owned(),
        }
    }
}

pub(super) fn stretch(value: f64) -> String {
    if value >= INCOMPLETE_STRETCH { "incomplete".to_owned() } else { format!("{value:.3}") }
}

pub(super) fn percent(share: f64) -> String {
    format!("{:.2}%", 100.0 * share)
}

/// To five significant figures or the whole number, with no zeros after the point.
pub(super) fn number(value: f64) -> String {
    if value >= 10_000.0 {
        return grouped(value.round() as u64);
    }
    let decimals = 4 - value.abs().max(1e-4).log10().floor().min(3.0) as isize;
    let text = format!("{value:.*}", decimals as usize);
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

/// With a comma between thousands.
pub(super) fn grouped(count: u64) -> String {
    match count / 1000 {
        0 => count.to_string(),
        thousands => format!("{},{:03}", grouped(thousands), count % 1000),
    }
}

/// To three figures, with a decimal prefix: `1.5 Gbit/s`.
pub(super) fn scaled(value: f64, unit: &str) -> String {
    const PREFIXES: [&str; 6] = ["", "k", "M", "G", "T", "P"];
    let power = ((value.max(1.0).log10() / 3.0) as usize).min(PREFIXES.len() - 1);
    let value = value / 1000f64.powi(power as i32);
    let precision = 10f64.powi(2 - value.max(1.0).log10() as i32);
    format!("{} {}{unit}", number((value * precision).round() / precision), PREFIXES[power])
}
