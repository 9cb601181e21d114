//! Finishes a change of a build in a fleet that is being upgraded. A leader of 0.5 changes only the index.

use tidecast_edge::admin::{Client, Error, TitleStatus};
use tidecast_wire::ids::Name;

use crate::titles::{check_taken, is_taken};

/// Makes the parts of `build` agree with its index, if the fleet has taken the change that had this `outcome`.
pub fn follow<T>(client: &Client, build: &Name, outcome: Result<T, Error>) -> Result<T, Error> {
    if !is_taken(&outcome) {
        return outcome;
    }
    let titles = client.committed_titles(Some(build))?;
    let Some(index) = titles.iter().find(|title| title.name == *build) else { return outcome };
    let is_preload = titles.iter().any(|title| title.name.is_preview());
    for TitleStatus { name, release_at, .. } in titles.iter().filter(|title| !title.withdrawn) {
        let time = index.release_at.unwrap_or(0);
        let is_open = is_preload && release_at.is_none();
        let done = match () {
            () if index.withdrawn => check_taken(client.withdraw(name.clone())),
            () if is_open || release_at.unwrap_or(0) == time => Ok(()),
            () => check_taken(client.reschedule(name.clone(), time)),
        };
        // A later command has the last word.
        done.or_else(|error| if let Error::Overtaken(_) = error { Ok(()) } else { Err(error) })?;
    }
    outcome
}
