//! The committed header is the one that the code gives.

use std::path::Path;
use std::{env, fs};

#[test]
fn the_header_matches_the_code() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(root.join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_config(config).with_src(root.join("src/lib.rs"));
    let (path, mut header) = (root.join("include/tidecast.h"), Vec::new());
    builder.generate().unwrap().write(&mut header);
    if env::var_os("UPDATE_HEADER").is_some() {
        fs::write(&path, &header).unwrap();
    }
    assert!(fs::read(path).unwrap() == header, "run UPDATE_HEADER=1 cargo test -p tidecast-c");
}
