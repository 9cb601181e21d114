#![allow(dead_code)]
mod equations;
mod program;
mod solver;
pub type RowId = u64;
pub const MAX_ROWS: u32 = 3072;
#[derive(Clone, Debug)]
pub struct P {
    s: usize,
    w: usize,
    d: Vec<(usize, u32)>,
}
impl P {
    fn mean(&self) -> f64 {
        self.d.iter().map(|&(d, n)| d as f64 * n as f64).sum::<f64>() / 1024.
    }
}
// reads per symbol, inactive, mean rank deficit at surplus 0
fn eval(p: &P, k: usize, n: u64, seed: u64) -> (f64, f64, f64) {
    let mut s = solver::Solver::default();
    let (mut r, mut u, mut ok, mut def) = (0., 0., 0., 0.);
    let e = equations::Equations::salted(k, seed, p);
    for t in 0..n {
        let ids: Vec<u64> = (0..k as u64).map(|i| (t << 20) + i).collect();
        if let Err(l) = s.solve(&e, &ids) {
            def += l as f64
        }
        if t % 4 == 0 {
            let ids: Vec<u64> = (0..k as u64 + 10).map(|i| (t << 20) + i).collect();
            let _ = s.solve(&e, &ids);
            let c = s.cost();
            r += c.1 as f64 / k as f64;
            u += c.0 as f64;
            ok += 1.;
        }
    }
    (r / ok + p.mean(), u / ok, def / n as f64)
}
fn fails(p: &P, k: usize, n: u64) -> Vec<u32> {
    let mut s = solver::Solver::default();
    let mut f = vec![0; 25];
    for t in 0..n {
        let e = equations::Equations::salted(k, t, p);
        for x in (0..25).step_by(2) {
            let ids: Vec<u64> = (0..(k + x) as u64).collect();
            if s.solve(&e, &ids).is_ok() {
                break;
            }
            f[x] += 1
        }
    }
    f.into_iter().step_by(2).collect()
}
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let k: usize = a[2].parse().unwrap();
    let mut p = P {
        s: a[3].parse().unwrap(),
        w: a[4].parse().unwrap(),
        d: a[5]
            .split(',')
            .map(|x| {
                let (d, n) = x.split_once(':').unwrap();
                (d.parse().unwrap(), n.parse().unwrap())
            })
            .collect(),
    };
    let show = |p: &P, n| {
        println!(
            "K{k} {} {} {} d={:.2} {:.2?} fails/{n} by 2s {:?}",
            p.s,
            p.w,
            p.d.iter().map(|(d, n)| format!("{d}:{n}")).collect::<Vec<_>>().join(","),
            p.mean(),
            eval(p, k, 200, 99),
            fails(p, k, n)
        )
    };
    if a[1] == "show" {
        return show(&p, a[6].parse().unwrap());
    }
    let lam: f64 = a[6].parse().unwrap();
    let mut r = equations::Random(5);
    let cost = |p: &P, seed| {
        let (c, _, def) = eval(p, k, 48, seed);
        c + lam * p.mean() + 6. * def + p.s as f64 / k as f64 * 30.
    };
    let t = std::time::Instant::now();
    let mut it = 0;
    while t.elapsed().as_secs() < 70 {
        it += 1;
        let mut q = p.clone();
        if r.below(5) == 0 {
            q.s = q.s + r.below(41) - 20
        } else {
            for _ in 0..1 + r.below(2) {
                let (i, j) = (r.below(q.d.len()), r.below(q.d.len()));
                let m = (1 + r.below(200 / q.d[i].0.max(q.d[j].0).max(4)) as u32).min(q.d[i].1);
                q.d[i].1 -= m;
                q.d[j].1 += m;
            }
        }
        if cost(&q, it) < cost(&p, it) && cost(&q, it + 9999) < cost(&p, it + 9999) {
            p = q
        }
    }
    print!("it{it} ");
    show(&p, 2000)
}
