//! Publishing from a pipe, and from a web server that misbehaves.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::chown;
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustix::process::Signal;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use crate::harness::{PATIENCE, Workdir, wait_for};

const LENGTH: usize = 12_000_000;
/// Where a transfer breaks off, and where the requests to resume it and to confirm its end start.
const CUT: usize = 500_000;
const RESUME: usize = CUT - (64 << 10);
const TAIL: usize = LENGTH - (64 << 10);

/// An HTTPS server with a private authority, which gives each request the next of the answers sent to it.
struct Server {
    url: String,
    answers: mpsc::Sender<Answer>,
    requests: mpsc::Receiver<String>,
}

struct Answer {
    head: String,
    body: Vec<u8>,
    /// Whether the connection then stays open, with nothing more on it.
    hangs: bool,
}

impl Server {
    fn start(work: &Workdir) -> Self {
        let mut authority = CertificateParams::default();
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        authority.distinguished_name.push(DnType::CommonName, "a studio");
        let authority =
            CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
        fs::write(work.path("ca.pem"), authority.pem()).unwrap();
        let (key, own) =
            (KeyPair::generate().unwrap(), CertificateParams::new(["127.0.0.1".into()]));
        let chain = vec![own.unwrap().signed_by(&key, &authority).unwrap().der().clone()];
        let key = key.serialize_der().try_into().unwrap();
        let tls = Arc::new(
            ServerConfig::builder_with_provider(default_provider().into())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_no_client_auth()
                .with_single_cert(chain, key)
                .unwrap(),
        );
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}/patch?signature=secret", listener.local_addr().unwrap());
        let ((answers, to_give), (asked, requests)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || {
            let mut hanging = Vec::new();
            for socket in listener.incoming().flatten() {
                let mut stream =
                    StreamOwned::new(ServerConnection::new(tls.clone()).unwrap(), socket);
                let lines = BufReader::new(&mut stream).lines().map_while(Result::ok);
                let request: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
                if request.is_empty() {
                    continue;
                }
                asked.send(request.join("\n")).unwrap();
                let Answer { head, body, hangs } = to_give.recv().unwrap();
                _ = write!(stream, "HTTP/1.1 {head}\r\nConnection: close\r\n\r\n");
                _ = stream.write_all(&body);
                if !hangs {
                    stream.conn.send_close_notify();
                }
                _ = stream.flush();
                hanging.extend(hangs.then_some(stream));
            }
        });
        Self { url, answers, requests }
    }

    fn answer(&self, head: &str, body: &[u8]) {
        self.answers.send(Answer { head: head.into(), body: body.into(), hangs: false }).unwrap();
    }

    fn last_request(&self) -> String {
        let first = self.requests.recv_timeout(PATIENCE).unwrap();
        self.requests.try_iter().last().unwrap_or(first)
    }

    fn publish(&self, name: &str) -> String {
        format!("publish --fleet fleet {} --ca-file ca.pem --name {name}", self.url)
    }
}

fn whole(tag: &str) -> String {
    format!("200 OK\r\nContent-Length: {LENGTH}\r\n{tag}")
}

fn rest(from: usize, tag: &str) -> String {
    let range = format!("Content-Range: bytes {from}-{}/{LENGTH}", LENGTH - 1);
    format!("206 Partial Content\r\n{range}\r\nContent-Length: {}\r\n{tag}", LENGTH - from)
}

fn version(work: &Workdir, name: &str) -> (String, Vec<u8>) {
    (work.write(name, LENGTH), fs::read(work.path(name)).unwrap())
}

fn spooled(work: &Workdir) -> Vec<std::path::PathBuf> {
    let files = fs::read_dir(work.path("cache/tidecast")).into_iter().flatten().flatten();
    files.map(|file| file.path()).filter(|path| path.extension().unwrap() == "partial").collect()
}

