//! Runs as many measurements at once as there are cores for, each on its own.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::thread::{self, Scope, ScopedJoinHandle};

use anyhow::Result;
use tempfile::TempDir;

use crate::process::{Cores, Lease, pin};
use crate::provider::{Offer, Provider};
use crate::results::{Figures, Measurement};
use crate::table::{Client, Home, Table};
use crate::{crowd, home};

const USUAL_FASTEST_BPS: u64 = 1_000_000_000;

pub struct Schedule {
    pub builds: Vec<PathBuf>,
    pub clients: Vec<Client>,
    pub runs: u64,
    pub per_core: NonZeroUsize,
    pub seed: Option<u64>,
    pub games: PathBuf,
    pub folder: PathBuf,
}

fn offer(home: &Home) -> Offer {
    Offer {
        fastest_bps: home.line.0.max(USUAL_FASTEST_BPS),
        relay: home.relay,
        mirror: home.mirror,
    }
}

impl Schedule {
    /// Returns the homes' measurements, and the crowds'.
    pub fn run(&self, table: &Table) -> Result<[Vec<Measurement>; 2]> {
        let mut cores = Cores::of_this_process()?;
        let servers = if table.homes.is_empty() { Vec::new() } else { cores.reserve(6) };
        cores.share(self.per_core.get());
        thread::scope(|scope| {
            let homes = scope.spawn(|| self.homes(&table.homes, &servers, &cores));
            let mut crowds = Vec::new();
            for run in 0..self.runs {
                for row in &table.crowds {
                    for (number, build) in self.builds.iter().enumerate() {
                        let seed = self.seed.map(|first| first + run);
                        let play = move |folder: &Path, _: &[usize]| {
                            crowd::measure(build, folder, row, seed)
                        };
                        crowds.push(self.start(
                            scope,
                            &row.name,
                            self.label("lab", number),
                            cores.lease(row.cores),
                            play,
                        ));
                    }
                }
            }
            Ok([homes.join().unwrap()?, finish(crowds)])
        })
    }

    fn homes(&self, rows: &[Home], servers: &[usize], cores: &Cores) -> Result<Vec<Measurement>> {
        let providers = self.providers(rows, servers)?;
        let programs: Vec<_> = (0..self.builds.len())
            .flat_map(|build| self.clients.iter().map(move |client| (build, *client)))
            .filter(|(build, client)| *client != Client::Curl || build + 1 == self.builds.len())
            .collect();
        Ok(thread::scope(|scope| {
            let mut started = Vec::new();
            for row in (0..self.runs).flat_map(|_| rows) {
                for &(build, client) in programs.iter().filter(|it| row.suits(it.1)) {
                    let provider = &providers[&(build, offer(row))];
                    let label = self.label(&format!("{client:?}").to_lowercase(), build);
                    let get = move |folder: &Path, own: &[usize]| {
                        home::measure(provider, folder, row, client, own)
                    };
                    started.push(self.start(
                        scope,
                        &row.name,
                        label,
                        cores.lease(row.cores_with_models()),
                        get,
                    ));
                }
            }
            finish(started)
        }))
    }

    fn providers(
        &self,
        rows: &[Home],
        cores: &[usize],
    ) -> Result<BTreeMap<(usize, Offer), Provider>> {
        thread::scope(|scope| {
            let mut starting = BTreeMap::new();
            for (number, build) in self.builds.iter().enumerate() {
                for wanted in rows.iter().map(offer) {
                    let start = move || {
                        pin(cores)?;
                        let mut titles = BTreeSet::new();
                        for row in rows.iter().filter(|row| offer(row) == wanted) {
                            titles.extend(row.title()?.lineage());
                        }
                        let folder = TempDir::new_in(&self.folder)?.keep();
                        Provider::start(build, &folder, &self.games, &titles, wanted)
                    };
                    starting.entry((number, wanted)).or_insert_with(|| scope.spawn(start));
                }
            }
            starting.into_iter().map(|(key, thread)| Ok((key, thread.join().unwrap()?))).collect()
        })
    }

    fn label(&self, program: &str, build: usize) -> String {
        if self.builds.len() == 1 || program == "curl" {
            program.into()
        } else {
            format!("{program}, build {}", build + 1)
        }
    }

    fn start<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        row: &'scope str,
        program: String,
        lease: Lease<'scope>,
        measure: impl FnOnce(&Path, &[usize]) -> Result<Figures> + Send + 'scope,
    ) -> ScopedJoinHandle<'scope, Measurement> {
        scope.spawn(move || {
            let outcome = pin(&lease.cores)
                .and_then(|()| measure(TempDir::new_in(&self.folder)?.path(), &lease.cores))
                .map_err(|error| format!("{error:#}"));
            match &outcome {
                Ok(figures) => eprintln!("{row}, {program}: {figures:.2?}"),
                Err(error) => eprintln!("{row}, {program}: {error}"),
            }
            Measurement { row: row.into(), program, outcome }
        })
    }
}

fn finish(started: Vec<ScopedJoinHandle<'_, Measurement>>) -> Vec<Measurement> {
    started.into_iter().map(|thread| thread.join().unwrap()).collect()
}
