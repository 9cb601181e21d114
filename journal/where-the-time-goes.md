# Where the time goes in the main job

`scenarios/extra/five-million.toml` is the target morning, and `scripts/where_time_goes.py` makes the tables here from a run of it.

## The questions for more machines

One machine holds about a hundredth of that crowd. With 10,000 consoles it showed only that the scenario plays.

1. **Can a real host of eight cores carry one edge with 208,000 consoles, and then 312,000, and can another hold 100,000 light and summary consoles?** An eighth of the morning, with three edges and one build, is the smallest run with those loads. It also shows how long hosts take to start, and so what the whole costs.
2. **Where does the time go when five million consoles are on 24 edges and a site is lost?** Nothing smaller has that many handshakes at once, or that much talk between edges.
3. The first eighth collapsed, partly as its hosts of edges also carried 2 Gbit/s of channels each. **Do the new passes and queue hold that crowd, with a quarter of those channels?** The same ten machines tell that, before the whole is paid for.
