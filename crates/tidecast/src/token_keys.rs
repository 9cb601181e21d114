//! `tidecast token-key`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args, Subcommand};
use jiff::Timestamp;
use tidecast_edge::admin::{self, Advice, Client, Fact, Lift, Subject};
use tidecast_trust::{DEFAULT_AUDIENCE, algorithm, parse_public_keys, verify_token};
use tidecast_wire::ids::Name;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::TimeOfDay;
use tidecast_wire::token::{Fingerprint, PublicKey, TokenKey};

use crate::record::Recording;
use crate::titles::seconds;
use crate::token_file::TokenFile;
use crate::{FleetOption, note, plain_name, print_json, print_table, say};

#[derive(Subcommand)]
pub enum TokenKeys {
    /// Trust a login service's public keys, on every edge
    Add(Add),
    /// Replace this folder's token.key with a new key. The old one is trusted until it is removed
    Rotate(FleetOption),
    /// Stop trusting a key. Downloads whose tokens it signed stop, unless they get another token
    Remove {
        #[command(flatten)]
        fleet: FleetOption,
        /// The key's fingerprint, as `list` shows it
        key: Fingerprint,
    },
    /// List the keys that the fleet trusts
    List {
        #[command(flatten)]
        fleet: FleetOption,
        /// Print JSON, with the keys themselves
        #[arg(long)]
        json: bool,
    },
    /// Say what the fleet's keys make of a token, or why they refuse it
    Verify {
        #[command(flatten)]
        fleet: FleetOption,
        /// A file that holds the token
        file: PathBuf,
    },
}

#[derive(Args)]
#[command(group(ArgGroup::new("whose").multiple(true).args(["issuer", "no_platform"])))]
pub struct Add {
    #[command(flatten)]
    fleet: FleetOption,
    /// Public keys for EdDSA, ES256 or RS256: a key or a certificate in PEM or DER, a JWK, or a JWK set
    file: PathBuf,
    /// The platform that they sign for. Its consoles' identities are PLATFORM/SUBJECT
    #[arg(long, value_parser = plain_name, required_unless_present = "no_platform")]
    platform: Option<String>,
    /// Take subjects as they are, so that these keys can speak for any console, as token.key can
    #[arg(long, conflicts_with = "platform")]
    no_platform: bool,
    /// The `aud` that their tokens must have
    #[arg(long, default_value = DEFAULT_AUDIENCE)]
    audience: String,
    /// Take tokens that have no `aud`, from a service that can't add one, or from an earlier token.key
    #[arg(long, conflicts_with = "audience", requires = "whose")]
    no_audience: bool,
    /// The `iss` that their tokens must have. Give it if others use the same keys
    #[arg(long)]
    issuer: Option<String>,
    /// Limit their tokens to titles whose names start with this
    #[arg(long, value_name = "TEXT")]
    title_prefix: Option<Name>,
}

impl TokenKeys {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Add(add) => add.run(),
            Self::Rotate(fleet) => rotate(&fleet),
            Self::Remove { fleet, key } => remove(&fleet, key),
            Self::List { fleet, json } => list(&fleet, json),
            Self::Verify { fleet, file } => verify(&fleet, &file),
        }
    }
}

