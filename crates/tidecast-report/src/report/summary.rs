//! A report in a few lines of text.

use std::collections::BTreeSet;
use std::fmt;

use super::results::Report;
use super::spelling::{grouped, percent, scaled, stretch, time};
use crate::monitor::{Idle, KeylessSwitch};

/// So many consoles that had no key at a switch are named.
const KEYLESS_NAMED: usize = 5;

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
        let recovery = &figures.recovery;
        if recovery.consoles > 0 {
            let [p50, p99, max] =
                [recovery.back_s.p50, recovery.back_s.p99, recovery.back_s.max].map(time);
            let lost = time(recovery.lost_s.max);
            writeln!(
                f,
                "  back       at rate after a median {p50}, p99 {p99}, last {max}, with at most {lost} lost"
            )?;
        }
        let fabric = &figures.fabric;
        if fabric.late_packets > 0 {
            let (late, all) = (grouped(fabric.late_packets), grouped(fabric.packets));
            writeln!(
                f,
                "  fabric     ran late for {late} of {all} packets, by up to {:.2} s",
                fabric.worst_lag_s
            )?;
        }
        for (label, remark) in self.remarks() {
            writeln!(f, "  {label:<10} {remark}")?;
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
    /// What a reader should know of the kinds of consoles and of the hosts, each with a label.
    pub(super) fn remarks(&self) -> Vec<(&'static str, String)> {
        let (mut remarks, hosts) = (self.about_kinds(), &self.merged.machines);
        let (busy, starved, aside) =
            (hosts.busy(), hosts.starved_past_limit(), &self.figures.set_aside);
        remarks.extend(self.verdict.caveats.iter().map(|caveat| ("caveat", caveat.clone())));
        if !busy.is_empty() {
            remarks
                .push(("hosts", format!("{busy:?} had no CPU to spare, which excuses nothing.")));
        }
        if !starved.is_empty() {
            remarks.push((
                "hosts",
                format!("{starved:?} had time stolen, and are too many to set aside."),
            ));
        }
        if aside.hosts > 0 {
            let text = format!(
                "{:?} had time stolen, so their {} consoles are set aside from figures of time. \
                 Their p99 stretch was {}, and their longest silence {:.1} s.",
                BTreeSet::from_iter(hosts.set_aside().map(|host| host.number)),
                grouped(aside.consoles),
                stretch(aside.stretch.p99),
                aside.longest_silence_s,
            );
            remarks.push(("hosts", text));
        }
        remarks.extend(self.keyless().take(KEYLESS_NAMED).map(|text| ("no key", text)));
        remarks
    }

    /// What tells a stalled host from a console's own fault, for each that had no key at a switch.
    fn keyless(&self) -> impl Iterator<Item = String> {
        self.rows.iter().filter(|row| !row.set_aside).filter_map(|row| {
            let KeylessSwitch { at_s, until_s, idle } = row.keyless.first()?;
            let Idle { ran_s, due_s, woke_s } = idle;
            let due = due_s.map_or(String::new(), |due| format!(", was due at {due:.2}"));
            Some(format!(
                "{} on host {} had none from {at_s:.2} to {until_s:.2} s. \
                 It ran at {ran_s:.2}{due} and ran next at {woke_s:.2}.",
                row.console, row.host?
            ))
        })
    }
}
