//! What a console's downloads share.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use tidecast_builds::Launcher;
use tidecast_console::{ConsoleProfile, Line, Mirror};

use crate::arguments::{create, required};
use crate::options::{cap, read_profile};
use crate::status::{Status, free, guard};

/// A fleet's profile, or a launcher's providers and mirror, and the console's line. A client's downloads take turns on that line.
pub struct Client {
    pub(crate) suppliers: Suppliers,
    pub(crate) line: Line,
}

pub(crate) enum Suppliers {
    Fleet(ConsoleProfile),
    Launcher(Launcher, Option<Mirror>),
}

/// Makes a client from the `length` bytes of a profile, which need not end in a zero byte. It opens
/// no socket and starts no thread. On failure, `*client` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_client_new(
    profile: *const c_char,
    length: usize,
    client: Option<&mut MaybeUninit<*mut Client>>,
) -> Status {
    let make = || {
        // SAFETY: the header's rules.
        let profile = unsafe { read_profile(profile, length) }?;
        Ok(Client { suppliers: Suppliers::Fleet(profile), line: Line::new() })
    };
    guard(|| create(client, "client", make))
}

/// Limits all the client's downloads together, in bits a second of whole IP packets. 0 lifts the limit.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_client_set_cap(client: Option<&Client>, bits_per_second: u64) -> Status {
    guard(|| required(client, "client").map(|client| client.line.set_cap(cap(bits_per_second))))
}

/// Lets each download that starts from now on keep so many more `bytes` of coded rows in memory, which
/// spares its disk writing and reading them. A crash loses those rows. The default is 0.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_client_offer_memory(client: Option<&Client>, bytes: u64) -> Status {
    guard(|| required(client, "client").map(|client| client.line.offer_memory(bytes)))
}

/// Frees a client, or does nothing with NULL. Its downloads go on, under its last cap.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_client_free(client: Option<Box<Client>>) {
    free(client);
}
