//! Axes, lines and dots in SVG. Its size depends on its pixels, never on how much data there is.

use std::collections::BTreeSet;
use std::ops::Range;

use super::escape::escape;

const WIDTH: f64 = 1000.0;
/// The part of the width that holds data.
pub(super) const ACROSS: Range<f64> = 82.0..905.0;
const ABOVE: f64 = 10.0;
const BELOW: f64 = 24.0;
/// Dots closer than this many pixels are drawn once.
const DOT_GRID: f64 = 2.0;

/// A range of values, and how they are spelled.
#[derive(Clone, Copy)]
pub(super) struct Axis {
    low: f64,
    high: f64,
    logarithmic: bool,
    label: fn(f64) -> String,
}

impl Axis {
    pub fn linear(low: f64, high: f64, label: fn(f64) -> String) -> Self {
        Self { low, high: if high > low { high } else { low + 1.0 }, logarithmic: false, label }
    }

    /// `low` is above 0.
    pub fn logarithmic(low: f64, high: f64, label: fn(f64) -> String) -> Self {
        Self { low, high: high.max(low * 1.1), logarithmic: true, label }
    }

    /// How far along a value is, from 0 to 1. One outside the range goes to its end.
    fn along(self, value: f64) -> f64 {
        let warp = |value: f64| if self.logarithmic { value.ln() } else { value };
        (warp(value.max(self.low).min(self.high)) - warp(self.low))
            / (warp(self.high) - warp(self.low))
    }

    /// Round values, `most` of them or a few fewer.
    fn ticks(self, most: usize) -> Vec<f64> {
        let within = |value: &f64| (self.low..=self.high).contains(value);
        let round_values = |digits: &'static [f64]| {
            (-4..16)
                .flat_map(move |power| digits.iter().map(move |digit| digit * 10f64.powi(power)))
        };
        if self.logarithmic && self.high > 4.0 * self.low {
            let choices: [&[f64]; _] = [&[1.0, 2.0, 3.0, 5.0, 7.0], &[1.0, 2.0, 5.0], &[1.0, 3.0]];
            let ticks = |digits| round_values(digits).filter(within).collect::<Vec<_>>();
            let fitting = choices.map(ticks).into_iter().find(|ticks| ticks.len() <= most);
            return fitting.unwrap_or_else(|| ticks(&[1.0]));
        }
        let least = (self.high - self.low) / most as f64;
        let step = round_values(&[1.0, 2.0, 5.0]).find(|step| *step >= least).unwrap_or(least);
        let first = (self.low / step).floor();
        (0..most + 2).map(|n| (first + n as f64) * step).filter(within).collect()
    }
}

/// A chart being drawn. Colours are classes in the style sheet.
pub(super) struct Plot {
    x: Axis,
    y: Axis,
    height: f64,
    marks: String,
    labels: String,
}

impl Plot {
    /// With a grid and both axes' labels.
    pub fn new(x: Axis, y: Axis, height: f64) -> Self {
        let mut plot = Self::strip(x, height);
        plot.y = y;
        for tick in y.ticks((height / 34.0) as usize) {
            let at = plot.y_of(tick);
            plot.path("grid", &format!("M{} {at:.1}H{}", ACROSS.start, ACROSS.end));
            plot.text(ACROSS.start - 8.0, at + 4.0, "end", "", &(y.label)(tick));
        }
        for tick in x.ticks(10) {
            plot.text(plot.x_of(tick), height + ABOVE + 17.0, "middle", "", &(x.label)(tick));
        }
        plot
    }

    /// With only upright grid lines.
    pub fn strip(x: Axis, height: f64) -> Self {
        let y = Axis::linear(0.0, height, |_| String::new());
        let mut plot = Self { x, y, height, marks: String::new(), labels: String::new() };
        for tick in x.ticks(10) {
            plot.path("grid", &format!("M{:.1} {ABOVE}v{height}", plot.x_of(tick)));
        }
        plot
    }

