# Bug 1460: a bucket that lists out of order stopped a cold start

**Found by** turning public reports of S3 services into tests. S3's directory buckets and Storj don't sort their listings.

**How it showed.** After 950 changes and a power cut, the edge said that entry 1 was missing, and served nobody. `status` had not warned.

**Cause.** [Bug 766](bug-766-bucket-starts.md) had a long history listed in parts at once, and each part ended at the first key past its bound. That is right only in a sorted listing.

**Fix.** A part reads its whole first page, which has arrived anyway. The parts count only if each is sorted, and has the next one's first key right after its bound. Otherwise, or if the bucket refuses `start-after`, the folder is listed whole.

| Option | Verdict |
|---|---|
| Refuse such a bucket in `init` | Dropped. Fleets already have them, and 0.5 could start from some. |
| Always list whole | Dropped. It costs a round trip for each 1,000 entries, which was bug 766. |
| List by prefixes, which need no order | Dropped. Covering every slot after the expected ones takes some 150 more requests, and directory buckets take only prefixes that end in a slash. |
| **Check the parts, and else list whole** | Chosen |

**A wrong guess.** I took those two checks for a proof. They are one if `start-after` follows the server's own order. My mock then filtered by name, and listed slots 1,500 to 2,750 before the others. Every page was sorted and every seam met, yet 1,499 slots were skipped. No check of a few pages can see that. The last part is read to its end, so only a gap can result, and never a short history. So the reader of the archive now believes a gap only from a whole listing.

**Cost.** An unsorted bucket takes one more round trip than a whole listing. A sorted one takes what it did.

**Tests.** `a_listing_in_parts_is_whole_in_an_order_of_the_servers_own` has four orders, and four meanings of `start-after`. `a_sorted_bucket_is_listed_in_one_round_trip` guards the speed. `a_listing_in_parts_that_skips_entries_stops_no_start` has the gap.
