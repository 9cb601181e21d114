use aws_lc_rs::encoding::AsDer;
use aws_lc_rs::rsa::KeySize;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair, RsaKeyPair};
use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use x509_parser::der_parser::parse_der;

use super::*;

fn search(bytes: &[u8]) -> KeySearch {
    fn go(search: &mut KeySearch, bytes: &[u8], layers: u8) {
        search.note(bytes, Path::new("file"), &mut |search, decoded| {
            layers.checked_sub(1).into_iter().for_each(|layers| go(search, decoded, layers));
        });
    }
    let mut search = KeySearch::default();
    go(&mut search, bytes, 8);
    search
}

fn finds(der: &[u8], bytes: &[u8]) -> bool {
    search(bytes).signatures.contains_key(blake3::hash(der).as_bytes())
}

fn in_lines(text: &str, width: usize, before: &str, after: &str) -> String {
    let lines = text.as_bytes().chunks(width).map(|line| str::from_utf8(line).unwrap());
    lines.map(|line| format!("{before}{line}{after}")).collect()
}

fn each_byte(bytes: &[u8], write: impl Fn(u8) -> String) -> String {
    bytes.iter().map(|byte| write(*byte)).collect()
}

/// What programs, documents and tools put around each line.
const QUOTES: [(&str, &str); 11] = [
    ("", "\n"),
    ("      ", "\r\n"),
    ("    \"", "\\n\" +\n"),
    ("// ", "\n"),
    ("//", "\n"),
    ("+", "\n"),
    ("", "&#xA;"),
    ("", "%0A"),
    ("builder.append(\"", "\");\n"),
    ("  echo ", " >>key\n"),
    ("", "\0\0\0\u{40}"),
];

const ENCODINGS: [fn(&[u8]) -> String; 12] = [
    |bytes| STANDARD.encode(bytes),
    |bytes| URL_SAFE_NO_PAD.encode(bytes),
    |bytes| format!("\0\0\0\u{3}key{}\0", STANDARD.encode(bytes)),
    |bytes| STANDARD.encode(bytes).replace('/', "\\/").replace('+', "\\u002B"),
    |bytes| in_lines(&STANDARD.encode(bytes), 60, "", "\n"),
    |bytes| format!("name{}", hex::encode_upper(bytes)),
    |bytes| in_lines(&hex::encode(bytes), 60, "", "\n"),
    |bytes| each_byte(bytes, |byte| format!("(byte) {byte:#x}, ")),
    |bytes| in_lines(&each_byte(bytes, |byte| format!("{byte:02x}:")), 45, "    ", "\n"),
    |bytes| each_byte(bytes, |byte| format!("\\x{byte:02x}")),
    |bytes| each_byte(bytes, |byte| format!("%{byte:02X}")),
    |bytes| bytes.escape_ascii().to_string(),
];

fn ed25519(seed: &[u8; 32]) -> Vec<u8> {
    forms::around_bare(seed)[0].clone()
}

#[test]
fn a_key_of_each_kind_is_found_however_its_lines_are_quoted() {
    let rsa = RsaKeyPair::generate(KeySize::Rsa2048).unwrap().as_der().unwrap();
    let [ed25519, p256] =
        forms::around_bare(&std::array::from_fn(|nth| 37u8.wrapping_mul(nth as u8 + 1)));
    for der in [rsa.as_ref(), &p256, &ed25519] {
        for (digits, width) in
            [(STANDARD.encode(der), 64), (STANDARD.encode(der), 50), (hex::encode(der), 60)]
        {
            for (before, after) in QUOTES {
                let lines = in_lines(&digits, width, before, after);
                let text = format!("The first line of the file.\n{lines}And the last.\n");
                assert!(finds(der, text.as_bytes()), "{text}");
            }
        }
        let lines = in_lines(&STANDARD.encode(der), 7, "", "\n");
        assert!(finds(der, format!("-----BEGIN KEY-----\n{lines}-----END KEY-----").as_bytes()));
    }
}

#[test]
fn a_key_keeps_its_short_last_line_when_another_follows() {
    let keys = [[1; 32], [2; 32]].map(|seed| ed25519(&seed));
    let text =
        String::from_iter(keys.iter().map(|der| in_lines(&STANDARD.encode(der), 60, "", "\n")));
    assert!(keys.iter().all(|der| finds(der, text.as_bytes())));
}

