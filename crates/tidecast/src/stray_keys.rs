//! Keeps the private keys of fleets, studios and login services out of what is published.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use flate2::read::{DeflateDecoder, GzDecoder};
use memchr::memmem::find_iter;
use tidecast_edge::admin::Client;
use tidecast_trust::KeySearch;

use crate::FleetOption;

const CHUNK_BYTES: u64 = 1 << 20;
/// How a gzip member, a ZIP entry and a Zstandard frame start.
const MAGICS: [&[u8]; 3] = [b"\x1f\x8b\x08", b"PK\x03\x04", b"\x28\xb5\x2f\xfd"];
/// How many layers of compression are opened.
const LAYERS: u8 = 3;
/// So much is searched of something that is compressed inside something compressed.
const OF_AN_INNER_LAYER: u64 = 1 << 20;

/// Fails if a file has such a key.
pub fn check_file(fleet: &FleetOption, client: &Client, file: &Path) -> Result<()> {
    match find(fleet, client, [file.into()])? {
        Some((_, key)) => bail!("it holds {key}, which every player would get"),
        None => Ok(()),
    }
}

/// Fails if any file of a build has such a key.
pub fn check_build(
    fleet: &FleetOption,
    client: &Client,
    files: impl Iterator<Item = PathBuf>,
) -> Result<()> {
    match find(fleet, client, files)? {
        Some((file, key)) => {
            bail!("{file:?} holds {key}, which every player would get. Take it out of the build")
        }
        None => Ok(()),
    }
}

fn find(
    fleet: &FleetOption,
    client: &Client,
    files: impl IntoIterator<Item = PathBuf>,
) -> Result<Option<(PathBuf, &'static str)>> {
    let mut search = KeySearch::new(&fleet.open()?);
    for path in files {
        let read = File::open(&path).and_then(|mut file| read(&mut search, &path, &mut file, 0));
        read.with_context(|| format!("can't read {}", path.display()))?;
    }
    if let Some(file) = search.made_by_tidecast() {
        return Ok(Some((file.into(), "one of Tidecast's private keys")));
    }
    for (signature, file) in search.signatures() {
        if client.is_by_token_key(signature)? {
            return Ok(Some((file.into(), "a private key that signs this fleet's tokens")));
        }
    }
    Ok(None)
}

/// Searches the file at `path`, or with a `layer` above 0, something that is compressed in it.
fn read(search: &mut KeySearch, path: &Path, stream: &mut dyn Read, layer: u8) -> io::Result<()> {
    let (mut bytes, mut offset) = (Vec::new(), 0);
    loop {
        // What came before an error is searched too, since a pack may cut a stream short.
        let outcome = (&mut *stream).take(CHUNK_BYTES).read_to_end(&mut bytes);
        let has_more = outcome.as_ref().is_ok_and(|length| *length as u64 == CHUNK_BYTES);
        let done = bytes.len() - if has_more { KeySearch::LONGEST } else { 0 };
        search.note(&bytes, path);
        let starts = MAGICS.iter().filter(|_| layer < LAYERS).flat_map(|it| find_iter(&bytes, it));
        for start in starts.filter(|start| *start < done) {
            let (packed, most): (Box<dyn Read>, _) = match layer {
                0 => {
                    let mut file = File::open(path)?;
                    file.seek(SeekFrom::Start(offset + start as u64))?;
                    (Box::new(file), u64::MAX)
                }
                _ => (Box::new(&bytes[start..]), OF_AN_INNER_LAYER),
            };
            if let Some(inner) = unpacked(&bytes[start..], packed) {
                let _may_be_chance = read(search, path, &mut inner.take(most), layer + 1);
            }
        }
        if !has_more {
            return outcome.map(drop);
        }
        bytes.drain(..done);
        offset += done as u64;
    }
}

/// What `packed` holds. It begins with `head`.
fn unpacked<'a>(head: &[u8], mut packed: Box<dyn Read + 'a>) -> Option<Box<dyn Read + 'a>> {
    const DEFLATE: u64 = 8;
    let number = |at| Some(u64::from(u16::from_le_bytes(*head.get(at..)?.first_chunk()?)));
    Some(match head {
        [0x1f, ..] => Box::new(GzDecoder::new(packed)),
        [b'P', ..] => {
            // The header has the method at 8, and the lengths of the two fields that follow it at 26 and 28.
            number(8).filter(|method| *method == DEFLATE)?;
            io::copy(&mut (&mut packed).take(30 + number(26)? + number(28)?), &mut io::sink())
                .ok()?;
            Box::new(DeflateDecoder::new(packed))
        }
        _ => Box::new(zstd::Decoder::new(packed).ok()?.single_frame()),
    })
}
