//! Counts a response among the [readers](crate::readers) of each access that serves it.

use std::ops::Range;
use std::sync::Arc;

use tidecast_console::Layout;
use tidecast_net::now;

use crate::access::Access;
use crate::demand::ClientName;
use crate::lock;
use crate::names::Names;

pub(super) struct Reading {
    names: Arc<Names>,
    client: ClientName,
    layout: Layout,
    accesses: Vec<Access>,
    sent: Vec<Range<u64>>,
}

impl Reading {
    pub fn new(names: Arc<Names>, client: ClientName, layout: Layout) -> Self {
        Self { names, client, layout, accesses: Vec::new(), sent: Vec::new() }
    }

    pub fn note_access(&mut self, access: &Access) {
        if !self.accesses.contains(access)
            && lock(&self.names.fleet.tokens).of(now(), access).begin_response(now())
        {
            self.accesses.push(access.clone());
        }
    }

    pub fn note_sent(&mut self, range: Range<u64>) {
        match self.sent.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.sent.push(range),
        }
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        for access in &self.accesses {
            let mut all = lock(&self.names.fleet.tokens);
            all.of(now(), access).end_response(now(), &self.client, self.sent.clone(), self.layout);
        }
    }
}
