use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::{Condvar, Mutex};

use serde_json::Value;
use tempfile::TempDir;

/// Twelve consoles that each need about `size` / 0.9 MB seconds. Tests append their events.
pub fn small_scenario(edges: u16, size: &str, time_limit: &str) -> String {
    format!(
        r#"
        name = "test"
        seed = 1
        time_limit = "{time_limit}"
        [fleet]
        edges = {edges}
        [[object]]
        name = "patch"
        size = "{size}"
        [[link]]
        name = "backbone"
        rate = "150Mbit"
        delay = "2ms"
        [[crowd]]
        name = "homes"
        under = "backbone"
        consoles = 12
        wants = {{ patch = 1.0 }}
        arrive = {{ from = "0s", over = "1s", shape = "even" }}
        line = {{ min = "7Mbit", max = "8Mbit" }}
        loss = 0.002
        "#
    )
}

/// A [`small_scenario`] with 60 consoles, of which two are whole.
pub fn mostly_summarised(scenario: &str) -> String {
    scenario.replace("consoles = 12", "consoles = 60\nwhole = 2")
}

/// `[[event]]` tables, each given with semicolons for its line ends.
pub fn events(events: &[&str]) -> String {
    events.iter().map(|event| format!("[[event]]\n{}\n", event.replace(';', "\n"))).collect()
}

/// The cores that labs have taken. A machine with more than one lab for each would measure itself.
/// Where each test is a process, `.config/nextest.toml` shares out the cores instead.
static PLAYING: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// A folder with a scenario in it, and the cores to play it on.
pub struct Lab(TempDir, usize);

impl Lab {
    pub fn new(scenario: &str) -> Self {
        Self::on_cores(1, scenario)
    }

    /// For a scenario whose figures change when its processes wait for a core.
    pub fn on_cores(wanted: usize, scenario: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("scenario.toml"), scenario).unwrap();
        let cores = std::thread::available_parallelism().unwrap().get();
        let own = wanted.min(cores);
        *PLAYING.1.wait_while(PLAYING.0.lock().unwrap(), |taken| *taken + own > cores).unwrap() +=
            own;
        Self(folder, own)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// `tidecast lab` with these words, in the folder.
    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidecast"));
        command.arg("lab").args(words.split_whitespace()).current_dir(self.0.path());
        command
    }

    /// Checks the exit code of a command whose results go to `out`.
    pub fn expect(&self, code: i32, words: &str) -> Output {
        let output = self.command(words).output().unwrap();
        let logs = fs::read_dir(self.path("out/logs")).into_iter().flatten();
        let logs = logs.filter_map(|log| fs::read_to_string(log.ok()?.path()).ok());
        let said = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
        assert_eq!(
            output.status.code(),
            Some(code),
            "{}{}",
            logs.collect::<String>(),
            said.concat()
        );
        output
    }

    /// Plays the scenario, which must hold, and checks every complete copy against the object.
    pub fn play(&self) {
        self.expect(0, "run scenario.toml --out out --keep-files");
        let complete = self.rows_with("complete");
        assert!(!complete.is_empty());
        for row in complete {
            let read = |folder, field: &str| {
                fs::read(self.path("out").join(folder).join(row[field].as_str().unwrap())).unwrap()
            };
            assert!(read("files", "console") == read("objects", "object"), "{row}");
        }
    }

    pub fn report(&self) -> Value {
        serde_json::from_slice(&fs::read(self.path("out/report.json")).unwrap()).unwrap()
    }

    /// A number in `report.json`, such as `stretch.p99`.
    pub fn figure(&self, path: &str) -> f64 {
        path.split('.').fold(&self.report(), |value, key| &value[key]).as_f64().unwrap()
    }

    pub fn rows_with(&self, outcome: &str) -> Vec<Value> {
        self.lines("consoles.jsonl").into_iter().filter(|row| row["outcome"] == outcome).collect()
    }

    pub fn lines(&self, file: &str) -> Vec<Value> {
        let text = fs::read_to_string(self.path("out").join(file)).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// How many live processes were given a file below `folder`, as each of the lab's children is.
    pub fn children(&self, folder: &str) -> usize {
        let folder = self.path(folder);
        let uses_folder =
            |words: &String| words.split('\0').any(|word| Path::new(word).starts_with(&folder));
        let processes = fs::read_dir("/proc").unwrap().flatten();
        processes
            .filter_map(|process| fs::read_to_string(process.path().join("cmdline")).ok())
            .filter(uses_folder)
            .count()
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        *PLAYING.0.lock().unwrap() -= self.1;
        PLAYING.1.notify_all();
    }
}

pub fn wait_until(what: &str, is_so: impl Fn() -> bool) {
    let pause = || std::thread::sleep(std::time::Duration::from_millis(50));
    assert!(
        std::iter::repeat_with(pause).take(1200).any(|()| is_so()),
        "it never came about that {what}"
    );
}
