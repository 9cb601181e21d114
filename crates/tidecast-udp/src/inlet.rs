//! A socket that has the receive buffer that it asked for, in the kernel or else in its own memory.
//!
//! Many systems give an ordinary user room for 185 packets, which a gigabit line fills in 2 ms. A thread
//! that also decrypts, or shares its core with a decoder, is often away for longer. So a thread that does
//! nothing else moves the packets to a *spool*.

use std::collections::VecDeque;
use std::io;
use std::net::UdpSocket;
use std::ops::{Deref, RangeInclusive};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use tidecast_threads::{Stack, Task};

use crate::bind::MAX_DATAGRAM;
use crate::reader::{Envelope, Reader, Run, control_space, receive};
use crate::wait::Waker;

/// The most reads in one call, so that other sockets get their turns.
const READS: usize = 64;
/// The bytes that the two threads pass at once.
const BATCH: usize = 256 << 10;
/// How long the thread lets packets gather, since a wake costs more than several reads.
const PAUSE: RangeInclusive<Duration> = Duration::from_micros(50)..=Duration::from_millis(5);
/// It aims for one part in this many of the kernel's buffer to gather. The kernel charges a packet about twice its size.
const BUFFER_SHARE: usize = 8;
/// The time slices of the thread.
const PROMPT: Duration = Duration::from_micros(100);

/// A socket, with a spool if it needs one.
pub struct Inlet {
    socket: Arc<UdpSocket>,
    spool: Option<(Arc<Spool>, Task<()>)>,
}

struct Spool {
    most_batches: usize,
    state: Mutex<State>,
    /// It is readable while there is something to take.
    filled: Waker,
    ending: Waker,
}

#[derive(Default)]
struct State {
    batches: VecDeque<Batch>,
    spare: Vec<Batch>,
    /// Whether `filled` has been woken since it was last cleared.
    is_signalled: bool,
    failure: Option<io::Error>,
    is_ending: bool,
}

#[derive(Default)]
struct Batch {
    envelopes: Vec<Envelope>,
    bytes: Vec<u8>,
    used: usize,
}

impl Inlet {
    /// It has a spool if the kernel gave the socket less than a quarter of `bytes`, and a thread can be had.
    pub fn with_room(socket: UdpSocket, bytes: usize) -> Self {
        let mut inlet = Self::from(socket);
        if let Some(granted) = inlet.room().filter(|granted| *granted < bytes / 4) {
            inlet.spool = Spool::start(inlet.socket.clone(), granted, bytes).ok();
        }
        inlet
    }

    /// How much memory waiting packets may take.
    pub fn room(&self) -> Option<usize> {
        match &self.spool {
            Some((spool, _)) => Some(spool.most_batches * BATCH),
            None => socket2::SockRef::from(&self.socket).recv_buffer_size().ok(),
        }
    }

    /// What to wait on for packets.
    pub fn readiness(&self) -> BorrowedFd<'_> {
        self.spool.as_ref().map_or(self.socket.as_fd(), |(spool, _)| spool.filled.descriptor())
    }

    /// Gives `each` some of what is waiting, and returns whether there may be more.
    pub fn read(&self, reader: &mut Reader, mut each: impl FnMut(Run<'_>)) -> io::Result<bool> {
        if let Some((spool, _)) = &self.spool {
            return spool.take(each);
        }
        for _ in 0..READS {
            let Some(run) = reader.read(&self.socket)? else { return Ok(false) };
            each(run);
        }
        Ok(true)
    }
}

/// One with no spool.
impl From<UdpSocket> for Inlet {
    fn from(socket: UdpSocket) -> Self {
        Self { socket: socket.into(), spool: None }
    }
}

impl Deref for Inlet {
    type Target = UdpSocket;

    fn deref(&self) -> &UdpSocket {
        &self.socket
    }
}

impl AsFd for Inlet {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Drop for Inlet {
    fn drop(&mut self) {
        let Some((spool, thread)) = self.spool.take() else { return };
        spool.state().is_ending = true;
        spool.ending.wake();
        thread.unpark();
        let _ = thread.join();
    }
}

impl Spool {
    fn start(
        socket: Arc<UdpSocket>,
        granted: usize,
        bytes: usize,
    ) -> io::Result<(Arc<Self>, Task<()>)> {
        let (most_batches, state) = (bytes.div_ceil(BATCH), Mutex::default());
        let spool =
            Arc::new(Self { most_batches, state, filled: Waker::new()?, ending: Waker::new()? });
        let own = spool.clone();
        let thread = tidecast_threads::spawn("spool", Stack::Usual, move || {
            ask_for_slices(PROMPT);
            let outcome = own.run(&socket, granted / BUFFER_SHARE);
            // The thread may have other work next.
            ask_for_slices(Duration::ZERO);
            if let Err(error) = outcome {
                own.state().failure = Some(error);
                own.filled.wake();
            }
        })?;
        Ok((spool, thread))
    }

