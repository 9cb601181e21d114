//! A store in an S3 bucket, whose server must honour `If-None-Match: *`.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};

use crate::server_time::ByServerTime;
use crate::store::{Answer, Created, Error, Store, is_key};

/// The most parts of a listing that are asked for at once.
const PARTS_AT_ONCE: usize = 128;
/// The keys in one answer from S3. All are looked at, since a few may be in order by chance.
const PAGE: usize = 1000;

/// A store in a bucket. Its credentials need no right to delete.
pub struct Bucket {
    client: AmazonS3,
    prefix: Path,
    address: String,
}

impl Bucket {
    /// The store under `prefix` in the bucket `name`. The `settings` give the server and the keys.
    pub fn new(settings: AmazonS3Builder, name: &str, prefix: &str) -> Result<Self, Error> {
        let address = format!("s3://{name}/{prefix}");
        // Without a key, the library would wait on a cloud's metadata service, which edges lack.
        if settings.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_none() {
            return Err(Error::of(&address, "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"));
        }
        let secret = settings.get_config_value(&AmazonS3ConfigKey::SecretAccessKey);
        let settings = settings.with_http_connector(ByServerTime(secret.unwrap_or_default()));
        // Callers try again themselves, and must hear the cause before their deadline.
        let retry = RetryConfig { max_retries: 1, ..RetryConfig::default() };
        let client =
            settings.with_bucket_name(name).with_allow_http(true).with_retry(retry).build();
        Ok(Self {
            client: client.map_err(|cause| Error::of(&address, with_causes(&cause)))?,
            prefix: Path::parse(prefix).map_err(|cause| Error::of(&address, cause))?,
            address,
        })
    }

    /// The keys that the bucket lists after one key. It stops once it has a full page, and a key past `up_to`.
    async fn list_part(
        &self,
        folder: &Path,
        after: Option<&Path>,
        up_to: Option<&Path>,
    ) -> Result<Vec<Path>, Error> {
        let mut objects = match after {
            Some(after) => self.client.list_with_offset(Some(folder), after),
            None => self.client.list(Some(folder)),
        };
        let mut keys = Vec::new();
        while let Some(object) = objects.try_next().await.map_err(|cause| Error::of(self, cause))? {
            let is_past = up_to.is_some_and(|last| object.location > *last);
            keys.push(object.location);
            if is_past && keys.len() >= PAGE {
                break;
            }
        }
        Ok(keys)
    }

    /// Every key, unless the bucket refuses to list from a key, or does not list in order.
    async fn list_sorted_parts(&self, folder: &Path, ends: &[Path]) -> Option<Vec<Path>> {
        let part = |nth: usize| self.list_part(folder, ends[..nth].last(), ends.get(nth));
        let parts = stream::iter(Vec::from_iter((0..=ends.len()).map(part)));
        let parts: Vec<_> = parts.buffered(PARTS_AT_ONCE).try_collect().await.ok()?;
        let meets_next = |(end, [part, next]): (&Path, &[Vec<Path>; 2])| {
            part.iter().find(|key| *key > end) == next.first()
        };
        let are_sorted = parts.iter().all(|part| part.is_sorted());
        (are_sorted && ends.iter().zip(parts.array_windows()).all(meets_next))
            .then(|| parts.concat())
    }

    fn path(&self, key: &str) -> Path {
        self.prefix.parts().chain(key.split('/').map(Into::into)).collect()
    }
}

/// The library's own message may say only that its HTTP client failed.
fn with_causes(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(error.source(), |it| it.source()).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| {
        if text.contains(&cause) { text } else { format!("{text}: {cause}") }
    })
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(f)
    }
}

impl Store for Bucket {
    fn create<'a>(&'a self, key: &'a str, bytes: Bytes) -> Answer<'a, Created> {
        Box::pin(async move {
            match self.client.put_opts(&self.path(key), bytes.into(), PutMode::Create.into()).await
            {
                Ok(_) => Ok(Created::New),
                Err(object_store::Error::AlreadyExists { .. }) => Ok(Created::Exists),
                Err(cause) => Err(Error::of(self, cause)),
            }
        })
    }

    fn get<'a>(&'a self, key: &'a str) -> Answer<'a, Option<Bytes>> {
        Box::pin(async move {
            match async { self.client.get(&self.path(key)).await?.bytes().await }.await {
                Ok(bytes) => Ok(Some(bytes)),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(cause) => Err(Error::of(self, cause)),
            }
        })
    }

    fn list<'a>(&'a self, folder: &'a str) -> Answer<'a, Vec<String>> {
        Box::pin(async move {
            let folder = self.path(folder);
            Ok(names_in(&folder, &self.list_part(&folder, None, None).await?))
        })
    }

    fn list_in_parts<'a>(&'a self, folder: &'a str, ends: Vec<String>) -> Answer<'a, Vec<String>> {
        if ends.is_empty() {
            return self.list(folder);
        }
        Box::pin(async move {
            let ends = Vec::from_iter(ends.iter().map(|end| self.path(&format!("{folder}/{end}"))));
            let path = self.path(folder);
            match self.list_sorted_parts(&path, &ends).await {
                Some(keys) => Ok(names_in(&path, &keys)),
                // S3's directory buckets and Storj have orders of their own.
                None => self.list(folder).await,
            }
        })
    }
}

/// The last parts of the keys that are directly under a folder, in ascending order.
fn names_in(folder: &Path, keys: &[Path]) -> Vec<String> {
    // Many tools leave an empty object that is named as the folder itself.
    let within = keys.iter().filter(|key| key.parts().count() == folder.parts().count() + 1);
    let names = within.filter_map(Path::filename).filter(|name| is_key(name));
    BTreeSet::from_iter(names).into_iter().map(String::from).collect()
}
