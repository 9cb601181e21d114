//! One slow disk's download, generation by generation, to compare plans and rules. `rustc -O model.rs`
use std::collections::VecDeque;
const BITS: f64 = 425.0; // Mbit of packets in a generation
const MB: f64 = 50.33;
struct Rng(u64);
impl Rng { fn f(&mut self)->f64{ self.0=self.0.wrapping_add(0x9E3779B97F4A7C15); let mut z=self.0; z=(z^z>>30).wrapping_mul(0xBF58476D1CE4E5B9); z=(z^z>>27).wrapping_mul(0x94D049BB133111EB); ((z^z>>31)>>11) as f64/(1u64<<53) as f64}
 fn r(&mut self,a:f64,b:f64)->f64{a+(b-a)*self.f()} fn lg(&mut self,a:f64,b:f64)->f64{a*(b/a).powf(self.f())} }
#[derive(Clone)] struct P{ sweeps:Vec<(f64,usize)>, g:usize, tau:f64, hop:f64, floor:f64, bias:f64, smooth:f64, gain:f64, change:f64, sig:f64, under:f64, pf:f64, up:f64,v:f64,look:usize,ov:f64,ok:f64,ra:f64,sh:f64,run:usize}
#[derive(Clone,Copy)] struct D{w:f64,r:f64,ws:f64,rs:f64} // seconds a generation, and a seek
impl D{ fn write(&self)->f64{self.w+48.0*self.ws+0.08} fn read(&self)->f64{self.r+12.0*self.rs} fn back(&self)->f64{self.r+16.0*self.rs}
 fn keep(&self,n:usize)->f64{self.w+self.ws*MB/(120.0/n as f64).min(MB)} }
