//! `tidecast certificate`.

use std::path::PathBuf;
use std::str::FromStr;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{ArgGroup, Args, Subcommand};
use serde::Serialize;
use tidecast_edge::admin::{self, Client, Step};
use tidecast_trust::units::Span;
use tidecast_trust::{
    ArchiveAddress, CERTIFICATE_LIFE, Certificate, FleetDir, KeyAndCertificate, Role, Serial,
};
use tidecast_wire::ids::EdgeId;

use crate::studio_names::StudioNames;
use crate::{FleetOption, note, plain_name, print_json, print_table, say};

const UNINFORMED: &str = "neither a running fleet nor the archive answers this folder, so a new certificate \
    may be revoked already";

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
    /// Write or renew a studio's folder, which can see and change only the titles and branches named NAME-...
    IssueStudio(IssueStudio),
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
    /// Renew edges even if neither a running fleet nor the archive can tell this folder what is revoked
    #[arg(long)]
    force: bool,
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
pub struct IssueStudio {
    #[command(flatten)]
    issue: IssueAdmin,
    /// The names in use that start with the same word, and any studio with this name, are this studio's
    #[arg(long)]
    no_other_studio: bool,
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
    /// Go on even if the fleet can't spare an edge that this shuts out, or no certificate of a holder is known
    #[arg(long)]
    force: bool,
}

#[derive(Clone, PartialEq)]
enum Target {
    Serial(Serial),
    Holder(String),
}

#[derive(Serialize)]
struct Listed {
    #[serde(flatten)]
    certificate: Certificate,
    state: State,
    /// Whether nothing shows if it is its holder's newest.
    #[serde(skip)]
    is_in_doubt: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    /// An edge shows it or may still do so, or no good one of the same admin is known to be newer.
    Current,
    /// Its edge shows another, which is not known to be newer and good.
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
            Self::List { fleet, json } => list(&fleet.client()?.informed_folder(), json),
            Self::Renew(renew) => renew.run(),
            Self::IssueAdmin(issue) => issue.run(),
            Self::IssueStudio(issue) => issue.run(),
            Self::Revoke(revoke) => revoke.run(),
        }
    }
}

