//! The two forms that a key itself has: DER and JWK. Any other is one of these in some encoding.

use aws_lc_rs::encoding::AsDer;
use aws_lc_rs::rsa::{KeyPair as RsaKeyPair, KeyPairComponents, PublicKeyComponents};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair, Ed25519KeyPair};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use memchr::memmem::find_iter;

/// No JWK is longer.
const LONGEST: usize = 16 << 10;
/// PKCS #8 for an Ed25519 seed (RFC 8410) and for a P-256 scalar (RFC 5915), up to those 32 bytes.
const BEFORE_BARE_BYTES: [&str; 2] = [
    "302e020100300506032b657004220420",
    "3041020100301306072a8648ce3d020106082a8648ce3d030107042730250201010420",
];

type Tell<'a> = &'a mut dyn FnMut(&[u8]);

/// Tells the DER of each thing that may be a key or a certificate.
pub(super) fn search(bytes: &[u8], tell: Tell) {
    in_der(bytes, tell);
    in_jwks(bytes, tell);
}

/// The DER of each key that these bytes may be.
pub(super) fn around_bare(secret: &[u8; 32]) -> [Vec<u8>; 2] {
    BEFORE_BARE_BYTES.map(|start| [&hex::decode(start).expect("it is hex"), &secret[..]].concat())
}

/// Every JWK has the word `kty`, and so does much Czech and Polish. No byte is parsed more than four times.
fn in_jwks(text: &[u8], tell: Tell) {
    let mut parsed_to = 0;
    for at in find_iter(text, "kty") {
        if at < parsed_to {
            continue;
        }
        let (before, after) =
            (&text[at.saturating_sub(LONGEST)..at], &text[at..text.len().min(at + LONGEST)]);
        let start = at - before.len() + memchr::memrchr2(b'{', b'}', before).unwrap_or(0);
        let end = at + memchr::memchr2(b'{', b'}', after).unwrap_or(after.len());
        from_jwk(&String::from_utf8_lossy(&text[start..end])).iter().for_each(|der| tell(der));
        // With no brace after it, a key that starts late in this stretch may not have ended.
        parsed_to = end.min(at + LONGEST / 2);
    }
}

/// Every private key is a sequence that starts with the version 0 or 1, and a certificate with a sequence and version 2.
fn in_der(bytes: &[u8], tell: Tell) {
    for version in find_iter(bytes, b"\x02\x01").filter(|at| bytes.get(at + 2) <= Some(&2)) {
        for start in version.saturating_sub(10)..version {
            let length = match bytes[start..] {
                [0x30, short @ ..=0x7f, ..] => 2 + usize::from(short),
                [0x30, 0x81, length, ..] => 3 + usize::from(length),
                [0x30, 0x82, high, low, ..] => 4 + usize::from(u16::from_be_bytes([high, low])),
                _ => continue,
            };
            bytes[start..].get(..length).into_iter().for_each(&mut *tell);
        }
    }
}

/// The private key in PKCS #8. The JWK may be quoted in any way, so only its words count.
fn from_jwk(text: &str) -> Option<Vec<u8>> {
    let is_mark = |it: char| !it.is_ascii_alphanumeric() && !"-_".contains(it);
    let field = |name: &str| {
        let words = text.split(is_mark).filter(|word| !word.is_empty());
        URL_SAFE_NO_PAD.decode(words.skip_while(|word| *word != name).nth(1)?).ok()
    };
    let d = field("d")?;
    if let Some(n) = field("n") {
        // Some libraries write the modulus with its sign.
        let n = n.strip_prefix(&[0]).unwrap_or(&n).to_vec();
        let public_key = PublicKeyComponents { n, e: field("e")? };
        let [p, q, dp, dq, qi] = ["p", "q", "dp", "dq", "qi"].map(field);
        let all = KeyPairComponents { public_key, d, p: p?, q: q?, dP: dp?, dQ: dq?, qInv: qi? };
        Some(RsaKeyPair::from_components(&all).ok()?.as_der().ok()?.as_ref().into())
    } else if let Some(y) = field("y") {
        let (kind, point) = (&ECDSA_P256_SHA256_ASN1_SIGNING, [vec![4], field("x")?, y].concat());
        let pair = EcdsaKeyPair::from_private_key_and_public_key(kind, &d, &point).ok()?;
        Some(pair.to_pkcs8v1().ok()?.as_ref().into())
    } else {
        Some(Ed25519KeyPair::from_seed_unchecked(&d).ok()?.to_pkcs8v1().ok()?.as_ref().into())
    }
}
