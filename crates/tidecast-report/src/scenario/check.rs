//! Looking names up, and the checks that every table of a scenario needs.

use std::fmt::Display;

use super::crowd::Crowd;
use super::error::ScenarioError;
use super::link::{Copies, Link};
use super::site::Site;

/// What has been defined so far.
pub(super) struct Names<'a> {
    pub edges: u16,
    pub relays: u16,
    pub repeaters: u16,
    pub sites: &'a [Site],
    pub links: &'a [Link],
    pub crowds: &'a [Crowd],
}

impl Names<'_> {
    /// Looks up `metro` or `metro.2`.
    pub fn copies(&self, text: &str) -> Result<Copies, String> {
        let find = |name: &str| self.links.iter().position(|link| link.name.as_str() == name);
        if let Some(link) = find(text) {
            return Ok(Copies { link, copies: 0..self.links[link].count });
        }
        let one = text.rsplit_once('.').and_then(|(name, copy)| find(name).zip(copy.parse().ok()));
        let (link, copy): (usize, u32) = one.ok_or_else(|| format!("no link {text:?} is found"))?;
        let Link { name, count, .. } = &self.links[link];
        ensure(
            copy < *count,
            format_args!("{text:?} is past the last copy, {name}.{}", count - 1),
        )?;
        Ok(Copies { link, copies: copy..copy + 1 })
    }

    pub fn crowd(&self, name: &str) -> Result<usize, String> {
        let found = self.crowds.iter().position(|crowd| crowd.name.as_str() == name);
        found.ok_or_else(|| format!("there is no crowd {name:?}"))
    }
}

pub(crate) fn at(place: impl Display) -> impl FnOnce(String) -> ScenarioError {
    move |problem| ScenarioError::Invalid { place: place.to_string(), problem }
}

pub(crate) fn ensure(holds: bool, problem: impl Display) -> Result<(), String> {
    if holds { Ok(()) } else { Err(problem.to_string()) }
}

pub(super) fn share(key: &str, value: f64) -> Result<f64, String> {
    ensure((0.0..=1.0).contains(&value), format_args!("`{key}` runs from 0 to 1, not {value}"))?;
    Ok(value)
}

pub(super) fn burst(value: f64) -> Result<f64, String> {
    ensure(value >= 1.0 && value.is_finite(), format_args!("`burst` is 1 at least, not {value}"))?;
    Ok(value)
}
