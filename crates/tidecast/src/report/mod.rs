//! `tidecast report`: how a title's downloads went, from every edge's log.

mod tally;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde::Serialize;
use tidecast_edge::admin::LogEntry;
use tidecast_report::report::html::{STYLE, escape};
use tidecast_wire::ids::Name;

use self::tally::{Figures, Group, SLOW, Tally};
use crate::{FleetOption, print_json, print_table, say};

/// The most links that are printed, and that a page has. The JSON has all.
const PRINTED_LINKS: usize = 20;
const LINKS_ON_A_PAGE: usize = 1000;

const ROUTES: [&str; 6] = ["Route", "Downloads", "Median", "p99", "Slow", "Main cause"];
const CAUSES: [&str; 2] = ["Cause", "Slow downloads"];
const LINKS: [&str; 9] =
    ["Link", "Rate", "Peak", "By unicast", "Downloads", "Median", "p99", "Slow", "Main cause"];

#[derive(Args)]
pub struct Report {
    #[command(flatten)]
    fleet: FleetOption,
    /// The file's or the build's name
    title: Name,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Also write it as a web page
    #[arg(long, value_name = "FILE")]
    page: Option<PathBuf>,
}

#[derive(Serialize)]
struct Answer {
    title: Name,
    /// The finished downloads that the fleet has counted. The other figures are of those that its logs have.
    counted: u64,
    warnings: Vec<String>,
    #[serde(flatten)]
    figures: Figures,
}

impl Report {
    pub fn run(self) -> Result<()> {
        let answer = self.answer()?;
        if let Some(path) = &self.page {
            let written = fs::write(path, answer.page());
            written.with_context(|| format!("can't write {}", path.display()))?;
        }
        if self.json { print_json(&answer) } else { answer.print() }
    }

    fn answer(&self) -> Result<Answer> {
        let (mut client, title) = (self.fleet.client()?, &self.title);
        let status = client.status();
        ensure!(status.edges.iter().any(|edge| edge.report.is_some()), "no edge answers");
        client.follow(&status);
        if let Some(build) = title.owner() {
            bail!("that is a part of a build. Name the build, {:?}", build.as_str());
        }
        let is_own = |name: &Name| name == title || name.owner().as_ref() == Some(title);
        let own = Vec::from_iter(status.titles.iter().filter(|it| is_own(&it.name)));
        if own.is_empty() {
            ensure!(
                status.has_majority(),
                "no edge is in touch with a majority, so none can say which titles there are"
            );
            bail!("the fleet has no title {:?}. For a branch, name its build", title.as_str());
        }
        let is_build = own.iter().any(|it| it.name.is_part());
        // Edges of 0.7 counted and logged indexes as downloads.
        let is_listing = |name: &Name| name.is_listing(|it| is_build && it == title);
        let contents = own.iter().filter(|it| !is_listing(&it.name));
        let (counted, mut tally) = (contents.map(|it| it.completed).sum(), Tally::default());
        let failures = client.read_logs(title, |entry| match &entry {
            LogEntry::Download { download, .. } if is_listing(&download.title) => {}
            _ => tally.add(entry),
        });
        let has_any_log = status.edges.iter().any(|edge| {
            let keeps_log = edge.report.as_ref().is_some_and(|it| !it.fleet.only_votes);
            keeps_log && !failures.contains_key(&edge.id)
        });
        let warning = |(edge, cause)| format!("edge {edge} did not give its log: {cause}");
        let mut warnings = Vec::from_iter(failures.into_iter().map(warning));
        ensure!(has_any_log, "no edge that serves gave its log. {}", warnings.join("; "));
        let figures = tally.figures();
        if figures.all.downloads < counted {
            let logged = figures.all.downloads;
            warnings.push(format!("the logs have only {logged} of its {counted} downloads"));
        }
        Ok(Answer { title: title.clone(), counted, warnings, figures })
    }
}

