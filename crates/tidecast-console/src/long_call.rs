//! Keeps the application told while its sink is busy, which can take minutes.

use std::panic;
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use crate::{Event, Sink, Wait};

/// Half of the longest silence that is promised.
const TELLING: Duration = Duration::from_secs(1);

/// Since when a sink has had work without a break.
pub struct Busy(Mutex<Option<Instant>>);

impl Busy {
    pub fn from_now() -> Self {
        Self(Some(Instant::now()).into())
    }

    /// The sink has a break during `wait`, and has work from then on.
    pub fn resting<T>(&self, wait: impl FnOnce() -> T) -> T {
        *self.0.lock().expect("no holder panics") = None;
        let work = wait();
        *self.0.lock().expect("no holder panics") = Some(Instant::now());
        work
    }

    pub fn has_lasted(&self) -> bool {
        self.0.lock().expect("no holder panics").is_some_and(|since| since.elapsed() >= TELLING)
    }
}

/// Makes `call` on another thread if the sink allows that, since events belong on this one.
pub fn telling<T: Send>(
    sink: &mut dyn Sink,
    events: &mut dyn FnMut(Event),
    call: impl Fn(&mut dyn Sink) -> T + Sync,
) -> T {
    telling_while(sink, events, || true, |sink, _| call(sink))
}

/// The same for a call that has events of its own, and waits for its sink only while `is_held_up`.
pub fn telling_while<T: Send>(
    sink: &mut dyn Sink,
    events: &mut dyn FnMut(Event),
    is_held_up: impl Fn() -> bool,
    mut call: impl FnMut(&mut dyn Sink, &mut dyn FnMut(Event)) -> T + Send,
) -> T {
    let elsewhere = sink.as_send().and_then(|sink| {
        let call = &mut call;
        let ((tell, told), (answer, answered)) = (mpsc::channel(), mpsc::channel());
        // It waits, so that a handler and the sink take turns as they would on one thread.
        let mut pass_on = move |event| {
            if tell.send(event).is_err() || answered.recv().is_err() {
                panic::resume_unwind(Box::new("the event handler has panicked"));
            }
        };
        let (events, is_held_up) = (&mut *events, &is_held_up);
        let listen = move || {
            loop {
                match told.recv_timeout(TELLING) {
                    Ok(event) => {
                        events(event);
                        let _it_waits_for_this = answer.send(());
                    }
                    Err(RecvTimeoutError::Timeout) if is_held_up() => {
                        events(Event::Waiting(Wait::Storage));
                    }
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => break,
                }
            }
        };
        Some(tidecast_threads::beside("sink", move || call(sink, &mut pass_on), listen).ok()?.0)
    });
    elsewhere.unwrap_or_else(|| call(sink, events))
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;
    use crate::FileSink;

    #[test]
    fn events_go_on_for_as_long_as_a_file_sink_is_busy() {
        let folder = tempfile::tempdir().unwrap();
        let mut sink = FileSink::new(folder.path().join("game")).unwrap();
        let (tell, told) = mpsc::channel();
        let told = Mutex::new(told);
        let await_event = |_| told.lock().unwrap().recv_timeout(30 * TELLING).unwrap();
        let heard = telling(&mut sink, &mut |it| drop(tell.send(it)), |_| [0, 1].map(await_event));
        assert!(heard.iter().all(|it| matches!(it, Event::Waiting(Wait::Storage))));
    }
}
