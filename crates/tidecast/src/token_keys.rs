//! `tidecast token-key`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args, Subcommand};
use jiff::Timestamp;
use tidecast_edge::admin::{self, Client, Edit};
use tidecast_trust::units::Span;
use tidecast_trust::{DEFAULT_AUDIENCE, algorithm, parse_public_keys, verify_token};
use tidecast_wire::ids::Name;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::TimeOfDay;
use tidecast_wire::token::{Fingerprint, LONGEST_GRACE, PublicKey, TokenKey};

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
    /// Let downloads that have begun go on for this long after their tokens expire, 7d at most
    #[arg(long, value_name = "TIME")]
    grace: Option<Span>,
}

impl TokenKeys {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Add(add) => add.run(),
            Self::Rotate(fleet) => rotate(&fleet),
            Self::Remove { fleet, key } => fleet.change(|client| remove(client, key)),
            Self::List { fleet, json } => list(&fleet, json),
            Self::Verify { fleet, file } => verify(&fleet, &file),
        }
    }
}

impl Add {
    fn run(self) -> Result<()> {
        ensure!(
            self.grace.is_none_or(|it| it.0 <= LONGEST_GRACE),
            "--grace is {} at most",
            Span(LONGEST_GRACE)
        );
        let bytes = fs::read(&self.file).with_context(|| self.file.display().to_string())?;
        let found = parse_public_keys(&self.file, &bytes)?;
        found.skipped.iter().for_each(|cause| note!("Skipped: {cause}"));
        for key in self.fleet.change(|client| self.trust(client, found.usable))? {
            say!("The fleet trusts the {:?} key {}", algorithm(&key.public), key.id())?;
        }
        Ok(())
    }

    fn trust(&self, client: &Client, found: Vec<TokenKey>) -> Result<Vec<TokenKey>> {
        let platform = self.platform.clone().map(Name::try_from).transpose()?;
        let trusted = client.committed_token_keys()?;
        let keys = Vec::from_iter(found.into_iter().map(|key| TokenKey {
            platform: platform.clone(),
            audience: Some(self.audience.clone()).filter(|_| !self.no_audience),
            is_shared: is_shared(&key.public, self.issuer.as_ref(), trusted.values()),
            issuer: self.issuer.clone(),
            title_prefix: self.title_prefix.clone(),
            grace: self.grace.map(|grace| grace.0.as_secs()).filter(|seconds| *seconds > 0),
            ..key
        }));
        let is_overlapped = |key: &&TokenKey| {
            key.issuer.is_none()
                && trusted.values().any(|it| it.public == key.public && it.is_shared)
        };
        if let Some(key) = keys.iter().find(is_overlapped) {
            bail!("the key {} is trusted for one issuer's tokens, so give --issuer", key.id());
        }
        client.add_token_keys(keys.clone())?;
        Ok(keys)
    }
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
/// same command goes on with the same key, unless the fleet has removed that.
fn rotate(option: &FleetOption) -> Result<()> {
    let (mut fleet, _lock) = option.open_to_change()?;
    let mut new = fleet.next_token_key()?;
    let old = fleet.token_public_key().fingerprint();
    option.change(|client| {
        let is_trusted = client.committed_token_keys()?.contains_key(&new.fingerprint());
        if !is_trusted && client.has_edited(Edit::RemoveTokenKey(new.fingerprint()))? {
            fleet.discard_next_token_key()?;
            new = fleet.next_token_key()?;
        }
        client.add_token_keys(vec![new.clone().into()])?;
        fleet.adopt_next_token_key()?;
        say!("token.key is now the key {}. Give it to whatever issues tokens.", new.fingerprint())?;
        if old != new.fingerprint() {
            say!(
                "Once consoles have new tokens, remove the old key {old} with `tidecast token-key remove`."
            )?;
        }
        Ok(())
    })
}

fn remove(client: &Client, key: Fingerprint) -> Result<()> {
    let mut others = client.committed_token_keys()?;
    let removed = others.remove(&key);
    if let Some(renamed) = others.values().find(|other| other.shared_id() == key) {
        bail!("the key {key} has been added again as {}, so remove that", renamed.id());
    }
    ensure!(
        removed.is_some() || client.has_edited(Edit::RemoveTokenKey(key))?,
        "the fleet has no token key {key}"
    );
    client.remove_token_key(key)?;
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
            or_dash(key.grace.map(|it| Span(Duration::from_secs(it)).to_string()).as_deref()),
        ]
    });
    print_table(
        ["KEY", "ALGORITHM", "KID", "PLATFORM", "AUDIENCE", "ISSUER", "TITLE PREFIX", "GRACE"],
        rows,
    )
}

fn verify(fleet: &FleetOption, file: &Path) -> Result<()> {
    let (token, client) = (TokenFile::open(file)?, fleet.client()?);
    let keys = client.token_keys()?;
    let claims = verify_token(token.token(), &keys)?;
    let date = |seconds: u64| {
        let time = i64::try_from(seconds).ok().and_then(|at| Timestamp::from_second(at).ok());
        time.map_or("never".into(), |time| time.to_string())
    };
    say!("Console: {}\nKey: {}\nExpires: {}", claims.console, claims.key, date(claims.expires))?;
    if let Some(grace) = keys.get(&claims.key).and_then(|key| key.grace) {
        say!(
            "Grace for downloads that have begun: until {}",
            date(claims.expires.saturating_add(grace))
        )?;
    }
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
    use std::time::UNIX_EPOCH;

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
