//! Every store keeps the same promises, and the server admits only those whom it should.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fmt, fs};

use bytes::Bytes;
use futures_util::future::join_all;
use object_store::aws::AmazonS3Builder;
use tempfile::TempDir;
use tidecast_archive::{Answer, Bucket, Created, Folder, Store, for_admin, for_edge, probe, serve};
use tidecast_testing::{Minio, in_private_network};
use tidecast_trust::{
    ArchiveAddress, ArchiveConfig, Credentials, EdgeConfig, EdgeSpec, FleetDir, FleetSpec, Network,
    Role,
};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::EdgeId;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

async fn keeps_its_promises(store: &dyn Store) {
    assert_eq!(store.get("log/00").await, Ok(None));
    assert_eq!(store.list("log").await, Ok(Vec::new()));
    let slots = Vec::from_iter((0..20).map(|slot| format!("{slot:02}")));
    for key in slots.iter().rev().map(|slot| format!("log/{slot}")) {
        let bytes = |writer| Bytes::from(vec![writer; 100_000]);
        let outcomes = join_all((0..8).map(|writer| store.create(&key, bytes(writer)))).await;
        let outcomes = (0..).zip(outcomes.into_iter().map(Result::unwrap));
        let winners = Vec::from_iter(outcomes.filter(|(_, created)| *created == Created::New));
        assert_eq!(winners.len(), 1, "{key}");
        assert!(store.get(&key).await == Ok(Some(bytes(winners[0].0))), "{key}");
    }
    assert_eq!(store.create("log/deeper/1", Bytes::new()).await, Ok(Created::New));
    assert_eq!(store.list("log").await, Ok(slots));
    probe(store).await.unwrap();
    probe(store).await.unwrap();
    for name in ["1", "2", "4", "5"] {
        _ = store.create(&format!("parts/{name}"), Bytes::new()).await.unwrap();
    }
    let in_parts = store.list_in_parts("parts", ["1", "3", "4"].map(String::from).into());
    assert_eq!(in_parts.await.unwrap(), ["1", "2", "4", "5"]);
}

#[tokio::test]
async fn a_folder_gives_each_key_to_one_writer() {
    let scratch = TempDir::new().unwrap();
    keeps_its_promises(&Folder::new(scratch.path())).await;
}

#[test]
fn so_does_a_real_bucket_and_one_that_is_down_is_not_empty() {
    in_private_network(|| {
        let scratch = TempDir::new().unwrap();
        let server = Minio::start(scratch.path());
        let settings =
            Minio::ENVIRONMENT.iter().fold(AmazonS3Builder::new(), |all, (key, value)| {
                all.with_config(key.to_lowercase().parse().unwrap(), *value)
            });
        Runtime::new().unwrap().block_on(async {
            let bucket = Bucket::new(settings, Minio::BUCKET, "a b/c").unwrap();
            keeps_its_promises(&bucket).await;
            drop(server);
            bucket.get("log/99").await.unwrap_err();
        });
    });
}

#[tokio::test]
async fn so_does_the_server_which_may_restart_between_calls() {
    let mut served = Served::start().await;
    let edge = served.edge(0);
    keeps_its_promises(&*edge).await;
    served.restart().await;
    assert_eq!(edge.list("log").await.unwrap().len(), 20);
    assert_eq!(served.admin(&served.fleet).get("log/07").await, edge.get("log/07").await);
}

#[tokio::test]
async fn all_that_the_superuser_writes_in_a_folder_belongs_to_its_owner() {
    let root = TempDir::new().unwrap();
    // Any other user can't give it away, and so owns all anyway.
    std::os::unix::fs::chown(&root, Some(900), Some(900)).ok();
    let created = Folder::new(root.path()).create("fleet/log/1", Bytes::new()).await;
    assert_eq!(created, Ok(Created::New));
    let owner =
        |path| std::os::unix::fs::MetadataExt::uid(&root.path().join(path).metadata().unwrap());
    assert_eq!(["fleet", "fleet/log", "fleet/log/1"].map(owner), [owner(""); 3]);
}

#[tokio::test]
async fn a_folder_that_is_not_there_is_neither_empty_nor_made() {
    let scratch = TempDir::new().unwrap();
    let folder = Folder::new(scratch.path().join("unmounted"));
    folder.get("log/1").await.unwrap_err();
    folder.list("log").await.unwrap_err();
    folder.create("log/1", Bytes::new()).await.unwrap_err();
    assert_eq!(fs::read_dir(&scratch).unwrap().count(), 0);
}

#[tokio::test]
async fn no_key_leads_out_of_the_servers_folder() {
    let served = Served::start().await;
    assert_refused(served.edge(0).get("../../server.key").await, "is not a key");
    assert_refused(served.edge(0).create("../../new", Bytes::new()).await, "is not a key");
}

#[tokio::test]
async fn the_server_learns_of_a_revoked_edge_from_any_caller_and_never_forgets() {
    let mut served = Served::start().await;
    let stolen = served.edge(1);
    assert_eq!(stolen.get("log/1").await, Ok(None));
    served.fleet.revoke(&[served.credentials(1).certificate().serial]).unwrap();
    assert_eq!(served.edge(0).get("log/1").await, Ok(None));
    assert_refused(stolen.create("log/1", Bytes::new()).await, "edge-1 is revoked");
    served.restart().await;
    assert_refused(stolen.create("log/1", Bytes::new()).await, "edge-1 is revoked");
}

