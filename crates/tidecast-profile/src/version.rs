//! The version of the files that describe a fleet.

use serde::{Deserialize, Serialize};

/// The `version` key of a config file. Only version 1 exists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct Version;

impl From<Version> for u32 {
    fn from(_: Version) -> u32 {
        1
    }
}

impl TryFrom<u32> for Version {
    type Error = String;

    fn try_from(found: u32) -> Result<Self, String> {
        let known = u32::from(Self);
        if found == known {
            Ok(Self)
        } else {
            Err(format!("this file has version {found}, and this build reads version {known}"))
        }
    }
}
