//! A report in a few lines of text.

use std::fmt;

use super::results::Report;
use super::spelling::{grouped, percent, scaled, stretch, time};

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
        let finish = &consoles.finish_s;
        let [p50, p99, max] = [finish.p50, finish.p99, finish.max].map(time);
        writeln!(f, "  finished   median {p50}, p99 {p99}, last {max}")?;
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
        if let Some(healthy) = self.about_healthy_hosts() {
            writeln!(f, "  hosts      {healthy}")?;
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

impl Report {
    /// How the consoles fared on the hosts that had CPU to spare, if some host had none.
    pub(super) fn about_healthy_hosts(&self) -> Option<String> {
        let (healthy, hosts) = (&self.figures.healthy_hosts, self.merged.console_hosts);
        match healthy.hosts {
            all if all == u64::from(hosts) => None,
            0 => Some("No host of consoles had CPU to spare, so times may be too long.".to_owned()),
            some => Some(format!(
                "{some} of {hosts} hosts of consoles had CPU to spare. On those, {} consoles \
                 completed and {} did not, p99 stretch was {}, the longest silence was {:.1} s, \
                 and {} members lacked a key at a switch.",
                grouped(healthy.complete),
                grouped(healthy.incomplete),
                stretch(healthy.stretch.p99),
                healthy.longest_silence_s,
                grouped(healthy.members_without_key_at_switch),
            )),
        }
    }
}
