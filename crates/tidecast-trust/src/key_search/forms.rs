//! The forms in which a key can lie anywhere in a file: DER, and as text of 8 or 16 bits, PEM, base64, hex or a JWK.

use std::ops::Range;

use aws_lc_rs::encoding::AsDer;
use aws_lc_rs::rsa::{KeyPair as RsaKeyPair, KeyPairComponents, PublicKeyComponents};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair, Ed25519KeyPair};
use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD};
use memchr::memmem::find_iter;

use super::KeySearch;

const LONGEST: usize = KeySearch::LONGEST;
/// No key has fewer characters, in hex or in base64.
const SHORTEST: usize = 64;

/// Something that may be a key or a certificate.
#[derive(Clone, Copy)]
pub(super) enum Found<'a> {
    Der(&'a [u8]),
    Hex([u8; 32]),
}

type Tell<'a> = &'a mut dyn FnMut(Found);

pub(super) fn search(bytes: &[u8], tell: Tell) {
    in_der(bytes, tell);
    in_text(bytes, tell);
    // Read from an odd offset, big-endian UTF-16 is little-endian, but for its last letter.
    for shifted in [bytes, bytes.get(1..).unwrap_or_default()] {
        let (units, last) = shifted.as_chunks::<2>();
        for run in runs(units, |[low, high]| (1..0x80).contains(low) && *high == 0) {
            let after = units.get(run.end).map(|unit| &unit[0]).or(last.first());
            in_text(
                &Vec::from_iter(units[run].iter().map(|unit| unit[0]).chain(after.copied())),
                tell,
            );
        }
    }
}

fn in_text(text: &[u8], tell: Tell) {
    let mut decoded_to = 0;
    for run in runs(text, is_base64) {
        in_hex(&text[run.clone()], tell);
        // Stores of secrets keep a whole file in base64.
        if run.end > decoded_to {
            let mut digits = Vec::new();
            decoded_to = join_lines(text, run, &mut digits);
            // Whatever word follows the last line may have been taken for a part of it.
            digits.resize(digits.len().next_multiple_of(4), b'A');
            STANDARD_NO_PAD.decode(digits).iter().for_each(|bytes| search(bytes, tell));
        }
    }
    // A parser would miss a key that is indented in YAML, or quoted in JSON or in a program.
    for start in find_iter(text, "-----BEGIN ") {
        let block = &text[start..text.len().min(start + LONGEST)];
        let mut dashes = find_iter(block, "-----").skip(1);
        let Some((open, close)) = dashes.next().zip(dashes.next()) else { continue };
        let mut body = unescaped(&block[open..close]);
        body.retain(|it| it.is_ascii_alphanumeric() || "+/".contains(it));
        STANDARD_NO_PAD.decode(body).iter().for_each(|der| tell(Found::Der(der)));
    }
    in_jwks(text, tell);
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
        from_jwk(&unescaped(&text[start..end])).iter().for_each(|der| tell(Found::Der(der)));
        // With no brace after it, a key that starts late in this stretch may not have ended.
        parsed_to = end.min(at + LONGEST / 2);
    }
}

fn is_base64(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || b"+/".contains(byte)
}

/// Gathers the base64 that is wrapped at the width of its `first` line, and returns where its last full line ends.
fn join_lines(text: &[u8], first: Range<usize>, digits: &mut Vec<u8>) -> usize {
    let mut end = first.end;
    digits.extend(&text[first.clone()]);
    while first.len().is_multiple_of(4) {
        let mut rest = &text[end..];
        while let [b'\\', b'n' | b'r', after @ ..] | [b'\n' | b'\r' | b' ' | b'\t', after @ ..] =
            rest
        {
            rest = after;
        }
        let width = rest.iter().take(first.len() + 1).take_while(|it| is_base64(it)).count();
        if width <= first.len() {
            digits.extend(&rest[..width]);
        }
        if width != first.len() {
            break;
        }
        end = text.len() - rest.len() + width;
    }
    end
}

