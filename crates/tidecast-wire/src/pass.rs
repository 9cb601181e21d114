//! A publisher's pass: a token, made by an edge, that is good for titles before their release.

use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::catalogue::Catalogue;
use crate::ids::{ConsoleId, Name};
use crate::secret::Secret;

/// No JWT starts with this.
const MARK: &str = "pass:";

/// What a pass says.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Pass {
    /// The identity to download as.
    #[n(0)]
    pub console: ConsoleId,
    /// It is for the names that start with this.
    #[n(1)]
    pub prefix: String,
    /// The first second since 1970 in which it is no longer good.
    #[n(2)]
    pub expires: u64,
    /// Any title that its holder may know of. Its tag is made with that title's incarnation, which
    /// every edge has and nobody else does.
    #[n(3)]
    pub keyed_by: Name,
}

impl Pass {
    /// How long one lasts, and so how long it can outlast the certificate that it was given for.
    pub const LIFE: Duration = Duration::from_secs(150);

    /// The text to show in place of a token.
    pub fn seal(&self, catalogue: &Catalogue) -> Option<String> {
        let body = minicbor::to_vec(self).ok()?;
        Some(format!("{MARK}{}{}", self.tag(&body, catalogue)?, hex::encode(&body)))
    }

    /// Reads a token that is a pass from this fleet.
    pub fn open(token: &str, catalogue: &Catalogue) -> Option<Self> {
        let bytes = hex::decode(token.strip_prefix(MARK)?).ok()?;
        let (tag, body) = bytes.split_first_chunk::<32>()?;
        let pass: Self = minicbor::decode(body).ok()?;
        // This comparison takes constant time.
        (pass.tag(body, catalogue)? == *tag).then_some(pass)
    }

    fn tag(&self, body: &[u8], catalogue: &Catalogue) -> Option<blake3::Hash> {
        let incarnation = catalogue.titles.get(&self.keyed_by)?.incarnation.expose();
        Some(blake3::keyed_hash(Secret::derive("tidecast pass 1", &[incarnation]).expose(), body))
    }
}
