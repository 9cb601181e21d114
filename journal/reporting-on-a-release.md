# Reporting on a release

**The problem.** No command said how a release had gone. A provider slowed one home's line, gave another 15% loss and killed a third's repeater, and afterwards `status` showed no trouble on their links. `plan` could not be set beside plain caches without a script, and knew no sites.

## Where the figures are kept

| Option | Verdict |
|---|---|
| Histograms for each title, link, route and cause in [the fleet's set of finished downloads](counting-downloads.md) | Every edge would hold and pass on 100,000 links times five titles of them, in checkpoints that now have one number for each link |
| Prometheus | It gets only the 50 worst links, and few providers keep labels for 100,000 |
| Every edge logs the whole fleet's records | It outlasts a lost site, but five million lines take over 1 GB on each edge |
| **Each edge logs what finished at it, and the command adds the logs up** | Chosen. A shard only pushes one record onto a list. The IDs are those of the set, so a repeated report counts once |

The price is that an edge which is down keeps its part out of the report. The command compares its count with the set's, and says how many it lacks.

## What the figures mean

- **Stretch** rests on the console's own measure of its line, since nobody else knows that. One that has only ever seen a crowded link takes its line for slower than it is, and so looks better. It ends with the last report, before the last unpacking and the read-back.
- **A link's peak** is sampled by the edges, and counts all titles. It is the figure that `status` shows. The first run gave 750 Mbit/s for three consoles of 20. We took that for their first second, and counting only a load that lasts changed nothing: edges charged a link for every layer that its consoles *may* be on. Keeping it for each title would have meant walking every title of every link.
- **Unicast's peak** is the greatest sum of the downloads' mean rates. We first meant to sample that too, but each edge knows only its own consoles' rates, and a sum of edges' peaks is too high on a small link. It counts only the one title, so both choices err against Tidecast.

## Plain caches in `plan`

They are the same forecast with no multicast and no repeaters, and with an origin that only the links limit. So both answers have the same headers and start, which a cache over TCP would better by about 2%.
