//! Two figures over time, in bounded room.

/// A curve with more points is thinned to half as many.
const MOST_POINTS: usize = 600;

/// Points of a time in seconds and two figures. The last is always the latest.
#[derive(Default)]
pub struct Curve {
    pub points: Vec<[u64; 3]>,
    /// Points are 2 to this power seconds apart.
    thinned: u32,
}

impl Curve {
    pub fn push(&mut self, point: [u64; 3]) {
        // This also drops what a clock that was set back has left in the future.
        self.points.retain(|it| it[0] >> self.thinned < point[0] >> self.thinned);
        if self.points.len() >= MOST_POINTS {
            self.thinned += 1;
            self.points.dedup_by_key(|it| it[0] >> self.thinned);
        }
        self.points.push(point);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_keeps_its_start_and_its_end_in_few_points() {
        let mut curve = Curve::default();
        (0..=86_400).for_each(|second| curve.push([second, second, 0]));
        assert!((MOST_POINTS / 2..=MOST_POINTS).contains(&curve.points.len()));
        assert_eq!((curve.points[0], curve.points.pop()), ([0; 3], Some([86_400, 86_400, 0])));
    }
}