#[test]
fn a_url_is_followed_and_resumed_and_two_versions_are_never_joined() {
    let (work, _up) = Workdir::with_fleet();
    let (server, (old, one), (new, two)) =
        (Server::start(&work), version(&work, "1"), version(&work, "2"));
    let (first, second) = ("ETag: \"1\"", "ETag: \"2\"");

    server.answer("503 Busy\r\nContent-Length: 0", b"");
    server.answer("302 Found\r\nLocation: /mirror\r\nContent-Length: 0", b"");
    server.answer(&whole(first), &one[..CUT]);
    server.answer("302 Found\r\nLocation: /mirror?signed=again\r\nContent-Length: 0", b"");
    server.answer(&rest(RESUME, first), &one[RESUME..]);
    server.answer("302 Found\r\nLocation: /mirror\r\nContent-Length: 0", b"");
    server.answer(&rest(TAIL, first), &one[TAIL..]);
    assert_eq!(work.run(&server.publish("resumed")), format!("{old}  resumed\n"));
    let request = server.last_request();
    let range = format!("range: bytes={TAIL}-");
    assert!(request.contains(&range) && request.contains("if-range: \"1\""), "{request}");
    work.run("get --fleet fleet resumed -o copy");
    assert_eq!(work.hash("copy"), old);

    let (weak, moved) = ("ETag: W/\"1\"", "302 Found\r\nLocation: /v2\r\nContent-Length: 0");
    let mixed = [&one[..CUT], &two[CUT..]].concat();
    let bare_tail = format!("200 OK\r\nContent-Length: {}\r\n{first}", LENGTH - RESUME);
    let stories: [&[(&str, &[u8])]; _] = [
        // The server obeys If-Range, ignores it, or has no strong validator to go by.
        &[(&whole(first), &one[..CUT])],
        &[(&whole(first), &one[..CUT]), (&rest(RESUME, second), &mixed[RESUME..])],
        &[(&whole(weak), &one[..CUT])],
        // Two versions have one tag, at one URL or at two.
        &[(&whole(first), &one[..CUT]), (&rest(RESUME, first), &two[RESUME..])],
        &[(&whole(first), &one[..CUT]), (moved, b""), (&rest(RESUME, first), &mixed[RESUME..])],
        // The rest comes as if it were the whole.
        &[(&whole(first), &one[..CUT]), (&bare_tail, &one[RESUME..])],
        // The file is overwritten during one transfer.
        &[(&whole(first), &mixed)],
        &[(&whole(first), &mixed), (&rest(TAIL, second), &two[TAIL..])],
        &[(&whole(weak), &mixed)],
    ];
    for (number, story) in stories.into_iter().enumerate() {
        story.iter().for_each(|(head, body)| server.answer(head, body));
        server.answer(&whole(second), &two);
        server.answer(&rest(TAIL, second), &two[TAIL..]);
        assert_eq!(work.run(&server.publish(&number.to_string())), format!("{new}  {number}\n"));
    }
    (0..2).for_each(|_| server.answer(&whole(weak), &two));
    assert_eq!(work.run(&server.publish("twice")), format!("{new}  twice\n"));
    assert!(spooled(&work).is_empty());
}

#[test]
fn a_url_resumes_from_servers_with_their_own_ways() {
    let (work, _up) = Workdir::with_fleet();
    let (server, (object, bytes)) = (Server::start(&work), version(&work, "1"));
    let tag = "ETag: \"1\"";
    let resumptions = [
        rest(RESUME, tag).replace("206 Partial Content", "200 OK"),
        rest(RESUME, tag).replace(&format!("/{LENGTH}"), "/*"),
        rest(RESUME, "Server: which names no version again"),
    ];
    for (number, head) in resumptions.iter().enumerate() {
        server.answer(&whole(tag), &bytes[..CUT]);
        server.answer(head, &bytes[RESUME..]);
        // A server that ignores the range has confirmed the version before its first byte.
        server.answer(&whole(tag), b"");
        assert_eq!(work.run(&server.publish(&number.to_string())), format!("{object}  {number}\n"));
    }

    // More failures than a quick command would wait for, and then a mirror with a tag of its own.
    server.answer(&whole(tag), &bytes[..CUT]);
    server.answer("503 Busy\r\nRetry-After: 3\r\nContent-Length: 0", b"");
    (0..5).for_each(|_| server.answer("502 Restarting\r\nContent-Length: 0", b""));
    server.answer(&rest(RESUME, "ETag: \"mirror\""), &bytes[RESUME..]);
    server.last_request();
    let began = Instant::now();
    let mut publish = work.start(&format!("{} --expect-hash {object}", server.publish("mirror")));
    (0..3).for_each(|_| drop(server.requests.recv_timeout(PATIENCE).unwrap()));
    assert!(began.elapsed() >= Duration::from_secs(3));
    publish.succeed();
    let request = server.last_request();
    assert!(request.contains("range: bytes=") && !request.contains("if-range"), "{request}");
}