fn list(fleet: &FleetDir, json: bool) -> Result<()> {
    let all = survey(fleet)?;
    if json {
        return print_json(&all);
    }
    let rows = all.iter().map(|Listed { certificate, state, .. }| {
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

/// Every certificate that the folder or an edge knows of, by holder and then in the order of its record.
fn survey(fleet: &FleetDir) -> Result<Vec<Listed>> {
    let reports = Vec::from_iter(
        Client::new(fleet)?.status().edges.into_iter().filter_map(|edge| edge.report),
    );
    let shown = Vec::from_iter(reports.iter().filter_map(|report| report.certificate.clone()));
    let (record, revoked, own) =
        (fleet.record()?, fleet.revocations()?, fleet.admin_certificate()?);
    let is_good = |it: &&Certificate| !revoked.contains(it) && it.time_left(fleet.now()).is_some();
    let listed = |certificate: &Certificate| {
        let is_sibling = |other: &&Certificate| other.holder == certificate.holder;
        let others =
            || record.all().filter(is_sibling).filter(is_good).filter(|it| *it != certificate);
        let has_newer = others().any(|other| record.is_newer(other, certificate));
        let state = match (edge_of(certificate), shown.iter().find(is_sibling)) {
            _ if revoked.contains(certificate) => State::Revoked,
            _ if !is_good(&certificate) => State::Expired,
            (_, Some(shown)) if shown == certificate => State::Current,
            (_, Some(shown)) if is_good(&shown) && record.is_newer(shown, certificate) => {
                State::Superseded
            }
            (_, Some(_)) => State::NotInstalled,
            (Some(id), None) if is_listed(fleet, id) => State::Current,
            _ if has_newer && *certificate != own => State::Superseded,
            (Some(_), None) => State::Left,
            (None, None) => State::Current,
        };
        let is_in_doubt = is_good(&certificate)
            && !has_newer
            && others().any(|other| !record.is_newer(certificate, other));
        Listed { certificate: certificate.clone(), state, is_in_doubt }
    };
    let mut listed = Vec::from_iter(record.all().map(listed));
    listed.sort_by_key(|Listed { certificate, .. }| {
        (edge_of(certificate), certificate.holder.clone())
    });
    Ok(listed)
}

impl Renew {
    fn run(self) -> Result<()> {
        let ((mut fleet, _lock), life) = (self.fleet.open_with_edges()?, self.life.checked()?);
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
            fleet = Client::new(&fleet)?.informed_folder();
        }
        let mut missed = Vec::new();
        let edges = Vec::from_iter(
            fleet.edges().iter().map(|edge| edge.id).filter(|id| is_wanted(&Role::Edge(*id))),
        );
        if !edges.is_empty()
            && let Err(error) = admin::hear_archive(&mut fleet)
        {
            // An edge may need its new certificate before anything can answer.
            ensure!(
                self.force,
                "no edge was renewed, as {UNINFORMED}: {error}. If this copy of the folder has missed \
                 no revocation, add --force"
            );
            note!("Warning: {UNINFORMED}: {error}");
        }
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

impl IssueStudio {
    fn run(self) -> Result<()> {
        let IssueAdmin { name, dir, .. } = &self.issue;
        self.issue.fleet.change_both(|fleet| {
            self.issue.issue_from(fleet, Role::Studio, |fleet, _, life| {
                let names = StudioNames::of(fleet).context("can't tell which names are in use")?;
                let studio = names.choose(name, dir, self.no_other_studio)?;
                let issued = fleet.issue_studio(&studio, dir, life)?;
                names.record(&studio).map(|()| issued)
            })
        })
    }
}

impl IssueAdmin {
    fn run(&self) -> Result<()> {
        let (mut fleet, _lock) = self.fleet.open_with_edges()?;
        self.issue_from(&mut fleet, Role::Admin, |fleet, holder, life| {
            Ok(fleet.issue_admin(holder, &self.dir, life)?)
        })
    }

    /// `issue` gets the folder, the holder and the certificate's life.
    fn issue_from(
        &self,
        fleet: &mut FleetDir,
        role: Role,
        issue: impl FnOnce(&FleetDir, &str, Duration) -> Result<KeyAndCertificate>,
    ) -> Result<()> {
        let holder = format!("{}-{}", role.name(), self.name);
        admin::hear_archive(fleet)
            .with_context(|| format!("nothing was issued, as {UNINFORMED}"))?;
        ensure!(
            fleet.may_issue_into(&holder, &self.dir),
            "{} is neither empty nor the folder of {holder} in this fleet",
            self.dir.display()
        );
        report_renewal(issue(fleet, &holder, self.life.checked()?)?.certificate())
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
            serials.extend(target.serials(fleet, self.force)?);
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
        let is_unknown = |id: &EdgeId| all.iter().all(|it| edge_of(&it.certificate) != Some(*id));
        let named = fleet
            .edges()
            .iter()
            .map(|edge| edge.id)
            .filter(|id| self.targets.contains(&Target::Holder(Role::Edge(*id).name())));
        shut_out.extend(named.filter(is_unknown));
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
        for Listed { certificate: Certificate { serial, holder, .. }, .. } in chosen() {
            say!("Revoked the certificate {serial} of {holder}")?;
        }
        for target in &self.targets {
            match target {
                Target::Holder(holder) => {
                    say!("Any other that {holder} has been given is revoked too")?
                }
                Target::Serial(serial) if chosen().any(|it| it.certificate.serial == *serial) => {}
                Target::Serial(serial) => say!(
                    "Revoked the certificate {serial} of a holder that this folder doesn't know"
                )?,
            }
        }
        if !shut_out.is_empty() {
            explain_store(fleet)?;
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
            if let Some(doubt) = all.iter().find(|listed| listed.is_in_doubt) {
                bail!(
                    "nothing shows which certificate of {} is the newest, so those stay good. Renew it \
                     and run this again, or revoke by serial number",
                    doubt.certificate.holder
                );
            }
        }
        Ok(())
    }
}

/// An edge that is revoked stops using the archive, but only the archive's own server can hold a thief to that.
fn explain_store(fleet: &FleetDir) -> Result<()> {
    let step = match fleet.archive()? {
        ArchiveAddress::Server(_) => return Ok(()),
        ArchiveAddress::Folder(_) => "take its access to that folder away at the file server",
        ArchiveAddress::Bucket { .. } => {
            "give the other edges a new access key, restart them one at a time, and delete the old key"
        }
    };
    note!(
        "If the host was stolen, shut it out of the archive {} before you publish again: {step}. Until \
         then, a thief can read and write the fleet's history, which has the keys of preloads",
        fleet.archive()?
    );
    Ok(())
}

/// Revokes certificates in the folder and in the running fleet. `shut_out` are the edges that use them.
pub fn revoke(
    fleet: &FleetDir,
    client: &Client,
    serials: &[Serial],
    shut_out: &[EdgeId],
) -> Result<()> {
    if !serials.is_empty() {
        client.still_spare()?;
        fleet.revoke(serials)?;
    }
    // Even with nothing new, the fleet may lack what an earlier run left in the folder.
    if fleet.revocations()?.to_pem().is_empty() {
        return Ok(());
    }
    // An earlier command may have shut others out.
    let (shut_out, leaves_majority) = client.shut_out_edges(shut_out)?;
    // Each of the two waits a few seconds for an edge that is down.
    let (spread, archived) = thread::scope(|scope| {
        let archived = leaves_majority.then(|| scope.spawn(|| client.archive_revocations()));
        (
            client.spread_revocations(&shut_out),
            archived.map(|it| it.join().expect("it does not panic")),
        )
    });
    let uninformed = spread.context(
        "the folder has the revocation, but the fleet has not confirmed it. `status` passes it on too",
    )?;
    for edge in uninformed {
        note!("Edge {edge} has not confirmed this. It learns from the first edge that it reaches");
    }
    archived
        .ok_or(admin::Error::ShutsOutMajority)?
        .context("the edges have the revocation, but their history does not: run this again")
}

impl Life {
    fn checked(&self) -> Result<Duration> {
        ensure!(self.valid_for.0 >= Duration::from_secs(1), "--valid-for must be 1s or more");
        Ok(self.valid_for.0)
    }
}

impl Target {
    fn serials(&self, fleet: &FleetDir, force: bool) -> Result<Vec<Serial>> {
        let holder = match self {
            Self::Serial(serial) => return Ok(vec![serial.clone()]),
            Self::Holder(holder) => holder,
        };
        let was_edge =
            (0..fleet.next_edge_id().0).any(|id| Role::Edge(EdgeId(id)).name() == *holder);
        ensure!(
            force || was_edge || fleet.record()?.all().any(|it| it.holder == *holder),
            "no certificate of {holder} is known here. If that name is right, add --force"
        );
        all_of(fleet, holder)
    }
}

/// What revokes every certificate of a holder's. The known ones are listed too, for tools that know no cutoff.
pub fn all_of(fleet: &FleetDir, holder: &str) -> Result<Vec<Serial>> {
    let record = fleet.record()?;
    let known = record.all().filter(|it| it.holder == holder).map(|it| it.serial.clone());
    Ok(known.chain([fleet.cutoff(holder)?]).collect())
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
