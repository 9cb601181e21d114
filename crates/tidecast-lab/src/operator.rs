//! The lab as the fleet's operator. It uses the admin commands that a real one has.

use std::sync::{Arc, Weak, mpsc};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use tidecast_edge::admin::{self, Client, Health, PublishOptions, Status};
use tidecast_report::scenario::Object;
use tidecast_trust::FleetDir;
use tidecast_wire::ids::ConsoleId;

use crate::error::{Error, cannot};
use crate::objects::Source;
use crate::play::Happening;

const POLL: Duration = Duration::from_millis(100);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// How long edges have to find each other, and then to fetch the objects. Other hosts may still be
/// generating theirs.
const WAIT_FOR_FLEET: Duration = Duration::from_secs(180);

/// Each command runs on a thread of its own, until it is done or the operator is dropped.
pub(crate) struct Operator {
    client: Arc<Client>,
    alive: Arc<()>,
    happenings: mpsc::Sender<Happening>,
}

/// What a command's thread has.
struct Desk {
    client: Arc<Client>,
    operator: Weak<()>,
    happenings: mpsc::Sender<Happening>,
}

impl Operator {
    pub fn new(fleet: &FleetDir, happenings: mpsc::Sender<Happening>) -> Result<Self, Error> {
        let client = Client::new(fleet).map_err(cannot("act as the operator"))?;
        Ok(Self { client: Arc::new(client), alive: Arc::new(()), happenings })
    }

    /// Waits for every edge, publishes `objects`, and waits until every edge holds them.
    pub fn bring_up(&self, objects: Vec<(Object, Source)>) {
        self.command(move |desk| {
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
                desk.wait_until("not every edge came up", all_serve)?;
                for (object, source) in &objects {
                    desk.publish(object, source).map_err(|error| error.to_string())?;
                }
                desk.wait_until("not every edge fetched the objects", all_hold)
            };
            Some(steps().map_or_else(Happening::Trouble, |()| Happening::FleetUp))
        });
    }

    pub fn publish(&self, object: Object, source: Source) {
        self.command(move |desk| {
            let error = desk.persist(|| desk.publish(&object, &source))?.err()?;
            Some(Happening::Trouble(format!("{} was not published: {error}", object.name)))
        });
    }

    pub fn revoke(&self, event: usize, consoles: Vec<ConsoleId>) {
        self.command(move |desk| {
            Some(match desk.persist(|| desk.client.revoke(consoles.clone()))? {
                Ok(locked_out_from) => Happening::RemovalConfirmed { event, locked_out_from },
                Err(error) => Happening::Trouble(format!("a revocation failed: {error}")),
            })
        });
    }

    /// Waits for a leader if there is none.
    pub fn find_leader(&self, event: usize) {
        self.command(move |desk| {
            let edge = desk.statuses(POLL).find_map(|status| status.leader)?;
            Some(Happening::Leader { event, edge: edge.0 })
        });
    }

    pub fn watch(&self) {
        self.command(|desk| {
            for status in desk.statuses(STATUS_INTERVAL) {
                desk.happenings.send(Happening::Status(status)).ok()?;
            }
            None
        });
    }

    fn command(&self, work: impl FnOnce(&Desk) -> Option<Happening> + Send + 'static) {
        let (client, happenings) = (self.client.clone(), self.happenings.clone());
        let desk = Desk { client, operator: Arc::downgrade(&self.alive), happenings };
        thread::spawn(move || work(&desk).map(|result| desk.happenings.send(result).is_ok()));
    }
}

impl Desk {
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
        let (name, options) =
            (object.name.clone(), PublishOptions { channels: object.channels, release_at: None });
        match source {
            Source::File(path) => self.client.publish(path, name, options, &mut |_| {}),
            Source::Held(layout) => self.client.publish_held(*layout, name, options),
        }
        .map(drop)
    }
}
