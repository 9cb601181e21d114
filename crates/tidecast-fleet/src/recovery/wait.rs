//! What a restarted edge is waiting for, in words for the operator.

use std::fmt;
use std::path::PathBuf;

use tidecast_wire::ids::EdgeId;

use crate::error::edge_list;

const OLD_CONFIG: &str =
    "If the edges have changed since this edge.toml was installed, install the current one";

#[derive(Clone, Debug, PartialEq)]
pub enum Wait {
    /// No edge that answers has a log, and these configured edges do not answer.
    Founding(Vec<EdgeId>),
    /// No configured edge has a log, and the fleet's own folder has not said that they are its edges.
    Owner,
    /// No edge vouches for its log, and the fleet's own folder has not said which edges there are now.
    OwnersEdges,
    /// With these voters absent, the rest are no majority.
    Majority(Vec<EdgeId>),
    /// The edge will go on without these voters in a few seconds.
    Briefly(Vec<EdgeId>),
    /// These voters may be the only ones to hold a confirmed change.
    Operator(Vec<EdgeId>),
    /// The fleet has gone on without changes that this log holds as committed.
    Contradicted { log: PathBuf, revocations_passed_on: bool },
    /// This log is of a fleet that was founded beside the one that counts this edge as a member.
    SecondFleet { log: PathBuf, revocations_passed_on: bool },
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Founding(edges) => {
                write!(f, "{} to answer, to found the fleet. {OLD_CONFIG}", edge_list(edges))
            }
            Self::Owner => write!(
                f,
                "`tidecast status` to be run with the fleet's own folder, to found the fleet. {OLD_CONFIG}"
            ),
            Self::OwnersEdges => f.write_str(
                "`tidecast status` to be run with the fleet's own folder, in case the fleet has edges that its disks don't know of",
            ),
            Self::Majority(edges) => {
                write!(f, "{} to answer, to make a majority", edge_list(edges))
            }
            Self::Briefly(edges) => {
                write!(f, "{} to answer, in case a disk is old", edge_list(edges))
            }
            Self::Operator(edges) => {
                let numbers: Vec<_> = edges.iter().map(EdgeId::to_string).collect();
                write!(
                    f,
                    "{} to answer, in case a disk is old. To go on, and give up any change that \
                     the others lack, run `tidecast continue-without {}`",
                    edge_list(edges),
                    numbers.join(" ")
                )
            }
            Self::SecondFleet { revocations_passed_on: false, .. } => f.write_str(
                "the first fleet to take this edge's revocations, as it has founded a second. Leave it running",
            ),
            Self::SecondFleet { log, .. } => write!(
                f,
                "the operator: this edge has founded a second fleet, as its edge.toml is out of date. \
                 Install the current one, delete {} and restart the edge",
                log.display()
            ),
            Self::Contradicted { log, revocations_passed_on } => {
                f.write_str(
                    "the operator: the fleet's log contradicts changes that this edge confirmed. ",
                )?;
                if *revocations_passed_on {
                    write!(
                        f,
                        "The fleet now has its revocations. Check the titles and release times, \
                         then delete {} and restart the edge",
                        log.display()
                    )
                } else {
                    f.write_str("Leave it running until it has passed its revocations to the fleet")
                }
            }
        }
    }
}
