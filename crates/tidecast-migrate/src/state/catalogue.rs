//! The catalogue of a snapshot, less what an archive has no use for.

use std::collections::BTreeMap;
use std::sync::Arc;

use immutable_chunkmap::set::SetS;
use serde::Deserialize;
use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::token::TokenKeys;

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Catalogue {
    pub titles: BTreeMap<Name, Arc<Title>>,
    pub epochs: Vec<Epoch>,
    pub revoked: SetS<ConsoleId>,
    #[serde(default)]
    pub held: bool,
    pub network: Option<Arc<NetworkMap>>,
    pub token_keys: Option<Arc<TokenKeys>>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Epoch {
    pub sequence: u64,
}
