//! Which studio a name belongs to. A studio has every name that starts with its own and a hyphen.

use anyhow::{Context, Result, bail, ensure};
use tidecast_edge::admin::{self, Client};
use tidecast_trust::{Certificate, FleetDir, Role};
use tidecast_wire::ids::Name;

use crate::plain_name;

/// The studios that a folder knows of, revoked ones too.
pub struct Studios {
    prefixes: Vec<String>,
}

impl Studios {
    pub fn known_to(fleet: &FleetDir) -> Result<Self> {
        let prefixes = certificates(fleet)?.iter().map(Certificate::prefix).collect();
        Ok(Self { prefixes })
    }

    /// The prefix of the studio that is known to have a name.
    pub fn owner(&self, name: &Name) -> Option<&str> {
        let prefixes = self.prefixes.iter().map(String::as_str);
        prefixes.filter(|prefix| name.as_str().starts_with(prefix)).max()
    }
}

/// The prefixes of the studios that could have a name, shortest first.
fn possible_owners(name: &Name) -> impl DoubleEndedIterator<Item = &str> {
    let text = name.as_str();
    let ends = text.match_indices('-').map(|it| it.0);
    ends.filter(|end| plain_name(&text[..*end]).is_ok()).map(|end| &text[..=end])
}

/// Whether two studios' prefixes differ, and one covers the other's names.
fn overlap(one: &str, other: &str) -> bool {
    one.starts_with(other) != other.starts_with(one)
}

/// Only the folder records studios, and it may be a backup or a copy. So a name with no known studio
/// may have one, which a new studio must not overlap.
pub fn check_unowned_names(fleet: &FleetDir, own: &str) -> Result<()> {
    let studios = Studios::known_to(fleet)?;
    if studios.prefixes.iter().any(|known| known == own) {
        return Ok(());
    }
    let names = names_in_use(fleet).context("can't tell which names are in use")?;
    for name in names.iter().filter(|name| studios.owner(name).is_none()) {
        if let Some(other) = possible_owners(name).find(|other| overlap(own, other)) {
            bail!(
                "its names may overlap another studio's: {name} is in use, and a backup or a copy of this \
                 folder would not know of a studio {}. If there is none, add --no-other-studio",
                other.trim_end_matches('-')
            );
        }
    }
    Ok(())
}

/// The studio `kestrel` would cover every name of the studio `kestrel-forge`. One that is revoked keeps
/// its names for as long as a title or a branch has one.
pub fn check_prefix(fleet: &FleetDir, own: &str) -> Result<()> {
    let (revoked, studios) = (fleet.revocations()?, certificates(fleet)?);
    let last_own = studios.iter().rposition(|studio| studio.prefix() == own);
    for (nth, studio) in studios.iter().enumerate() {
        let (holder, other) = (&studio.holder, studio.prefix());
        if !overlap(own, &other) {
            continue;
        }
        ensure!(revoked.contains(studio), "its names would overlap those of {holder}");
        // The names were found free when this studio got its last certificate.
        if last_own > Some(nth) {
            continue;
        }
        let names = names_in_use(fleet)
            .with_context(|| format!("can't tell whether {holder} has titles"))?;
        let was_own =
            |name: &str| last_own.is_some() && own.len() > other.len() && name.starts_with(own);
        ensure!(
            names.iter().map(Name::as_str).all(|name| !name.starts_with(&other) || was_own(name)),
            "its names would overlap those of {holder}, which is revoked, but has titles or branches"
        );
    }
    Ok(())
}

/// The oldest first.
fn certificates(fleet: &FleetDir) -> Result<Vec<Certificate>> {
    Ok(fleet.record()?.all().filter(|it| it.role() == Some(Role::Studio)).cloned().collect())
}

fn names_in_use(fleet: &FleetDir) -> Result<Vec<Name>> {
    let client = Client::new(fleet)?;
    if !client.has_majority() {
        return Ok(admin::archived_names(fleet)?);
    }
    let titles = client.committed_titles(None)?.into_iter().map(|title| title.name);
    Ok(titles.chain(client.committed_branches()?.0.into_keys()).collect())
}
