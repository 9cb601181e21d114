//! Follows the edges' key logs as they grow.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// A row of `keys.jsonl`.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are the file's columns")]
pub struct KeyRow {
    #[serde(with = "hex")]
    pub channel_id: [u8; 8],
    #[serde(with = "hex")]
    pub header_secret: [u8; 32],
    #[serde(with = "hex")]
    pub secret: [u8; 32],
    pub cipher_suite: u16,
    pub key_sequence: u64,
    pub from_packet_number: u64,
}

/// The keys that some edges have sealed with.
pub struct KeyLogs {
    /// Each log, and how far its whole lines have been read.
    logs: Vec<(PathBuf, u64)>,
    rows: Vec<KeyRow>,
    known: HashSet<KeyRow>,
}

impl KeyLogs {
    /// The files need not exist yet.
    pub fn new(paths: Vec<PathBuf>) -> Self {
        let logs = paths.into_iter().map(|path| (path, 0)).collect();
        Self { logs, rows: Vec::new(), known: HashSet::new() }
    }

    /// Every distinct row so far. New ones go at the end.
    pub fn rows(&self) -> &[KeyRow] {
        &self.rows
    }

    /// A missing log or a torn row is no error here: if its key was used, those packets won't open.
    pub fn read_new_rows(&mut self) {
        for (path, read_to) in &mut self.logs {
            let lines = File::open(path).and_then(|file| new_lines(file, read_to));
            for line in lines.unwrap_or_default().split(|&byte| byte == b'\n') {
                // A killed edge may leave half a row, which its next row then follows.
                let start = line.iter().rposition(|&byte| byte == b'{').unwrap_or(0);
                if let Ok(row) = serde_json::from_slice::<KeyRow>(&line[start..])
                    && self.known.insert(row.clone())
                {
                    self.rows.push(row);
                }
            }
        }
    }
}

fn new_lines(mut file: File, read_to: &mut u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(*read_to))?;
    file.read_to_end(&mut bytes)?;
    bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1));
    *read_to += bytes.len() as u64;
    Ok(bytes)
}
