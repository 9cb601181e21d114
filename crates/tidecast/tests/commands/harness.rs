//! A scratch folder in which to run `tidecast`, and the processes started there.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tidecast_fabric::FreePorts;
use tidecast_trust::FleetDir;

pub const PATIENCE: Duration = Duration::from_secs(90);

/// It keeps its fleet's ports, which another test could otherwise take while that is stopped.
pub struct Workdir(TempDir, Option<FreePorts>);

/// A command in the background, which is killed when this is dropped. A failing test shows its output.
pub struct Running {
    child: Child,
    command: String,
    log: PathBuf,
}

impl Workdir {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap(), None)
    }

    /// A folder with a fleet of three in `fleet`.
    pub fn with_fleet() -> (Self, Running) {
        let mut work = Self::new();
        let up = work.start_fleet();
        let first = FleetDir::open(work.path("fleet")).unwrap().edges()[0].peer_address.port();
        // A search for free ports holds each run that it tries for a moment.
        wait_for("the fleet's ports", || {
            work.1 = FreePorts::keep(first, 3).ok();
            work.1.is_some()
        });
        (work, up)
    }

    /// Stops the fleet with Ctrl-C, and starts it on the same ports.
    pub fn restart(&self, mut up: Running) -> Running {
        assert!(up.stop(Signal::INT).success());
        self.start_fleet()
    }

    /// Starts a fleet that has been stopped.
    pub fn start_fleet(&self) -> Running {
        let mut up = self.start("up --edges 3 --dir fleet");
        up.wait_to_print("The fleet is up");
        up
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Standard output, of a command that must succeed.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        assert!(
            output.status.success(),
            "{arguments}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    /// Runs a command that must fail, and say `cause`.
    #[track_caller]
    pub fn refuse(&self, arguments: &str, cause: &str) {
        let mut running = self.start(arguments);
        assert_eq!(running.end().code(), Some(1), "{arguments}: {}", running.printed());
        assert!(running.printed().contains(cause), "{arguments}: {}", running.printed());
    }

    /// Runs a command until one of its threads syncs for the `nth` time. Returns false if it has succeeded before that.
    pub fn kill_at_sync(&self, arguments: &str, nth: u32) -> bool {
        let mut strace = Command::new("strace");
        strace.args(["-f", "-o", "/dev/null", "-e", "trace=fsync", "-e"]);
        strace
            .arg(format!("inject=fsync:signal=KILL:when={nth}"))
            .arg(env!("CARGO_BIN_EXE_tidecast"));
        let mut running =
            self.spawn(strace.args(arguments.split_whitespace()).current_dir(&self.0));
        let code = running.end().code();
        assert!(matches!(code, None | Some(0)), "{arguments}: {}", running.printed());
        code.is_none()
    }

    pub fn start(&self, arguments: &str) -> Running {
        self.spawn(&mut self.command(arguments))
    }

    pub fn spawn(&self, command: &mut Command) -> Running {
        let (file, log): (File, _) =
            tempfile::NamedTempFile::new_in(&self.0).unwrap().keep().unwrap();
        Running {
            child: command.stdout(file.try_clone().unwrap()).stderr(file).spawn().unwrap(),
            command: format!("{command:?}"),
            log,
        }
    }

    /// Runs another program in the folder, which must succeed, and returns its standard output.
    #[track_caller]
    pub fn tool(&self, program: &str, arguments: &[&str]) -> String {
        let output = Command::new(program).args(arguments).current_dir(&self.0).output();
        let output =
            output.unwrap_or_else(|error| panic!("{program}, which .ci/run installs: {error}"));
        let [printed, complaint] =
            [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
        assert!(output.status.success(), "{program} {arguments:?}: {printed}{complaint}");
        printed
    }

    /// Writes a profile that names one edge, and returns its path.
    pub fn profile_for(&self, edge: usize) -> String {
        let mut profile: toml::Table =
            fs::read_to_string(self.path("fleet/console.toml")).unwrap().parse().unwrap();
        profile["edges"] = vec![profile["edges"][edge].clone()].into();
        let name = format!("edge-{edge}-only.toml");
        fs::write(self.path(&name), profile.to_string()).unwrap();
        name
    }

    pub fn status(&self) -> Value {
        serde_json::from_slice(
            &self.command("status --fleet fleet --json").output().unwrap().stdout,
        )
        .unwrap()
    }

    pub fn wait_until_serving(&self, edge: u16) {
        wait_for(&format!("edge {edge} to serve"), || self.health(edge) == "serving");
    }

    /// Whether an edge's disk has a finished download of a title.
    pub fn has_saved_a_download(&self, edge: u16, title: &str) -> bool {
        let saved = fs::read(self.path(&format!("fleet/edge-{edge}/data/finished")));
        saved.is_ok_and(|saved| String::from_utf8_lossy(&saved).contains(title))
    }

    /// The next thing that an edge says of itself. Any one status may lack a slow edge's report.
    pub fn health(&self, edge: u16) -> Value {
        let mut health = Value::Null;
        wait_for(&format!("edge {edge} to answer"), || {
            let status = self.status();
            let found =
                status["edges"].as_array().unwrap().iter().find(|found| found["id"] == edge);
            health = found.unwrap()["report"]["health"].clone();
            !health.is_null()
        });
        health
    }

    /// Writes a file whose bytes depend on its name, and returns its hash.
    pub fn write(&self, name: &str, length: usize) -> String {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
        fs::write(self.path(name), bytes).unwrap();
        self.hash(name)
    }

    /// Publishes a new file under its own name, and returns its hash.
    pub fn publish(&self, name: &str, length: usize) -> String {
        let hash = self.write(name, length);
        assert_eq!(
            self.run(&format!("publish --fleet fleet {name} --name {name}")),
            format!("{hash}  {name}\n")
        );
        hash
    }

    pub fn hash(&self, name: &str) -> String {
        blake3::hash(&fs::read(self.path(name)).unwrap()).to_string()
    }

    /// Waits until a download has stored so many bytes, as blocks or as rows.
    pub fn wait_for_partial(&self, name: &str, bytes: u64) {
        // A file's size on disk would count the room that is reserved ahead, and its header is no row.
        let written = |(extension, header): (&str, usize)| {
            let file = fs::read(self.path(&format!("{name}.{extension}"))).unwrap_or_default();
            file.iter().skip(header).filter(|byte| **byte != 0).count() as u64
        };
        let files = [("partial", 0), ("partial-rows", 1 << 20)];
        wait_for("part of a download", || files.map(written).iter().sum::<u64>() >= bytes);
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidecast"));
        command.args(arguments.split_whitespace()).current_dir(&self.0);
        command.env("XDG_CACHE_HOME", self.path("cache")).env("NO_PROXY", "*");
        command.env("TIDECAST_PRODUCT", "game");
        command
    }
}

impl Running {
    pub fn printed(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    /// The values of one field in its log.
    pub fn logged(&self, field: &str) -> Vec<u64> {
        let value = |word: &str| word.strip_prefix(field)?.strip_prefix('=')?.parse().ok();
        self.printed().split_whitespace().filter_map(value).collect()
    }

    /// The processes that `up` says it started: the fabric, then the edges.
    pub fn children(&self) -> Vec<Pid> {
        let pid = |rest: &str| Pid::from_raw(rest.split([',', '\n']).next()?.parse().ok()?);
        self.printed().split(": pid ").skip(1).map(|rest| pid(rest).unwrap()).collect()
    }

    #[track_caller]
    pub fn wait_to_print(&mut self, text: &str) {
        wait_for(text, || !self.is_running() || self.printed().contains(text));
        assert!(self.printed().contains(text), "{}", self.printed());
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn signal(&mut self, signal: Signal) {
        assert!(self.is_running(), "{}", self.printed());
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        self.end()
    }

    #[track_caller]
    pub fn end(&mut self) -> ExitStatus {
        wait_for("a command to end", || !self.is_running());
        self.child.wait().unwrap()
    }

    #[track_caller]
    pub fn succeed(&mut self) {
        assert!(self.end().success(), "{}", self.printed());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("{}:\n{}", self.command, fs::read_to_string(&self.log).unwrap_or_default());
        }
    }
}

/// Whether a process has ended, even if nobody has reaped it yet.
pub fn has_ended(pid: Pid) -> bool {
    !fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|status| !status.contains("State:\tZ"))
}

#[track_caller]
pub fn wait_for(what: &str, mut done: impl FnMut() -> bool) {
    let started = Instant::now();
    while !done() {
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        // Most checks start a process, so a long wait must not make them often.
        sleep(
            (started.elapsed() / 10).clamp(Duration::from_millis(20), Duration::from_millis(200)),
        );
    }
}
