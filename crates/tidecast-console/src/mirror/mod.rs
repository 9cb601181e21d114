//! A mirror: the files that `publish --export` wrote, on any web server or CDN.
//!
//! Invariants:
//! - A part's bytes reach the sink only in spans that are proven against its hash, which the mirror never names.
//! - What a name stands for is asked of a mirror only under a pin, a key or the application's trust.
//! - The application's headers go only to the server of its URL, and no redirection leaves HTTPS.

mod chunks;
mod files;
mod flow;
mod plan;
mod retries;
mod session;
mod transfer;
mod writers;

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use tidecast_http::header::{HeaderName, HeaderValue};
use tidecast_http::{Authorities, Client, HeaderMap, Url};
use tidecast_wire::mirror::{MirrorKey, NameMark};

pub(crate) use transfer::{Wanted, fetch};

use crate::{HashList, Name, ObjectId, lock};

/// A mirror's URL and headers, and how far it is trusted. Clones share their URL, headers and connections.
#[derive(Clone)]
pub struct Mirror {
    shared: Arc<Mutex<Shared>>,
    keys: Vec<MirrorKey>,
    is_trusted: bool,
}

struct Shared {
    access: Arc<Access>,
    authorities: Authorities,
    /// Made for the first request, since a console with a fleet may never need one.
    client: Option<Arc<Client>>,
    /// The last that was fetched. An install asks for a part's head and for its frames in turn.
    hashes: Option<Arc<HashList>>,
    /// When the newest branch file of each name that a key has vouched for was signed.
    newest: HashMap<Name, u64>,
    /// What the last branch file of each name said of them.
    relatives: HashMap<Name, Relatives>,
}

struct Access {
    url: Url,
    headers: HeaderMap,
}

/// What an index says of one of its parts. A mirror is never asked for that.
#[derive(Clone, Copy)]
pub struct KnownPart {
    /// Its hash.
    pub object: ObjectId,
    /// Its length.
    pub length: u64,
    /// If it is a patch to the wanted build, the full title that would be taken in its place.
    pub full: Option<ObjectId>,
}

/// What an install is after. A download of any one title needs that to make sense of a file that is denied.
#[doc(hidden)]
#[derive(Clone)]
pub struct Goal {
    /// The wanted build.
    pub build: Name,
    /// The branch by which the mirror named that build, if it did.
    pub named_by: Option<NamedBy>,
}

/// The branches that a [branch file](tidecast_wire::mirror::BranchFile) lists.
#[doc(hidden)]
#[derive(Clone, Default)]
pub struct Relatives {
    pub branches: Vec<NameMark>,
    pub peers: Vec<NameMark>,
}

/// What a mirror has said of a branch.
#[doc(hidden)]
#[derive(Clone)]
pub struct NamedBy {
    /// The branch, or its preview.
    pub branch: Name,
    /// The index that it stood for.
    pub index: Arc<[u8]>,
}

/// Why a mirror can't be used as it was given.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum MirrorError {
    /// Its URL, a header, its authorities or the environment's proxy is unusable.
    #[error("the mirror can't be used: {0}")]
    Invalid(String),
    /// Nothing says which build is the right one.
    #[error("a mirror needs the build's hash, the key that signs its branch files, or your trust")]
    NotTrusted,
    /// Its URL is not `https://`, and the build is not pinned.
    #[error("a mirror at an http:// URL needs the build's hash")]
    NeedsPin,
    /// Its branch file is another export's, or was changed.
    #[error("the mirror's branch file is not signed by the key that was given")]
    WrongKey,
}

impl Mirror {
    /// The mirror whose files are under `url`. A query there, such as a signature, goes with every request.
    ///
    /// It can name a build only if that is pinned, or with [`Self::trusting_key`] or [`Self::trusted`].
    pub fn new(url: &str) -> Result<Self, MirrorError> {
        let access = Access::new(url, &[])?.into();
        let (authorities, client, hashes, newest, relatives) = Default::default();
        let shared = Shared { access, authorities, client, hashes, newest, relatives };
        Ok(Self { shared: Arc::new(shared.into()), keys: Vec::new(), is_trusted: false })
    }

