//! One timed download, to a console with a modelled disk, little memory and cores of its own.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use xshell::{Cmd, Shell, cmd};

use crate::drive::Drive;
use crate::game::Game;
use crate::line::Line;
use crate::meter::Meter;
use crate::process::{Daemon, MemoryLimit, pin};
use crate::provider::{Provider, SERVER};
use crate::results::Figures;
use crate::table::{Client, Home, Neighbour};
use crate::title::{Title, size_of};

/// For the client and its page cache.
const MEMORY: u64 = 512 << 20;
/// A download that takes longer is ended, and has failed.
const WORST_STRETCH: f64 = 20.0;
/// Joins the memory limit, and shows it in `/proc/meminfo`, as a machine of that size would.
const CONFINE: &str = r#"echo $$ >"$1" && mount --bind "$2" /proc/meminfo && shift 2 && exec "$@""#;

/// The console gets the first of `cores`, and its line and disk run on the last.
pub fn measure(
    provider: &Provider,
    folder: &Path,
    home: &Home,
    client: Client,
    cores: &[usize],
) -> Result<Figures> {
    pin(&cores[cores.len() - 1..])?;
    let (sh, title) = (Shell::new()?, home.title()?);
    let original = provider.original(&title)?;
    // Every program's stretch is over the same bytes: those of the rival's file or archive.
    let (size, bare) = (size_of(&original)? as f64, size_of(&provider.served(&title))? as f64);
    let (port, address) = provider.next_home(home.relay);
    let drive = Drive::mount(&folder.join("disk"))?;
    let line =
        Line::connect(&sh, &provider.bridge, &port, &address, home.line, home.emulate.as_ref())?;

    let Provider { tidecast, folder: served, .. } = provider;
    if home.mirror {
        sh.set_var("MIRROR_KEY", cmd!(sh, "{tidecast} refresh --export {served}/export").read()?);
    } else {
        let token = cmd!(sh, "{tidecast} token --fleet {served}/fleet {port}").read()?;
        sh.write_file(folder.join("token"), token)?;
    }
    let kib = MEMORY >> 10;
    sh.write_file(folder.join("meminfo"), format!("MemTotal: {kib} kB\nMemAvailable: {kib} kB\n"))?;
    sh.set_var("TIDECAST", tidecast);
    sh.set_var("PROVIDER", served);
    sh.set_var("SERVER", SERVER);
    sh.set_var("TOKEN", folder.join("token"));
    sh.set_var("TITLE", title.name());
    sh.set_var("KIND", if home.game.is_some() { "folder" } else { "file" });
    sh.change_dir(&drive.path);
    if let Some(base) = title.base() {
        install_untimed(&sh, client, &base)?;
    }

    if let Some(tcp) = &home.tcp {
        provider.server.enter();
        cmd!(sh, "ip route add {address} dev eth0 congctl {tcp}").read()?;
    }
    if home.stock_buffer {
        let (source, library) = (include_str!("stock_buffer.c"), folder.join("stock_buffer.so"));
        cmd!(sh, "cc -shared -fPIC -x c - -o {library}").stdin(source).read()?;
        provider.bridge.enter();
        cmd!(sh, "ip link set {port} gso_max_segs 1").read()?;
        sh.set_var("LD_PRELOAD", library);
    }

    let line_s = |bytes: f64| bytes * 8.0 / home.line.0 as f64;
    let limit = (30.0 + WORST_STRETCH * line_s(size)).to_string();
    let game = Game::start(&provider.server, &line.home, &address)?;
    let _neighbour = home
        .beside
        .map(|neighbour| {
            let name = match neighbour {
                Neighbour::Download => "download",
                Neighbour::Video => "video",
            };
            Daemon::start(
                script(cmd!(sh, "unshare --pid --kill-child"), name),
                &folder.join("neighbour.log"),
            )
        })
        .transpose()?;
    let meter = Meter::start()?;

    pin(&cores[..home.cores.min(cores.len())])?;
    let memory = MemoryLimit::new(MEMORY)?;
    let members = memory.members();
    let confined = cmd!(
        sh,
        "unshare --mount --propagation slave sh -c {CONFINE} - {members} {folder}/meminfo
        timeout -k 5 {limit} time -o {folder}/usage -f '%U %S %M'"
    );
    drive.slow_to(home.disk);
    let began = Instant::now();
    let output = script(confined, function_of(client)).ignore_status().output()?;
    let (took, disk, lag) = (began.elapsed(), drive.stop_timing(), game.end());
    let reading = meter.end()?;
    let line_time = home.emulate.as_ref().map_or(took, |emulation| emulation.line_time(took));

    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{} after {took:.0?}: {}",
        output.status,
        said.lines().last().unwrap_or("")
    );
    let received = reading.bytes as f64 / bare;
    ensure!(
        received >= 1.0 || home.game.is_some(),
        "only {received:.2} of the title crossed the line, so its zeros were not fetched"
    );
    cmd!(sh, "diff -rq -x .tidecast {original} copy").read().context("the copy is wrong")?;

    let usage = sh.read_file(folder.join("usage"))?;
    let usage: Vec<f64> = usage.split_whitespace().map(str::parse).collect::<Result<_, _>>()?;
    let mut figures = Figures::new();
    if title.base().is_none() {
        figures
            .extend([("Stretch", line_time.as_secs_f64() / line_s(bare)), ("Received", received)]);
    }
    if home.game.is_some() {
        figures.extend([("Seconds", took.as_secs_f64()), ("MB", reading.bytes as f64 / 1e6)]);
    }
    figures.extend([
        ("CPU s/GB", (usage[0] + usage[1]) * 1e9 / size),
        ("MiB", usage[2] / 1024.0),
        ("Written", disk.written as f64 / size),
        ("Read", disk.read as f64 / size),
        ("Disk busy", disk.busy.div_duration_f64(took)),
    ]);
    let wait = (began + took).saturating_duration_since(reading.last_busy);
    figures.extend(home.beside.is_none().then_some(("Last wait, s", wait.as_secs_f64())));
    figures.extend(lag.map(|lag| ("Lag, ms", lag * 1e3)));
    Ok(figures)
}

/// Gives the home the build that it is to update, as its client would have left that some days ago.
fn install_untimed(sh: &Shell, client: Client, base: &Title) -> Result<()> {
    for title in Vec::from_iter(base.lineage()).iter().rev() {
        script(cmd!(sh, "env"), function_of(client))
            .env("TITLE", title.name())
            .ignore_stderr()
            .read()?;
    }
    cmd!(sh, "sync --file-system copy").read()?;
    cmd!(sh, "vmtouch -qe copy").read()?;
    Ok(())
}

fn function_of(client: Client) -> &'static str {
    match client {
        Client::Get => "get",
        Client::Unicast => "unicast",
        Client::Rust => "rust",
        Client::C => "c",
        Client::Gateway => "gateway",
        Client::Curl => "peer",
    }
}

fn script<'a>(wrapper: Cmd<'a>, function: &str) -> Cmd<'a> {
    wrapper.args(["bash", "-c", include_str!("clients.sh"), "clients.sh", function])
}
