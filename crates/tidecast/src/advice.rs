//! The words in which `restore` says what it has left to the operator.

use tidecast_edge::admin::{Advice, Lift};
use tidecast_trust::to_jwk;
use tidecast_wire::token::TokenKey;

use crate::titles::held_until;

pub struct Wording {
    /// The fleet's time, in seconds since 1970.
    pub now: u64,
    /// Whether a folder that has not been shown yet may have a newer ban.
    pub may_be_reversed: bool,
}

impl Wording {
    pub fn of(&self, advice: &Advice) -> Option<String> {
        Some(match advice {
            // A held fleet lets no publish undo a ban.
            Advice::Redo { lift: Lift::Publish(name, object, _), release_at } => {
                format!("To do: publish {name}, which was {object}, {}", self.when(*release_at))
            }
            // The release time that it would bring forward has passed.
            Advice::Redo { lift: Lift::Reschedule(..), release_at }
            | Advice::Check { lift: Lift::Reschedule(..), release_at }
                if *release_at <= Some(self.now) =>
            {
                return None;
            }
            Advice::Redo { lift, .. } => {
                let lead = match self.may_be_reversed {
                    true => "Only if this is still listed once every admin's folder has been shown",
                    false => "To do",
                };
                format!("{lead}: {}", self.step(lift))
            }
            Advice::Check { lift, .. } => format!(
                "To check: the record can't tell whether a command took effect after the ban on {}, \
                 which is in force. It was to {}",
                lift.subject(),
                self.step(lift)
            ),
            Advice::Rebound { name, was, is } => {
                format!("Warning: {name} was {was}, and is now {is}")
            }
            Advice::RemoveEdge(edge) => format!("To do: remove-edge {edge}"),
        })
    }

    fn step(&self, lift: &Lift) -> String {
        match lift {
            Lift::Unrevoke(console) => format!("unrevoke {console}"),
            Lift::Publish(name, ..) => format!("publish {name}"),
            Lift::Reschedule(name, time) => {
                format!("reschedule {name}, which was {}", self.when(Some(*time)))
            }
            Lift::AddTokenKey(id, None) => format!("add the token key {id}"),
            Lift::AddTokenKey(id, Some(key)) => {
                format!("add the token key {id} with {}. It is {}", options(key), to_jwk(key))
            }
            Lift::SetNetwork => {
                "set the network map again, from the newest that any admin set".into()
            }
        }
    }

    fn when(&self, release_at: Option<u64>) -> String {
        held_until(release_at, self.now).unwrap_or_else(|| "released".into())
    }
}

/// The options of `token-key add` that give a key these settings.
fn options(key: &TokenKey) -> String {
    let quoted = |text: &str| format!("'{}'", text.replace('\'', r"'\''"));
    let options = [
        Some(key.platform.as_ref().map_or("--no-platform".into(), |it| format!("--platform {it}"))),
        key.audience.as_deref().map(|it| format!("--audience {}", quoted(it))),
        key.audience.is_none().then(|| "--no-audience".into()),
        key.issuer.as_deref().map(|it| format!("--issuer {}", quoted(it))),
        key.title_prefix.as_ref().map(|it| format!("--title-prefix {}", quoted(it.as_str()))),
    ];
    Vec::from_iter(options.into_iter().flatten()).join(" ")
}
