//! What `publish` says of a build: above all, what each player will download.

use anyhow::Result;
use indicatif::DecimalBytes;
use serde::Serialize;
use tidecast_builds::Product;
use tidecast_edge::admin::Published;
use tidecast_wire::ids::Name;

use crate::output::counted;
use crate::{note, print_json, say};

#[derive(Serialize)]
pub struct Summary {
    pub name: Name,
    pub product: Product,
    pub build: String,
    pub bytes: u64,
    pub files: usize,
    pub full_bytes: u64,
    pub patches: Vec<Download>,
    pub rollbacks: Vec<Download>,
    /// The index, unless this was a dry run.
    #[serde(flatten)]
    pub published: Option<Published>,
    /// In its place for an export.
    #[serde(flatten)]
    pub exported: Option<Exported>,
}

#[derive(Serialize)]
pub struct Exported {
    pub repeated: bool,
    pub state: String,
    pub mirror_key: String,
    pub bundle: String,
}

/// A patch between this build and another.
#[derive(Serialize)]
pub struct Download {
    pub build: String,
    /// `None` if it would have been no shorter than the full title.
    pub bytes: Option<u64>,
}

impl Summary {
    pub fn print(&self, json: bool) -> Result<()> {
        if json {
            return print_json(self);
        }
        let repeated = self.published.as_ref().map(|it| it.repeated);
        let news = match repeated.or(self.exported.as_ref().map(|it| it.repeated)) {
            None => "Not published",
            Some(true) => "Published before",
            Some(false) => "Published",
        };
        let files = counted(self.files as u64, "file");
        note!("{news}: {} in {files}, of the product {}", DecimalBytes(self.bytes), self.product);
        let line = |what: String, bytes: Option<u64>| {
            let bytes = DecimalBytes(bytes.unwrap_or(self.full_bytes)).to_string();
            note!("{bytes:>11} to {what}");
        };
        line("install".into(), None);
        self.patches.iter().for_each(|it| line(format!("update from {}", it.build), it.bytes));
        self.rollbacks.iter().for_each(|it| line(format!("go back to {}", it.build), it.bytes));
        if let Some(Exported { state, mirror_key, bundle, .. }) = &self.exported {
            note!("It is {state}. Fleets import {bundle}, and launchers need the key {mirror_key}");
        }
        Ok(say!("{}  {}", self.build, self.name)?)
    }
}
