//! UDP relays between edges, which lose what they are told to.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use tokio::net::UdpSocket;

/// The pairs (from, to) of edges between which packets are lost.
pub type Cuts = Arc<Mutex<BTreeSet<(u16, u16)>>>;
/// Added to `to`, it cuts only the connections that `from` dials.
pub const DIALLED: u16 = 1 << 15;
/// Added to `to`, it cuts only packets of over 400 bytes.
pub const LARGE: u16 = 1 << 14;

/// Starts the relay through which edge `from` dials edge `to`, and returns its address.
pub async fn relay(from: u16, to: u16, target: SocketAddr, cuts: Cuts) -> SocketAddr {
    let front = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let address = front.local_addr().unwrap();
    tokio::spawn(async move {
        let mut backs = BTreeMap::new();
        let mut packet = vec![0; 1 << 16];
        while let Ok((length, dialer)) = front.recv_from(&mut packet).await {
            if let Entry::Vacant(slot) = backs.entry(dialer) {
                let back = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
                tokio::spawn(carry_back(
                    back.clone(),
                    front.clone(),
                    dialer,
                    (to, from),
                    cuts.clone(),
                ));
                slot.insert(back);
            }
            if [to, to + DIALLED].iter().all(|to| passes(&cuts, (from, *to), length)) {
                backs[&dialer].send_to(&packet[..length], target).await.ok();
            }
        }
    });
    address
}

async fn carry_back(
    back: Arc<UdpSocket>,
    front: Arc<UdpSocket>,
    dialer: SocketAddr,
    way: (u16, u16),
    cuts: Cuts,
) {
    let mut packet = vec![0; 1 << 16];
    while let Ok(length) = back.recv(&mut packet).await {
        if passes(&cuts, way, length) {
            front.send_to(&packet[..length], dialer).await.ok();
        }
    }
}

fn passes(cuts: &Cuts, (from, to): (u16, u16), length: usize) -> bool {
    let cuts = cuts.lock().unwrap();
    !cuts.contains(&(from, to)) && (length <= 400 || !cuts.contains(&(from, to + LARGE)))
}
