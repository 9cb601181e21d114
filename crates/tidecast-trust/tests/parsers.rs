//! Tokens, units, certificates and configs, on good input and on any input.

mod fixture;

use std::fs;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use fixture::fleet;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tidecast_trust::units::{Rate, Shift, Size, Span, UnitError};
use tidecast_trust::{
    EdgeConfig, TokenError, TokenIssuer, console_id, parse_toml, role_of, verify_token,
};
use tidecast_wire::ids::{ConsoleId, EdgeId};
use tidecast_wire::refusal::Refusal;

const HOUR: Duration = Duration::from_secs(3600);
static ISSUER: LazyLock<TokenIssuer> = LazyLock::new(|| fleet().1.token_issuer().unwrap());
static CONFIG: LazyLock<String> =
    LazyLock::new(|| fs::read_to_string(fleet().1.edge_config_path(EdgeId(0))).unwrap());
static CERTIFICATE: LazyLock<CertificateDer> =
    LazyLock::new(|| CertificateDer::from_pem_file(fleet().1.path().join("admin.pem")).unwrap());

fn verify(token: &str) -> Option<ConsoleId> {
    verify_token(token, &ISSUER.sole_key()).ok().map(|claims| claims.console)
}

#[test]
fn a_token_is_good_only_for_its_fleet_and_its_time() {
    let console: ConsoleId = "c".repeat(ConsoleId::MAX_BYTES).parse().unwrap();
    let token = ISSUER.issue(&console, HOUR);
    assert_eq!(verify(&token), Some(console.clone()));
    assert_eq!(verify(&ISSUER.issue(&console, Duration::MAX)), Some(console.clone()));

    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let claims = verify_token(&token, &ISSUER.sole_key()).unwrap();
    assert_eq!(claims.check_time(now), Ok(()));
    assert_eq!(claims.check_time(now + 3601), Err(Refusal::TokenExpired));
    let foreign = fleet().1.token_issuer().unwrap().issue(&console, HOUR);
    assert_eq!(verify_token(&foreign, &ISSUER.sole_key()), Err(TokenError::Signature));
}

#[test]
fn identities_that_look_the_same_are_the_same() {
    let plain: ConsoleId = "caf\u{e9} 1".parse().unwrap();
    let marks = ["\u{feff}", "\u{200b}", "\u{200e}", "\u{ad}", "\u{2060}", "\u{fe0f}", "\u{3164}"];
    let marked = marks.map(|mark| format!("{mark}ca{mark}f\u{e9} 1{mark}"));
    let others = [" caf\u{e9} 1 ", "caf\u{e9}\u{a0}1", "cafe\u{301} 1"].map(String::from);
    for text in marked.iter().chain(&others) {
        assert_eq!(console_id(text).as_ref(), Ok(&plain), "{text:?}");
        assert_eq!(verify(&ISSUER.issue(&text.parse().unwrap(), HOUR)).as_ref(), Some(&plain));
    }
    assert_eq!(console_id("caf\u{e9} 1\r\n").as_ref(), Ok(&plain));
    assert_ne!(console_id("Caf\u{e9} 1").unwrap(), plain);
    assert!(console_id("\u{feff} ").is_err() && console_id("a\nb").is_err());
}

