//! A real S3 server, on the loopback interface of a private network.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

/// A running MinIO, which is killed when this is dropped.
pub struct Minio(Child);

impl Minio {
    /// Its one bucket.
    pub const BUCKET: &str = "history";
    /// The variables with which a client reaches it.
    pub const ENVIRONMENT: [(&str, &str); 3] = [
        ("AWS_ENDPOINT_URL", "http://127.0.0.1:9000"),
        ("AWS_ACCESS_KEY_ID", "tester"),
        ("AWS_SECRET_ACCESS_KEY", "not-a-secret"),
    ];

    /// Starts it on `folder`. Its port is fixed, so call this [in a private network](crate::in_private_network).
    pub fn start(folder: &Path) -> Self {
        Self::start_with(folder, Self::ENVIRONMENT)
    }

    /// The same, taking only the key in these variables.
    pub fn start_with(folder: &Path, environment: [(&str, &str); 3]) -> Self {
        let [(_, endpoint), (_, user), (_, password)] = environment;
        fs::create_dir_all(folder.join("data").join(Self::BUCKET)).unwrap();
        let mut command = Command::new("minio");
        command.args(["server", "--quiet", "--address", "127.0.0.1:9000"]).arg(folder.join("data"));
        command.envs([("MINIO_ROOT_USER", user), ("MINIO_ROOT_PASSWORD", password)]);
        command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]).env("HOME", folder);
        let server =
            Self(command.stdout(Stdio::null()).spawn().expect("minio, which .ci/run installs"));

        let (mut health, started) = (Command::new("curl"), Instant::now());
        health.args(["-q", "-sf", "--noproxy", "*", &format!("{endpoint}/minio/health/cluster")]);
        while !health.status().unwrap().success() {
            assert!(started.elapsed() < Duration::from_secs(90), "minio did not start");
            thread::sleep(Duration::from_millis(100));
        }
        server
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
