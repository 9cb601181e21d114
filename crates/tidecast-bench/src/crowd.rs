//! One run of a scenario in the lab.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::{Shell, cmd};

use crate::results::Figures;
use crate::table::Crowd;

/// The lab's exit code when no promise broke, and a figure fell short of what the scenario expects.
const FELL_SHORT: i32 = 3;

pub fn measure(
    tidecast: &Path,
    folder: &Path,
    crowd: &Crowd,
    seed: Option<u64>,
) -> Result<Figures> {
    let (sh, name) = (Shell::new()?, &crowd.name);
    let seed = seed.map(|seed| format!("--seed={seed}"));
    let lab = cmd!(sh, "{tidecast} lab run scenarios/{name}.toml --out {folder} {seed...}");
    let output = lab.ignore_status().output()?;
    let said = String::from_utf8_lossy(if output.stdout.is_empty() {
        &output.stderr
    } else {
        &output.stdout
    });
    ensure!(matches!(output.status.code(), Some(0 | FELL_SHORT)), "{}:\n{said}", output.status);

    let report: Value = serde_json::from_str(&sh.read_file(folder.join("report.json"))?)?;
    let figure = |path| {
        report
            .pointer(path)
            .and_then(Value::as_f64)
            .with_context(|| format!("the report lacks {path}"))
    };
    Ok(vec![
        ("p99", figure("/stretch/p99")?),
        ("Median", figure("/stretch/p50")?),
        ("Backbone, %", 100.0 / figure("/offload")?),
        ("From edges, %", 100.0 * figure("/edge_unicast_share")?),
        ("Refusals", figure("/consoles/refusals")?),
        ("Edges' CPU, s", figure("/edges/cpu_s")?),
        ("Exit", figure("/verdict/exit_code")?),
    ])
}