#[test]
fn a_command_that_is_killed_resumes_unless_what_it_kept_is_damaged() {
    let (work, _up) = Workdir::with_fleet();
    let (server, (object, bytes)) = (Server::start(&work), version(&work, "1"));
    let tag = "Last-Modified: Mon, 01 Jan 2024 00:00:00 GMT\r\nDate: Tue, 02 Jan 2024 00:00:00 GMT";
    for name in ["kept", "damaged"] {
        let body = bytes[..LENGTH / 2].into();
        server.answers.send(Answer { head: whole(tag), body, hangs: true }).unwrap();
        let mut killed = work.start(&server.publish(name));
        let held = || spooled(&work).first().map(|path| path.metadata().unwrap().len());
        wait_for("half of it", || held() == Some(LENGTH as u64 / 2));
        killed.stop(Signal::KILL);
        server.last_request();
        if name == "damaged" {
            fs::write(&spooled(&work)[0], vec![0; LENGTH / 2]).unwrap();
        }
        let mut again = work.start(&server.publish(name));
        let request = server.last_request();
        let from = request.split("range: bytes=").nth(1).and_then(|rest| rest.split('-').next());
        assert_eq!(from.is_some(), name == "kept", "{request}");
        match from.map(|from| from.parse().unwrap()) {
            Some(from) => server.answer(&rest(from, tag), &bytes[from..]),
            None => server.answer(&whole(tag), &bytes),
        }
        server.answer(&rest(TAIL, tag), &bytes[TAIL..]);
        again.succeed();
        server.last_request();
        assert!(again.printed().contains(&object));
    }
}

#[test]
fn a_url_that_cannot_be_relied_on_leaves_no_title() {
    let (work, _up) = Workdir::with_fleet();
    let (server, (object, bytes)) = (Server::start(&work), version(&work, "1"));
    let (publish, pinned) = (server.publish("patch"), format!(" --expect-hash {object}"));
    let stranger = Workdir::new();
    work.refuse(&publish.replace(&server.url, &Server::start(&stranger).url), "not trusted");
    work.refuse(&publish.replace("https:", "http:"), "give --expect-hash");

    let downgrade = format!("302 Found\r\nLocation: {}", server.url.replace("https:", "http:"));
    let lasting = [
        ("404 Not Found", "/patch: the server answered 404"),
        (&downgrade, "not https://"),
        ("200 OK", "does not say how long"),
        ("200 OK\r\nTransfer-Encoding: chunked", "does not say how long"),
        ("200 OK\r\nContent-Length: 5\r\nContent-Encoding: gzip", "encoding"),
        ("200 OK\r\nContent-Length: 999999999999999", "the limit"),
        ("200 OK\r\nContent-Length: 5\r\nContent-Range: bytes 5-9/10", "only a part"),
        ("200 OK\r\nContent-Length: 5\r\nContent-Type: text/HTML; charset=utf-8", "a web page"),
        ("200 OK\r\nContent-Length: 5\r\nContent-Type: application/json", "JSON"),
        ("200 OK\r\nContent-Length: 5\r\nContent-Type: text/plain", "an error: \"start\""),
        ("200 OK\r\nContent-Length: 5\r\nContent-Type: application/octet-stream", "a short text"),
        ("200 OK\r\nContent-Length: 0", "no bytes"),
        ("503 Busy\r\nRetry-After: Fri, 01 Jan 2900 00:00:00 GMT", "come back in"),
    ];
    for (head, cause) in lasting {
        server.answer(head, b"start");
        work.refuse(&publish, cause);
    }
    server.answer("200 OK\r\nContent-Length: 16", b"\n<!DOCTYPE html>");
    work.refuse(&publish, "a web page");
    (0..2).for_each(|_| server.answer("200 OK\r\nTransfer-Encoding: chunked", b"5\r\nstart\r\n"));
    work.refuse(&format!("{publish} --timeout 0s --expect-size 5"), "broke off");
    for kind in ["txt", "json", "xml"] {
        server.answer("200 OK\r\nContent-Length: 9", b"not found");
        work.refuse(&publish.replace("/patch?", &format!("/patch.{kind}?")), "a short text");
    }
    (0..4).for_each(|byte| server.answer("200 OK\r\nContent-Length: 1", &[byte]));
    work.refuse(&publish, "keeps changing");
    server.answer("200 OK", &bytes[..5000]);
    work.refuse(&(publish.clone() + &pinned), "its 5000 bytes have the BLAKE3 hash");
    assert_eq!(work.run("list --fleet fleet --json"), "[]\n");
    assert!(spooled(&work).is_empty());

    server.answer("200 OK", &bytes);
    work.run(&(publish + &pinned));

    // A link that expires during the transfer can't confirm it, and its copy is kept.
    server.answer(&whole("ETag: \"1\""), &bytes);
    server.answer("403 Expired\r\nContent-Length: 0", b"");
    work.refuse(&server.publish("expired"), "does not confirm");
    let kept = spooled(&work).remove(0);
    let published = work.run(&format!("publish --fleet fleet {} --name expired", kept.display()));
    assert_eq!(published, format!("{object}  expired\n"));
}

