//! A store in an S3 bucket, whose server must honour `If-None-Match: *`.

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

    /// The names directly under a folder that come after one key, up to another.
    async fn list_part(
        &self,
        folder: &Path,
        after: Option<&Path>,
        up_to: Option<&Path>,
    ) -> Result<Vec<String>, Error> {
        let mut objects = match after {
            Some(after) => self.client.list_with_offset(Some(folder), after),
            None => self.client.list(Some(folder)),
        };
        let mut names = Vec::new();
        while let Some(object) = objects.try_next().await.map_err(|cause| Error::of(self, cause))?
            && up_to.is_none_or(|last| object.location <= *last)
        {
            // Many tools leave an empty object that is named as the folder itself.
            let is_within = object.location.parts().count() == folder.parts().count() + 1;
            names.extend(
                object.location.filename().filter(|it| is_within && is_key(it)).map(String::from),
            );
        }
        Ok(names)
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
        self.list_in_parts(folder, Vec::new())
    }

    fn list_in_parts<'a>(&'a self, folder: &'a str, ends: Vec<String>) -> Answer<'a, Vec<String>> {
        Box::pin(async move {
            let ends = Vec::from_iter(ends.iter().map(|end| self.path(&format!("{folder}/{end}"))));
            let folder = self.path(folder);
            let part = |nth: usize| self.list_part(&folder, ends[..nth].last(), ends.get(nth));
            let parts = stream::iter(Vec::from_iter((0..=ends.len()).map(part)));
            let mut names = parts.buffered(PARTS_AT_ONCE).try_concat().await?;
            names.sort();
            names.dedup();
            Ok(names)
        })
    }
}
