//! A client that picks among providers and a mirror.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use tidecast_builds as builds;
use tidecast_console::{Line, Mirror};

use super::client::{Client, Suppliers};
use super::optional_path;
use crate::arguments::{Growable, create, invalid, read_struct, required, text};
use crate::options::read_profile;
use crate::status::{Result, Status, guard};

/// A launcher's mirror, and how it learns the player's address. Each pointer may be NULL.
#[repr(C)]
pub struct Launcher {
    /// `sizeof(tidecast_launcher)`.
    pub size: usize,
    /// The URL of an export's public folder. A query in it, such as a signature, goes with every request.
    pub mirror_url: *const c_char,
    /// The keys that sign the mirror's branch files, as `tidecast publish --export` printed them, and then NULL.
    pub mirror_keys: *const *const c_char,
    /// If this is not 0, a mirror with no key is believed, over HTTPS. With neither, a download needs `expected_hash`.
    pub trust_mirror: u64,
    /// The PEM text of the certificate authorities to trust in place of the system's.
    pub mirror_authorities: *const c_char,
    /// A URL that answers with the player's public address as text. It is asked again when the network changes.
    pub address_url: *const c_char,
    /// Where providers' refusals are kept between runs. The default is a folder in `$TMPDIR` or `/var/tmp`.
    pub state_folder: *const c_char,
}

// SAFETY: integers and nullable pointers, the last of which is as aligned as any.
unsafe impl Growable for Launcher {
    const FIRST_SIZE: usize = size_of::<Self>();
}

/// Makes a client that installs folders from the player's own provider if there is one, and otherwise from the mirror.
/// Its downloads need no `token`, and can't fetch single files. On failure, `*client` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_client_new_launcher(
    launcher: *const Launcher,
    client: Option<&mut MaybeUninit<*mut Client>>,
) -> Status {
    // SAFETY: the header's rules.
    let make = || unsafe {
        let given = read_struct(launcher, "launcher")?;
        let (mut launcher, mirror) = (builds::Launcher::new(), given.mirror()?);
        if let Some(mirror) = &mirror {
            launcher = launcher.with_mirror(mirror.clone());
        }
        if let Some(url) = optional_text(given.address_url, "address_url")? {
            launcher = launcher.locating_by(url).map_err(bad("address_url"))?;
        }
        if let Some(folder) = optional_path(given.state_folder) {
            launcher = launcher.keeping_state_in(folder);
        }
        Ok(Client { suppliers: Suppliers::Launcher(launcher, mirror), line: Line::new() })
    };
    guard(|| create(client, "client", make))
}

/// Gives a launcher a provider, or replaces the one with this `name`. The profile is as for `tidecast_client_new`.
/// No other provider is ever shown its `token`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_client_add_provider(
    client: Option<&Client>,
    name: *const c_char,
    profile: *const c_char,
    length: usize,
    token: *const c_char,
) -> Status {
    // SAFETY: the header's rules.
    guard(|| unsafe {
        let (launcher, _) = launcher_of(client)?;
        launcher.add_provider(
            text(name, "name")?,
            read_profile(profile, length)?,
            text(token, "token")?,
        );
        Ok(())
    })
}

/// Replaces the token of one of a launcher's providers, for running downloads too.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_client_renew_token(
    client: Option<&Client>,
    provider: *const c_char,
    token: *const c_char,
) -> Status {
    // SAFETY: the header's rules.
    guard(|| unsafe {
        let (launcher, _) = launcher_of(client)?;
        let is_known = launcher.renew_token(text(provider, "provider")?, text(token, "token")?);
        is_known.then_some(()).ok_or_else(|| invalid("provider", "has not been added"))
    })
}

/// Replaces the URL and the headers of a launcher's mirror, for running downloads too. Each of `headers` is like
/// "Authorization: Bearer x", and the last is followed by NULL. With none, `headers` may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_client_renew_mirror(
    client: Option<&Client>,
    url: *const c_char,
    headers: *const *const c_char,
) -> Status {
    // SAFETY: the header's rules.
    guard(|| unsafe {
        let mirror = launcher_of(client)?.1.ok_or_else(|| invalid("client", "has no mirror"))?;
        let split =
            |line| str::split_once(line, ':').map(|(name, value)| (name.trim(), value.trim()));
        let headers: Option<Vec<_>> = texts(headers, "headers")?.into_iter().map(split).collect();
        let headers =
            headers.ok_or_else(|| invalid("headers", "has one that is not NAME: VALUE"))?;
        mirror
            .renew(text(url, "url")?, &headers)
            .map_err(|why| Status::InvalidArgument.because(why))
    })
}

/// Tells a launcher the player's public IP addresses as text, one for each family that the home has, and then NULL. They
/// override `address_url`, and running downloads follow them. A list that is NULL takes them back. While no address is
/// known, providers are tried in the order in which they were added.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_client_set_addresses(
    client: Option<&Client>,
    addresses: *const *const c_char,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        let addresses = unsafe { texts(addresses, "addresses") }?.into_iter();
        let addresses: Result<Vec<_>> =
            addresses.map(|it| it.parse().map_err(bad("addresses"))).collect();
        launcher_of(client)?.0.set_addresses(&addresses?);
        Ok(())
    })
}

impl Launcher {
    unsafe fn mirror(&self) -> Result<Option<Mirror>> {
        // SAFETY: the header's rules.
        unsafe {
            let Some(url) = optional_text(self.mirror_url, "mirror_url")? else { return Ok(None) };
            let mut mirror = Mirror::new(url).map_err(bad("mirror_url"))?;
            for key in texts(self.mirror_keys, "mirror_keys")? {
                mirror = mirror.trusting_key(key.parse().map_err(bad("mirror_keys"))?);
            }
            if let Some(pem) = optional_text(self.mirror_authorities, "mirror_authorities")? {
                mirror =
                    mirror.with_authorities(pem.as_bytes()).map_err(bad("mirror_authorities"))?;
            }
            Ok(Some(if self.trust_mirror != 0 { mirror.trusted() } else { mirror }))
        }
    }
}

fn launcher_of(client: Option<&Client>) -> Result<(&builds::Launcher, Option<&Mirror>)> {
    match &required(client, "client")?.suppliers {
        Suppliers::Launcher(launcher, mirror) => Ok((launcher, mirror.as_ref())),
        Suppliers::Fleet(_) => Err(invalid("client", "is not from tidecast_client_new_launcher")),
    }
}

fn bad<E: std::fmt::Display>(name: &str) -> impl Fn(E) -> crate::status::Failure {
    move |why| invalid(name, format!("is bad: {why}"))
}

unsafe fn optional_text<'a>(start: *const c_char, name: &str) -> Result<Option<&'a str>> {
    // SAFETY: it ends in a zero byte.
    (!start.is_null()).then(|| unsafe { text(start, name) }).transpose()
}

/// A list that ends with a null pointer, or is one.
unsafe fn texts<'a>(list: *const *const c_char, name: &str) -> Result<Vec<&'a str>> {
    // SAFETY: no item after the null one is read.
    let items = (0..)
        .take_while(|_| !list.is_null())
        .map(|at| unsafe { optional_text(*list.add(at), name) });
    items.map_while(Result::transpose).collect()
}