/// A key may touch other digits, such as those of a name or a length in a pack.
fn in_hex(text: &[u8], tell: Tell) {
    for run in runs(text, u8::is_ascii_hexdigit) {
        let mut windows = text[run].windows(SHORTEST);
        let first = Vec::from_iter(windows.by_ref().take(SHORTEST + 1));
        let near_an_end = first.into_iter().chain(windows.rev().take(SHORTEST + 1));
        near_an_end.flat_map(hex::FromHex::from_hex).for_each(|secret| tell(Found::Hex(secret)));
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
            bytes[start..].get(..length).into_iter().for_each(|der| tell(Found::Der(der)));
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

/// Undoes JSON's escapes, however often they were applied.
fn unescaped(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(text);
    let mut pieces = text.split('\\');
    let mut plain = String::from(pieces.next().unwrap_or_default());
    for piece in pieces {
        let code = piece.strip_prefix('u').and_then(|it| u8::from_str_radix(it.get(..4)?, 16).ok());
        match (code, piece.strip_prefix(['n', 'r', 't'])) {
            (Some(code), _) => plain.extend([code.into()].into_iter().chain(piece[5..].chars())),
            (_, Some(rest)) => plain.extend([" ", rest]),
            _ => plain.push_str(piece),
        }
    }
    plain
}

/// Each stretch of [`SHORTEST`] or more items that all belong. It looks at few of the others.
fn runs<T>(items: &[T], belongs: impl Fn(&T) -> bool) -> impl Iterator<Item = Range<usize>> {
    let mut at = SHORTEST - 1;
    std::iter::from_fn(move || {
        while at < items.len() {
            let end = at + items[at..].iter().take_while(|it| belongs(it)).count();
            let start = at - items[..at].iter().rev().take_while(|it| belongs(it)).count();
            at = end + SHORTEST;
            if end - start >= SHORTEST {
                return Some(start..end);
            }
        }
        None
    })
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::rsa::KeySize;
    use aws_lc_rs::signature::KeyPair;
    use x509_parser::der_parser::parse_der;

    use super::*;

    /// The contents of a sequence's members.
    fn members(der: &[u8]) -> Vec<Vec<u8>> {
        let sequence = parse_der(der).unwrap().1;
        let members = sequence.as_sequence().unwrap().iter();
        members.map(|it| it.as_slice().unwrap_or_default().to_vec()).collect()
    }

    #[test]
    fn a_jwk_of_each_kind_is_found_inside_a_string() {
        let rsa = RsaKeyPair::generate(KeySize::Rsa2048).unwrap().as_der().unwrap();
        let ec = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_ASN1_SIGNING).unwrap();
        let (point, ec) = (ec.public_key().as_ref(), ec.to_pkcs8v1().unwrap());
        let ed = Ed25519KeyPair::from_seed_unchecked(&[7; 32]).unwrap().to_pkcs8v1().unwrap();
        let ec_fields =
            [&members(ec.as_ref())[2][7..39], &point[1..33], &point[33..]].map(Vec::from);
        for (der, names, values) in [
            (rsa.as_ref(), "n e d p q dp dq qi", members(&members(rsa.as_ref())[2])[1..].to_vec()),
            (ec.as_ref(), "d x y", ec_fields.to_vec()),
            (ed.as_ref(), "d", vec![vec![7; 32]]),
        ] {
            let field =
                |(name, value)| format!("\"{name}\": \"{}\",\n", URL_SAFE_NO_PAD.encode(value));
            let jwk = format!(
                "{{{}\"kty\": 1}}",
                String::from_iter(names.split(' ').zip(values).map(field))
            );
            let mut is_found = false;
            search(format!("{{\"d\": 1, \"key\": {jwk:?}}}").as_bytes(), &mut |found| {
                is_found |= matches!(found, Found::Der(found) if found == der);
            });
            assert!(is_found, "{names}");
        }
    }
}
