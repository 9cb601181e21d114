//! Writes each channel key to a file before it is used, so that a capture can be audited.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use tidecast_wire::keys::{CHANNEL_SUITE, ChannelKey};

pub(crate) struct KeyLog(File);

impl KeyLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        OpenOptions::new().create(true).append(true).mode(0o600).open(path).map(Self)
    }

    pub fn note(&mut self, key: &ChannelKey) {
        let row = serde_json::json!({
            "channel_id": hex::encode(key.channel.0),
            "header_secret": hex::encode(key.header_secret.expose()),
            "secret": hex::encode(key.secret.expose()),
            "cipher_suite": CHANNEL_SUITE.tls_number(),
            "key_sequence": key.sequence,
            "from_packet_number": key.from_packet_number,
        });
        // One write for each row, so that a reader never sees part of one.
        if let Err(error) = self.0.write_all(format!("{row}\n").as_bytes()) {
            tracing::warn!(%error, "can't write the key log");
        }
    }
}
