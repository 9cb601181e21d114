//! Which studio a name belongs to. A studio has every name that starts with its own and a hyphen.

use anyhow::Result;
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
pub fn possible_owners(name: &Name) -> impl DoubleEndedIterator<Item = &str> {
    let text = name.as_str();
    let ends = text.match_indices('-').map(|it| it.0);
    ends.filter(|end| plain_name(&text[..*end]).is_ok()).map(|end| &text[..=end])
}

/// The oldest first.
pub fn certificates(fleet: &FleetDir) -> Result<Vec<Certificate>> {
    Ok(fleet.record()?.all().filter(|it| it.role() == Some(Role::Studio)).cloned().collect())
}
