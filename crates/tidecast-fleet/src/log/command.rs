//! The commands that the log's entries hold.
//!
//! An entry keeps its command as the bytes that were proposed, so every build stores and forwards
//! the same log. An edge that can't read all of a committed command stops instead of skipping it.
//! To keep that rare, the leader refuses a command that an edge which is up says it can't read.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::{Epoch, Title};
use tidecast_wire::ids::{ConsoleId, Name};

use crate::clock::Era;
use crate::codec::{self, Malformed};

/// Every command can be applied twice without harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Epoch(Era, Epoch),
    Publish(Name, Title),
    Withdraw(Name),
    Revoke(Vec<ConsoleId>),
}

impl Command {
    pub fn encode(&self) -> EncodedCommand {
        EncodedCommand(codec::encode(self).into())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedCommand(pub Bytes);

impl EncodedCommand {
    pub fn decode(&self) -> Result<Command, Malformed> {
        codec::decode_exactly(&self.0)
    }
}

// The bytes may hold a secret.
impl fmt::Debug for EncodedCommand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a command of {} bytes", self.0.len())
    }
}

impl fmt::Display for EncodedCommand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}