    /// Takes only branch files that this key, or another that was given, has signed, and that have not expired.
    pub fn trusting_key(mut self, key: MirrorKey) -> Self {
        self.keys.push(key);
        self
    }

    /// With no key, takes the server's word over HTTPS for which build a name stands for.
    pub fn trusted(self) -> Self {
        Self { is_trusted: true, ..self }
    }

    /// Trusts the certificate authorities in a PEM file instead of the system's.
    pub fn with_authorities(self, pem: &[u8]) -> Result<Self, MirrorError> {
        let authorities = Authorities::from_pem(pem).map_err(invalid)?;
        let mut shared = lock(&self.shared);
        (shared.authorities, shared.client) = (authorities, None);
        drop(shared);
        Ok(self)
    }

    /// Replaces the URL and the headers, from any thread. Downloads go on, and those that were denied try again at once.
    pub fn renew(&self, url: &str, headers: &[(&str, &str)]) -> Result<(), MirrorError> {
        let access = Access::new(url, headers)?.into();
        lock(&self.shared).access = access;
        Ok(())
    }

    fn client(&self) -> Result<Arc<Client>, MirrorError> {
        let mut shared = lock(&self.shared);
        let client = match shared.client.take() {
            Some(client) => client,
            None => Client::new(shared.authorities.clone()).map_err(invalid)?.into(),
        };
        Ok(shared.client.insert(client).clone())
    }

    /// It has none unless that name has been asked for here.
    #[doc(hidden)]
    pub fn relatives_of(&self, name: &Name) -> Relatives {
        lock(&self.shared).relatives.get(name).cloned().unwrap_or_default()
    }

    /// For a launcher's other requests to its platform.
    #[doc(hidden)]
    pub fn authorities(&self) -> Authorities {
        lock(&self.shared).authorities.clone()
    }

    /// Whether all that its indexes state can be believed. A pin covers only a build's files.
    #[doc(hidden)]
    pub fn vouches_for_indexes(&self) -> bool {
        !self.keys.is_empty() || self.check_may_name(false).is_ok()
    }

    /// Fails unless the mirror may be asked what a name stands for.
    pub(crate) fn check_may_name(&self, is_pinned: bool) -> Result<(), MirrorError> {
        self.check_may_name_by(&self.access(), is_pinned)
    }

    fn check_may_name_by(&self, access: &Access, is_pinned: bool) -> Result<(), MirrorError> {
        match () {
            () if is_pinned => Ok(()),
            () if access.is_plain() => Err(MirrorError::NeedsPin),
            () if self.keys.is_empty() && !self.is_trusted => Err(MirrorError::NotTrusted),
            () => Ok(()),
        }
    }

    fn access(&self) -> Arc<Access> {
        lock(&self.shared).access.clone()
    }
}

impl Access {
    fn new(url: &str, fields: &[(&str, &str)]) -> Result<Self, MirrorError> {
        let url = Url::parse(url).map_err(|cause| invalid(format!("its URL is wrong: {cause}")))?;
        if !matches!(url.scheme(), "https" | "http") {
            return Err(invalid("its URL does not start with https://"));
        }
        let mut headers = HeaderMap::new();
        for (name, value) in fields {
            let name = HeaderName::try_from(*name).map_err(invalid)?;
            let mut value = HeaderValue::try_from(*value)
                .map_err(|_| invalid(format!("the header {name} has a control character")))?;
            value.set_sensitive(true);
            headers.try_append(name, value).map_err(invalid)?;
        }
        Ok(Self { url, headers })
    }

    fn is_plain(&self) -> bool {
        self.url.scheme() == "http"
    }

    fn url_of(&self, path: &str) -> Url {
        let mut url = self.url.clone();
        url.set_path(&format!("{}/{path}", self.url.path().trim_end_matches('/')));
        url
    }
}

fn invalid(cause: impl ToString) -> MirrorError {
    MirrorError::Invalid(cause.to_string())
}