#[test]
fn a_copy_that_an_earlier_command_kept_is_not_taken_for_what_the_url_gives_now() {
    let (work, _up) = Workdir::with_fleet();
    let (server, (_, one), (new, two)) =
        (Server::start(&work), version(&work, "1"), version(&work, "2"));
    let publish = |name| format!("{} --unchecked", server.publish(name));
    work.publish("taken", 1000);
    server.answer(&whole("ETag: \"1\""), &one);
    work.refuse(&publish("taken"), "taken");
    assert_eq!(spooled(&work).len(), 1);

    server.answer("404 Not Found\r\nContent-Length: 0", b"");
    work.refuse(&publish("patch"), "404");
    server.answer(&whole("ETag: \"2\""), &two);
    assert_eq!(work.run(&publish("patch")), format!("{new}  patch\n"));
}

#[test]
fn a_proxy_that_cannot_be_read_is_not_gone_round() {
    let (work, _up) = Workdir::with_fleet();
    let server = Server::start(&work);
    for proxy in ["http://CORP\\ana:SECRET@127.0.0.1:1", "http://127.0.0.1:1 ", "ftp://127.0.0.1:1"]
    {
        server.answer("404 Not Found\r\nContent-Length: 0", b"");
        let mut publish = work.command(&server.publish("a"));
        publish.env_remove("no_proxy").env_remove("NO_PROXY").env("HTTPS_PROXY", proxy);
        let mut publish = work.spawn(&mut publish);
        let (status, printed) = (publish.end(), publish.printed());
        assert!(!status.success() && printed.contains("HTTPS_PROXY is not"), "{printed}");
        assert!(!printed.contains("SECRET") && server.requests.try_recv().is_err());
    }
}

#[test]
fn no_password_or_query_is_printed_however_badly_a_url_is_typed() {
    let (work, _up) = Workdir::with_fleet();
    let server = Server::start(&work);
    server.answer("302 Found\r\nLocation: http://127.0.0.1:1/a?sig=SECRET", b"");
    let slips: [&[&str]; _] = [
        &[&server.url, "--ca-file", "ca.pem"],
        &["https://ci:SECRET/KEY@127.0.0.1:1/a"],
        &["https://127.0.0.1:1/SECRET@127.0.0.1:1/a"],
        &[" https://127.0.0.1:1/a?sig=SECRET"],
        &["sftp://ci:SECRET@127.0.0.1:1/a"],
        &["ci:SECRET@127.0.0.1:1/a"],
        &["127.0.0.1:1/a?sig=SECRET"],
        &["one-too-many", "https://ci:SECRET@127.0.0.1:1/a"],
    ];
    for arguments in slips {
        let mut publish = work.command("publish --fleet fleet --name a --timeout 0s");
        let mut publish = work.spawn(publish.args(arguments));
        let (status, printed) = (publish.end(), publish.printed());
        assert!(!status.success() && printed.contains("error: "), "{printed}");
        assert!(!printed.to_uppercase().contains("SECRET"), "{printed}");
    }
}

