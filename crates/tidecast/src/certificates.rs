//! `tidecast certificate`.

use std::path::PathBuf;
use std::str::FromStr;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{ArgGroup, Args, Subcommand};
use serde::Serialize;
use tidecast_edge::admin::{Client, Step};
use tidecast_trust::units::Span;
use tidecast_trust::{CERTIFICATE_LIFE, Certificate, FleetDir, Role, Serial};
use tidecast_wire::ids::EdgeId;

use crate::{FleetOption, note, plain_name, print_json, print_table, say};

#[derive(Subcommand)]
pub enum Certificates {
    /// List the certificates of edges and admins
    List {
        #[command(flatten)]
        fleet: FleetOption,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Give edges, and this folder's admin, new keys and certificates. The old ones stay good
    Renew(Renew),
    /// Write a folder from which another admin can run commands, or renew the certificate in it
    IssueAdmin(IssueAdmin),
    /// The same for a studio, which can see and change only the titles and branches named NAME-...
    IssueStudio(IssueAdmin),
    /// Shut certificates out of the fleet for good, open connections included
    Revoke(Revoke),
}

#[derive(Args)]
pub struct Life {
    /// How long the new certificate lasts
    #[arg(long, value_name = "TIME", default_value_t = Span(CERTIFICATE_LIFE))]
    valid_for: Span,
}

#[derive(Args)]
pub struct Renew {
    #[command(flatten)]
    fleet: FleetOption,
    /// `admin` or `edge-N` [default: all of them]
    #[arg(value_name = "HOLDER", value_parser = own_holder)]
    holders: Vec<Role>,
    #[command(flatten)]
    life: Life,
}

#[derive(Args)]
pub struct IssueAdmin {
    #[command(flatten)]
    fleet: FleetOption,
    /// The certificate's holder is admin-NAME or studio-NAME
    #[arg(value_parser = plain_name)]
    name: String,
    /// The folder to write, which its holder passes as --fleet
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    life: Life,
}

#[derive(Args)]
#[command(group(ArgGroup::new("which").required(true).args(["targets", "superseded"])))]
pub struct Revoke {
    #[command(flatten)]
    fleet: FleetOption,
    /// A serial number, or a holder such as edge-2 or admin-ana for all of its certificates
    #[arg(value_name = "CERTIFICATE")]
    targets: Vec<Target>,
    /// Every certificate whose holder has a newer one that is good. An edge must be seen to use a newer one
    #[arg(long)]
    superseded: bool,
    /// Go on even if the fleet can't spare an edge that this shuts out
    #[arg(long)]
    force: bool,
}

#[derive(Clone)]
enum Target {
    Serial(Serial),
    Holder(String),
}

#[derive(Serialize)]
struct Listed {
    #[serde(flatten)]
    certificate: Certificate,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    /// An edge shows it or may still do so, or it is an admin's newest.
    Current,
    /// It is newer than the one that its edge shows.
    NotInstalled,
    /// It is the newest of an edge that has left.
    Left,
    Superseded,
    Expired,
    Revoked,
}

impl Certificates {
    pub fn run(self) -> Result<()> {
        match self {
            Self::List { fleet, json } => list(&fleet.open()?, json),
            Self::Renew(renew) => renew.run(),
            Self::IssueAdmin(issue) => issue.run(Role::Admin),
            Self::IssueStudio(issue) => issue.run(Role::Studio),
            Self::Revoke(revoke) => revoke.run(),
        }
    }
}

fn list(fleet: &FleetDir, json: bool) -> Result<()> {
    let all = survey(fleet)?;
    if json {
        return print_json(&all);
    }
    let rows = all.iter().map(|Listed { certificate, state }| {
        let state = match state {
            State::Current => "current",
            State::NotInstalled => "not installed",
            State::Left => "left",
            State::Superseded => "superseded",
            State::Expired => "expired",
            State::Revoked => "revoked",
        };
        [
            certificate.holder.clone(),
            certificate.serial.to_string(),
            certificate.last_day(),
            state.into(),
        ]
    });
    print_table(["HOLDER", "SERIAL", "EXPIRES", "STATE"], rows)
}

/// Every certificate that the folder or an edge knows of, by holder and then oldest first.
fn survey(fleet: &FleetDir) -> Result<Vec<Listed>> {
    let reports = Vec::from_iter(
        Client::new(fleet)?.status().edges.into_iter().filter_map(|edge| edge.report),
    );
    let shown = Vec::from_iter(reports.iter().filter_map(|report| report.certificate.clone()));
    let admins = reports.into_iter().flat_map(|report| report.admins);
    let all = fleet.certificates(&Vec::from_iter(admins.chain(shown.clone())))?;
    let (revoked, own) = (fleet.revocations()?, fleet.admin_certificate()?);
    let is_good = |it: &Certificate| {
        !revoked.contains(&it.serial) && it.time_left(SystemTime::now()).is_some()
    };
    let state = |place: usize, certificate: &Certificate| {
        let is_sibling = |other: &&Certificate| other.holder == certificate.holder;
        let newer = || all[place + 1..].iter().filter(is_sibling);
        match (certificate.role(), shown.iter().find(is_sibling)) {
            _ if revoked.contains(&certificate.serial) => State::Revoked,
            _ if certificate.time_left(SystemTime::now()).is_none() => State::Expired,
            (_, Some(shown)) if shown == certificate => State::Current,
            (_, Some(_)) if newer().next().is_none() => State::NotInstalled,
            (Some(Role::Edge(id)), None) if is_listed(fleet, id) => State::Current,
            (Some(Role::Edge(_)), None) if !newer().any(is_good) => State::Left,
            (Some(Role::Admin | Role::Studio), _)
                if *certificate == own || !newer().any(is_good) =>
            {
                State::Current
            }
            _ => State::Superseded,
        }
    };
    let listed = |(place, certificate): (_, &Certificate)| Listed {
        certificate: certificate.clone(),
        state: state(place, certificate),
    };
    let mut listed = Vec::from_iter(all.iter().enumerate().map(listed));
    listed.sort_by_key(|Listed { certificate, .. }| {
        (edge_of(certificate), certificate.holder.clone())
    });
    Ok(listed)
}

impl Renew {
    fn run(self) -> Result<()> {
        let ((fleet, _lock), life) = (self.fleet.open_with_edges()?, self.life.checked()?);
        let edges = Vec::from_iter(fleet.edges().iter().map(|edge| Role::Edge(edge.id)));
        if let Some(stranger) =
            self.holders.iter().find(|role| **role != Role::Admin && !edges.contains(role))
        {
            bail!("the fleet has no {}", stranger.name());
        }
        let is_wanted = |role: &Role| self.holders.is_empty() || self.holders.contains(role);
        // The admin comes first, since the edges may no longer accept the old certificate.
        if is_wanted(&Role::Admin) {
            report_renewal(fleet.renew(Role::Admin, life)?.certificate())?;
        }
        let mut missed = Vec::new();
        let edges = Vec::from_iter(
            fleet.edges().iter().map(|edge| edge.id).filter(|id| is_wanted(&Role::Edge(*id))),
        );
        if edges.is_empty() {
            return Ok(());
        }
        fleet.note_found(&Vec::from_iter(
            survey(&fleet)?.into_iter().map(|listed| listed.certificate),
        ))?;
        let client = Client::new(&fleet)?;
        for id in edges {
            let new = fleet.renew(Role::Edge(id), life)?;
            let certificate = new.certificate();
            match client.install_certificate(id, new) {
                Ok(()) => report_renewal(certificate)?,
                Err(error) => {
                    note!("{error}");
                    missed.push(Role::Edge(id).name());
                }
            }
        }
        ensure!(
            missed.is_empty(),
            "no new certificate is installed on {}. Renew it again once the edge is up. Or copy edge.pem \
             and edge.key from its folder here to its host, and restart it",
            missed.join(", ")
        );
        Ok(())
    }
}

fn report_renewal(certificate: Option<Certificate>) -> Result<()> {
    let certificate = certificate.context("the new certificate can't be read")?;
    let Certificate { holder, serial, .. } = &certificate;
    Ok(say!("{holder} has the certificate {serial}, until {}", certificate.last_day())?)
}

impl IssueAdmin {
    fn run(self, role: Role) -> Result<()> {
        let ((fleet, _lock), holder) =
            (self.fleet.open_to_change()?, format!("{}-{}", role.name(), self.name));
        if role == Role::Studio {
            crate::studios::check_prefix(&fleet, &format!("{}-", self.name))?;
        }
        let is_empty = self.dir.read_dir().map_or(true, |mut entries| entries.next().is_none());
        let folder = FleetDir::open(&self.dir)
            .ok()
            .filter(|it| it.authority_fingerprint() == fleet.authority_fingerprint());
        let old = folder.and_then(|folder| folder.admin_certificate().ok());
        ensure!(
            is_empty || old.as_ref().is_some_and(|old| old.holder == holder),
            "{} is neither empty nor the folder of {holder} in this fleet",
            self.dir.display()
        );
        report_renewal(fleet.issue_admin(&holder, &self.dir, self.life.checked()?)?.certificate())
    }
}

impl Revoke {
    fn run(self) -> Result<()> {
        self.fleet.change_both(|fleet| self.revoke_in(fleet))
    }

