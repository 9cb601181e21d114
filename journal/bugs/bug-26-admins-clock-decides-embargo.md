# Bug 26: the admin's clock decided embargoes

The tester of the operator's commands ran `publish --release-in 30m` on a machine that was an hour slow. It said "held until", and consoles got the title. On a machine two hours fast, `restore` dropped an embargo as past.

Commands took "now" from their own machine, and edges release by the median of theirs. Commands now ask the fleet. `--release-in` counts from the latest that the time can be, so that no embargo is short, and `0s` from the earliest, so that it releases at once. `list`, `status` and `token-key verify` go by the fleet's time too. `restore` sends every release time, and uses the clock only for its wording.

It costs one more call. Test: `titles::tests::a_release_time_goes_by_the_edges_clocks`.