#[test]
fn bare_bytes_are_tried_as_keys_unless_they_are_one_of_many_hashes() {
    let scalar = blake3::hash(b"a login service").as_bytes().to_vec();
    let [_, der] = forms::around_bare(scalar.first_chunk().unwrap());
    let pair = EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_ASN1_SIGNING, &der).unwrap();
    let edwards = Ed25519KeyPair::from_seed_unchecked(&scalar).unwrap();
    let hashes = String::from_iter((0..99).map(|nth| format!("{}\n", blake3::hash(&[nth]))));
    let is_signed =
        |text: &str, kind: &'static dyn signature::VerificationAlgorithm, public: &[u8]| {
            let signatures = search(text.as_bytes()).signatures();
            signatures
                .iter()
                .any(|it| UnparsedPublicKey::new(kind, public).verify(CHALLENGE, &it.bytes).is_ok())
        };
    for text in [
        hex::encode(&scalar),
        STANDARD.encode(&scalar),
        hex::encode([&scalar, edwards.public_key().as_ref()].concat()),
        each_byte(&scalar, |byte| format!("{byte:#04x}, ")) + "}; int length = 32;",
        format!("{hashes}signing_key = {}\n", hex::encode(&scalar)),
    ] {
        assert!(is_signed(&text, &signature::ED25519, edwards.public_key().as_ref()), "{text}");
        assert!(is_signed(&text, &signature::ECDSA_P256_SHA256_ASN1, pair.public_key().as_ref()));
    }
    assert!(search(hashes.as_bytes()).signatures().is_empty());
}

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
    let ec_fields = [&members(ec.as_ref())[2][7..39], &point[1..33], &point[33..]].map(Vec::from);
    for (der, names, values) in [
        (rsa.as_ref(), "n e d p q dp dq qi", members(&members(rsa.as_ref())[2])[1..].to_vec()),
        (ec.as_ref(), "d x y", ec_fields.to_vec()),
        (ed.as_ref(), "d", vec![vec![7; 32]]),
    ] {
        let field = |(name, value)| format!("\"{name}\": \"{}\",\n", URL_SAFE_NO_PAD.encode(value));
        let jwk =
            format!("{{{}\"kty\": 1}}", String::from_iter(names.split(' ').zip(values).map(field)));
        assert!(finds(der, format!("{{\"d\": 1, \"key\": {jwk:?}}}").as_bytes()), "{names}");
    }
}

#[test]
fn a_quoted_key_in_pem_is_found_before_a_longer_block() {
    let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_ASN1_SIGNING).unwrap();
    let der = pair.to_pkcs8v1().unwrap();
    for (before, after) in QUOTES.into_iter().chain([("-", "\n"), ("--", "\n"), ("", "_")]) {
        let block = |bytes: &[u8]| {
            let lines = in_lines(&STANDARD.encode(bytes), 64, before, after);
            format!("{before}-----BEGIN KEY-----{after}{lines}{before}-----END KEY-----{after}")
        };
        let text = block(der.as_ref()) + &block(&[9; 999]);
        assert!(finds(der.as_ref(), text.as_bytes()), "{text}");
    }
}

#[test]
fn a_programs_long_names_are_not_tried_as_keys() {
    let names = [
        "ssl_context_use_private_key_from_the_file_",
        "ReadPrivateKeyFromCertificateStorageBuffer",
    ];
    let text = String::from_iter(names.map(|name| format!("key = {name}A;\n")));
    assert!(names.iter().all(|name| name.len() == 42));
    assert!(search(text.as_bytes()).signatures().is_empty());
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_key_is_found_under_any_two_encodings_among_any_bytes(
        seed: [u8; 32],
        layers in prop::collection::vec(0..ENCODINGS.len(), 1..=2),
        is_wide: bool,
        before: Vec<u8>,
        after: Vec<u8>,
    ) {
        let der = ed25519(&seed);
        let text = layers.iter().fold(der.clone(), |bytes, nth| ENCODINGS[*nth](&bytes).into());
        let widened = text.iter().flat_map(|letter| [*letter, 0].into_iter().take(1 + usize::from(is_wide)));
        let file = [before, vec![0; 2], widened.collect(), vec![0; 2], after].concat();
        prop_assert!(finds(&der, &file), "{}", file.escape_ascii());
    }
}