    pub fn x_of(&self, value: f64) -> f64 {
        ACROSS.start + self.x.along(value) * (ACROSS.end - ACROSS.start)
    }

    fn y_of(&self, value: f64) -> f64 {
        ABOVE + (1.0 - self.y.along(value)) * self.height
    }

    /// A filled line through a value for each second. Where seconds share a pixel, the peak shows.
    pub fn series(&mut self, colour: &str, by_second: &[f64]) {
        let step = by_second.len().div_ceil((ACROSS.end - ACROSS.start) as usize).max(1);
        let points = by_second.chunks(step).enumerate().map(|(index, values)| {
            format!("{:.1} {:.1}", self.x_of((index * step) as f64 + 0.5), self.y_of(peak(values)))
        });
        let points = points.collect::<Vec<_>>().join(" ");
        if !points.is_empty() {
            let (floor, left) = (ABOVE + self.height, self.x_of(0.5));
            self.path(&format!("area {colour}"), &format!("M{points}V{floor}H{left:.1}"));
            self.path(&format!("line {colour}"), &format!("M{points}"));
        }
    }

    pub fn dots(&mut self, colour: &str, points: impl Iterator<Item = (f64, f64)>) {
        let snap = |pixel: f64| ((pixel / DOT_GRID).round() * DOT_GRID) as u16;
        let cells: BTreeSet<_> =
            points.map(|(x, y)| (snap(self.x_of(x)), snap(self.y_of(y)))).collect();
        let dots: String = cells.iter().map(|(x, y)| format!("M{x} {y}h0")).collect();
        self.path(&format!("dots {colour}"), &dots);
    }

    /// A dashed line across, with a label to its right that is `nudge` pixels lower.
    pub fn level(&mut self, value: f64, nudge: f64, label: &str) {
        let y = self.y_of(value);
        self.path("level soft", &format!("M{} {y:.1}H{}", ACROSS.start, ACROSS.end));
        self.text(ACROSS.end + 6.0, y + 4.0 + nudge, "start", "", label);
    }

    /// A box over some `x` values, between `rows` of pixels counted from the top of the data.
    pub fn span(&mut self, class: &str, values: &Range<f64>, rows: Range<f64>) {
        let left = self.x_of(values.start);
        let width = (self.x_of(values.end) - left).max(2.0);
        let (top, bottom) = (ABOVE + rows.start, ABOVE + rows.end.min(self.height));
        self.path(class, &format!("M{left:.1} {top}h{width:.1}V{bottom}H{left:.1}"));
    }

    pub fn text(&mut self, x: f64, y: f64, anchor: &str, class: &str, text: &str) {
        let place = format!(r#"x="{x:.1}" y="{y:.1}" text-anchor="{anchor}""#);
        self.labels += &format!(r#"<text {place} class="{class}">{}</text>"#, escape(text));
    }

    fn path(&mut self, class: &str, outline: &str) {
        self.marks += &format!(r#"<path class="{class}" d="{outline}"/>"#);
    }

    /// `description` is for those who can't see it.
    pub fn finish(self, description: &str) -> String {
        let (height, Self { marks, labels, .. }) = (ABOVE + self.height + BELOW, self);
        let frame = format!(r#"viewBox="0 0 {WIDTH} {height}" role="img""#);
        format!(r#"<svg {frame} aria-label="{description}">{marks}{labels}</svg>"#)
    }
}

/// Colours and what they stand for.
pub(super) fn legend<'a>(entries: impl IntoIterator<Item = (&'a str, &'a str)>) -> String {
    let entry = |(colour, text)| format!("<span><i class={colour}></i>{}</span>", escape(text));
    format!("<div class=legend>{}</div>", entries.into_iter().map(entry).collect::<String>())
}

pub(super) fn peak(values: &[f64]) -> f64 {
    values.iter().copied().fold(0.0, f64::max)
}