#[test]
fn units_mean_what_they_say() {
    assert_eq!("256MiB".parse(), Ok(Size(256 << 20)));
    assert_eq!("48 GB".parse(), Ok(Size(48_000_000_000)));
    assert_eq!("1.5Gbit".parse(), Ok(Rate(1_500_000_000)));
    for text in [
        "10Gbps",
        "10 Gbit/s",
        "10Gb/s",
        "10gbit",
        "10000 Mbits",
        "10GBit/s",
        "0.01Tbps",
        "10000000Kbps",
    ] {
        assert_eq!(text.parse(), Ok(Rate(10_000_000_000)), "{text}");
    }
    for text in ["10GBps", "10GB/s", "10G", "10Gb", "10bps", "10/s"] {
        assert!(matches!(text.parse::<Rate>(), Err(UnitError::Spelling { .. })), "{text}");
    }
    assert_eq!("2TB".parse(), Ok(Size(2_000_000_000_000)));
    assert_eq!("0.1s".parse(), Ok(Span(Duration::from_millis(100))));
    assert_eq!("10m".parse(), Ok(Span(Duration::from_secs(600))));
    assert_eq!("-90s".parse(), Ok(Shift(-90.0)));
    assert_eq!(Rate(1_500_000_000).to_string(), "1500Mbit");
    assert!(matches!("99999999999GiB".parse::<Size>(), Err(UnitError::TooLarge(_))));
    for text in ["", "5", "MB", "-1MB", "1,5MB", "1e3MB", "1.2.3MB", "5Mb", "5Mbit"] {
        assert!(matches!(text.parse::<Size>(), Err(UnitError::Spelling { .. })), "{text}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_token_carries_any_identity(name in "\\PC{1,32}") {
        let console: ConsoleId = name.parse().unwrap();
        let spelt = console_id(&name).ok();
        prop_assert_eq!(&verify(&ISSUER.issue(&console, HOUR)), &spelt);
        if let Some(spelt) = spelt {
            prop_assert_eq!(verify(&ISSUER.issue(&spelt, HOUR)), Some(spelt));
        }
    }

    #[test]
    fn a_token_leaves_a_plainly_spelt_identity_as_it_is(name in "[!-~à-ÿа-я一-龥]{1,16}( [!-~]{1,8})?") {
        let console: ConsoleId = name.parse().unwrap();
        prop_assert_eq!(verify(&ISSUER.issue(&console, HOUR)), Some(console));
    }

    #[test]
    fn an_altered_token_is_refused(at: Index, with in "[A-Za-z0-9_-]{0,2}") {
        let token = ISSUER.issue(&"console".parse().unwrap(), HOUR);
        let (mut altered, at) = (token.clone(), at.index(token.len()));
        altered.replace_range(at..=at, &with);
        prop_assert_eq!(verify(&altered).is_some(), altered == token);
    }

    #[test]
    fn other_text_is_no_token(text in ".*|eyJhbGciOiJFZERTQSJ9(\\.[A-Za-z0-9_-]{0,90}){0,3}") {
        prop_assert!(verify(&text).is_none());
    }

    #[test]
    fn a_quantity_survives_being_spelt(number: u64, shift in 0..64, factor in prop::sample::select(&[1u64, 1000, 1024][..])) {
        let value = (number >> shift) / factor * factor;
        prop_assert_eq!(Size(value).to_string().parse(), Ok(Size(value)));
        prop_assert_eq!(Rate(value).to_string().parse(), Ok(Rate(value)));
        let span = Span(Duration::from_nanos(value));
        prop_assert_eq!(span.to_string().parse(), Ok(span));
    }

    #[test]
    fn any_text_is_a_quantity_or_is_quoted_back(text in ".*|[0-9]{0,45}\\.?[0-9]{0,45} ?(ms|s|d)") {
        match text.parse::<Span>() {
            Ok(span) => prop_assert_eq!(span.to_string().parse(), Ok(span)),
            Err(error) => prop_assert!(error.to_string().contains(&format!("{text:?}")), "{}", error),
        }
    }

    #[test]
    fn a_damaged_config_loads_or_names_its_file(at: Index, cut in 0..9usize, with in "(?s).{0,4}") {
        let mut text = CONFIG.clone();
        let at = at.index(text.len() - cut);
        text.replace_range(at..at + cut, &with);
        if let Err(error) = parse_toml::<EdgeConfig>("edge.toml".as_ref(), &text) {
            prop_assert!(error.to_string().starts_with("edge.toml: "));
        }
    }

    #[test]
    fn a_truncated_certificate_has_no_role(at: Index) {
        prop_assert_eq!(role_of(&CERTIFICATE[..at.index(CERTIFICATE.len())].into()), None);
    }
}
