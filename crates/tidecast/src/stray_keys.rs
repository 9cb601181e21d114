//! Keeps the private keys of fleets, studios and login services out of what is published.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use flate2::bufread::{DeflateDecoder, GzDecoder, ZlibDecoder};
use memchr::memmem::find_iter;
use tidecast_edge::admin::Client;
use tidecast_trust::KeySearch;

use crate::FleetOption;

const CHUNK_BYTES: u64 = 1 << 20;
/// How gzip, a ZIP entry, Zstandard, xz, bzip2 and an LZ4 frame start, and zlib at each of its levels.
const MAGICS: [&[u8]; 10] = [
    b"\x1f\x8b\x08",
    b"PK\x03\x04",
    b"\x28\xb5\x2f\xfd",
    b"\xfd7zXZ\0",
    b"BZh",
    b"\x04\x22\x4d\x18",
    b"\x78\x01",
    b"\x78\x5e",
    b"\x78\x9c",
    b"\x78\xda",
];
/// How many layers of compression are opened.
const LAYERS: u8 = 3;
/// So much is searched of something that is compressed inside something compressed.
const OF_AN_INNER_LAYER: u64 = 1 << 20;

/// Pixels or samples can repeat a magic number. It is given up after so many false starts in one chunk.
const FALSE_STARTS: usize = 64;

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
    let (mut bytes, mut offset, mut unpacked_until) = (Vec::new(), 0, [0; MAGICS.len()]);
    loop {
        // What came before an error is searched too, since a pack may cut a stream short.
        let outcome = (&mut *stream).take(CHUNK_BYTES).read_to_end(&mut bytes);
        let has_more = outcome.as_ref().is_ok_and(|length| *length as u64 == CHUNK_BYTES);
        let done = bytes.len() - if has_more { KeySearch::LONGEST } else { 0 };
        search.note(&bytes, path);
        for (magic, until) in MAGICS.iter().zip(&mut unpacked_until).filter(|_| layer < LAYERS) {
            let mut false_starts = 0;
            for start in find_iter(&bytes, magic).take_while(|start| *start < done) {
                let (head, at) = (&bytes[start..], offset + start as u64);
                if at < *until || false_starts == FALSE_STARTS {
                    continue;
                }
                let mut open = |packed: &mut dyn BufRead, most| {
                    let outcome = unpacked(head, packed)
                        .map(|it| read(search, path, &mut it.take(most), layer + 1));
                    let is_false = outcome.is_some_and(|it| it.is_err());
                    false_starts += usize::from(is_false);
                    !is_false
                };
                // A false start may have read over a true one.
                let end = if layer == 0 {
                    let mut file = BufReader::new(File::open(path)?);
                    file.seek(SeekFrom::Start(at))?;
                    open(&mut file, u64::MAX).then_some(file.stream_position()?)
                } else {
                    let mut rest = Cursor::new(head);
                    open(&mut rest, OF_AN_INNER_LAYER).then_some(at + rest.position())
                };
                *until = end.unwrap_or(at);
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
fn unpacked<'a>(head: &[u8], packed: &'a mut dyn BufRead) -> Option<Box<dyn Read + 'a>> {
    const DEFLATE: u64 = 8;
    let number = |at| Some(u64::from(u16::from_le_bytes(*head.get(at..)?.first_chunk()?)));
    Some(match head {
        [0x1f, ..] => Box::new(GzDecoder::new(packed)),
        [0x78, ..] => Box::new(ZlibDecoder::new(packed)),
        [0xfd, ..] => Box::new(lzma_rust2::XzReader::new(packed, false)),
        [b'B', ..] => Box::new(bzip2::bufread::BzDecoder::new(packed)),
        [0x04, ..] => Box::new(lz4_flex::frame::FrameDecoder::new(packed)),
        [b'P', ..] => {
            // The header has the method at 8, and the lengths of the two fields that follow it at 26 and 28.
            number(8).filter(|method| *method == DEFLATE)?;
            io::copy(&mut (&mut *packed).take(30 + number(26)? + number(28)?), &mut io::sink())
                .ok()?;
            Box::new(DeflateDecoder::new(packed))
        }
        _ => Box::new(zstd::Decoder::new(packed).ok()?.single_frame()),
    })
}
