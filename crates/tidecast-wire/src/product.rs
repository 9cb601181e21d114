//! Products: what a build is a version of. Builds replace each other exactly when theirs are equal.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Decoder, Encode, decode};
use serde::{Deserialize, Serialize};

use crate::ids::{Name, NameError, ObjectId};

/// The start of a build's index. No file starts with this by chance.
pub const INDEX_MAGIC: &[u8] = b"\x89tidecast build\r\n\x1a\0";
/// Follows the magic. A field that older consoles may ignore needs no new version.
pub const INDEX_VERSION: u8 = 1;

/// A game, or one edition or platform of it: `STUDIO/NAME`, or just `NAME` if it is no studio's.
///
/// It names no fleet, so it is the same at every provider.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, Encode)]
#[cbor(transparent)]
#[serde(try_from = "String")]
pub struct Product(Name);

/// Why a text is not a [`Product`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProductError {
    /// It is not even a name.
    #[error(transparent)]
    Name(#[from] NameError),
    /// It has too many parts, an empty one or a space.
    #[error("a product is NAME or STUDIO/NAME, with no spaces")]
    Form,
}

/// What a fleet knows of a build from before products, whose index can't say it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Lineage {
    /// The product that the offered build has been given.
    #[n(0)]
    pub product: Option<Product>,
    /// Whether the build that the hello called installed is a version of the offered one, if the fleet knows.
    #[n(1)]
    pub replaces_installed: Option<bool>,
    /// The product of that build, if the fleet knows it.
    #[n(2)]
    pub installed_product: Option<Product>,
}

/// The hash and the name of the build that an index is of.
pub fn build_in(index: &[u8]) -> Option<(ObjectId, Name)> {
    #[derive(Decode)]
    struct Index {
        #[n(0)]
        build: ObjectId,
        #[n(3)]
        full: Part,
    }
    #[derive(Decode)]
    struct Part {
        #[n(0)]
        owner: Name,
    }
    let Index { build, full } = read_index(index)?;
    Some((build, full.owner))
}

/// Reads some fields of an index. `tidecast-builds` defines them all.
fn read_index<'a, T: Decode<'a, ()>>(index: &'a [u8]) -> Option<T> {
    minicbor::decode(index.strip_prefix(INDEX_MAGIC)?.strip_prefix(&[INDEX_VERSION])?).ok()
}

impl Product {
    /// Its studio, if it has one.
    pub fn studio(&self) -> Option<&str> {
        self.0.as_str().split_once('/').map(|(studio, _)| studio)
    }

    /// What its studio calls it.
    pub fn name(&self) -> &str {
        self.0.as_str().split_once('/').map_or(self.0.as_str(), |(_, name)| name)
    }

    /// The product that a build's index or preview states.
    pub fn stated_in(index: &[u8]) -> Option<Self> {
        #[derive(Decode)]
        struct Index {
            #[n(7)]
            product: Option<Product>,
        }
        read_index::<Index>(index)?.product
    }
}

impl TryFrom<String> for Product {
    type Error = ProductError;

    fn try_from(text: String) -> Result<Self, ProductError> {
        let name = Name::try_from(text)?;
        let parts = Vec::from_iter(name.as_str().split('/'));
        let is_word = |part: &&str| !part.is_empty() && !part.contains(char::is_whitespace);
        if parts.len() > 2 || !parts.iter().all(is_word) {
            return Err(ProductError::Form);
        }
        Ok(Self(name))
    }
}

impl FromStr for Product {
    type Err = ProductError;

    fn from_str(text: &str) -> Result<Self, ProductError> {
        text.to_owned().try_into()
    }
}

impl<C> Decode<'_, C> for Product {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        decoder.str()?.parse().map_err(decode::Error::custom)
    }
}

impl fmt::Display for Product {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_product_has_one_word_and_perhaps_a_studio() {
        for (text, studio) in [("game", None), ("kestrel/game-win64", Some("kestrel"))] {
            assert_eq!(text.parse::<Product>().unwrap().studio(), studio);
        }
        for text in ["", "/", "a/", "/a", "a/b/c", "game ", "game\r", &"a".repeat(129)] {
            assert!(text.parse::<Product>().is_err(), "{text:?}");
        }
    }
}
