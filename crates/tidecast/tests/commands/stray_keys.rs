//! Private keys that have found their way into something that is published.

use std::io::{Cursor, Write};

use flate2::Compression;
use flate2::write::ZlibEncoder;
use sevenz_rust2::{ArchiveEntry, ArchiveWriter};

use crate::harness::Workdir;

const OURS: &str = "one of Tidecast's private keys";

/// Makes the folder `build` afresh, and runs a script that adds to it.
fn build_with(work: &Workdir, script: &str) {
    work.tool("sh", &["-ec", &format!("rm -rf build; mkdir build; echo 1 >build/data; {script}")]);
}

#[test]
fn a_key_that_tidecast_made_is_refused_under_any_name_and_in_any_form() {
    let (work, _up) = Workdir::with_fleet();
    work.run("certificate issue-studio --fleet fleet game --dir ci");
    work.run("certificate issue-studio --fleet fleet rival --dir rival");
    for script in [
        "cp -r ci build/keys",
        "cp rival/admin.key build/x",
        "cp fleet/admin.key build/x",
        "cp fleet/authority.key build/x",
        "cp fleet/token.key build/x",
        "cp fleet/archive.key build/x",
        "cp fleet/edge-1/edge.key build/x",
        r"sed 's/$/\r/' ci/admin.key | iconv -t UTF-16 >build/x",
        "openssl pkey -in ci/admin.key -outform DER -out build/x",
        r"sed -z 's/\n/\\n/g' ci/admin.key >build/x",
        "sed 's/^/    /' ci/admin.key >build/x",
        "tar cf build/x ci",
        // It straddles two of the search's reads.
        "(head -c 2097100 /dev/zero; cat ci/admin.key; head -c 99999 /dev/zero) >build/x",
        // And two stretches that it reads side by side.
        "truncate -s 16777150 build/x; cat ci/admin.key >>build/x",
        "truncate -s 16777150 build/x; gzip <ci/admin.key >>build/x",
        "tar cf build/x fleet/archive.key",
        "(printf abc; cat fleet/archive.key; head -c 99999 /dev/zero) >build/x",
        "openssl pkey -in ci/admin.key -outform DER -out der; tar cf build/x der",
        "(head -c 99999 /dev/zero; iconv -t UTF-16LE ci/admin.key) >build/x",
        r"(seq 9999; tr -d '\n' <fleet/archive.key | iconv -t UTF-16BE) >build/x",
        r"sed -z 's/\n/\\r\\n/g; s,/,\\/,g; s/MC4/\\u004DC4/; s/+/\\u002B/g' ci/admin.key >build/x",
        "echo key: $(base64 -w0 ci/admin.key) >build/x",
        "base64 ci/admin.key >build/x",
        "(echo data; openssl base64 <fleet/archive.key | sed 's/^/  /; s/$/\r/'; echo end) >build/x",
        r"seq 9999 | cat - ci/admin.key | base64 | sed -z 's/\n/\\n/g' >build/x",
        "base64 -w60 ci/admin.key >build/x",
        "gzip <ci/admin.key | base64 | iconv -t UTF-16 | gzip >build/x",
        "gzip <ci/admin.key | od -An -v -tx1 >build/x",
        "od -Ax -v -tx1 fleet/archive.key >build/x",
        "xz --format=lzma --lzma1=lc=0,lp=2 <ci/admin.key >build/x",
        "(seq 999; xz --format=lzma --lzma1=lc=1,lp=3,pb=0,dict=4096 <ci/admin.key) >build/x",
        // It is further into the inner stream than the search keeps of the outer one.
        "(head -c 40M /dev/urandom; cat ci/admin.key ci/admin.key) | gzip -1 | gzip -1 >build/x",
        "(head -c 40M /dev/urandom | gzip -1; cat ci/admin.key) | gzip -1 >build/x",
        "seq 999999 >first; tar czf build/x first ci",
        "python3 -m zipfile -c inner.zip ci; tar czf build/x inner.zip",
        "seq 9999 >first; tar cJf build/x first ci",
        "truncate -s 70M build/x; cat ci/admin.key >>build/x",
    ] {
        build_with(&work, script);
        println!("{script}");
        work.refuse("publish --fleet ci build --name game-1 --unchecked", OURS);
    }
    work.refuse("publish --fleet ci build --name game-1 --dry-run", "build/x\" holds");
    work.refuse("publish --fleet ci build/x --name game-1", OURS);
    assert_eq!(work.run("list --fleet fleet --json"), "[]\n");
}

