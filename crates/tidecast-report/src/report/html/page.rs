//! The page, from top to bottom.

use super::escape::escape;
use super::{charts, tables, timeline};
use crate::report::results::Report;
use crate::report::spelling::{grouped, percent, scaled, stretch, time};

/// The p99 stretch that Tidecast aims for.
const STRETCH_GOAL: f64 = 1.15;
/// The style sheet of every report.
pub const STYLE: &str = include_str!("style.css");

pub(crate) fn page(report: &Report) -> String {
    let (scenario, verdict) = (&report.scenario, &report.verdict);
    let name = escape(&scenario.name);
    let mut about = format!(
        "{} consoles · {} edges · seed {} · {:.0} s",
        grouped(report.figures.consoles.total),
        scenario.fleet.edges,
        scenario.seed,
        report.figures.duration_s,
    );
    if report.merged.hosts > 1 {
        about +=
            &format!(" · {} of {} hosts", report.merged.hosts_heard.len(), report.merged.hosts);
    }
    if report.merged.unicast_only {
        about += " · unicast only";
    }
    let void: String = verdict.void.iter().map(|why| format!("<li>{}</li>", escape(why))).collect();
    let remark = |(label, text): (_, String)| format!("<p><b>{label}</b> {}</p>", escape(&text));
    let (colour, headline) = banner(report);
    let sections = [
        section(
            "Backbone load",
            "What crossed the backbone, against one unicast copy each at the same speeds. Log scale.",
            &charts::backbone(report),
        ),
        section(
            "Stretch by line speed",
            "Each console's time to a verified copy, over the time its line needs for the bare bytes.",
            &charts::stretch_by_line(report),
        ),
        section(
            "Completion",
            "The share of consoles that had started, and that had a verified copy, by each time.",
            &charts::completion(report),
        ),
        section(
            "Faults, unicast and key epochs",
            "Shaded spans are the scenario's events, as they were played.",
            &timeline::timeline(report),
        ),
        format!(
            "<div class=pair>{}{}</div>",
            section("Promises", "", &tables::promises(&verdict.promises)),
            section("Expectations", "", &tables::expectations(&verdict.expectations)),
        ),
        section(
            "Where the time above 1.0 goes",
            "What each cause adds to the stretch of consoles that completed.",
            &tables::breakdown(&report.figures.breakdown),
        ),
        section("Crowds", "", &tables::crowds(report)),
        section(
            "Links",
            "Peaks are the busiest second of the busiest copy.",
            &tables::links(report),
        ),
        section(
            "Each copy of a link",
            "With the stretch of all consoles below it, worst first.",
            &tables::link_copies(report),
        ),
    ];
    format!(
        r#"<!doctype html>
<html lang=en>
<meta charset=utf-8>
<meta name=viewport content="width=device-width, initial-scale=1">
<meta http-equiv=Content-Security-Policy content="default-src 'none'; style-src 'unsafe-inline'">
<title>{name} · Tidecast lab</title>
<style>{STYLE}</style>
<main>
<header><div><h1>{name}</h1><p>{about}</p></div><p class="verdict {colour}">{headline}</p></header>
<ul class=void>{void}</ul>{remarks}
<dl class=tiles>{tiles}</dl>
{sections}
<details><summary>Every number</summary>{numbers}</details>
<details><summary>The scenario</summary><pre>{text}</pre></details>
</main>
</html>
"#,
        remarks = report.remarks().into_iter().map(remark).collect::<String>(),
        tiles = tiles(report),
        sections = sections.join("\n"),
        numbers = tables::numbers(report),
        text = escape(&scenario.text),
    )
}

/// A run that passed only because its scenario expects nothing of the stretch is not shown as good.
fn banner(report: &Report) -> (String, String) {
    let (verdict, p99) = (&report.verdict, report.figures.stretch.p99);
    let is_bounded =
        report.scenario.expect.keys().any(|path| path.split('.').any(|part| part == "stretch"));
    if verdict.exit_code == 0 && !is_bounded && p99 > STRETCH_GOAL {
        let text =
            format!("No promise broke, but p99 stretch is {}, and nothing bounds it", stretch(p99));
        ("warn".to_owned(), text)
    } else {
        (format!("exit{}", verdict.exit_code), verdict.headline().to_owned())
    }
}

fn tiles(report: &Report) -> String {
    let figures = &report.figures;
    let finish = &figures.consoles.finish_s;
    let tiles = [
        (
            "p99 stretch",
            stretch(figures.stretch.p99),
            format!(
                "median {}, worst {}",
                stretch(figures.stretch.p50),
                stretch(figures.stretch.max)
            ),
        ),
        (
            "Complete",
            grouped(figures.consoles.complete),
            format!("of {} consoles", grouped(figures.consoles.total)),
        ),
        (
            "99% had a copy by",
            time(finish.p99),
            format!("half by {}, all by {}", time(finish.p50), time(finish.max)),
        ),
        (
            "Offload",
            format!("{:.1}×", figures.offload),
            format!("{} delivered", scaled(figures.delivered_bytes as f64, "B")),
        ),
        (
            "Unicast share",
            percent(figures.unicast_share_all),
            format!("{} in homes with multicast", percent(figures.unicast_share)),
        ),
        (
            "Longest wait for a block",
            format!("{:.1} s", figures.consoles.longest_wait_s),
            format!(
                "silence {:.1} s, channel gap {:.2} s",
                figures.promises.longest_silence_s, figures.channels.longest_gap_s
            ),
        ),
    ];
    let tile = |(label, value, note)| format!("<div><dt>{label}<dd><b>{value}</b>{note}</div>");
    tiles.map(tile).concat()
}

fn section(title: &str, note: &str, body: &str) -> String {
    format!("<section><h2>{title}</h2><p>{note}</p><div class=wide>{body}</div></section>")
}
