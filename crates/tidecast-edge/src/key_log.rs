//! Writes each layer's key to a file before it is used, so that a capture can be audited.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use serde::Serialize;
use tidecast_wire::catalogue::{Epoch, Plan};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::{ChannelIndex, LayerIndex};
use tidecast_wire::keys::CHANNEL_SUITE;
use tidecast_wire::layout::Layout;

pub(crate) struct KeyLog(File);

/// One line of JSON. With the object, it gives every byte of a layer's packets in an epoch.
#[derive(Serialize)]
struct Row<'a> {
    channel_id: String,
    header_secret: String,
    secret: String,
    cipher_suite: u16,
    key_sequence: u64,
    from_packet_number: u64,
    layout: &'a Layout,
    plan: &'a Plan,
    channel: ChannelIndex,
    layer: LayerIndex,
    /// See [`Descriptor::chain_keys`].
    chain: &'a str,
}

impl KeyLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        OpenOptions::new().create(true).append(true).mode(0o600).open(path).map(Self)
    }

    /// Writes a row for each of the channel's layers.
    pub fn note(&mut self, descriptor: &Descriptor, epoch: &Epoch) {
        let (channel_key, plan) = (descriptor.key(epoch), descriptor.plan());
        let chain = &hex::encode(descriptor.chain_keys(epoch.sequence).as_flattened());
        let mut rows = Vec::new();
        for layer in descriptor.layers() {
            let key = channel_key.for_layer(plan, layer);
            let row = Row {
                channel_id: hex::encode(key.channel.0),
                header_secret: hex::encode(key.header_secret.expose()),
                secret: hex::encode(key.secret.expose()),
                cipher_suite: CHANNEL_SUITE.tls_number(),
                key_sequence: key.sequence,
                from_packet_number: key.from_packet_number,
                layout: descriptor.layout(),
                plan,
                channel: descriptor.channel(),
                layer,
                chain,
            };
            serde_json::to_writer(&mut rows, &row).expect("a row is plain data");
            rows.push(b'\n');
        }
        // One write, so that a reader never sees part of a row.
        if let Err(error) = self.0.write_all(&rows) {
            tracing::warn!(%error, "can't write the key log");
        }
    }
}
