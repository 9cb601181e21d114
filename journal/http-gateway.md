# Serving HTTP in order, from blocks that come in any order

## The problem

A launcher reads a file from its first byte, and gives up on a server that is silent for 10 to 60 s. Channels bring each block once
a lap, so the block that a response needs next may be the last to come, hours later.

## What a response does at a missing block

| Option | Result |
|---|---|
| Wait in silence | The client times out. Not built |
| Fetch each block by unicast as the client reaches it | A client on loopback is always at a missing block, so unicast takes all the room that it is given. Not built |
| Answer 503 until the title is whole | Launchers would need a change, and no range comes early. Not built |
| **Hold back the last bytes before the gap, and drip them** | One block lasts 200 s at 1,280 bytes a second. A whole title takes 0.42 to 0.46% by unicast, against 0.30% for `get` |

The drip is just over 1 KiB a second, a usual least speed. Its price is a progress bar that stands still, and that a client with a
time limit on each request has to retry. `scripts/gateway-speed` measures it.

A request's shape does not say whether it is in a hurry: a download manager asks for a whole title as many short ranges. So short
ranges are hurried only up to a small allowance, and anything more takes the standard `Priority` header.

## Wanted ranges at the start

With a tenth of the title wanted from the start, the first design gave channels half the line, and the rest once the range was in.
Changing the plan cost more than the range did: stretch 1.36, with the range in after 7 s. Fetching the range before joining any
channel (e3c9f1b) gives 1.11 to 1.14, and 4.0 s.

## Checking what is sent

`sendfile` would be faster, but a block that has rotted on disk would reach the client as good. So each block is read into memory
and compared with the checksum that was taken when it was proven. From the store that is 0.87 times nginx's speed for one client,
and 0.65 times for eight, both far above any line.

## Known gaps

- After a restart, a stored title is proven again before any of it is sent, and the response is silent meanwhile. Keeping the
  checksums on disk would end that for whole titles, but not for partial ones, which are what a restart usually leaves.
- 900 clients that had stopped reading took 750 MB, as each response holds up to three blocks.

## Hosts, twins, caches and bursts

- **Any `Host` was served**, so a web page that pointed its name at loopback could read titles. Allowing every name without a dot would
  suit containers, but a home's DNS is not to be trusted either. Only addresses, `localhost` and listed names are served.
- **Two names with the same bytes share one download**, which ran under the first. When that was put off, the other got 65,536 bytes in
  90 s. A download for each name would fetch the bytes twice into one file. A response now ends the other name's download and starts its own.
- **Behind a cache that locks each 1 MiB slice**, a second client heard nothing while the first slice dripped. Fetching every slice at once
  would send the whole title by unicast. One slice of a title is fetched every 5 s, which is at most 3.4 Mbit/s. That is still far above
  the goal for unicast, and is the price of such a cache.
- **50 titles at once** met a limit of 32 downloads, and 29 got 503. The limit is now that on open objects. On a 50 Mbit/s line, 50 files
  of 2 MiB were all served, in 65 s where the line needs 17 (one run, on a busy machine).
- **Its own pages** are `/` and `/-/metrics`, since `/metrics` may be a title.

## A token's refusal could be forgotten

On a starved machine, `a_name_is_served_though_the_token_of_another_with_its_bytes_expires` got a body with the wrong hash. Hashing every prefix of the title showed that it was the first 1,310,719 bytes, all of them right. The response had stalled, and the log showed no takeover of the twin's download.

Reading the code gave one way to get there. A download tells of its token's refusal once, and then waits for ever. News of a block that was stored late, or of a slow disk, cleared that refusal, and a twin that had not yet seen it never took over. Now each report that the download still waits for a token brings the refusal back.

`a_wait_for_a_token_brings_back_the_refusal_that_began_it` plays those events. The stall itself was not reproduced, so it may have had another cause.