#[tokio::test]
async fn a_revocation_that_could_not_be_saved_is_saved_at_a_later_call() {
    let mut served = Served::start().await;
    let (stolen, obstacle) = (served.edge(1), served.config.archive_dir.join("revoked.crl"));
    assert_eq!(stolen.get("log/1").await, Ok(None));
    std::fs::create_dir(&obstacle).unwrap();
    served.fleet.revoke(&[served.credentials(1).certificate().serial]).unwrap();
    assert_eq!(served.edge(0).get("log/1").await, Ok(None));
    std::fs::remove_dir(obstacle).unwrap();
    assert_eq!(served.edge(0).get("log/1").await, Ok(None));
    served.restart().await;
    assert_refused(stolen.get("log/1").await, "edge-1 is revoked");
}

#[tokio::test]
async fn the_server_refuses_named_admins_expired_certificates_and_other_fleets() {
    let (served, other) = (Served::start().await, Served::start().await);
    let ana = served.scratch.path().join("ana");
    served.fleet.issue_admin("admin-ana", &ana, Duration::from_secs(3600)).unwrap();
    assert_refused(served.admin(&FleetDir::open(ana).unwrap()).get("log/1").await, "admin-ana");
    assert_refused(served.admin(&other.fleet).get("log/1").await, "certificate");
    served.fleet.renew(Role::Admin, Duration::ZERO).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_refused(served.admin(&served.fleet).get("log/1").await, "has expired");
}

#[tokio::test]
async fn a_store_whose_second_create_succeeds_is_refused_whatever_it_says() {
    for says in [Created::New, Created::Exists] {
        let store = Overwriting { objects: Mutex::default(), says };
        assert_refused(probe(&store).await, "a second write");
    }
}

#[track_caller]
fn assert_refused(outcome: Result<impl fmt::Debug, tidecast_archive::Error>, cause: &str) {
    let error = outcome.unwrap_err().to_string();
    assert!(error.contains(cause), "{error}");
}

/// A fleet's folder, and its archive's server.
struct Served {
    scratch: TempDir,
    fleet: FleetDir,
    config: ArchiveConfig,
    server: JoinSet<()>,
}

impl Served {
    async fn start() -> Self {
        let edge = |host| EdgeSpec {
            console_address: ([127, 0, 0, host], 4433).into(),
            peer_address: ([127, 0, 0, host], 4435).into(),
            metrics_listen: None,
            ipv6_address: None,
        };
        let spec = FleetSpec {
            edges: vec![edge(1), edge(2)],
            network: Network::Kernel { interface: None, ttl: 1 },
            provider: Provider {
                slowest_line_bps: 1,
                fastest_line_bps: 1,
                backbone_bps: 1,
                narrowest_link_bps: 1,
            },
        };
        let scratch = TempDir::new().unwrap();
        let fleet = FleetDir::create(scratch.path().join("fleet"), &spec).unwrap();
        let any_port = ([127, 0, 0, 1], 0).into();
        let config = fleet.create_archive_server(&scratch.path().join("server"), any_port).unwrap();
        let mut served = Self { scratch, fleet, config, server: JoinSet::new() };
        served.restart().await;
        served
    }

    async fn restart(&mut self) {
        self.server.shutdown().await;
        let listener = TcpListener::bind(self.config.listen).await.unwrap();
        self.config.listen = listener.local_addr().unwrap();
        let config = self.config.clone();
        self.server.spawn(async { match serve(listener, config).await.unwrap() {} });
    }

    fn address(&self) -> ArchiveAddress {
        ArchiveAddress::Server(self.config.listen.into())
    }

    fn credentials(&self, edge: u16) -> Credentials {
        Credentials::open(&EdgeConfig::load(self.fleet.edge_config_path(EdgeId(edge))).unwrap())
            .unwrap()
    }

    fn edge(&self, edge: u16) -> Arc<dyn Store> {
        for_edge(&self.address(), self.credentials(edge).into()).unwrap()
    }

    fn admin(&self, folder: &FleetDir) -> Arc<dyn Store> {
        for_admin(&self.address(), folder).unwrap()
    }
}

/// A store like an S3 server that ignores the condition of a put.
struct Overwriting {
    objects: Mutex<BTreeMap<String, Bytes>>,
    says: Created,
}

impl fmt::Display for Overwriting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("memory")
    }
}

impl Store for Overwriting {
    fn create<'a>(&'a self, key: &'a str, bytes: Bytes) -> Answer<'a, Created> {
        let old = self.objects.lock().unwrap().insert(key.into(), bytes);
        Box::pin(async move { Ok(old.map_or(Created::New, |_| self.says)) })
    }

    fn get<'a>(&'a self, key: &'a str) -> Answer<'a, Option<Bytes>> {
        Box::pin(async move { Ok(self.objects.lock().unwrap().get(key).cloned()) })
    }

    fn list<'a>(&'a self, _: &'a str) -> Answer<'a, Vec<String>> {
        unreachable!("a probe lists nothing")
    }
}
