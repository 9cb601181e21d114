//! What an edge takes as a new certificate or a revocation, and what it keeps.

mod fixture;

use std::fs;
use std::time::{Duration, SystemTime};

use fixture::fleet;
use tidecast_trust::{
    CERTIFICATE_LIFE, Certificate, Credentials, EdgeConfig, FleetDir, ForeignList, Heard, Role,
    Serial,
};
use tidecast_wire::ids::EdgeId;

const EDGE: Role = Role::Edge(EdgeId(0));

/// Edge 0's config, in a folder that the operator's commands don't write to.
fn on_host(fleet: &FleetDir) -> EdgeConfig {
    let host = fleet.path().with_file_name("host");
    fs::rename(fleet.path().join("edge-0"), &host).unwrap();
    fs::create_dir(host.join("data")).unwrap();
    EdgeConfig::load(host.join("edge.toml")).unwrap()
}

fn serial(digit: char) -> Serial {
    digit.to_string().repeat(32).parse().unwrap()
}

#[test]
fn only_its_own_unrevoked_certificate_from_its_own_authority_is_installed() {
    let ((_a, ours), (_b, theirs)) = (fleet(), fleet());
    let credentials = Credentials::open(&on_host(&ours)).unwrap();
    let (first, revoked) = (credentials.certificate(), ours.renew(EDGE, CERTIFICATE_LIFE).unwrap());
    ours.revoke(&[revoked.certificate().unwrap().serial]).unwrap();
    credentials.learn(&ours.revocations().unwrap().to_pem()).unwrap();
    for (new, cause) in [
        (theirs.renew(EDGE, CERTIFICATE_LIFE).unwrap(), "not issued by this fleet's authority"),
        (
            ours.renew(Role::Edge(EdgeId(1)), CERTIFICATE_LIFE).unwrap(),
            "not the certificate of edge-0",
        ),
        (ours.renew(Role::Admin, CERTIFICATE_LIFE).unwrap(), "not the certificate of edge-0"),
        (revoked, "is revoked"),
    ] {
        let error = credentials.install(&new).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
        assert!(!format!("{new:?}").contains("PRIVATE"));
    }
    assert_eq!(credentials.certificate(), first);
}

#[test]
fn a_renewed_certificate_lasts_until_it_is_damaged_or_the_operator_installs_another() {
    let (_scratch, fleet) = fleet();
    let config = on_host(&fleet);
    let after_restart = || Credentials::open(&config).unwrap().certificate();
    let (first, new) = (after_restart(), fleet.renew(EDGE, CERTIFICATE_LIFE).unwrap());
    Credentials::open(&config).unwrap().install(&new).unwrap();
    assert_eq!(Some(after_restart()), new.certificate());

    let path = config.data_dir.join("renewed.pem");
    let whole = fs::read(&path).unwrap();
    fs::write(&path, &whole[..whole.len() / 2]).unwrap();
    assert_eq!(after_restart(), first);
    fs::write(&path, whole).unwrap();

    fs::create_dir(fleet.path().join("edge-0")).unwrap();
    let by_hand = fleet.renew(EDGE, CERTIFICATE_LIFE).unwrap();
    for file in ["edge.pem", "edge.key"] {
        fs::copy(fleet.path().join("edge-0").join(file), config.data_dir.with_file_name(file))
            .unwrap();
    }
    assert_eq!(Some(after_restart()), by_hand.certificate());
}

#[test]
fn lists_that_were_signed_apart_add_up_and_an_older_or_foreign_one_undoes_nothing() {
    let ((_a, ours), (_b, theirs)) = (fleet(), fleet());
    let credentials = Credentials::open(&on_host(&ours)).unwrap();
    let signed = |fleet: &FleetDir, digits: &str| {
        let _ = fs::remove_file(fleet.path().join("revoked.crl"));
        fleet.revoke(&Vec::from_iter(digits.chars().map(serial))).unwrap();
        fleet.revocations().unwrap().to_pem()
    };
    assert_eq!(credentials.learn(&signed(&ours, "12")), Ok(true));
    assert_eq!(credentials.learn(&signed(&ours, "1f")), Ok(true));
    assert_eq!(credentials.learn(&signed(&ours, "1")), Ok(false));
    assert_eq!(credentials.learn(""), Ok(false));
    assert_eq!(credentials.learn(&signed(&theirs, "124f")), Err(ForeignList));
    assert_eq!(credentials.learn("nonsense"), Err(ForeignList));
    let revoked = |digit| {
        credentials.is_revoked(&Certificate { serial: serial(digit), ..credentials.certificate() })
    };
    assert_eq!(['1', '2', '4', 'f'].map(revoked), [true, true, false, true]);

    let covering = signed(&ours, "123f");
    assert_eq!(credentials.learn(&covering), Ok(true));
    assert_eq!(credentials.revocations(), covering);
}

#[test]
fn another_fleets_authority_key_signs_nothing() {
    let ((_a, ours), (_b, theirs)) = (fleet(), fleet());
    fs::copy(theirs.path().join("authority.key"), ours.path().join("authority.key")).unwrap();
    let error = ours.renew(Role::Admin, CERTIFICATE_LIFE).unwrap_err().to_string();
    assert!(error.contains("not the key of this fleet's authority"), "{error}");
    ours.admin_tls().unwrap();
}

#[test]
fn a_folder_that_has_missed_a_cutoff_does_not_replace_a_good_key_with_a_revoked_one() {
    let (_scratch, fleet) = fleet();
    let ana = fleet.path().with_file_name("ana");
    let issue = || fleet.issue_admin("admin-ana", &ana, CERTIFICATE_LIFE).unwrap().certificate();
    fleet.revoke(&[fleet.cutoff("admin-ana").unwrap()]).unwrap();
    let (revoked, _good) = (fleet.revocations().unwrap(), issue());
    for file in ["revoked.crl", "certificates.toml"] {
        fs::remove_file(fleet.path().join(file)).unwrap();
    }
    assert!(!revoked.contains(&issue().unwrap()));
}

#[test]
fn a_certificates_life_counts_from_the_fleets_time() {
    let ((_scratch, mut fleet), hour) = (fleet(), Duration::from_secs(3600));
    for time in [SystemTime::now() - 100 * hour, SystemTime::now() + 100 * hour] {
        fleet.hear(Heard { time: Some(time), ..Heard::default() });
        let certificate = fleet.renew(EDGE, hour).unwrap().certificate().unwrap();
        assert_eq!(certificate.time_left(time).map(|left| left.as_secs() / 60), Some(60));
    }
}
