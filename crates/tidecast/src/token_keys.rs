//! `tidecast token-key`.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use jiff::Timestamp;
use tidecast_trust::{DEFAULT_AUDIENCE, algorithm, parse_public_keys, read_text, verify_token};
use tidecast_wire::ids::Name;
use tidecast_wire::token::{Fingerprint, TokenKey};

use crate::record::Change;
use crate::token_file::TokenFile;
use crate::{FleetOption, plain_name, print_json, print_table, say};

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
pub struct Add {
    #[command(flatten)]
    fleet: FleetOption,
    /// Public keys for EdDSA, ES256 or RS256: PEM, a JWK or a JWK set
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
        let found = parse_public_keys(&self.file, &read_text(&self.file)?)?;
        found.skipped.iter().for_each(|cause| eprintln!("Skipped: {cause}"));
        let platform = self.platform.map(Name::try_from).transpose()?;
        let keys = Vec::from_iter(found.usable.into_iter().map(|key| TokenKey {
            platform: platform.clone(),
            audience: Some(self.audience.clone()),
            issuer: self.issuer.clone(),
            title_prefix: self.title_prefix.clone(),
            ..key
        }));
        let client = self.fleet.client()?;
        client.add_token_keys(keys.clone())?;
        let added = keys.iter().map(|key| key.public.fingerprint()).collect();
        self.fleet.record().add(&client, Change::TokenKeysAdded(added));
        for TokenKey { public, .. } in &keys {
            say!("The fleet trusts the {:?} key {}", algorithm(public), public.fingerprint())?;
        }
        Ok(())
    }
}

/// No token is signed with the new key before every edge that is up trusts it. After a failure, the
/// same command goes on with the same key.
fn rotate(option: &FleetOption) -> Result<()> {
    let (mut fleet, _lock) = option.open_to_change()?;
    let (client, old) = (option.client()?, fleet.token_public_key().fingerprint());
    let new = fleet.next_token_key()?;
    client.add_token_keys(vec![new.clone().into()])?;
    option.record().add(&client, Change::TokenKeysAdded(vec![new.fingerprint()]));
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
    let client = fleet.client()?;
    ensure!(client.token_keys()?.contains_key(&key), "the fleet has no token key {key}");
    client.remove_token_key(key)?;
    fleet.record().add(&client, Change::TokenKeyRemoved(key));
    Ok(say!("The fleet refuses every token that the key {key} signed")?)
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
    let claims = verify_token(TokenFile::open(file)?.token(), &fleet.client()?.token_keys()?)?;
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
    Ok(claims.check_time(Timestamp::now().as_second().max(0) as u64)?)
}
