//! A bucket's listing is whole, in whatever order its server gives the keys.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use object_store::aws::AmazonS3Builder;
use tidecast_archive::{Bucket, Store};

const PAGE: usize = 1000;

/// Where a server puts the key with a number.
type Order = fn(u32) -> u32;

/// What a server makes of `start-after`.
#[derive(Clone, Copy, Debug)]
enum StartAfter {
    InItsOrder,
    ByName,
    Ignored,
    Refused,
}

struct Server {
    /// In its order.
    keys: Vec<u32>,
    order: Order,
    start_after: StartAfter,
    later_pages: AtomicUsize,
}

impl Server {
    fn start(count: u32, order: Order, start_after: StartAfter) -> (Arc<Self>, Bucket) {
        let mut keys = Vec::from_iter(1..=count);
        keys.sort_by_key(|key| order(*key));
        let server = Arc::new(Self { keys, order, start_after, later_pages: 0.into() });
        let (listener, serving) = (TcpListener::bind("127.0.0.1:0").unwrap(), server.clone());
        let settings = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_access_key_id("test")
            .with_secret_access_key("test");
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let Some(request) = head.first() else { continue };
                let (status, body) =
                    serving.page(request).map_or((400, String::new()), |it| (200, it));
                _ = write!(stream, "HTTP/1.1 {status} -\r\nConnection: close\r\n\r\n{body}");
            }
        });
        (server, Bucket::new(settings, "bucket", "").unwrap())
    }

    fn page(&self, request: &str) -> Option<String> {
        let query: HashMap<_, _> =
            request.split(['?', '&', ' ']).filter_map(|pair| pair.split_once('=')).collect();
        let mut keys = self.keys.clone();
        if let Some(after) = query.get("start-after") {
            let after = after.strip_prefix("log%2F").unwrap().parse().unwrap();
            match self.start_after {
                StartAfter::InItsOrder => {
                    keys.retain(|key| (self.order)(*key) > (self.order)(after))
                }
                StartAfter::ByName => keys.retain(|key| *key > after),
                StartAfter::Ignored => {}
                StartAfter::Refused => return None,
            }
        }
        let first = query.get("continuation-token").map_or(0, |token| token.parse().unwrap());
        self.later_pages.fetch_add((first > 0).into(), Relaxed);
        let entry = |key: &u32| {
            format!(
                "<Contents><Key>log/{}</Key><Size>1</Size>\
                 <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>",
                name(*key)
            )
        };
        let mut page = String::from_iter(keys[first..].iter().take(PAGE).map(entry));
        if keys.len() > first + PAGE {
            page += &format!("<NextContinuationToken>{}</NextContinuationToken>", first + PAGE);
        }
        Some(format!("<ListBucketResult>{page}</ListBucketResult>"))
    }
}

fn name(key: u32) -> String {
    format!("{key:05}")
}

/// Whether it lists every key, in parts of 900.
async fn lists_all(bucket: &Bucket, count: u32) -> bool {
    let ends = (900..count).step_by(900).map(name).collect();
    bucket.list_in_parts("log", ends).await == Ok((1..=count).map(name).collect())
}

#[tokio::test]
async fn a_listing_in_parts_is_whole_in_an_order_of_the_servers_own() {
    use StartAfter::{ByName, Ignored, InItsOrder, Refused};
    let orders: [(&str, Order); 4] = [
        ("sorted", |key| key),
        ("reversed", |key| !key),
        ("hashed", |key| key.wrapping_mul(0x9e37_79b9)),
        ("even keys first", |key| key.rotate_right(1)),
    ];
    for (what, order) in orders {
        for start_after in [InItsOrder, ByName, Ignored, Refused] {
            for count in [901, 950, 2000, 2750] {
                let (_, bucket) = Server::start(count, order, start_after);
                assert!(lists_all(&bucket, count).await, "{count} keys, {what}, {start_after:?}");
            }
        }
    }
}

#[tokio::test]
async fn a_sorted_bucket_is_listed_in_one_round_trip() {
    let (server, bucket) = Server::start(5000, |key| key, StartAfter::ByName);
    assert!(lists_all(&bucket, 5000).await);
    assert_eq!(server.later_pages.load(Relaxed), 0);
}
