//! The options of `get` for a mirror.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use tidecast_console::{Mirror, MirrorKey};
use tidecast_trust::read_text;

use crate::token_file::TokenFile;

#[derive(Args)]
#[command(next_help_heading = "For a mirror")]
pub struct MirrorOptions {
    /// The URL of an export's public folder. It needs --mirror-key, --expect-hash or --trust-mirror
    #[arg(long = "mirror", id = "mirror", value_name = "URL", conflicts_with_all = ["in_place", "reuse", "early"])]
    url: Option<String>,
    /// Take only branch files that this key has signed, as `publish --export` printed it
    #[arg(long, value_name = "KEY", requires = "mirror")]
    mirror_key: Vec<MirrorKey>,
    /// Take the mirror's word, over HTTPS, for which build a name stands for
    #[arg(long, requires = "mirror", conflicts_with = "mirror_key")]
    trust_mirror: bool,
    /// A file with a header for the mirror on each line, such as `Authorization: Bearer …`. Rewrite it to renew them
    #[arg(long, value_name = "FILE", requires = "mirror")]
    mirror_headers: Option<PathBuf>,
    /// Trust the authorities in this PEM file instead of the system's
    #[arg(long, value_name = "FILE", requires = "mirror")]
    ca_file: Option<PathBuf>,
}

/// A mirror whose headers follow their file.
pub struct FollowedMirror {
    pub mirror: Mirror,
    url: String,
    headers: Option<TokenFile>,
}

impl MirrorOptions {
    pub fn open(&self) -> Result<Option<FollowedMirror>> {
        let Some(url) = self.url.clone() else { return Ok(None) };
        let mut mirror =
            self.mirror_key.iter().copied().fold(Mirror::new(&url)?, Mirror::trusting_key);
        if self.trust_mirror {
            mirror = mirror.trusted();
        }
        if let Some(path) = &self.ca_file {
            let own = mirror.with_authorities(read_text(path)?.as_bytes());
            mirror = own.with_context(|| format!("can't use {}", path.display()))?;
        }
        let headers = self.mirror_headers.as_deref().map(TokenFile::open).transpose()?;
        let followed = FollowedMirror { mirror, url, headers };
        followed.headers.iter().try_for_each(|file| followed.renew(file.token()))?;
        Ok(Some(followed))
    }
}

impl FollowedMirror {
    /// Passes on any change of the file. It may be called often.
    pub fn follow(&mut self) -> Result<()> {
        let changed = self.headers.as_mut().and_then(TokenFile::changed);
        changed.map_or(Ok(()), |text| self.renew(&text))
    }

    fn renew(&self, text: &str) -> Result<()> {
        let lines = text.split(['\n', '\r']).filter(|line| !line.trim().is_empty());
        let header =
            |line| str::split_once(line, ':').map(|(name, value)| (name.trim(), value.trim()));
        let headers: Option<Vec<_>> = lines.map(header).collect();
        let headers = headers.context("each line of --mirror-headers must be NAME: VALUE")?;
        Ok(self.mirror.renew(&self.url, &headers)?)
    }
}