#[test]
fn a_games_own_key_is_published_unless_it_signs_tokens() {
    let (work, _up) = Workdir::with_fleet();
    work.run("certificate issue-studio --fleet fleet game --dir ci");
    for (n, kind) in (1..).zip(["ed25519", "rsa:2048", "ec -pkeyopt ec_paramgen_curve:P-256"]) {
        let make = "-nodes -subj /CN=game -keyout build/admin.key -out build/admin.pem";
        let public = "cp fleet/console.toml fleet/authority.pem build";
        build_with(&work, &format!("openssl req -x509 -newkey {kind} {make}; {public}"));
        let publish = format!("publish --fleet ci build --name game-{n} --no-patches");
        work.run(&publish);
        work.tool("openssl", &["pkey", "-pubout", "-in", "build/admin.key", "-out", "login.pem"]);
        work.run(&format!("token-key add --fleet fleet login.pem --platform p{n}"));
        work.refuse(&publish, "signs this fleet's tokens");
    }
}

#[test]
fn a_bundle_is_searched_when_it_is_imported() {
    let (work, _up) = Workdir::with_fleet();
    let key = "openssl genpkey -algorithm ed25519 -out login.key; openssl pkey -in login.key -pubout -out login.pem";
    // The key lies in a later frame, after pieces that repeat.
    let pack = "(head -c 3M /dev/zero; head -c 7M /dev/urandom; gzip <login.key) >build/pack";
    build_with(&work, &format!("{key}; {pack}"));
    work.run("publish --export site build --name game-1 --hold");
    work.run("publish --export site build --name game-2 --preload");
    work.run("token-key add --fleet fleet login.pem --platform shop");
    for name in ["game-1", "game-2"] {
        let import = format!("import --fleet fleet site/private/bundles/{name}");
        work.refuse(&import, "\"pack\" holds a private key that signs this fleet's tokens");
    }
    assert_eq!(work.run("list --fleet fleet --json"), "[]\n");
}

#[test]
fn a_key_of_an_earlier_release_is_known_by_its_certificate_or_by_the_fleets_folder() {
    let (work, _up) = Workdir::with_fleet();
    let old = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-4.tar.xz");
    work.tool("tar", &["xf", old, "--one-top-level=old"]);
    for script in [
        "cp old/fleet/admin.key build/x; cp old/fleet/admin.pem build/y",
        "cp old/fleet/edge-0/edge.key build/x; cp -r old/fleet/edge-0 fleet/edge-9",
    ] {
        build_with(&work, script);
        work.refuse("publish --fleet fleet build --name game-1", OURS);
    }
}

#[test]
fn a_key_is_found_after_a_million_pixels_that_each_look_like_the_start_of_a_gzip() {
    let (work, _up) = Workdir::with_fleet();
    std::fs::write(work.path("grass"), [0x1f, 0x8b, 0x08].repeat(1 << 20)).unwrap();
    build_with(&work, "(cat grass; head -c 1M /dev/zero; gzip <fleet/admin.key) >build/x");
    work.refuse("publish --fleet fleet build --name game-1", OURS);
}

#[test]
fn a_key_is_found_in_a_pack_of_zlib_lz4_or_bzip2_entries() {
    let (work, _up) = Workdir::with_fleet();
    // What comes first keeps LZ4 from copying the key as it is.
    let key = std::fs::read(work.path("fleet/admin.key")).unwrap();
    let entry = [&key[60..], b"#", &key[..70], b"#", &key].concat();
    let mut zlib = ZlibEncoder::new(Vec::new(), Compression::default());
    let mut lz4 = lz4_flex::frame::FrameEncoder::new(Vec::new());
    let mut bzip2 = bzip2::write::BzEncoder::new(Vec::new(), Default::default());
    zlib.write_all(&entry).and(lz4.write_all(&entry)).and(bzip2.write_all(&entry)).unwrap();
    // It looks like zlib with 20 stored bytes, which cover the start of the entry.
    let false_start = [&b"BZh".repeat(99)[..], b"\x78\x9c\x01\x14\x00\xeb\xff"].concat();
    for packed in [zlib.finish().unwrap(), lz4.finish().unwrap(), bzip2.finish().unwrap()] {
        std::fs::write(work.path("pack"), [false_start.clone(), packed].concat()).unwrap();
        work.refuse("publish --fleet fleet pack --name pack", OURS);
    }
}

#[test]
fn a_key_is_found_under_the_largest_window_of_zstandard() {
    let (work, _up) = Workdir::with_fleet();
    let key = std::fs::read(work.path("fleet/admin.key")).unwrap();
    let mut packed = zstd::Encoder::new(Vec::new(), 3).unwrap();
    packed.window_log(31).unwrap();
    packed
        .write_all(&[&key[60..], b"#", &key[..70], b"#", &key].concat())
        .and(packed.flush())
        .unwrap();
    std::fs::write(work.path("pack"), packed.finish().unwrap()).unwrap();
    work.refuse("publish --fleet fleet pack --name pack", OURS);
}

