//! Divides one moment of a console's line among the entries of its ledger.

use super::{Entries, Entry};

/// What limited one console, and what became of its packets. All are bits a second.
#[derive(Clone, Debug, Default)]
pub(super) struct Sample {
    pub line: f64,
    /// The most that its application and its drive would take.
    pub cap: f64,
    /// Its fair share of the line.
    pub share: f64,
    /// The least rate of a link on its path.
    pub link: f64,
    /// The least that such a link has beside its neighbours.
    pub beside_neighbours: f64,
    /// The same, beside other channels and unicast too.
    pub beside_titles: f64,
    /// The layers that its edge has opened to it, the fastest first.
    pub open: Vec<f64>,
    /// Copies, and groups that nobody in the home is joined to.
    pub unwanted: f64,
    /// The layers that it is joined to.
    pub joined: f64,
    /// What edges sent it, by multicast and by unicast.
    pub multicast: f64,
    pub unicast: f64,
    /// How much of those crossed the links, and how much then crossed its line.
    pub crossed: f64,
    pub arrived: f64,
    /// The share of a packet that is not headers.
    pub payload_share: f64,
    /// The part of the title that it gained.
    pub useful: f64,
}

impl Sample {
    /// Each limit is charged what it takes off those before it, so the entries add up to `line` less `useful`.
    pub fn charges(&self) -> Entries {
        let mut charges = Entries::default();
        let (mut level, taken) = (self.line, self.joined + self.unicast);
        for (entry, limit) in self.limits() {
            let limit = limit.clamp(0.0, level);
            charges[entry] += level - limit;
            level = limit;
        }
        // Of a console that takes more than the limits allow, only the losses within them count.
        let within = if taken > 0.0 { level / taken } else { 1.0 };
        let sent = self.multicast + self.unicast;
        charges[Entry::Silent] = within * (taken - sent);
        charges[Entry::LinkLoss] = within * (sent - self.crossed);
        charges[Entry::LineLoss] = within * (self.crossed - self.arrived);
        charges[Entry::Beyond] = (within - 1.0) * self.arrived;
        charges[Entry::Headers] = (1.0 - self.payload_share) * self.arrived;
        charges[Entry::Unneeded] = self.payload_share * self.arrived - self.useful;
        charges
    }

    fn limits(&self) -> Vec<(Entry, f64)> {
        let (open, taken) = (self.open.iter().sum::<f64>(), self.joined + self.unicast);
        let mut limits = vec![
            (Entry::Held, self.cap),
            (Entry::Home, self.share),
            (Entry::Link, self.link),
            (Entry::Neighbours, self.beside_neighbours),
        ];
        let unwanted = (Entry::Unwanted, self.share - self.unwanted);
        if self.unicast > self.multicast {
            limits.extend([(Entry::Titles, self.beside_titles), unwanted, (Entry::Unicast, taken)]);
            return limits;
        }
        let add_if_it_fits =
            |sum: f64, layer: &f64| if sum + layer <= self.share { sum + layer } else { sum };
        let fitting = self.open.iter().fold(0.0, add_if_it_fits);
        limits.extend([
            // What is open to it is its title's part of the link, even if the others take that too.
            (Entry::Titles, self.beside_titles.max(open)),
            (Entry::Closed, open.max(taken)),
            (Entry::Gaps, fitting.max(taken)),
            unwanted,
            (Entry::Unjoined, taken),
        ]);
        limits
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// A console that fills its line of 100 with two layers, and wastes nothing.
    fn faultless() -> Sample {
        let [line, cap, share, link, beside_neighbours, beside_titles] = [100.0; 6];
        Sample {
            line,
            cap,
            share,
            link,
            beside_neighbours,
            beside_titles,
            open: vec![60.0, 40.0],
            payload_share: 1.0,
            ..Sample::default()
        }
        .getting(100.0)
    }

    impl Sample {
        fn getting(self, rate: f64) -> Self {
            let [joined, multicast, crossed, arrived, useful] = [rate; 5];
            Self { joined, multicast, crossed, arrived, useful, ..self }
        }
    }

    #[test]
    fn each_limit_alone_is_charged_to_its_own_entry() {
        let slowed = || faultless().getting(60.0);
        for (entry, sample) in [
            (Entry::Held, Sample { cap: 60.0, ..slowed() }),
            (Entry::Home, Sample { share: 60.0, ..slowed() }),
            (Entry::Link, Sample { link: 60.0, beside_neighbours: 60.0, ..slowed() }),
            (Entry::Neighbours, Sample { beside_neighbours: 60.0, ..slowed() }),
            (Entry::Titles, Sample { beside_titles: 60.0, open: vec![60.0], ..slowed() }),
            (Entry::Closed, Sample { open: vec![60.0], ..slowed() }),
            (Entry::Gaps, Sample { open: vec![60.0, 60.0], ..slowed() }),
            (Entry::Unwanted, Sample { unwanted: 40.0, ..slowed() }),
            (Entry::Unjoined, slowed()),
            (Entry::Unicast, Sample { joined: 0.0, multicast: 0.0, unicast: 60.0, ..slowed() }),
            (Entry::Silent, Sample { joined: 100.0, ..slowed() }),
            (Entry::LinkLoss, Sample { joined: 100.0, multicast: 100.0, ..slowed() }),
            (Entry::LineLoss, Sample { arrived: 60.0, useful: 60.0, ..faultless() }),
            (Entry::Headers, Sample { payload_share: 0.6, useful: 60.0, ..faultless() }),
            (Entry::Unneeded, Sample { useful: 60.0, ..faultless() }),
        ] {
            let mut expected = Entries::default();
            expected[entry] = 40.0;
            assert_eq!(sample.charges(), expected, "{entry:?}");
        }
        let greedy = Sample { share: 50.0, ..faultless() }.charges();
        assert_eq!([greedy[Entry::Home], greedy[Entry::Beyond]], [50.0, -50.0]);
    }

    #[test]
    fn the_charges_add_up_to_what_the_line_did_not_bring() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for _ in 0..10_000 {
            let mut any = || rng.random_range(-30.0..150.0_f64).max(0.0);
            let sample = Sample {
                line: 100.0,
                cap: any(),
                share: any(),
                link: any(),
                beside_neighbours: any() - 20.0,
                beside_titles: any() - 20.0,
                open: vec![any(), any() / 2.0],
                unwanted: any(),
                joined: any(),
                multicast: any(),
                unicast: any(),
                crossed: any(),
                arrived: any(),
                payload_share: 0.95,
                useful: any(),
            };
            let missing = sample.line - sample.useful - sample.charges().total();
            assert!(missing.abs() < 1e-9, "{sample:?}");
        }
    }
}
