//! `tidecast status`.

use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Args;
use indicatif::DecimalBytes;
use tidecast_edge::admin::{self, EdgeReport, EdgeStatus, HISTORY_WAIT};
use tidecast_trust::units::Span;

use crate::network::print_links;
use crate::output::counted;
use crate::relay::print_relays;
use crate::titles::{print_figures, print_titles};
use crate::{FleetOption, note, print_json, print_table, say};

/// How long `--wait` takes a silent edge or relay for one that is starting, and not one that is down.
const STARTING: Duration = Duration::from_secs(3);
/// Reports that are older than this are not shown.
const FRESH: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Status {
    #[command(flatten)]
    fleet: FleetOption,
    /// Print JSON, with every edge's counters
    #[arg(long)]
    json: bool,
    /// Also show each link that has consoles, worst first
    #[arg(long)]
    links: bool,
    /// Wait up to this long for the fleet to be ready, and exit 0 only if it is: it can serve, no
    /// edge is catching up or filling, over half of the edges have every title, if some are down
    /// it could lose another, and no release that is to come lacks a relay or a repeater
    #[arg(long, value_name = "TIME")]
    wait: Option<Span>,
}

impl Status {
    pub fn run(self) -> Result<ExitCode> {
        let (mut client, started) = (self.fleet.client()?, Instant::now());
        let is_settled = |status: &admin::Status| {
            let all_answer = status.edges.iter().all(|edge| edge.report.is_some())
                && status.relays.iter().all(|relay| relay.state.is_some());
            status.ready && (all_answer || started.elapsed() >= STARTING)
        };
        let unmarked = client.mark_old_archives();
        let mut ask = || self.ask(&mut client, &unmarked);
        let mut status = ask();
        while !is_settled(&status) && self.wait.is_some_and(|wait| started.elapsed() < wait.0) {
            sleep(Duration::from_millis(100));
            status = ask();
        }
        match (client.is_studio(), self.json) {
            (true, json) => print_for_studio(&status, &client, json),
            (false, true) => print_json(&status),
            (false, false) => print_status(&status, &client),
        }?;
        let is_well = if self.wait.is_some() { status.ready } else { status.can_serve };
        Ok(if is_well && !status.has_lost_changes { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// What the edges say, with what the folder shows.
    fn ask(&self, client: &mut admin::Client, unmarked: &[String]) -> admin::Status {
        let mut status = self.reports(client);
        client.follow(&status);
        let (asked, mut copied) = (Instant::now(), Ok(()));
        if status.has_majority() {
            copied =
                client.copy_history_within(HISTORY_WAIT).map(|()| self.fleet.save_edges(client));
        }
        if asked.elapsed() > FRESH {
            status = self.reports(client);
        }
        status.add_findings(copied.err().as_ref(), unmarked);
        status
    }

    fn reports(&self, client: &admin::Client) -> admin::Status {
        if self.links { client.status_with_links() } else { client.status() }
    }
}

fn print_for_studio(status: &admin::Status, client: &admin::Client, json: bool) -> Result<()> {
    if !status.can_serve {
        let states = status.edges.iter().map(|it| format!("edge {}: {}", it.id, state(it, false)));
        bail!("the fleet can't serve: {}", Vec::from_iter(states).join("; "));
    }
    print_figures(client, json)?;
    status.waiting_for.iter().for_each(|what| note!("The fleet is waiting for {what}"));
    Ok(())
}

fn print_status(status: &admin::Status, client: &admin::Client) -> Result<()> {
    let admin::Status { connections, members, channels, waiting, .. } = status;
    match status.key_epoch.filter(|_| status.can_serve) {
        Some(epoch) => say!("The fleet can serve, in key epoch {epoch}")?,
        None => say!(
            "The fleet can't serve: that takes a majority of its voters, an edge that serves, a key for tokens, and to start, its archive"
        )?,
    }
    if let Some(format) = status.format {
        say!("Its history is in format {format}")?;
    }
    let channels = counted(*channels, "channel");
    say!("Consoles: {connections} connected, {members} of them members of {channels}")?;
    if *waiting > 0 {
        say!("Waiting for a release: {waiting} of them")?;
    }
    say!(
        "Backbone: {} sent for {} delivered, so {} saved\n",
        DecimalBytes(status.sent_bytes),
        DecimalBytes(status.delivered_bytes),
        DecimalBytes(status.backbone_saved_bytes),
    )?;
    let rows = status.edges.iter().map(|edge| {
        let figure = |of: fn(&EdgeReport) -> u64| {
            edge.report.as_ref().map_or("-".into(), |report| of(report).to_string())
        };
        [
            edge.id.to_string(),
            edge.address.to_string(),
            figure(|report| report.stats.connections),
            figure(|report| report.stats.members),
            figure(|report| report.stats.channels_sending),
            figure(|report| report.store.whole_objects),
            edge.report.as_ref().map_or("-".into(), |report| report.version.clone()),
            state(edge, status.leader == Some(edge.id)),
        ]
    });
    let headings =
        ["EDGE", "ADDRESS", "CONSOLES", "MEMBERS", "CHANNELS", "OBJECTS", "VERSION", "STATE"];
    print_table(headings, rows)?;
    // An edge that has not caught up knows of no titles, which is not to say that there are none.
    let knows_titles = |report: &EdgeReport| report.fleet.caught_up;
    if status.edges.iter().filter_map(|edge| edge.report.as_ref()).any(knows_titles) {
        say!("")?;
        let (withdrawn, titles): (Vec<_>, _) =
            status.titles.iter().cloned().partition(|title| title.withdrawn);
        print_titles(&titles, client)?;
        if !withdrawn.is_empty() {
            say!(
                "`tidecast list` also shows {}",
                counted(withdrawn.len() as u64, "withdrawn title")
            )?;
        }
    }
    let in_demand =
        status.titles.iter().filter(|it| !it.withdrawn && it.consoles + it.completed > 0);
    let downloads = Vec::from_iter(
        in_demand
            .map(|it| [it.name.to_string(), it.consoles.to_string(), it.completed.to_string()]),
    );
    if !downloads.is_empty() {
        say!("")?;
        print_table(["TITLE", "DOWNLOADING", "COMPLETED"], downloads.into_iter())?;
    }
    if !status.relays.is_empty() {
        say!("")?;
        print_relays(&status.relays)?;
    }
    if status.repeaters.listed > 0 {
        print_repeaters(&status.repeaters)?;
    }
    if let Some(links) = &status.links {
        say!("")?;
        print_links(links)?;
    }
    status.warnings.iter().try_for_each(|warning| say!("\nWarning: {warning}"))?;
    if !status.waiting_for.is_empty() {
        say!("\nThe fleet is not ready. It is waiting for:")?;
        status.waiting_for.iter().try_for_each(|what| say!("  {what}"))?;
    }
    Ok(())
}

fn print_repeaters(repeaters: &admin::Repeaters) -> Result<()> {
    let admin::Repeaters { listed, down, unheard, .. } = repeaters;
    say!("\nRepeaters: {} of {listed} answer", listed.saturating_sub(down.len() + unheard.len()))?;
    if down.is_empty() {
        return Ok(());
    }
    print_table(
        ["DOWN", "LINK"],
        down.iter().map(|it| [it.address.to_string(), it.link.to_string()]),
    )
}

fn state(edge: &EdgeStatus, leads: bool) -> String {
    let Some(report) = &edge.report else {
        return format!("unreachable: {}", edge.error.as_deref().unwrap_or_default());
    };
    let damaged = report.store.damaged_blocks;
    let remarks = [
        Some(report.condition()),
        leads.then(|| "leader".into()),
        (damaged > 0).then(|| format!("{damaged} bad blocks")),
    ];
    remarks.into_iter().flatten().collect::<Vec<_>>().join(", ")
}
