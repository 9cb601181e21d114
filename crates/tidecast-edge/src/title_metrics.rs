//! Metrics for this edge's consoles of each title.

use std::cmp::Reverse;
use std::ops::Range;

use prometheus::proto::{self, Bucket, LabelPair, Metric, MetricFamily, MetricType};
use prometheus::{GaugeVec, IntCounterVec, Opts, Registry};
use tidecast_sender::census::{Crowd, Histogram};

use crate::admin::TitleStatus;

/// The most titles that get series for rates, times and routes.
const BUSIEST_TITLES: usize = 20;

/// A name, a help text, and the powers of two that the buckets span.
type Figure = (&'static str, &'static str, Range<u32>, fn(&Crowd) -> &Histogram);

const HISTOGRAMS: [Figure; 3] = [
    ("console_rate_bps", "Consoles by their present rates.", 17..34, |it| &it.rates_bps),
    ("time_left_seconds", "Consoles by the time that they still need.", 1..19, |it| {
        &it.seconds_left
    }),
    ("download_seconds", "Finished downloads by the time that they took.", 1..19, |it| {
        &it.seconds_taken
    }),
];

/// Registers the gauges and counters, and returns the histograms, which a registry can't take ready-made.
pub(crate) fn register(
    registry: &Registry,
    titles: &[TitleStatus],
) -> prometheus::Result<Vec<MetricFamily>> {
    let options = |name, help| Opts::new(format!("title_{name}"), help);
    let gauges = |name, help, labels: &[&str]| {
        let gauges = GaugeVec::new(options(name, help), labels)?;
        registry.register(Box::new(gauges.clone())).map(|()| gauges)
    };
    let counters = |name, help, labels: &[&str]| {
        let counters = IntCounterVec::new(options(name, help), labels)?;
        registry.register(Box::new(counters.clone())).map(|()| counters)
    };
    let has_had_any =
        |it: &&TitleStatus| it.consoles + it.completed + it.failed > 0 || it.crowd.is_some();
    let mut titles = Vec::from_iter(titles.iter().filter(|it| !it.withdrawn).filter(has_had_any));
    titles.sort_by_key(|it| Reverse((it.consoles + it.waiting(), it.completed)));

    let waiting =
        gauges("waiting", "Consoles that wait here for the title's release.", &["title"])?;
    let consoles = gauges("consoles", "Consoles downloading the title here.", &["title"])?;
    let completed = counters("completed_total", "Those that have finished.", &["title"])?;
    let help = "Those that left unfinished, and came to no edge for 10 minutes.";
    let failed = counters("failed_total", help, &["title"])?;
    for title in &titles {
        let name = [title.name.as_str()];
        waiting.with_label_values(&name).set(title.waiting() as f64);
        consoles.with_label_values(&name).set(title.consoles as f64);
        completed.with_label_values(&name).inc_by(title.completed);
        failed.with_label_values(&name).inc_by(title.failed);
    }

    let crowds = titles.iter().filter_map(|it| Some((it.name.as_str(), it.crowd.as_deref()?)));
    let crowds = crowds.take(BUSIEST_TITLES);
    let missing =
        gauges("missing_bytes", "What the title's consoles have yet to receive.", &["title"])?;
    let help = "What they have received: by channel, repeater, relay or edge.";
    let delivered = counters("delivered_bytes_total", help, &["title", "route"])?;
    for (name, crowd) in crowds.clone() {
        missing.with_label_values(&[name]).set(crowd.missing_bytes as f64);
        for (route, bytes) in crowd.delivered_bytes.named() {
            delivered.with_label_values(&[name, route]).inc_by(bytes);
        }
    }
    let families = HISTOGRAMS.map(|(name, help, powers, of)| {
        let mut family = MetricFamily::default();
        family.set_name(format!("tidecast_title_{name}"));
        family.set_help(help.into());
        family.set_field_type(MetricType::HISTOGRAM);
        let metrics = crowds.clone().map(|(title, crowd)| metric(title, of(crowd), powers.clone()));
        family.set_metric(metrics.collect());
        family
    });
    Ok(families.into_iter().filter(|family| !family.get_metric().is_empty()).collect())
}

/// It has two buckets to each doubling.
fn metric(title: &str, counts: &Histogram, powers: Range<u32>) -> Metric {
    let buckets = powers.flat_map(|power| [1 << power, 3 << (power - 1)]).map(|bound: u64| {
        let mut bucket = Bucket::default();
        bucket.set_upper_bound(bound as f64);
        bucket.set_cumulative_count(counts.count_up_to(bound));
        bucket
    });
    let mut histogram = proto::Histogram::default();
    histogram.set_bucket(buckets.collect());
    histogram.set_sample_count(counts.count());
    histogram.set_sample_sum(counts.sum as f64);
    let mut label = LabelPair::default();
    label.set_name("title".into());
    label.set_value(title.into());
    let mut metric = Metric::from_label(vec![label]);
    metric.set_histogram(histogram);
    metric
}