#[test]
fn a_key_is_found_after_a_stream_with_no_checksum() {
    let pack = "zlib.compress(random.Random(1).randbytes(1500000))[:-4] + zlib.compress(pem)[:-4]";
    assert_packs_are_refused("import random, zlib", &[&format!("bytes(64) + {pack} + bytes(64)")]);
}

#[test]
fn a_key_is_found_in_a_file_of_zlib_with_a_small_window() {
    let packs = ["zlib.compress(pem, wbits=9)", "zlib.compress(pem, wbits=14)"];
    assert_packs_are_refused("import zlib", &packs);
}

#[test]
fn a_key_is_found_in_a_7z_archive_and_a_damaged_one_is_published() {
    let (work, _up) = Workdir::with_fleet();
    let key = std::fs::read(work.path("fleet/admin.key")).unwrap().repeat(9);
    let mut archive = ArchiveWriter::new(Cursor::new(Vec::new())).unwrap();
    for (name, bytes) in [("data", &[7; 9999][..]), ("key", &key)] {
        archive.push_archive_entry(ArchiveEntry::new_file(name), Some(bytes)).unwrap();
    }
    let archive = archive.finish().unwrap().into_inner();
    // An installer has its archive after its program.
    for program in [&b""[..], b"MZ and so on"] {
        std::fs::write(work.path("pack"), [program, &archive].concat()).unwrap();
        work.refuse("publish --fleet fleet pack --name pack", OURS);
    }
    std::fs::write(work.path("pack"), &archive[..40]).unwrap();
    work.run("publish --fleet fleet pack --name pack --unchecked");
}

/// Publishes each pack that Python makes around `pem`, the admin's key.
fn assert_packs_are_refused(start: &str, packs: &[&str]) {
    let (work, _up) = Workdir::with_fleet();
    let read = "pem = open('fleet/admin.key', 'rb').read()";
    for pack in packs {
        println!("{pack}");
        work.tool(
            "python3",
            &["-c", &format!("{read}\n{start}\nopen('pack', 'wb').write({pack})")],
        );
        work.refuse("publish --fleet fleet pack --name pack --unchecked", OURS);
    }
}

#[test]
fn a_key_is_found_in_lzma_of_each_kind_and_after_other_streams() {
    let start = "import io, lzma, random, zipfile
def alone(data): return lzma.compress(data, lzma.FORMAT_ALONE, preset=0)
def bundled(data): return alone(data)[:5] + alone(data)[13:]
def zipped(*entries):
    with zipfile.ZipFile(file := io.BytesIO(), 'w', zipfile.ZIP_LZMA) as archive:
        for nth, entry in enumerate(entries): archive.writestr(str(nth), entry)
    return file.getvalue()
noise = random.Random(1).randbytes(200)";
    let packs = [
        "alone(pem)[13:]",
        "alone(noise) + alone(pem)",
        "b'UnityFS' + bundled(noise) + bundled(pem)",
        r"b'LZIP\x01\x17' + alone(pem)[13:]",
        "zipped(noise, pem)",
        "lzma.compress(noise * 9) + lzma.compress(pem * 9)",
        // These have no mark at their ends, and the false starts are not used up.
        "(bundled(noise)[:-5] + bytes(4096)) * 99 + bundled(pem + noise[:9])[:-5] + noise",
        r"b'\x5d\0\0\0' * 999 + bundled(pem)",
    ];
    assert_packs_are_refused(start, &packs);
}

