//! The answer to one scrape.
//!
//! Invariant: every name begins with `holdfast_`, and no label's value can break out of its quotes.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use holdfast_wire::traffic::Waits;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::audience::Audience;

pub type Labels = Vec<(&'static str, String)>;

pub struct Page {
    registry: Registry,
    pub audience: Audience,
}

impl Page {
    pub fn new(audience: Audience) -> Self {
        Self { registry: Registry::with_prefix("holdfast"), audience }
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.gauges(name, help, [(Labels::new(), value)]);
    }

    pub fn gauges(
        &mut self,
        name: &str,
        help: &str,
        rows: impl IntoIterator<Item = (Labels, u64)>,
    ) {
        self.add(name, help, rows, |gauge: &Gauge<u64, AtomicU64>, value| _ = gauge.set(value));
    }

    pub fn seconds(
        &mut self,
        name: &str,
        help: &str,
        rows: impl IntoIterator<Item = (Labels, Duration)>,
    ) {
        self.add(name, help, rows, |gauge: &Gauge<f64, AtomicU64>, span| {
            gauge.set(span.as_secs_f64());
        });
    }

    /// The name gains `_total`.
    pub fn counters(
        &mut self,
        name: &str,
        help: &str,
        rows: impl IntoIterator<Item = (Labels, u64)>,
    ) {
        self.add(name, help, rows, |counter: &Counter, count| _ = counter.inc_by(count));
    }

    pub fn summed_seconds(
        &mut self,
        name: &str,
        help: &str,
        rows: impl IntoIterator<Item = (Labels, Duration)>,
    ) {
        self.add(name, help, rows, |counter: &Counter<f64, AtomicU64>, span| {
            counter.inc_by(span.as_secs_f64());
        });
    }

    pub fn histograms(&mut self, name: &str, help: &str, rows: Vec<(Labels, Waits)>) {
        let rows = rows.into_iter().map(|(labels, waits)| (escaped(labels), waits));
        self.registry.register(name, help, Histograms(rows.collect()));
    }

    fn add<M, V>(
        &mut self,
        name: &str,
        help: &str,
        rows: impl IntoIterator<Item = (Labels, V)>,
        set: impl Fn(&M, V),
    ) where
        M: Default,
        Family<Labels, M>: prometheus_client::registry::Metric,
    {
        let family = Family::<Labels, M>::default();
        for (labels, value) in rows {
            set(&family.get_or_create(&escaped(labels)), value);
        }
        self.registry.register(name, help, family);
    }

    pub fn into_text(self) -> String {
        let mut text = String::new();
        text::encode(&mut text, &self.registry).expect("a string takes any text");
        text
    }
}

/// The encoder leaves this to us, and a drive's path may hold anything.
fn escaped(mut labels: Labels) -> Labels {
    for (_, value) in &mut labels {
        *value = value.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
    }
    labels
}

#[derive(Debug)]
struct Histograms(Vec<(Labels, Waits)>);

impl EncodeMetric for Histograms {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        for (labels, waits) in &self.0 {
            // One bucket for each doubling keeps a fleet's series few.
            let fine: Vec<_> = waits.buckets().collect();
            let doublings = fine.chunks(Waits::BUCKETS_PER_DOUBLING).map(|chunk| {
                (chunk[chunk.len() - 1].0.as_secs_f64(), chunk.iter().map(|bucket| bucket.1).sum())
            });
            let mut buckets: Vec<(f64, u64)> = doublings.collect();
            buckets.last_mut().expect("there are many").0 = f64::MAX;
            let (sum, count) = (waits.sum().as_secs_f64(), waits.count());
            encoder
                .encode_family(labels)?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