    fn run(&self, socket: &UdpSocket, aim: usize) -> io::Result<()> {
        let (mut control, mut pause) = (control_space(), *PAUSE.start());
        while !self.state().is_ending {
            match self.fill(socket, &mut control)? {
                Some(0) => {
                    self.ending.wait([socket.as_fd()].into_iter(), Duration::MAX)?;
                    continue;
                }
                Some(gathered) if gathered <= aim => pause = (pause + pause / 64).min(*PAUSE.end()),
                Some(gathered) if gathered <= 2 * aim => pause = (pause / 2).max(*PAUSE.start()),
                Some(_) => pause = *PAUSE.start(),
                None => pause = (2 * pause).min(*PAUSE.end()),
            }
            thread::park_timeout(pause);
        }
        Ok(())
    }

    /// Empties the socket, and returns how many bytes it had, or `None` if the spool is full.
    fn fill(&self, socket: &UdpSocket, control: &mut [u8]) -> io::Result<Option<usize>> {
        let mut gathered = 0;
        loop {
            // The reader must not wait for the lock through a whole burst.
            let mut state = self.state();
            let open = state.batches.pop_back_if(|batch| batch.has_room());
            if state.batches.len() == self.most_batches || state.is_ending {
                return Ok(None);
            }
            let mut batch = open.or_else(|| state.spare.pop()).unwrap_or_default();
            drop(state);
            gathered += batch.fill(socket, control)?;
            let (is_emptied, mut state) = (batch.has_room(), self.state());
            if batch.envelopes.is_empty() {
                state.spare.push(batch);
            } else {
                state.batches.push_back(batch);
                if !std::mem::replace(&mut state.is_signalled, true) {
                    drop(state);
                    self.filled.wake();
                }
            }
            if is_emptied {
                return Ok(Some(gathered));
            }
        }
    }

    fn take(&self, mut each: impl FnMut(Run<'_>)) -> io::Result<bool> {
        for _ in 0..READS * MAX_DATAGRAM / BATCH {
            let mut state = self.state();
            let Some(mut batch) = state.batches.pop_front() else {
                state.is_signalled = false;
                self.filled.clear();
                return state.failure.take().map_or(Ok(false), Err);
            };
            drop(state);
            let mut bytes = &mut batch.bytes[..];
            for envelope in batch.envelopes.drain(..) {
                each(
                    envelope.open(bytes.split_off_mut(..envelope.len).expect("it was read there")),
                );
            }
            self.state().spare.push(Batch { used: 0, ..batch });
        }
        Ok(true)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Batch {
    fn has_room(&self) -> bool {
        self.used + size_of_val(&self.envelopes[..]) + MAX_DATAGRAM <= BATCH
    }

    /// Reads until the socket is empty or it has no room, and returns how many bytes that was.
    fn fill(&mut self, socket: &UdpSocket, control: &mut [u8]) -> io::Result<usize> {
        let before = self.used;
        if self.bytes.is_empty() {
            self.bytes = vec![0; BATCH];
        }
        while self.has_room()
            && let Some(envelope) = receive(socket, &mut self.bytes[self.used..], control)?
        {
            self.used += envelope.len;
            self.envelopes.push(envelope);
        }
        Ok(self.used - before)
    }
}

/// From Linux 6.12, a thread that asks for short time slices goes first when it wakes. It gets no more
/// time in all. Zero asks for the usual ones. Earlier kernels ignore this.
#[allow(unsafe_code, reason = "no library wraps this call")]
fn ask_for_slices(length: Duration) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: length.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: it only reads the struct, which has the size that it states.
    let _only_advice =
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// Sends so many packets to an inlet that nobody reads, and returns the numbers of those that it kept.
    fn kept(sent: u32) -> Vec<u32> {
        let bind = || crate::bind((Ipv4Addr::LOCALHOST, 0).into(), 50_000).unwrap();
        let (sender, inlet) = (bind(), Inlet::with_room(bind(), 2 << 20));
        let (spool, _) = inlet.spool.as_ref().unwrap();
        let is_full = || spool.state().batches.iter().filter(|it| !it.has_room()).count() == 8;
        for number in 0..sent {
            sender.send_to(&number.to_be_bytes().repeat(250), inlet.local_addr().unwrap()).unwrap();
            while number % 20 == 0 && inlet.peek(&mut [0]).is_ok() && !is_full() {
                thread::sleep(*PAUSE.start());
            }
        }
        let (mut numbers, waker) = (Vec::new(), Waker::new().unwrap());
        let patience = |kept| Duration::from_millis(if kept < 1000 { 60_000 } else { 100 });
        while waker.wait([inlet.readiness()].into_iter(), patience(numbers.len())).unwrap() != 0 {
            let note = |run: Run<'_>| {
                assert_eq!(run.from, sender.local_addr().unwrap());
                numbers.extend(
                    run.packets.map(|it| u32::from_be_bytes(it[996..].try_into().unwrap())),
                );
            };
            inlet.read(&mut Reader::default(), note).unwrap();
        }
        numbers
    }

    #[test]
    fn a_small_buffer_loses_no_packet_while_its_reader_is_away() {
        assert!(kept(1000).into_iter().eq(0..1000));
    }

    #[test]
    fn a_spool_is_bounded_and_keeps_the_oldest() {
        let numbers = kept(5000);
        assert!(numbers.len() < 2200 && numbers[..1000].iter().copied().eq(0..1000));
    }
}