#[test]
fn a_key_is_found_in_deflate64() {
    // The block has the fixed codes, and starts by repeating a zero for a length that only Deflate64 has.
    let start = r"def entry(text):
    bits = '110' '00110000' '11000101' + '1' * 16 + '00000' + ''.join(f'{48 + it:08b}' for it in text) + '0' * 7
    return b'PK\3\4' + bytes([0, 0, 0, 0, 9] + [0] * 21) + int(bits[::-1], 2).to_bytes((len(bits) + 7) // 8, 'little')";
    assert_packs_are_refused(start, &["entry(b'first') + entry(pem)"]);
}

#[test]
fn a_jwk_is_found_anywhere_in_a_word_list_that_is_full_of_its_mark() {
    let start = r#"import base64, json
seed = base64.urlsafe_b64encode(base64.b64decode(pem.splitlines()[1])[-32:]).decode().rstrip('=')
def among(jwk, words): return ('fakty ' * words + jwk + ' fakty' * 9999).encode()
in_json, in_yaml = json.dumps({'kty': 'OKP', 'd': seed}), f'kty: OKP\nd: {seed}\n'"#;
    let packs = ["among(in_json, 1)", "among(in_yaml, 1365)", "among(in_yaml, 2728)"];
    assert_packs_are_refused(start, &packs);
}

/// Python that makes `late`, a stream with the fixed codes whose key comes after 5 kB.
const LATE_IN_FIXED_CODES: &str = "import random, zlib
fixed = zlib.compressobj(wbits=-15, strategy=zlib.Z_FIXED)
text = bytes(random.Random(1).choices(b'abcdefghijklmnopqrstuvwxyz ', k=5000))
late = fixed.compress(text * 2 + open('fleet/admin.key', 'rb').read()) + fixed.flush()";

#[test]
fn a_key_is_found_anywhere_in_a_file_of_bare_deflate() {
    assert_packs_are_refused(LATE_IN_FIXED_CODES, &["late"]);
}

#[test]
fn a_key_is_found_in_a_zip_entry_that_is_itself_bare_deflate() {
    let zipped = "import io, zipfile
def zipped(method):
    with zipfile.ZipFile(file := io.BytesIO(), 'w', method) as archive: archive.writestr('entry', late)
    return file.getvalue()";
    let packs = ["zipped(zipfile.ZIP_STORED)", "zipped(zipfile.ZIP_DEFLATED)"];
    assert_packs_are_refused(&format!("{LATE_IN_FIXED_CODES}\n{zipped}"), &packs);
}

#[test]
fn a_table_that_looks_like_zlib_inside_itself_is_published() {
    let (work, _up) = Workdir::with_fleet();
    // Each row starts a stored block, which gives the later rows as they are.
    std::fs::write(work.path("table"), b"\x78\x9c\x01\xff\xff\0\0".repeat(64)).unwrap();
    work.run("publish --fleet fleet table --name table");
}

#[test]
fn a_file_that_unpacks_to_too_much_is_refused() {
    let (work, _up) = Workdir::with_fleet();
    let zeros = zstd::encode_all(&vec![0; 16 << 20][..], 1).unwrap();
    let write = |name: &str, frames| {
        let twice = zstd::encode_all(&zeros.repeat(frames)[..], 1).unwrap();
        std::fs::write(work.path(name), twice).unwrap();
    };
    // That is a terabyte.
    write("bomb", 1 << 16);
    work.refuse("publish --fleet fleet bomb --name bomb", "unpacks to too much");
    build_with(&work, "true");
    write("build/first", 40);
    work.run("publish --fleet fleet build --name game-1");
    write("build/second", 41);
    work.refuse("publish --fleet fleet build --name game-2", "unpacks to too much");
}

/// A known issue. Nearly any bytes could start such a stream, so only a file's first is tried.
#[test]
#[should_panic(expected = "the key was published")]
fn a_key_is_found_in_any_bare_deflate_inside_a_pack() {
    let (work, _up) = Workdir::with_fleet();
    let write = "open('pack', 'wb').write(bytes(64) + late)";
    work.tool("python3", &["-c", &format!("{LATE_IN_FIXED_CODES}\n{write}")]);
    let mut publish = work.start("publish --fleet fleet pack --name pack --unchecked");
    assert!(!publish.end().success(), "the key was published");
}

#[test]
fn a_key_is_found_in_zlib_with_a_small_window_inside_a_pack() {
    let (work, _up) = Workdir::with_fleet();
    let packed = "zlib.compress(open('fleet/admin.key', 'rb').read(), wbits=9)";
    work.tool(
        "python3",
        &["-c", &format!("import zlib\nopen('pack', 'wb').write(bytes(64) + {packed})")],
    );
    let mut publish = work.start("publish --fleet fleet pack --name pack --unchecked");
    assert!(!publish.end().success(), "the key was published");
}

/// A known issue. Neither the start of such a stream nor its settings can be told from its bytes.
#[test]
#[should_panic(expected = "the key was published")]
fn a_key_is_found_under_any_compression() {
    let (work, _up) = Workdir::with_fleet();
    build_with(&work, "(echo pack; xz --format=raw --lzma1 <fleet/admin.key) >build/x");
    let mut publish = work.start("publish --fleet fleet build --name game-1");
    assert!(!publish.end().success(), "the key was published");
}

/// A known issue. Nothing tells such a key from a game's own.
#[test]
#[should_panic(expected = "the key was published")]
fn a_key_of_an_earlier_release_is_known_by_itself() {
    let (work, _up) = Workdir::with_fleet();
    let old = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-4.tar.xz");
    work.tool("tar", &["xf", old, "--one-top-level=old"]);
    build_with(&work, "cp old/fleet/admin.key build/x");
    let mut publish = work.start("publish --fleet fleet build --name game-1");
    assert!(!publish.end().success(), "the key was published");
}