#[derive(Clone,Copy,PartialEq,Debug)] enum C{Cyc(usize),Sw(usize)}
fn ranges(g:usize)->Vec<std::ops::Range<usize>>{let e=[0,20,48,72,90,100].map(|p|g*p/100); std::iter::once(0..g).chain(e.windows(2).map(|w|w[0]..w[1])).collect()}
mod blocks{#[derive(Clone,Copy,Default)] pub struct Need{pub bytes:u64,pub needy:usize,pub most_rows:u32,pub carried:u64}}
mod policy{pub mod decodes{pub const ROWS_IN_MEMORY:u32=3456;} pub mod channel;pub mod disk;pub mod sweeps;pub mod reception;}
use policy::{channel::*,disk::*,sweeps::*,reception::*}; use std::time::Duration;
thread_local!{static ARG:std::cell::RefCell<Vec<(String,f64)>>=Default::default();}
pub fn knob(k:&str,d:f64)->f64{ARG.with_borrow(|a|a.iter().find(|x|x.0==k).map_or(d,|x|x.1))}
fn choose(p:&P,d:&D,need:&[f64],now:f64,rate:f64,rc:&Reception,cur:C,rg:&[std::ops::Range<usize>])->C{
  let needs:Vec<u32>=need.iter().map(|x|(x*3085.0).ceil() as u32).collect();
  let pr=|i:usize|{let r=&needs[rg[i].clone()]; let m=*r.iter().max().unwrap(); Prospect{index:i as u16,generations:rg[i].start as u32..rg[i].end as u32,rate:if i>0&&knob("noparts",0.0)>0.0{0.0}else{rc.usual(rate).mean_bps*3085.0*16384.0},
    need:blocks::Need{bytes:r.iter().sum::<u32>() as u64*16384,needy:r.iter().filter(|x|**x>0).count(),most_rows:m,carried:m as u64*r.len() as u64*16384}}};
  let w=(8.39e6/(d.w/6.0+2.0*d.ws)) as u64;
  let sweeps=p.sweeps.iter().enumerate().map(|(i,&(dwell,f))|{let rows=|r:f64,s:f64|(3085.0*s*(r*dwell).min(1.18)) as u32; let next=((now+0.4)/dwell) as usize+1;
    SweepProspect{index:6+i as u16,dwell,is_due:((now+1.4)/dwell) as usize>=next,next:((next+f)%p.g) as u32,under_way:(next-((now-0.4)/dwell) as usize) as u32,brings:rows(rate,rc.sure_share(dwell)),level:rows(rc.usual(rate).low_bps,rc.sure_share(dwell)),may_bring:rows(rate.max(rc.high_bps()),rc.mean_share())}}).filter(|s|s.level>0).collect();
  let o=Outlook{decode_seconds:0.0,whole:pr(0),parts:(1..6).map(pr).filter(|x|x.need.bytes>0).collect(),sweeps,disk:Disk::new(Some(DiskSpeed{write_rate:w,read_rate:w.max(90_000_000),is_slow:true}),1e9),generation_bytes:MB*1e6,change:Duration::from_millis(400),needs:needs.clone()};
  match o.choose(Some(match cur{C::Cyc(i)=>i,C::Sw(i)=>i+6} as u16)).unwrap() as usize{i@0..6=>C::Cyc(i),i=>C::Sw(i-6)}}
fn run(p:&P,kind:&str,mbit:f64,emmc:bool,seed:u64)->(f64,f64){
  let mut r=Rng(seed*7919+1); let (k,s)=(1.25f64.powf(r.r(-1.0,1.0)),1.25f64.powf(r.r(-1.0,1.0)));
  let d=if emmc{D{w:MB/45.0/k,r:MB/90.0/k,ws:0.004*s,rs:0.0}}else{D{w:MB/100.0/k,r:MB/100.0/k,ws:0.0075*s,rs:0.009*s}};
  let rg=ranges(p.g); let mut need=vec![1.0f64;p.g]; let t0=r.r(0.0,1e5); let dt=0.05; let has=|w|kind.split('+').any(|x|x==w);
  let [steps,quick,wander,dips,pause]=["steps","quick","wander","dips","pause"].map(has);
  let loss=if has("wifi"){0.025}else{0.0005};
  let (mut now,mut f,mut next,mut bel,mut cur,mut from)=(t0,if wander {0.7}else{1.0},t0,0.0f64,C::Cyc(0),0.0);
  let (mut dip,mut dipend)=(t0+r.lg(50.0,200.0),0.0); let (mut bare,mut baret)=(0.0,0.0); let mut rc=Reception::default(); let mut pk=(0.0,0.0);
  let (mut keepq,mut decq,mut back)=(0.0f64,0.0f64,0.0f64); let mut late=0usize; let mut fresh:VecDeque<(f64,f64)>=VecDeque::new();
  let (mut mem,mut memg,mut total,mut left,mut hops,mut step,mut burst)=(0.0,usize::MAX,0.0,p.g,0.0,0u64,0.0f64); let mut pend=0.0;
  while left>0 && now-t0<4e4{
    if now>=next{ if steps {f=[1.0,0.7,0.5,0.3][(r.f()*4.0) as usize];next=now+r.lg(10.0,300.0)} else if quick {f=[1.0,0.8,0.4,0.2][(r.f()*4.0) as usize];next=now+r.lg(3.0,10.0)} else if wander {f=(f*r.r(-0.2,0.2).exp()).clamp(0.33,1.0);next=now+10.0} else {next=1e9}}
    if dips &&now>=dip{dipend=now+r.r(1.0,5.0);dip=now+r.lg(50.0,200.0)}
    if pause &&now>=dip{dipend=now+r.lg(10.0,300.0);dip=dipend+r.r(200.0,500.0)*300.0/mbit}
    let off=now<dipend; let line=if off{0.0}else{f*mbit};
    if bare<p.g as f64*MB*8.0{bare+=line*dt;baret=now-t0}
    let tgt=if off&&dips{0.1}else{1.0}*f*mbit*0.98/BITS; bel=if bel==0.0||tgt<bel{tgt}else{(bel*(1.0+dt)).min(tgt)};
    let mut heard=dt; if loss>0.001{ if r.f()<dt*loss/0.02{burst-=0.02*r.f().ln()} let b=burst.min(dt);burst-=b;heard-=b}
    pk.0+=heard*0.9995*1e5;pk.1+=(dt-heard*0.9995)*1e5; rc.note(tidecast_wire::time::Time(Duration::from_secs_f64(now)),bel,(pk.0 as u64,pk.1 as u64));
    let mut got=if off||now<from||keepq>2.0{0.0}else{bel*heard};
    match cur{ C::Sw(i)=>{let (dw,ph)=p.sweeps[i]; let k=(now/dw) as usize; let share=(((k+1) as f64*dw-now)/dt).min(1.0);
        for (k,x) in [(k,got*share),(k+1,got*(1.0-share))]{ let g=(k+ph)%p.g; if x>0.0&&need[g]>0.0{ if g!=memg{keepq+=mem*d.w;mem=0.0;memg=g}
          let u=x.min(need[g]);need[g]-=u;mem+=u;total+=u; if need[g]<=0.0{left-=1;fresh.push_back((mem,total+1.125-mem));mem=0.0}}}}
      C::Cyc(i)=>{pend+=got; if step%16==0{got=pend;pend=0.0; let x=got/rg[i].len() as f64; let (mut u,mut n)=(0.0,0); for v in &mut need[rg[i].clone()]{if *v>0.0{u+=x.min(*v);n+=1;*v=(*v-x).max(0.0); if *v<=0.0{left-=1;late+=1}}} total+=u; if n>0{keepq+=u*d.keep(n)}}}}
    if step%8==0&&left>0&&!(off&&pause){let c=choose(p,&d,&need,now+dt,bel,&rc,cur,&rg); if c!=cur{ if std::env::var("LOG").is_ok(){println!("{:.0} f={f:.2} {c:?} left {left} rows {:.0} late {late}",now-t0,need.iter().sum::<f64>())} cur=c;from=now+p.change;hops+=1.0}}
    while let Some(&(m,u))=fresh.front(){ if total>u{keepq+=m*d.w;late+=1;fresh.pop_front();}else{break}}
    if decq<=0.0{ if let Some((m,_))=fresh.pop_front(){decq+=d.write()+(1.0-m)*d.read();back+=d.back()-0.08} else if late>0{
      let free=match cur{C::Cyc(_)=>true,C::Sw(i)=>{let (dw,ph)=p.sweeps[i];(0..2).all(|j|{let x=need[((now/dw) as usize+j+ph)%p.g];x<=0.0||x>bel*dw})}};
      if free{late-=1;decq+=d.write()+d.read();back+=d.back()-0.08}}}
    let a=keepq.min(if decq>0.0{dt/2.0}else{dt});keepq-=a; let mut rest=dt-a; if decq>0.0{decq-=rest;rest=0.0} back=(back-rest).max(0.0);
    now+=dt;step+=1; }
  let end=now-t0+keepq+decq+back+late as f64*(d.write()+d.read()+d.back()-0.08)+fresh.len() as f64*d.write();
  (end/baret,hops*60.0/end)}
fn main(){ let env=|k:&str,d:&str|std::env::var(k).unwrap_or(d.into());
  let cases=env("CASES","calm:100 calm:200 calm:300 calm:940 wifi:100 wifi:300 dips:300 pause:300 steps+wifi:300 wander:300 quick:300 steps+wifi:150 steps:600"); let n:u64=env("N","8").parse().unwrap();
  println!("{:34}{}","",cases.split(' ').map(|c|format!("{:>10}",c.replace("steps+wifi","s+w"))).collect::<Vec<_>>().join(" "));
  let args:Vec<String>=std::env::args().skip(1).collect();
  std::thread::scope(|s|{ let hs:Vec<_>=args.iter().map(|a|{let cases=&cases; s.spawn(move||{
    ARG.set(a.split(' ').filter_map(|w|w.split_once('=')).map(|(k,v)|(k.into(),v.parse().unwrap())).collect());
    let get=|k:&str,d:f64|a.split(' ').find_map(|w|w.strip_prefix(&format!("{k}="))).map_or(d,|v|v.parse().unwrap()); let g=get("g",950.0) as usize;
    let sweeps=a.split(' ').next().unwrap().split(',').filter_map(|x|x.split_once('x')).flat_map(|(r,c)|{let c:usize=c.parse().unwrap();let r:f64=r.parse().unwrap();(0..c).map(move|i|(BITS/r,g*i/c))}).collect();
    let p=P{sweeps,g,tau:get("tau",8.0),hop:get("hop",1.2),floor:get("floor",0.03),bias:get("bias",1.0),smooth:get("smooth",3.0),gain:get("gain",1.0),change:get("change",0.4),sig:get("sig",3.0),under:get("under",0.98),pf:get("pf",1.0),up:get("up",20.0),v:get("v",2.0),look:get("look",2.0) as usize,ov:get("ov",0.7),ok:get("ok",1.15),ra:get("ra",1.1),sh:get("sh",0.6),run:get("run",1.0) as usize};
    let (mut o,mut all,mut h)=(format!("{a:34}"),vec![],0.0f64);
    for c in cases.split(' '){let (k,m)=c.split_once(':').unwrap(); let v=[false,true].map(|e|{let rs:Vec<_>=(0..n).map(|s|run(&p,k,m.parse().unwrap(),e,s+get("seed",0.0) as u64)).collect(); h=h.max(rs.iter().map(|x|x.1).sum::<f64>()/n as f64); if std::env::var("WORST").is_ok(){rs.iter().map(|x|x.0).fold(0.0,f64::max)}else{rs.iter().map(|x|x.0).sum::<f64>()/n as f64}}); all.extend(v); o+=&format!(" {:.2}/{:.2} ",v[0],v[1])}
    format!("{o} geo {:.3} hops {h:.1}",(all.iter().map(|x|x.ln()).sum::<f64>()/all.len() as f64).exp())})}).collect(); for h in hs{println!("{}",h.join().unwrap())}});}
