//! Whether a studio may be issued with a name.
//!
//! The fleet's history records studios, and its edges serve no two that overlap. It lacks one that was issued before
//! version 0.7 or while the fleet was down, until that calls. So the folder's record and the names in use count too.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tidecast_edge::admin::{self, Client};
use tidecast_trust::{Certificate, FleetDir};
use tidecast_wire::ids::Name;
use tidecast_wire::studio::{Studio, StudioId};

use crate::plain_name;

/// The studios and the names that a fleet has.
pub struct StudioNames<'a> {
    fleet: &'a FleetDir,
    /// The history's.
    studios: Vec<Studio>,
    /// The folder's, the oldest first.
    certificates: Vec<Certificate>,
    /// Those of titles and branches.
    in_use: Vec<Name>,
    /// The titles that were listed before the history could say which studio sent them.
    early_titles: Vec<Name>,
    /// Without one, the history can't take a studio just now.
    client: Option<Client>,
}

impl<'a> StudioNames<'a> {
    /// Asks the fleet, or its archive if no majority runs.
    pub fn of(fleet: &'a FleetDir) -> Result<Self> {
        let (mut client, record) = (Client::new(fleet)?, fleet.record()?);
        let certificates = record.all().filter(|it| it.studio().is_some()).cloned().collect();
        if !client.has_majority() {
            let state = admin::archived_state(fleet)?;
            let (titles, branches) = (&state.catalogue.titles, &state.catalogue.branches);
            let in_use = titles.keys().chain(branches.keys()).cloned().collect();
            let studios = state.studios.values().cloned().collect();
            let before = state.titles_before_studios();
            let early = titles.iter().filter(|(_, title)| title.number.on_the_wire() < before);
            let early_titles = early.map(|(name, _)| name.clone()).collect();
            return Ok(Self { fleet, studios, certificates, in_use, early_titles, client: None });
        }
        client.begin()?;
        let titles = client.committed_titles(None)?;
        let names = titles.iter().map(|title| title.name.clone());
        let in_use = names.chain(client.committed_branches()?.0.into_keys()).collect();
        let studios = client.studios()?;
        let before = if studios.is_some() { client.titles_before_studios()? } else { u32::MAX };
        let early = titles.into_iter().filter(|title| title.number < Some(before));
        let early_titles = early.map(|title| title.name).collect();
        let client = studios.is_some().then_some(client);
        Ok(Self {
            fleet,
            studios: studios.unwrap_or_default(),
            certificates,
            in_use,
            early_titles,
            client,
        })
    }

    /// The studio that is meant by a name and its folder, if it may have a certificate.
    ///
    /// With `no_other_studio`, the operator has said that whatever has this name is that studio's.
    pub fn choose(&self, name: &str, folder: &Path, no_other_studio: bool) -> Result<Studio> {
        let studio = self.identify(name, folder, no_other_studio)?;
        if !self.studios.contains(&studio) {
            self.check_against_history(&studio)?;
            self.check_against_folder(&studio)?;
            if !no_other_studio {
                self.check_unowned_names(&studio)?;
            }
        }
        Ok(studio)
    }

    /// Adds a chosen studio to the history. If the fleet is down, the studio's first call does that.
    pub fn record(&self, studio: &Studio) -> Result<()> {
        let Some(client) = self.client.as_ref().filter(|_| !self.studios.contains(studio)) else {
            return Ok(());
        };
        match client.add_studio(studio.clone(), self.overlapping(studio).map(|it| it.id).collect())
        {
            // Edges go by it already.
            Err(error) if error.is_unconfirmed() => Ok(()),
            added => {
                added.context("its folder was written, but the fleet has not taken the studio")
            }
        }
    }

