# Light consoles

**The problem.** The target has five million consoles. A summary console costs the lab 80 to 180 µs of CPU a second, so they would take over 500 cores before any edge runs. A study of 0.6 tried lazier turns and huge pages, and got 130 and 123 µs for 159 and 139. A turn costs about 30 µs with a flat profile, since it is mostly cache misses. So only fewer turns can help, and a calm summary console takes 1.25 a second because its rate control needs them.

What only a whole crowd can show is what edges do with its connections, keys, passes and tickets, above all when a site is lost. Stretch can come from a sample.

## Options

| Design | For | Against |
|---|---|---|
| Move `edge_load`'s stand-ins into the lab, and teach them passes and tickets | They cost 7 µs a second | They are a second console, of 357 lines before any pass. Passes are about to be redesigned, and a copy would show how the copy behaves. Not built |
| The real `Client`, with only its byte path scripted | Dialler, retries, passes, complaints and reports are the library's, and follow its changes | Four hooks in the transfer, behind the feature `summaries`. A turn stays dear |

The second was built. A light console sleeps until its next report, key, ticket or timer. When it wakes, it is credited with the time for which it had a supply. With none it takes turns as a real console does, so its behaviour in trouble is the real one.

## What it must still be told

A first plan had it assume that a key means data. But with no majority, keys outlast the channels by up to 24 s, in which real consoles complain and look for other edges. That is the very load that is to be measured.

So it joins its channel's lowest layer. Tallies for its own link would cost each thread 50 messages a second and 6 kB for each link, which is too much with 100,000 links. It listens at the backbone instead, where all of a thread's light consoles share one feed for each flow. At each turn its key must open that feed's latest packet. A flow that has been silent for 1.2 s wakes its listeners, so a takeover by a standby costs no turns.

It therefore does not see its links fill. It gives no testimony, and an edge that draws it as a witness learns nothing. **A crowded link in a large run needs summary consoles as its witnesses.**

Its ledger has two blocks, since a real one for 48 GB would take about 150 kB. With no supply it orders the first of them at each stall, so that its edge owes it a block or a refusal, and promise 3 is checked for it too.

## Keeping the figures honest

The run of two million understated unicast because its consoles skipped work, and still counted in every share. Light consoles therefore have no stretch and no delivered bytes, and the report says in words what they leave out.

## Measured

These are single runs of a development build, on five cores that compilers were also using.

| Crowd | CPU a second each, over the whole run | Memory each | Packets up a second |
|---|---|---|---|
| 20,000 for three minutes of 48 GB | 31 µs, of which about 12 were the five threads' idle rounds | 74 kB | 0.13 |
| 40,000 for three minutes, with an edge that was out of CPU and refused 25,639 joins | 24 µs with handshakes and refusals, and 13 µs over ten calm seconds | 83 kB | 0.17 |

The fabric's switch took another 2.7 µs a second for each in those ten seconds.
