//! A store in an S3 bucket, whose server must honour `If-None-Match: *`.

use std::fmt;

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};

use crate::store::{Answer, Created, Error, Store};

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
        // Callers try again themselves, and must hear the cause before their deadline.
        let retry = RetryConfig { max_retries: 1, ..RetryConfig::default() };
        let client =
            settings.with_bucket_name(name).with_allow_http(true).with_retry(retry).build();
        Ok(Self {
            client: client.map_err(|cause| Error::of(&address, cause))?,
            prefix: Path::parse(prefix).map_err(|cause| Error::of(&address, cause))?,
            address,
        })
    }

    fn path(&self, key: &str) -> Path {
        self.prefix.parts().chain(key.split('/').map(Into::into)).collect()
    }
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
            let listed = self.client.list_with_delimiter(Some(&self.path(folder))).await;
            let objects = listed.map_err(|cause| Error::of(self, cause))?.objects;
            let names = objects.iter().filter_map(|object| object.location.filename());
            let mut names = Vec::from_iter(names.map(str::to_owned));
            names.sort();
            Ok(names)
        })
    }
}