impl Add {
    fn run(self) -> Result<()> {
        let bytes = fs::read(&self.file).with_context(|| self.file.display().to_string())?;
        let found = parse_public_keys(&self.file, &bytes)?;
        found.skipped.iter().for_each(|cause| note!("Skipped: {cause}"));
        let platform = self.platform.map(Name::try_from).transpose()?;
        let recording = Recording::begin_lifting(&self.fleet)?;
        let trusted = recording.client.token_keys()?;
        let mut keys = Vec::from_iter(found.usable.into_iter().map(|key| TokenKey {
            platform: platform.clone(),
            audience: Some(self.audience.clone()).filter(|_| !self.no_audience),
            is_shared: is_shared(&key.public, self.issuer.as_ref(), trusted.values()),
            issuer: self.issuer.clone(),
            title_prefix: self.title_prefix.clone(),
            ..key
        }));
        // A key that a restore has lost gets its old name, whichever issuer is added first.
        let lost = lost_keys(&recording.client)?;
        for key in keys.iter_mut().filter(|key| key.issuer.is_some()) {
            let is_it = |it: &TokenKey| it.public == key.public && it.issuer == key.issuer;
            if !trusted.values().any(is_it) {
                let had_own = lost
                    .get(&key.public.fingerprint())
                    .is_some_and(|it| it.as_ref().is_some_and(is_it));
                key.is_shared = lost.contains_key(&key.shared_id()) || key.is_shared && !had_own;
            }
        }
        let is_overlapped = |key: &&TokenKey| {
            key.issuer.is_none()
                && trusted.values().any(|it| it.public == key.public && it.is_shared)
        };
        if let Some(key) = keys.iter().find(is_overlapped) {
            bail!("the key {} is trusted for one issuer's tokens, so give --issuer", key.id());
        }
        trust(recording, keys.clone())?;
        for key in &keys {
            say!("The fleet trusts the {:?} key {}", algorithm(&key.public), key.id())?;
        }
        Ok(())
    }
}

fn trust(recording: Recording, keys: Vec<TokenKey>) -> Result<()> {
    let subjects = Vec::from_iter(keys.iter().map(|key| Subject::TokenKey(key.id())));
    let standings = keys.iter().zip(recording.client.standings(&subjects)?);
    let facts = Vec::from_iter(standings.map(|(key, standing)| {
        Fact::lift(Lift::AddTokenKey(key.id(), Some(key.clone().into())), &standing.bans)
    }));
    Ok(recording.make(|_| facts, |client| client.add_token_keys(keys))?)
}

/// The keys that `restore` advises adding. Records from before 0.4 have only their names.
fn lost_keys(client: &Client) -> Result<BTreeMap<Fingerprint, Option<TokenKey>>> {
    let key = |advice| match advice {
        Advice::Redo { lift: Lift::AddTokenKey(id, key), .. }
        | Advice::Check { lift: Lift::AddTokenKey(id, key), .. } => Some((id, key.map(|key| *key))),
        _ => None,
    };
    Ok(client.advice()?.into_iter().filter_map(key).collect())
}

/// Whether a key for `issuer` needs a name of its own, beside the same key for another issuer.
fn is_shared<'a>(
    public: &PublicKey,
    issuer: Option<&String>,
    trusted: impl Iterator<Item = &'a TokenKey>,
) -> bool {
    let same = Vec::from_iter(trusted.filter(|key| key.public == *public));
    match same.iter().find(|key| key.issuer.as_ref() == issuer) {
        Some(known) => known.is_shared,
        None => issuer.is_some() && !same.is_empty() && same.iter().all(|key| key.issuer.is_some()),
    }
}

/// No token is signed with the new key before every edge that is up trusts it. After a failure, the
/// same command goes on with the same key.
fn rotate(option: &FleetOption) -> Result<()> {
    let (mut fleet, _lock) = option.open_to_change()?;
    let new = fleet.next_token_key()?;
    let (recording, old) =
        (Recording::begin_lifting(option)?, fleet.token_public_key().fingerprint());
    // The folder is about to lose the old key, which a restore needs for as long as it is trusted.
    let trusted = recording.client.token_keys()?.remove(&old);
    trust(recording, trusted.into_iter().chain([new.clone().into()]).collect())?;
    fleet.adopt_next_token_key()?;
    say!("token.key is now the key {}. Give it to whatever issues tokens.", new.fingerprint())?;
    if old != new.fingerprint() {
        say!(
            "Once consoles have new tokens, remove the old key {old} with `tidecast token-key remove`."
        )?;
    }
    Ok(())
}

