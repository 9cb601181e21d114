//! The encoding of the log and of calls between edges: CBOR (RFC 8949), with fields and variants
//! tagged by their names in the source. Renaming one changes the format.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Why bytes can't be read as the type that was expected.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(String);

impl Malformed {
    /// Whether the bytes are sound, but from a build that did not have some field yet.
    pub(crate) fn lacks_a_field(&self) -> bool {
        self.0.contains("missing field")
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    minicbor_serde::to_vec(value).expect("the fleet's types always encode")
}

/// Reads the first value in `bytes`, and skips the fields that this build does not know.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    minicbor_serde::from_slice(bytes).map_err(|error| Malformed(error.to_string()))
}

/// Reads the first value in `bytes`, and fails on a field that this build does not know.
///
/// This is for what the edges agree on. An edge that skipped a field there would serve from another
/// catalogue than the others. The keys of maps must be strings or numbers.
///
/// It returns the bytes that follow the value too.
pub fn decode_exactly<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    let mut unknown = None;
    let mut deserializer = minicbor_serde::Deserializer::new(bytes);
    let value = serde_ignored::deserialize(&mut deserializer, |path| {
        unknown.get_or_insert_with(|| path.to_string());
    })
    .map_err(|error| Malformed(error.to_string()))?;
    let rest = &bytes[deserializer.decoder().position()..];
    unknown.map_or(Ok((value, rest)), |path| Err(Malformed(format!("unknown field `{path}`"))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Older {
        rate: u64,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Newer {
        #[serde(default)]
        groups: Vec<(String, u8)>,
        rate: u64,
    }

    #[test]
    fn two_builds_read_each_others_calls() {
        let newer = encode(&Newer { groups: vec![("a".into(), 1)], rate: 7 });
        assert_eq!(decode::<Older>(&newer).unwrap(), Older { rate: 7 });
        let older = encode(&Older { rate: 7 });
        assert_eq!(decode_exactly::<Newer>(&older).unwrap().0, Newer { groups: vec![], rate: 7 });
        let error = decode_exactly::<Older>(&newer).unwrap_err();
        assert_eq!(error.to_string(), "unknown field `groups`");
    }
}
