//! Exports, and installs from a stock nginx that serves one.

mod exports;
mod faults;
mod fleets;
mod installs;

use std::fs;
use std::net::TcpStream;
use std::thread::{self, JoinHandle};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use serde_json::Value;
use tidecast_builds::{Error, Install, InstallControl, Installed};
use tidecast_console::{Event, Line, Mirror};
use tidecast_testing::in_private_network;

use crate::builds::make;
use crate::harness::{Running, Workdir, wait_for};

const URL: &str = "https://127.0.0.1";
/// What nginx's signed links need, besides a time.
const SIGNATURE: &str = "md5=Xr4ilOzQ4PCOq3aQ0qbuaQ";

/// Each folder of the first server serves the export in a way of its own. The second is another host.
const NGINX: &str = r#"
daemon off; master_process off; user root; pid nginx.pid; events {}
http {
  log_format short '$server_port $status $body_bytes_sent $uri $http_authorization $args';
  access_log requests short;
  client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
  ssl_certificate own.pem; ssl_certificate_key own.key;
  default_type application/octet-stream;
  root x/public;
  server {
    listen 127.0.0.1:80; listen 127.0.0.1:443 ssl;
    location /copy/ { alias copy/; }
    location /bucket/ { alias copy/; error_page 404 = @denied; }
    location @denied { return 403; }
    location /whole/ { alias x/public/; max_ranges 0; }
    location /signed/ {
      alias x/public/; secure_link $arg_md5,$arg_expires; secure_link_md5 secret;
      if ($secure_link != 1) { return 410; }
    }
    location /guarded/ { alias x/public/; if ($http_authorization != "Bearer new") { return 401; } }
    location ~ ^/away/(.*) { return 302 https://127.0.0.1:8443/$1; }
    location ~ ^/nearby/(.*) { return 307 /guarded/$1; }
    location ~ ^/downgrade/(.*) { return 302 http://127.0.0.1/$1; }
    location /circle/ { return 302 $uri; }
    location /busy/ { return 503; }
    location /login/ { default_type text/html; return 200 "<html>Sign in</html>"; }
  }
  server { listen 127.0.0.1:8443 ssl; }
}"#;

/// Runs `test` with nginx on the export `x`, which need not exist yet.
fn with_nginx(test: impl FnOnce(&Workdir) + Send) {
    in_private_network(|| {
        let work = Workdir::new();
        let _nginx = start_nginx(&work);
        test(&work);
    });
}

fn start_nginx(work: &Workdir) -> Running {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, "a platform");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let (key, own) = (KeyPair::generate().unwrap(), CertificateParams::new(["127.0.0.1".into()]));
    let own = own.unwrap().signed_by(&key, &authority).unwrap();
    let files = [authority.pem(), own.pem(), key.serialize_pem(), NGINX.into()];
    for (name, text) in ["ca.pem", "own.pem", "own.key", "nginx.conf"].iter().zip(files) {
        fs::write(work.path(name), text).unwrap();
    }
    let mut nginx = std::process::Command::new("nginx");
    let nginx =
        work.spawn(nginx.arg("-p").arg(work.path("")).args(["-c", "nginx.conf", "-e", "stderr"]));
    wait_for("nginx", || TcpStream::connect("127.0.0.1:8443").is_ok());
    nginx
}

/// Exports the folder `vN` as `game-N`.
fn export(work: &Workdir, version: usize, options: &str) -> Value {
    make(work, version);
    let command = format!("publish --export x v{version} --name game-{version} --json {options}");
    serde_json::from_str(&work.run(&command)).unwrap()
}

/// Exports `bytes` that don't compress as the folder `big`, and returns its build's hash.
fn export_big(work: &Workdir, bytes: usize) -> String {
    fs::create_dir(work.path("big")).unwrap();
    work.write("big/main.pak", bytes);
    work.run("publish --export x big --name big")[..64].into()
}

fn key(work: &Workdir) -> String {
    work.run("refresh --export x").trim().into()
}

/// The command that installs to `game` from a folder of the server, by the export's key.
fn get(work: &Workdir, name: &str, folder: &str) -> String {
    format!(
        "get {name} -o game --mirror {URL}/{folder} --ca-file ca.pem --mirror-key {}",
        key(work)
    )
}

fn mirror(work: &Workdir, folder: &str) -> Mirror {
    let mirror = Mirror::new(&format!("{URL}/{folder}")).unwrap();
    let mirror = mirror.with_authorities(&fs::read(work.path("ca.pem")).unwrap()).unwrap();
    mirror.trusting_key(key(work).parse().unwrap())
}

fn install_from(mirror: &Mirror, name: &str) -> Install {
    Install::from_mirror(mirror.clone(), name.parse().unwrap()).on_line(&Line::new())
}

/// Runs an install to `game` on another thread.
fn start(
    work: &Workdir,
    install: Install,
    mut events: impl FnMut(Event) + Send + 'static,
) -> (InstallControl, JoinHandle<Result<Installed, Error>>) {
    let folder = work.path("game");
    (install.control(), thread::spawn(move || install.run(folder, &mut events)))
}

fn wait_for_bytes(control: &InstallControl, bytes: u64) {
    wait_for("some of the title", || {
        let so_far = control.progress().download;
        so_far.multicast_bytes + so_far.unicast_bytes >= bytes
    });
}

/// The lines that nginx has logged since the last call.
fn requests(work: &Workdir) -> Vec<String> {
    let log = fs::read_to_string(work.path("requests")).unwrap();
    fs::write(work.path("requests"), "").unwrap();
    log.lines().map(String::from).collect()
}

/// The bytes that it has sent since then.
fn sent(work: &Workdir) -> u64 {
    requests(work).iter().map(|line| line.split(' ').nth(2).unwrap().parse::<u64>().unwrap()).sum()
}

/// The files under a folder, in order.
fn files_in(work: &Workdir, folder: &str) -> Vec<String> {
    let found = work.tool("find", &[folder, "-type", "f", "-printf", "%P\n"]);
    let mut files = Vec::from_iter(found.lines().map(String::from));
    files.sort();
    files
}