fn remove(fleet: &FleetOption, key: Fingerprint) -> Result<()> {
    let recording = Recording::begin(fleet)?;
    let mut others = recording.client.token_keys()?;
    let removed = others.remove(&key);
    if let Some(renamed) = others.values().find(|other| other.shared_id() == key) {
        bail!("the key {key} has been added again as {}, so remove that", renamed.id());
    }
    // To run an interrupted command again is no slip, however far it got.
    let is_repeat =
        || recording.interrupted_facts().any(|it| it.subject() == Subject::TokenKey(key));
    // Nor is it one to strike off a lost key that `restore` advises adding.
    let lost = if removed.is_none() { lost_keys(&recording.client)?.remove(&key) } else { None };
    ensure!(removed.is_some() || is_repeat() || lost.is_some(), "the fleet has no token key {key}");
    recording.make(
        |mark| vec![Fact::ban(Subject::TokenKey(key), mark)],
        |client| client.remove_token_key(key),
    )?;
    let removed = removed.or(lost.flatten());
    let public = removed.as_ref().map_or(key, |removed| removed.public.fingerprint());
    others.retain(|_, other| other.public.fingerprint() == public);
    for (id, other) in &others {
        let issuer = other.issuer.as_deref().unwrap_or_default();
        note!(
            "Warning: the same key is still trusted for {issuer:?}. If it was stolen, remove {id} too"
        );
    }
    let whose = removed.and_then(|key| key.issuer).filter(|_| !others.is_empty());
    let whose = whose.map(|issuer| format!(" for {issuer:?}")).unwrap_or_default();
    Ok(say!("The fleet refuses every token that the key {key} signed{whose}")?)
}

fn list(fleet: &FleetOption, json: bool) -> Result<()> {
    let keys = fleet.client()?.token_keys()?;
    if json {
        return print_json(&keys);
    }
    let own = fleet.open()?.token_public_key().fingerprint();
    let or_dash = |text: Option<&str>| text.unwrap_or("-").to_owned();
    let rows = keys.iter().map(|(fingerprint, key)| {
        [
            format!("{fingerprint}{}", if *fingerprint == own { " (token.key)" } else { "" }),
            format!("{:?}", algorithm(&key.public)),
            or_dash(key.kid.as_deref()),
            or_dash(key.platform.as_ref().map(Name::as_str)),
            or_dash(key.audience.as_deref()),
            or_dash(key.issuer.as_deref()),
            or_dash(key.title_prefix.as_ref().map(Name::as_str)),
        ]
    });
    print_table(["KEY", "ALGORITHM", "KID", "PLATFORM", "AUDIENCE", "ISSUER", "TITLE PREFIX"], rows)
}

fn verify(fleet: &FleetOption, file: &Path) -> Result<()> {
    let (token, client) = (TokenFile::open(file)?, fleet.client()?);
    let claims = verify_token(token.token(), &client.token_keys()?)?;
    let date = |seconds: u64| {
        let time = i64::try_from(seconds).ok().and_then(|at| Timestamp::from_second(at).ok());
        time.map_or("never".into(), |time| time.to_string())
    };
    say!("Console: {}\nKey: {}\nExpires: {}", claims.console, claims.key, date(claims.expires))?;
    match &claims.titles {
        Some(titles) => say!("Titles: {titles:?}")?,
        None => say!("Titles: any")?,
    }
    if let Some(prefix) = &claims.title_prefix {
        say!("Title prefix: {prefix}")?;
    }
    judge(client.time_of_day()?, |now| claims.check_time(now))?;
    ensure!(!client.is_revoked(&claims.console)?, "the console {} is revoked", claims.console);
    Ok(())
}

/// What edges say of a token at this time.
fn judge(
    time: admin::TimeOfDay,
    check: impl Fn(u64) -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    TimeOfDay { earliest: seconds(time.earliest), latest: seconds(time.latest) }.judge(check)
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn verify_passes_no_token_that_one_of_two_clocks_takes_for_expired() {
        let [earliest, latest] = [100, 300].map(|it| UNIX_EPOCH + Duration::from_secs(it));
        let check = |now| if now < 200 { Ok(()) } else { Err(Refusal::TokenExpired) };
        assert_eq!(
            judge(admin::TimeOfDay { earliest, latest }, check),
            Err(Refusal::ClocksDisagree)
        );
    }
}