#[test]
fn a_pipe_is_published_unless_it_falls_short() {
    let (work, _up) = Workdir::with_fleet();
    let (object, bytes) = version(&work, "1");
    let pipe = |bytes: &[u8], options: &str| {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let arguments = format!("publish --fleet fleet - --name patch {options}");
        let mut publish = work.spawn(work.command(&arguments).stdin(Stdio::from(reader)));
        // A command that refuses a pipe does so before it reads.
        _ = writer.write_all(bytes);
        drop(writer);
        (publish.end().success(), publish.printed())
    };
    let (pinned, sized) = (format!("--expect-hash {object}"), format!("--expect-size {LENGTH}"));
    for (bytes, options, cause) in [
        (&bytes[1..], &*pinned, "expected"),
        (&bytes[1..], &sized, "expected"),
        (&bytes, "", "give --expect-hash or --expect-size"),
        (&[], "--unchecked", "nothing came"),
    ] {
        let (published, printed) = pipe(bytes, options);
        assert!(!published && printed.contains(cause), "{printed}");
    }
    assert!([&sized, &pinned, "--unchecked"].iter().all(|options| pipe(&bytes, options).0));
    work.run("get --fleet fleet patch -o copy");
    assert_eq!(work.hash("copy"), object);
}

#[test]
fn a_file_is_not_published_while_a_program_is_writing_it() {
    let (work, _up) = Workdir::with_fleet();
    let mut upload = fs::File::create(work.path("patch")).unwrap();
    upload.write_all(b"the first half").unwrap();
    work.refuse("publish --fleet fleet patch --name patch", "open for writing");
    upload.set_len(28).unwrap();
    work.refuse("publish --fleet fleet patch --name patch --expect-size 28", "open for writing");
    drop(upload);
    work.run("publish --fleet fleet patch --name patch");
}

#[test]
fn another_users_file_is_published_only_on_the_operators_word_however_old_it_is() {
    let (work, _up) = Workdir::with_fleet();
    work.write("patch", 1000);
    if chown(work.path("patch"), Some(65534), None).is_err() {
        return assert!(std::env::var_os("CI").is_none(), "this test needs root");
    }
    // Without that capability, root is told of writers no more than any other user is.
    let publish = |options: &[&str]| {
        let mut command = Command::new("setpriv");
        command.args(["--bounding-set=-lease", env!("CARGO_BIN_EXE_tidecast")]);
        command.args("publish --fleet fleet patch --name patch".split(' ')).args(options);
        let mut publish = work.spawn(command.current_dir(work.path("")));
        (publish.end().success(), publish.printed())
    };
    for age in ["now", "16 minutes ago", "1 year ago"] {
        work.tool("touch", &["-d", age, "patch"]);
        let (published, printed) = publish(&[]);
        assert!(!published && printed.contains("still writing it"), "{printed}");
    }
    assert!(publish(&["--unchecked"]).0);
}

#[test]
fn a_file_that_is_being_written_is_not_published_through_fuse() {
    tidecast_testing::with_private_mounts(|| {
        let (work, _up) = Workdir::with_fleet();
        work.tool("mkdir", &["incoming", "shared"]);
        let mut upload = fs::File::create(work.path("incoming/patch")).unwrap();
        upload.set_len(28).unwrap();
        upload.write_all(b"the first half").unwrap();
        let mut bindfs = Command::new("bindfs");
        bindfs.args(["-f", "incoming", "shared"]).current_dir(work.path(""));
        let mut bindfs = work.spawn(&mut bindfs);
        crate::harness::wait_for("the mount", || work.path("shared/patch").exists());
        work.refuse("publish --fleet fleet shared/patch --name patch", "still writing it");

        work.tool("touch", &["-d", "16 minutes ago", "shared/patch"]);
        work.refuse("publish --fleet fleet shared/patch --name patch", "still writing it");
        work.refuse("publish --fleet fleet shared --name build", "still writing it");

        upload.write_all(b"and the second").unwrap();
        drop(upload);
        let hash = work.hash("incoming/patch");
        work.run(&format!("publish --fleet fleet shared/patch --name patch --expect-hash {hash}"));
        bindfs.stop(rustix::process::Signal::TERM);
    });
}
