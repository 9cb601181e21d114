//! Keeps the application told while its sink reads a whole title, which can take minutes.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{panic, thread};

use crate::{Event, Sink, Wait};

/// Half of the longest silence that is promised.
const TELLING: Duration = Duration::from_secs(1);

/// Makes `call` on another thread if the sink allows that, since events belong on this one.
pub fn telling<T: Send>(
    sink: &mut dyn Sink,
    events: &mut dyn FnMut(Event),
    call: impl Fn(&mut dyn Sink) -> T + Sync,
) -> T {
    let elsewhere = sink.as_send().and_then(|sink| {
        thread::scope(|scope| {
            let ((running, ended), call) = (mpsc::channel::<()>(), &call);
            let work = move || (call(sink), drop(running)).0;
            let thread =
                thread::Builder::new().name("sink".into()).spawn_scoped(scope, work).ok()?;
            while ended.recv_timeout(TELLING) == Err(RecvTimeoutError::Timeout) {
                events(Event::Waiting(Wait::Storage));
            }
            Some(thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause)))
        })
    });
    elsewhere.unwrap_or_else(|| call(sink))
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
