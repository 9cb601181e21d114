//! What is known of a certificate from the fleet's authority: whose it is, and until when.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use tidecast_wire::serials::Age;
use tidecast_wire::studio::{Studio, StudioId};
use time::OffsetDateTime;

use crate::{Role, role_of};

/// How long a new certificate lasts, unless the operator says otherwise.
pub const CERTIFICATE_LIFE: Duration = Duration::from_secs(730 * 24 * 3600);
/// How long before a certificate expires the operator is warned.
pub const EXPIRY_WARNING: Duration = Duration::from_secs(30 * 24 * 3600);

/// An edge's or an admin's certificate. It means something only once its signature has been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// Its common name: `edge-N`, `admin`, `admin-NAME` or `studio-NAME`.
    pub holder: String,
    /// What a revocation names it by.
    pub serial: Serial,
    /// The last second since 1970 in which it is good.
    pub expires: u64,
    /// Its organisational unit, if it is a studio's from version 0.7 or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub studio_id: Option<StudioId>,
}

impl Certificate {
    /// Reads a certificate. `None` if it is not one that the fleet's authority would make.
    pub fn from_der(der: &CertificateDer<'_>) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(der).ok()?;
        let studio_id = match parsed.subject().iter_organizational_unit().next() {
            Some(unit) => Some(unit.as_str().ok()?.parse().ok()?),
            None => None,
        };
        let certificate = Self {
            studio_id,
            holder: parsed.subject().iter_common_name().next()?.as_str().ok()?.to_owned(),
            serial: Serial(parsed.serial.to_bytes_be()),
            expires: parsed.validity().not_after.timestamp().try_into().ok()?,
        };
        (certificate.role()? == role_of(der)?).then_some(certificate)
    }

    /// What its holder is.
    pub fn role(&self) -> Option<Role> {
        Role::of_holder(&self.holder)
    }

    /// The studio that holds it, if one does.
    pub fn studio(&self) -> Option<Studio> {
        let (_, name) =
            self.holder.split_once('-').filter(|_| self.role() == Some(Role::Studio))?;
        Some(match self.studio_id {
            Some(id) => Studio { name: name.into(), id },
            None => Studio::without_id(name),
        })
    }

    /// What the titles and branches that it covers start with: `NAME-` for a studio, and otherwise nothing.
    pub fn prefix(&self) -> String {
        self.studio().as_ref().map(Studio::prefix).unwrap_or_default()
    }

    /// How long it lasts from `now`, or `None` if it has expired.
    pub fn time_left(&self, now: SystemTime) -> Option<Duration> {
        let now = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Duration::from_secs(self.expires.saturating_add(1))
            .checked_sub(now)
            .filter(|left| !left.is_zero())
    }

    /// The day on which it expires, in UTC.
    pub fn last_day(&self) -> String {
        let time = i64::try_from(self.expires).ok().map(OffsetDateTime::from_unix_timestamp);
        time.and_then(Result::ok).map_or("no day".into(), |time| time.date().to_string())
    }
}

/// A certificate's serial number, which is written in hex.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Serial(#[serde(with = "hex")] pub(crate) Vec<u8>);

impl Serial {
    /// The number, with its highest byte first.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn age(&self) -> Age {
        Age::of(&self.0)
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(&self.0))
    }
}

/// It also reads OpenSSL's spellings, in capitals and with colons.
impl FromStr for Serial {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = hex::decode(text.replace(':', "")).unwrap_or_default();
        let number = Vec::from_iter(bytes.into_iter().skip_while(|byte| *byte == 0));
        match number.len() {
            16..=20 => Ok(Self(number)),
            _ => Err("a serial number is 32 to 40 hex digits"),
        }
    }
}
