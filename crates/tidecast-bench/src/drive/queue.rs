//! Answers a drive's requests when the fabric's model says that they are done.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::thread::sleep;
use std::time::{Duration, Instant};

use fuser::{ReplyData, ReplyEmpty, ReplyWrite};
use tidecast_fabric::{Access, Drive as Model};

use super::pages::Pages;

/// A shorter sleep would overrun by more than its length. The time is carried over to the next request.
const SHORTEST_SLEEP: Duration = Duration::from_micros(100);

#[derive(Default)]
pub struct Queue {
    state: Mutex<State>,
    changed: Condvar,
    pages: Mutex<Pages>,
}

#[derive(Default)]
struct State {
    waiting: Vec<Request>,
    /// With none, requests take no time.
    model: Option<Model>,
    closed: bool,
}

struct Request {
    at: u64,
    len: u64,
    came: Instant,
    work: Work,
}

pub enum Work {
    Read(ReplyData),
    /// It has no reply once the drive's cache has taken it.
    Write(Option<ReplyWrite>),
    Flush(ReplyEmpty),
}

impl Queue {
    pub fn pages(&self) -> MutexGuard<'_, Pages> {
        self.pages.lock().unwrap()
    }

    pub fn push(&self, at: u64, len: u64, work: Work) {
        let mut state = self.state.lock().unwrap();
        state.waiting.push(Request { at, len, came: Instant::now(), work });
        state.fill_cache();
        self.changed.notify_one();
    }

    pub fn replace_model(&self, model: Option<Model>) -> Option<Model> {
        std::mem::replace(&mut self.state.lock().unwrap().model, model)
    }

    pub fn close(&self) {
        self.state.lock().unwrap().closed = true;
        self.changed.notify_one();
    }

    /// Returns once the queue is closed.
    pub fn serve(&self) {
        let (mut free_at, mut buffer) = (Instant::now(), Vec::new());
        while let Some((place, came, cost)) = self.choose() {
            free_at = free_at.max(came) + cost;
            let wait = free_at.saturating_duration_since(Instant::now());
            if wait > SHORTEST_SLEEP {
                sleep(wait);
            }
            let mut state = self.state.lock().unwrap();
            let Request { at, len, work, .. } = state.waiting.remove(place);
            state.fill_cache();
            drop(state);
            match work {
                Work::Read(reply) => {
                    buffer.resize(len as usize, 0);
                    self.pages().read(at, &mut buffer);
                    reply.data(&buffer);
                }
                Work::Write(reply) => reply.into_iter().for_each(|reply| reply.written(len as u32)),
                Work::Flush(reply) => reply.ok(),
            }
        }
    }

    /// Waits for a request, and returns its place, when it came, and how long it takes.
    fn choose(&self) -> Option<(usize, Instant, Duration)> {
        let is_idle = |state: &mut State| state.waiting.is_empty() && !state.closed;
        let mut state = self.changed.wait_while(self.state.lock().unwrap(), is_idle).unwrap();
        let State { waiting, model, .. } = &mut *state;
        let place =
            model.as_ref().map_or(0, |model| model.choose(waiting.iter().map(Request::access)));
        let request = waiting.get(place)?;
        Some((
            place,
            request.came,
            model.as_mut().map_or(Duration::ZERO, |model| model.serve(request.access())),
        ))
    }
}

impl State {
    /// Acknowledges the oldest writes, for as long as they fit in the cache.
    fn fill_cache(&mut self) {
        let mut room = self.model.as_ref().map_or(0, |model| model.spec().cache_bytes);
        for Request { len, work, .. } in &mut self.waiting {
            let Work::Write(reply) = work else { continue };
            let Some(left) = room.checked_sub(*len) else { return };
            room = left;
            reply.take().into_iter().for_each(|reply| reply.written(*len as u32));
        }
    }
}

impl Request {
    fn access(&self) -> Access {
        let Self { at, len, .. } = *self;
        match self.work {
            Work::Read(_) => Access::Read { at, len },
            Work::Write(_) => Access::Write { at, len },
            Work::Flush(_) => Access::Flush,
        }
    }
}
