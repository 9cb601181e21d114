//! The lab as the fleet's operator. It uses the admin commands that a real one has.

use std::sync::{Arc, Weak, mpsc};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use tidecast_edge::admin::{self, Client, Health, PublishOptions, Status};
use tidecast_report::scenario::Object;
use tidecast_trust::FleetDir;
use tidecast_wire::ids::{ConsoleId, EdgeId, Name};
use tidecast_wire::network_map::NetworkMap;

use crate::error::{Error, cannot};
use crate::objects::Source;
use crate::play::Input;

const POLL: Duration = Duration::from_millis(100);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// How long edges have to find each other, and then to fetch the objects. Other hosts may still be
/// generating theirs.
const WAIT_FOR_FLEET: Duration = Duration::from_secs(180);
/// The release time of an embargoed object until time 0 is known: the year 2096.
const UNSCHEDULED: u64 = 4_000_000_000;

/// Each command runs on a thread of its own, until it is done or the operator is dropped.
pub(crate) struct Operator {
    client: Arc<Client>,
    alive: Arc<()>,
    inputs: mpsc::Sender<Input>,
}

/// What a command's thread has.
struct AdminSession {
    client: Arc<Client>,
    operator: Weak<()>,
    inputs: mpsc::Sender<Input>,
}

impl Operator {
    pub fn new(fleet: &FleetDir, inputs: mpsc::Sender<Input>) -> Result<Self, Error> {
        let client = Client::new(fleet).map_err(cannot("act as the operator"))?;
        Ok(Self { client: Arc::new(client), alive: Arc::new(()), inputs })
    }

    /// Waits for every edge, sets the map, publishes `objects`, and waits until every edge holds them.
    pub fn bring_up(&self, map: NetworkMap, objects: Vec<(Object, Source)>) {
        self.command(move |session| {
            let all_serve = |status: &Status| {
                let mut reports = status.edges.iter().map(|edge| edge.report.as_ref());
                reports.all(|report| report.is_some_and(|report| report.health == Health::Serving))
            };
            let all_hold = |status: &Status| {
                let held =
                    status.titles.iter().filter(|title| title.held_by.len() == status.edges.len());
                held.count() == objects.len() && all_serve(status)
            };
            let steps = || {
                session.wait_until("not every edge came up", all_serve)?;
                session.client.set_network(map).map_err(|error| error.to_string())?;
                for (object, source) in &objects {
                    session.publish(object, source).map_err(|error| error.to_string())?;
                }
                session.wait_until("not every edge fetched the objects", all_hold)
            };
            Some(steps().map_or_else(Input::Trouble, |()| Input::FleetUp))
        });
    }

    pub fn publish(&self, object: Object, source: Source) {
        self.command(move |session| {
            let error = session.persist(|| session.publish(&object, &source))?.err()?;
            Some(Input::Trouble(format!("{} was not published: {error}", object.name)))
        });
    }

    /// Ends an object's embargo at this second from 1970.
    pub fn schedule_release(&self, object: Name, release_at: u64) {
        self.command(move |session| {
            let reschedule = || session.client.reschedule(object.clone(), release_at);
            let error = session.persist(reschedule)?.err()?;
            Some(Input::Trouble(format!("the release of {object} was not scheduled: {error}")))
        });
    }

    pub fn revoke(&self, event: usize, consoles: Vec<ConsoleId>) {
        self.command(move |session| {
            // A ban locks its consoles out even while the archive is down.
            let client = &session.client;
            let revoke =
                || client.await_lockout(client.begin_revoking(&consoles)?).map(|(epoch, _)| epoch);
            Some(match session.persist(revoke)? {
                Ok(locked_out_from) => Input::RemovalConfirmed { event, locked_out_from },
                Err(error) => Input::Trouble(format!("a revocation failed: {error}")),
            })
        });
    }

    /// Waits for a leader if there is none.
    pub fn find_leader(&self, event: usize) {
        self.command(move |session| {
            let edge = session.statuses(POLL).find_map(|status| status.leader)?;
            Some(Input::Leader { event, edge: edge.0 })
        });
    }

    pub fn status(&self) -> Status {
        self.client.status()
    }

    /// Keeps asking each of these edges for its counts.
    pub fn watch(&self, edges: impl Iterator<Item = u16>) {
        for edge in edges {
            self.command(move |session| {
                let answers =
                    session.turns(STATUS_INTERVAL).map(|()| session.client.stats_of(EdgeId(edge)));
                for stats in answers.flatten() {
                    session.inputs.send(Input::Stats(edge, stats.into())).ok()?;
                }
                None
            });
        }
    }

    fn command(&self, work: impl FnOnce(&AdminSession) -> Option<Input> + Send + 'static) {
        let (client, inputs) = (self.client.clone(), self.inputs.clone());
        let session = AdminSession { client, operator: Arc::downgrade(&self.alive), inputs };
        thread::spawn(move || work(&session).map(|result| session.inputs.send(result).is_ok()));
    }
}

impl AdminSession {
    /// Yields at once, and then after each pause, while the operator lives.
    fn turns(&self, pause: Duration) -> impl Iterator<Item = ()> {
        let pauses = std::iter::once(()).chain(std::iter::repeat_with(move || sleep(pause)));
        pauses.take_while(|()| self.operator.strong_count() > 0)
    }

    fn statuses(&self, pause: Duration) -> impl Iterator<Item = Status> {
        self.turns(pause).map(|()| self.client.status())
    }

    fn wait_until(&self, problem: &str, is_done: impl Fn(&Status) -> bool) -> Result<(), String> {
        let started = Instant::now();
        match self
            .statuses(POLL)
            .find(|status| is_done(status) || started.elapsed() > WAIT_FOR_FLEET)
        {
            Some(status) if is_done(&status) => Ok(()),
            _ => Err(format!("{problem} within {} s", WAIT_FOR_FLEET.as_secs())),
        }
    }

    /// Runs a command again for as long as the scenario may have the fleet down.
    fn persist<T>(
        &self,
        command: impl Fn() -> Result<T, admin::Error>,
    ) -> Option<Result<T, admin::Error>> {
        use admin::Error::{NoQuorum, NotStored, Unreachable};
        let mut results = self.turns(POLL).map(|()| command());
        results.find(|result| {
            !matches!(result, Err(Unreachable(_) | NoQuorum { .. } | NotStored { .. }))
        })
    }

    fn publish(&self, object: &Object, source: &Source) -> Result<(), admin::Error> {
        let release_at = object.release_at.map(|_| UNSCHEDULED);
        let (name, options) =
            (object.name.clone(), PublishOptions { channels: object.channels, release_at });
        match source {
            Source::File(path) => self.client.publish(path, name, options, &mut |_| {}),
            Source::Held(layout) => self.client.publish_held(*layout, name, options),
        }
        .map(drop)
    }
}
