//! Which studio a name belongs to.

use anyhow::Result;
use tidecast_edge::admin::Client;
use tidecast_trust::{Certificate, FleetDir};
use tidecast_wire::ids::Name;
use tidecast_wire::studio::Studio;

/// The studios that a folder or its fleet knows of, revoked ones too. A studio knows only itself.
pub struct Studios(Vec<Studio>);

impl Studios {
    pub fn known_to(fleet: &FleetDir, client: &Client) -> Result<Self> {
        let recorded = if client.is_studio() { None } else { client.studios()? };
        let mut studios = recorded.unwrap_or_default();
        // The history's studio may have taken the place of one that the folder remembers.
        let mut others = Vec::from_iter(fleet.record()?.all().filter_map(Certificate::studio));
        others.retain(|other| !studios.iter().any(|it| it.overlaps(other)));
        studios.extend(others);
        Ok(Self(studios))
    }

    /// The name of the studio that is known to own a name.
    pub fn owner(&self, name: &Name) -> Option<&str> {
        self.0.iter().filter(|studio| studio.owns(name)).map(|studio| studio.name.as_str()).max()
    }
}
