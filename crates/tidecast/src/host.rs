//! A new edge's machine, as the operator names it.

use anyhow::{Error, Result};
use tidecast_edge::admin::Edge;
use tidecast_trust::Peer;
use tidecast_wire::ids::Name;

use crate::plain_name;

pub struct Host<'a> {
    pub address: &'a str,
    pub site: Option<Name>,
    pub serves: bool,
}

impl<'a> Host<'a> {
    /// Reads `HOST` or `HOST@SITE`.
    pub fn parse(text: &'a str, serves: bool) -> Result<Self> {
        let (address, site) = match text.split_once('@') {
            Some((address, site)) => {
                (address, Some(plain_name(site).map_err(Error::msg)?.try_into()?))
            }
            None => (text, None),
        };
        Ok(Self { address, site, serves })
    }

    /// The edge on this machine. What the operator has not said stays as it is on `earlier`.
    pub fn edge(&self, peer: Peer, earlier: Option<&Edge>) -> Edge {
        Edge {
            peer,
            site: self.site.clone().or_else(|| earlier?.site.clone()),
            serves: self.serves && earlier.is_none_or(|edge| edge.serves),
        }
    }
}