impl Answer {
    fn print(&self) -> Result<()> {
        fn table<const N: usize>(headings: [&str; N], rows: Vec<[String; N]>) -> Result<()> {
            if rows.is_empty() {
                return Ok(());
            }
            say!()?;
            let headings = headings.map(str::to_uppercase);
            print_table(headings.each_ref().map(String::as_str), rows.into_iter())
        }
        say!("{}", self.summary())?;
        self.warnings.iter().try_for_each(|warning| say!("Warning: {warning}"))?;
        table(ROUTES, self.routes())?;
        table(CAUSES, self.causes())?;
        table(LINKS, self.links(PRINTED_LINKS))?;
        Ok(say!("{}", self.about_links(PRINTED_LINKS))?)
    }

    fn page(&self) -> String {
        fn table<const N: usize>(headings: [&str; N], rows: Vec<[String; N]>) -> String {
            let row = |cells: String| format!("<tr>{cells}</tr>\n");
            let head = row(headings.map(|it| format!("<th>{it}</th>")).concat());
            let cells = |cells: [String; N]| cells.map(|it| format!("<td>{}</td>", escape(&it)));
            let body = String::from_iter(rows.into_iter().map(|it| row(cells(it).concat())));
            format!("<div class=wide><table>{head}{body}</table></div>")
        }
        let (title, summary) = (escape(self.title.as_str()), self.summary());
        let warning = |text: &String| format!("<p class=warn>Warning: {}</p>", escape(text));
        let warnings = String::from_iter(self.warnings.iter().map(warning));
        let (routes, causes) = (table(ROUTES, self.routes()), table(CAUSES, self.causes()));
        let links = table(LINKS, self.links(LINKS_ON_A_PAGE));
        let about_links = self.about_links(LINKS_ON_A_PAGE);
        format!(
            "<!doctype html><html lang=en><meta charset=utf-8><title>{title}</title><style>{STYLE}</style>\
            <main><h1>{title}</h1><p>{summary}</p>{warnings}\
            <section><h2>Stretch by route</h2>{routes}</section>\
            <section><h2>Why downloads were slow</h2>{causes}</section>\
            <section><h2>Links</h2><p>{about_links}</p>{links}</section></main></html>\n"
        )
    }

    fn summary(&self) -> String {
        let [downloads, median, p99, slow, _] = cells(&self.figures.all);
        format!("Downloads: {downloads}. Stretch: median {median}, p99 {p99}. Over {SLOW}: {slow}.")
    }

    fn routes(&self) -> Vec<[String; 6]> {
        let row = |(route, group): (&&str, &Group)| {
            let [downloads, median, p99, slow, cause] = cells(group);
            [route.to_string(), downloads, median, p99, slow, cause]
        };
        self.figures.routes.iter().map(row).collect()
    }

    fn causes(&self) -> Vec<[String; 2]> {
        let causes = self.figures.all.causes.iter();
        causes.map(|it| [it.cause.clone(), it.downloads.to_string()]).collect()
    }

    fn links(&self, most: usize) -> Vec<[String; 9]> {
        let mbit =
            |bps: Option<u64>| bps.map_or("-".into(), |it| format!("{:.1}", it as f64 / 1e6));
        let rows = self.figures.links.iter().take(most).map(|link| {
            let rates = [link.rate_bps, link.peak_bps, Some(link.unicast_peak_bps)];
            let ([rate, peak, unicast], name) = (rates.map(mbit), link.name.to_string());
            let [downloads, median, p99, slow, cause] = cells(&link.group);
            [name, rate, peak, unicast, downloads, median, p99, slow, cause]
        });
        rows.collect()
    }

    fn about_links(&self, most: usize) -> String {
        let all = self.figures.links.len();
        format!(
            "Links: {} of {all}, with the most slow downloads first. Rates are in Mbit/s. The peak counts every title, and that by unicast only this one.",
            all.min(most)
        )
    }
}

fn cells(group: &Group) -> [String; 5] {
    let stretch = group.stretch.as_ref().map(|it| [it.p50, it.p99].map(|it| format!("{it:.2}")));
    let [median, p99] = stretch.unwrap_or_else(|| ["-", "-"].map(String::from));
    let cause = group.causes.first().map(|it| it.cause.clone()).unwrap_or_default();
    [group.downloads.to_string(), median, p99, group.slow.to_string(), cause]
}
