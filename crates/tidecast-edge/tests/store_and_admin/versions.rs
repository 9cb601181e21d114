//! Admin calls between builds. These types stand for those of a later and of an earlier build.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidecast_edge::admin::{EdgeReport, Health};
use tidecast_fleet::{Service, Stamp, admin_connect, rpc};

use crate::harness::{TestFleet, id};

#[derive(Serialize)]
enum LaterCall {
    Report { with_history: bool },
    Withdraw { reason: &'static str, name: &'static str, stamp: Stamp },
    Preload { name: &'static str },
}

#[derive(Debug, Deserialize)]
enum Failure {
    Incompatible(String),
}

#[derive(Debug, Deserialize)]
struct Done {}

#[derive(Deserialize)]
struct EarlierReport {
    titles: Vec<EarlierTitle>,
}

#[derive(Deserialize)]
struct EarlierTitle {
    withdrawn: bool,
}

fn call<T: DeserializeOwned>(fleet: &TestFleet, call: impl Serialize) -> Result<T, Failure> {
    fleet.edge(0).runtime.block_on(async {
        let admin = admin_connect(&fleet.folder, id(0)).await.unwrap();
        let (mut send, mut receive) = admin.open(Service::Admin).await.unwrap();
        rpc::send(&mut send, &call).await.unwrap();
        rpc::receive(&mut receive).await.unwrap()
    })
}

#[test]
fn builds_skip_each_others_fields_and_an_unknown_call_is_named() {
    let fleet = TestFleet::start(1);
    fleet.publish("patch", b"bytes").unwrap();
    let stamp = Stamp::new(fleet.client.head().unwrap());
    let Done {} =
        call(&fleet, LaterCall::Withdraw { reason: "a bug", name: "patch", stamp }).unwrap();
    let report: EarlierReport = call(&fleet, LaterCall::Report { with_history: true }).unwrap();
    assert!(report.titles[0].withdrawn);

    let Failure::Incompatible(cause) =
        call::<Done>(&fleet, LaterCall::Preload { name: "patch" }).unwrap_err();
    assert!(cause.contains("does not know this call") && cause.contains("Preload"), "{cause}");
}

#[test]
fn garbage_gets_only_an_error_and_the_edge_goes_on() {
    let fleet = TestFleet::start(1);
    assert!(matches!(call::<Done>(&fleet, [0xffu8; 9]), Err(Failure::Incompatible(_))));
    assert!(fleet.full_status().can_serve);
}

#[test]
fn a_report_is_read_with_other_counters_and_an_unknown_state() {
    let fleet = TestFleet::start(1);
    let mut later = serde_json::to_value(fleet.full_status().edges[0].report.clone()).unwrap();
    later["health"] = "hibernating".into();
    later["stats"] = serde_json::json!({"members": 4, "relays": 9});
    let report: EdgeReport = serde_json::from_value(later).unwrap();
    assert_eq!((report.health, report.stats.members), (Health::Unknown, 4));
}
