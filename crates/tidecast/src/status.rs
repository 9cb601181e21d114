//! `tidecast status`.

use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use indicatif::DecimalBytes;
use tidecast_edge::admin::{self, EdgeReport, EdgeStatus};
use tidecast_trust::units::Span;

use crate::titles::print_titles;
use crate::{FleetOption, print_json, print_table, say};

#[derive(Args)]
pub struct Status {
    #[command(flatten)]
    fleet: FleetOption,
    /// Print JSON, with every edge's counters
    #[arg(long)]
    json: bool,
    /// Wait up to this long for the fleet to be able to serve
    #[arg(long, value_name = "TIME", default_value = "0s")]
    wait: Span,
}

impl Status {
    pub fn run(self) -> Result<ExitCode> {
        let (client, started) = (self.fleet.client()?, Instant::now());
        let mut status = client.status();
        while !status.can_serve && started.elapsed() < self.wait.0 {
            sleep(Duration::from_millis(100));
            status = client.status();
        }
        if self.json { print_json(&status) } else { print_status(&status) }?;
        Ok(if status.can_serve { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn print_status(status: &admin::Status) -> Result<()> {
    let admin::Status { connections, members, channels, .. } = status;
    match status.key_epoch.filter(|_| status.can_serve) {
        Some(epoch) => say!("The fleet can serve, in key epoch {epoch}")?,
        None => say!("The fleet can't serve: that takes a majority of its edges")?,
    }
    say!("Consoles: {connections} connected, {members} of them members of {channels} channels")?;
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
    if status.edges.iter().any(|edge| edge.report.is_some()) {
        say!("")?;
        print_titles(&status.titles)?;
    }
    Ok(())
}

fn state(edge: &EdgeStatus, leads: bool) -> String {
    let Some(report) = &edge.report else {
        return format!("unreachable: {}", edge.error.as_deref().unwrap_or_default());
    };
    let damaged = report.store.damaged_blocks;
    let remarks = [
        Some(report.condition()),
        leads.then(|| "leader".into()),
        (damaged > 0).then(|| format!("healing {damaged} blocks")),
    ];
    remarks.into_iter().flatten().collect::<Vec<_>>().join(", ")
}
