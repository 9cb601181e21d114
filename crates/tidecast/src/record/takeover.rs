//! Copying into one folder's record all that the fleet keeps from consoles.
//!
//! An admin whose certificate is revoked can't show a record to a restored fleet, and the folder may be gone.

use std::collections::BTreeSet;

use anyhow::{Error, Result};
use tidecast_edge::admin::{Client, Fact, Lift, Subject, UNMARKED};

use super::{Change, Record};

impl Record {
    /// The bans keep their own marks, so whatever lifts one lifts its copy too.
    pub fn take_over(&self, client: &Client) -> Result<()> {
        let (titles, keys) = (client.list()?, client.token_keys()?);
        let mut subjects = BTreeSet::from_iter(client.subjects()?);
        subjects.extend(client.revocations()?.into_iter().map(|it| Subject::Console(it.console)));
        subjects.extend(keys.keys().copied().map(Subject::TokenKey));
        let (mut facts, mark) = (Vec::new(), rand::random());
        for title in titles {
            subjects.extend([Subject::Title, Subject::Release].map(|of| of(title.name.clone())));
            let object = title.object.parse().map_err(Error::msg)?;
            facts.push(Fact::lift(Lift::Publish(title.name, object, None), &[]));
        }
        let subjects = Vec::from_iter(subjects);
        for (subject, standing) in subjects.iter().zip(client.standings(&subjects)?) {
            // A lost title's name stays bound to its bytes.
            facts.extend(standing.binding.map(|fact| *fact));
            match subject {
                Subject::TokenKey(id) if let Some(key) = keys.get(id) => {
                    let addition = Lift::AddTokenKey(*id, Some(key.clone().into()));
                    facts.push(Fact::lift(addition, &standing.bans));
                }
                Subject::Network(_) => facts.extend([
                    Fact::ban(subject.clone(), UNMARKED),
                    Fact::lift(Lift::SetNetwork, &[]),
                ]),
                Subject::Edge(_) => facts.push(Fact::ban(subject.clone(), UNMARKED)),
                _ => facts.extend(
                    standing
                        .bans
                        .into_iter()
                        .map(|ban| Fact::Ban(subject.clone(), ban.taken_over(mark))),
                ),
            }
        }
        self.add(&[], client, &Change::Facts(facts))?;
        let relays =
            client.network()?.relays().iter().map(|it| (it.key, it.title_prefix.clone())).collect();
        self.add(&[], client, &Change::Trusted { relays, keys: keys.into_values().collect() })
    }
}
