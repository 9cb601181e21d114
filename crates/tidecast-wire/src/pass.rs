//! A publisher's pass: a token, made by an edge, that is good for titles before their release.

use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::catalogue::Catalogue;
use crate::ids::ConsoleId;
use crate::refusal::Refusal;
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
    /// The epoch with whose secret its tag is made. That is on no disk, and a revoked edge gets no
    /// further one. So a pass starts or renews a session only while the edges keep this epoch.
    #[n(3)]
    pub epoch: u64,
    /// Whose certificate it was given for.
    #[n(4)]
    pub bearer: Box<Bearer>,
}

/// The certificate on which a pass rests.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Bearer {
    /// Its holder.
    #[n(0)]
    pub holder: String,
    /// Its serial number.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub serial: Vec<u8>,
}

impl Bearer {
    /// Whether its holder is a studio.
    pub fn is_studio(&self) -> bool {
        self.holder.starts_with(crate::studio::HOLDER_PREFIX)
    }

    /// Refuses a certificate that is revoked. Its holder may have a newer one, and get another pass.
    pub fn check(&self, catalogue: &Catalogue) -> Result<(), Refusal> {
        let is_revoked = catalogue.revoked_serials.covers(&self.holder, &self.serial);
        if is_revoked { Err(Refusal::BadToken) } else { Ok(()) }
    }
}

impl Pass {
    /// How long a session lasts on one.
    pub const LIFE: Duration = Duration::from_secs(150);

    /// What a handshake begins with if its hello will show one, so that an edge which is out of CPU can take it.
    pub const HANDSHAKE_MARK: [u8; 8] = *b"tc/early";

    /// Whether a token is written as a pass. That says nothing of whether it is good.
    pub fn is_form_of(token: &str) -> bool {
        token.starts_with(MARK)
    }

    /// The text to show in place of a token.
    pub fn seal(&self, catalogue: &Catalogue) -> Option<String> {
        let body = minicbor::to_vec(self).ok()?;
        Some(format!("{MARK}{}{}", self.tag(&body, catalogue)?, hex::encode(&body)))
    }

    /// Checks a token, if it has the form of a pass.
    pub fn open(token: &str, catalogue: &Catalogue) -> Result<Option<Self>, Refusal> {
        let bytes =
            token.strip_prefix(MARK).and_then(|it| hex::decode(it).ok()).unwrap_or_default();
        let Some((tag, body)) = bytes.split_first_chunk::<32>() else { return Ok(None) };
        let pass: Self = minicbor::decode(body).map_err(|_| Refusal::BadToken)?;
        match pass.tag(body, catalogue) {
            // This comparison takes constant time.
            Some(right) if right == *tag => {
                pass.bearer.check(catalogue)?;
                Ok(Some(pass))
            }
            Some(_) => Err(Refusal::BadToken),
            None if catalogue.epochs.iter().any(|it| pass.epoch < it.sequence) => {
                Err(Refusal::TokenExpired)
            }
            None => Err(Refusal::NoQuorum),
        }
    }

    fn tag(&self, body: &[u8], catalogue: &Catalogue) -> Option<blake3::Hash> {
        let secret = catalogue.epochs.iter().find(|it| it.sequence == self.epoch)?.secret.expose();
        Some(blake3::keyed_hash(Secret::derive("tidecast pass 2", &[secret]).expose(), body))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalogue::Epoch;

    fn with_epoch(sequence: u64, secret: u8) -> Catalogue {
        let (start, end) = Default::default();
        let epoch = Epoch { sequence, start, end, secret: Secret::new([secret; 32]) };
        Catalogue { epochs: vec![epoch], ..Catalogue::default() }
    }

    #[test]
    fn a_pass_is_good_only_with_the_secret_of_an_epoch_that_the_edge_has() {
        let pass = Pass {
            console: "den".parse().unwrap(),
            prefix: "a-".into(),
            expires: 9,
            epoch: 5,
            bearer: Box::new(Bearer { holder: "studio-a".into(), serial: vec![1] }),
        };
        let token = pass.seal(&with_epoch(5, 1)).unwrap();
        assert_eq!(Pass::open(&token, &with_epoch(5, 1)), Ok(Some(pass)));
        assert_eq!(Pass::open(&token, &with_epoch(5, 2)), Err(Refusal::BadToken));
        assert_eq!(Pass::open(&token, &with_epoch(6, 1)), Err(Refusal::TokenExpired));
        assert_eq!(Pass::open(&token, &with_epoch(4, 1)), Err(Refusal::NoQuorum));
    }
}