    /// A copy of the folder that never issued a studio with this name may mean another by it.
    fn identify(&self, name: &str, folder: &Path, no_other_studio: bool) -> Result<Studio> {
        let if_named = |it: &Certificate| it.studio().filter(|studio| studio.name == name);
        let in_folder = self.fleet.certificate_in(folder).as_ref().and_then(if_named);
        let meant = in_folder.or(self.fleet.record()?.issued_here().filter_map(if_named).last());
        let in_history = self.studios.iter().find(|studio| studio.name == name).cloned();
        let heard_of = || self.certificates.iter().rev().find_map(if_named);
        let Some(existing) = in_history.or(meant.clone()).or_else(heard_of) else {
            // An ID would tell it from a forgotten studio that the operator has said it is.
            return Ok(match no_other_studio {
                true => Studio::without_id(name),
                false => Studio { name: name.into(), id: StudioId(rand::random()) },
            });
        };
        ensure!(
            no_other_studio || meant.as_ref() == Some(&existing),
            "the fleet has a studio {name} that this copy of its folder did not issue, and a new certificate \
             would get its titles. Choose another name, or if that studio is meant, add --no-other-studio"
        );
        Ok(existing)
    }

    fn overlapping(&self, studio: &Studio) -> impl Iterator<Item = &Studio> {
        self.studios.iter().filter(|other| other.overlaps(studio))
    }

    /// A studio that is revoked keeps its names for as long as a title or a branch has one.
    fn check_against_history(&self, studio: &Studio) -> Result<()> {
        let revoked = self.fleet.revocations()?;
        for other in self.overlapping(studio) {
            let holder = other.holder();
            let known = Vec::from_iter(self.certificates.iter().filter(|it| it.holder == holder));
            let is_revoked = match known.is_empty() {
                true => revoked.generation_of(&holder) > 0,
                false => known.iter().all(|it| revoked.contains(it)),
            };
            ensure!(is_revoked, "its names would overlap those of {holder}");
            ensure!(!self.in_use.iter().any(|name| other.owns(name)), still_has_names(&holder));
            ensure!(
                self.client.is_some(),
                "only a running fleet can give it the names of {holder}, which is revoked"
            );
        }
        Ok(())
    }

    fn check_against_folder(&self, studio: &Studio) -> Result<()> {
        let revoked = self.fleet.revocations()?;
        let last_own = self.certificates.iter().rposition(|it| it.holder == studio.holder());
        for (nth, certificate) in self.certificates.iter().enumerate() {
            let is_rival = |other: &Studio| other.name != studio.name && other.overlaps(studio);
            let Some(other) = certificate.studio().filter(is_rival) else { continue };
            let holder = &certificate.holder;
            ensure!(revoked.contains(certificate), "its names would overlap those of {holder}");
            // The names were found free when this studio got its last certificate.
            if last_own > Some(nth) {
                continue;
            }
            let is_within = last_own.is_some() && studio.name.len() > other.name.len();
            let is_others = |name: &Name| other.owns(name) && !(is_within && studio.owns(name));
            ensure!(!self.in_use.iter().any(is_others), still_has_names(holder));
        }
        Ok(())
    }

    /// A name with no known studio may have one from before version 0.7, which this copy of the folder has missed.
    fn check_unowned_names(&self, studio: &Studio) -> Result<()> {
        let mut known = self.studios.clone();
        known.extend(self.certificates.iter().filter_map(Certificate::studio));
        if known.contains(studio) {
            return Ok(());
        }
        let is_unowned = |name: &&Name| !known.iter().any(|it| it.owns(name));
        if let Some(title) = self.early_titles.iter().filter(is_unowned).find(|it| studio.owns(it))
        {
            bail!(
                "it would get {title}, which is from before version 0.7, and a backup or a copy of this folder \
                 would not know of a studio that published it. Choose another name, or if that title is this \
                 studio's, add --no-other-studio"
            );
        }
        for name in self.in_use.iter().filter(is_unowned) {
            let mut owners = possible_owners(name);
            if let Some(other) = owners.find(|it| it.name != studio.name && it.overlaps(studio)) {
                bail!(
                    "its names may overlap another studio's: {name} is in use, and a backup or a copy of this \
                     folder would not know of a studio {}. If there is none, add --no-other-studio",
                    other.name
                );
            }
        }
        Ok(())
    }
}

/// The studios that could own a name, the shortest first.
fn possible_owners(name: &Name) -> impl Iterator<Item = Studio> {
    let text = name.as_str();
    let starts = text.match_indices('-').map(|(end, _)| &text[..end]);
    starts.filter(|start| plain_name(start).is_ok()).map(Studio::without_id)
}

fn still_has_names(holder: &str) -> String {
    format!(
        "its names would overlap those of {holder}, which is revoked, but has titles or branches"
    )
}