    fn revoke_in(&self, fleet: &FleetDir) -> Result<()> {
        let all = survey(fleet)?;
        let mut serials = Vec::new();
        for target in &self.targets {
            serials.extend(target.serials(&all)?);
        }
        let superseded =
            all.iter().filter(|listed| self.superseded && listed.state == State::Superseded);
        serials.extend(superseded.map(|listed| listed.certificate.serial.clone()));
        ensure!(
            !serials.contains(&fleet.admin_certificate()?.serial),
            "that would revoke this folder's own certificate. Run `tidecast certificate renew` for \
             admin, and then revoke the old one by its serial number or with --superseded"
        );
        let chosen = || all.iter().filter(|listed| serials.contains(&listed.certificate.serial));
        let in_use = chosen().filter(|listed| listed.state == State::Current);
        let mut shut_out = Vec::from_iter(in_use.filter_map(|listed| edge_of(&listed.certificate)));
        shut_out.dedup();

        let client = Client::new(fleet)?;
        let work = || revoke(fleet, &client, &serials, &shut_out);
        match shut_out[..] {
            _ if self.force => work(),
            [] => work(),
            [edge] => client.if_spare(edge, Step::Stop, work).map_err(|refusal| {
                anyhow!("{refusal}. Nothing was revoked. Renew its certificate first, or override this with --force")
            })?,
            _ => bail!("that would shut out several edges. Renew them first, revoke one at a time, or use --force"),
        }?;
        for serial in &serials {
            let holder = chosen().find(|listed| listed.certificate.serial == *serial);
            let holder =
                holder.map_or("a holder that this folder doesn't know", |l| &l.certificate.holder);
            say!("Revoked the certificate {serial} of {holder}")?;
        }
        if serials.is_empty() {
            say!("No certificate is superseded")?;
        }
        if self.superseded {
            let current = |id| {
                all.iter().filter(move |l| {
                    l.state == State::Current && edge_of(&l.certificate) == Some(id)
                })
            };
            for edge in fleet.edges().iter().filter(|edge| current(edge.id).count() > 1) {
                note!(
                    "Edge {} does not answer and may still need its old certificate, so that stays good",
                    edge.id
                );
            }
        }
        Ok(())
    }
}

/// Revokes certificates in the folder and in the running fleet. `shut_out` are the edges that use them.
pub fn revoke(
    fleet: &FleetDir,
    client: &Client,
    serials: &[Serial],
    shut_out: &[EdgeId],
) -> Result<()> {
    if serials.is_empty() {
        return Ok(());
    }
    client.still_spare()?;
    fleet.revoke(serials)?;
    // Each of the two waits a few seconds for an edge that is down.
    let leaves_majority = 2 * shut_out.len() < fleet.edges().len();
    let (spread, archived) = thread::scope(|scope| {
        let archived = leaves_majority.then(|| scope.spawn(|| client.archive_revocations()));
        (
            client.spread_revocations(shut_out),
            archived.map(|it| it.join().expect("it does not panic")),
        )
    });
    let uninformed = spread.context(
        "the folder has the revocation, but the fleet has not confirmed it. `status` passes it on too",
    )?;
    for edge in uninformed {
        note!("Edge {edge} has not confirmed this. It learns from the first edge that it reaches");
    }
    let Some(archived) = archived else {
        note!("The archive gets this once the fleet has a majority again");
        return Ok(());
    };
    archived.context("the edges have the revocation, but their history does not: run this again")
}

impl Life {
    fn checked(&self) -> Result<Duration> {
        ensure!(self.valid_for.0 >= Duration::from_secs(1), "--valid-for must be 1s or more");
        Ok(self.valid_for.0)
    }
}

impl Target {
    fn serials(&self, all: &[Listed]) -> Result<Vec<Serial>> {
        let holder = match self {
            Self::Serial(serial) => return Ok(vec![serial.clone()]),
            Self::Holder(holder) => holder,
        };
        let held = all.iter().filter(|listed| listed.certificate.holder == *holder);
        let serials = Vec::from_iter(held.map(|listed| listed.certificate.serial.clone()));
        ensure!(!serials.is_empty(), "no certificate of {holder} is known here");
        Ok(serials)
    }
}

impl FromStr for Target {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match Role::of_holder(text) {
            Some(_) => Ok(Self::Holder(text.to_owned())),
            None => text.parse().map(Self::Serial).map_err(|why| {
                format!("{why}, and a holder is edge-N, admin, admin-NAME or studio-NAME")
            }),
        }
    }
}

fn own_holder(text: &str) -> Result<Role, &'static str> {
    let role = Role::of_holder(text).filter(|role| role.name() == text);
    role.ok_or(
        "give `admin` or `edge-N`. Another admin's certificate is renewed with `issue-admin`",
    )
}

fn edge_of(certificate: &Certificate) -> Option<EdgeId> {
    match certificate.role()? {
        Role::Edge(id) => Some(id),
        Role::Admin | Role::Studio => None,
    }
}

fn is_listed(fleet: &FleetDir, id: EdgeId) -> bool {
    fleet.edges().iter().any(|edge| edge.id == id)
}
