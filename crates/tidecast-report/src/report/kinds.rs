//! What a run with summary or light consoles shows and does not show, in words.

use super::figures::{Kind, Kinds};
use super::results::Report;
use super::spelling::{grouped, stretch};

/// What a run with summary consoles can't show.
const NOT_PROVED: [&str; 4] = [
    "Summary consoles keep, decode and verify none of a channel's bytes. Wrong bytes, bad rows and \
     consoles' CPU and memory are counted for whole consoles alone, and other figures for both kinds.",
    "A summary console's line, its time to decode and which packets it loses are modelled. It does \
     not see forged or reordered packets, or how late a sender is.",
    "A revoked summary console tries its keys on a few packets a second, and not on all.",
    "No real router, home gateway or edge's disk took part.",
];

/// What light consoles can't show.
const NOT_PROVED_BY_LIGHT: [&str; 2] = [
    "Light consoles take their bytes as read while they hold a key or a relay's ticket. They count \
     in the promises of silence, keys and lockout, and in no figure of stretch or of delivered bytes.",
    "A light console dials no relay, fetches no hash list, stays on one channel and sees no loss on \
     its links. So the links' unicast and the loads of edges and relays leave all that out.",
];

impl Report {
    /// What the run does not prove, because of its summary and light consoles.
    pub fn not_proved(&self) -> Vec<&'static str> {
        let Kinds { summary, light, .. } = &self.figures.kinds;
        let by_summary = NOT_PROVED.into_iter().filter(|_| summary.consoles > 0);
        by_summary.chain(NOT_PROVED_BY_LIGHT.into_iter().filter(|_| light.consoles > 0)).collect()
    }

    /// How each kind of console fared, with a label, if any were not whole.
    pub(super) fn about_kinds(&self) -> Vec<(&'static str, String)> {
        let (Kinds { whole, summary, light }, twins) =
            (&self.figures.kinds, &self.figures.calibration);
        if summary.consoles + light.consoles == 0 {
            return Vec::new();
        }
        let about = |kind: &Kind| {
            let [p50, p99] = [kind.stretch.p50, kind.stretch.p99].map(stretch);
            let [complete, all] = [kind.complete, kind.consoles].map(grouped);
            format!("{complete} of {all} complete, with median stretch {p50} and p99 {p99}")
        };
        let mut lines = vec![("whole", about(whole)), ("summary", about(summary))];
        if light.consoles > 0 {
            let [complete, all] = [light.complete, light.consoles].map(grouped);
            let silence = light.longest_silence_s;
            lines.push((
                "light",
                format!("{complete} of {all} complete, and silent for {silence:.1} s at most"),
            ));
        }
        if twins.pairs > 0 {
            let [p50, max] = [twins.gap.p50, twins.gap.max].map(stretch);
            let text = format!(
                "{} pairs differ in stretch by a median {p50}, at most {max}, and {:.3} in the worst crowd's mean",
                twins.pairs, twins.worst_crowd
            );
            lines.push(("twins", text));
        }
        for (name, crowd) in self.figures.crowds.iter().filter(|(_, it)| it.bound.p99 > 0.0) {
            let [p99, bound] = [crowd.stretch.p99, crowd.bound.p99].map(stretch);
            lines
                .push(("crowd", format!("{name} has a p99 of {p99}, and the fluid bound {bound}")));
        }
        lines.extend(self.not_proved().into_iter().map(|text| ("unproved", text.to_owned())));
        lines
    }
}
