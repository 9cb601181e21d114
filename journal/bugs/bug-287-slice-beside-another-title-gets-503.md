# Bug 287: A slice gets 503 while another title downloads

Found by the tester of the third fixes to the gateway. It is what the fix of [bug 280](bug-280-slice-waited-twice.md) left.

**How it shows.** On a line of 20 Mbit/s, a gateway downloads one title while four clients read another through nginx's slices. A slice gets 503, and nginx cuts its client off, in seven runs of seven.
One run with one client passed. In one run, eight clients of one title on 4 Mbit/s got a 503 too. The error's text can wrongly blame the edge for having no block to spare.

A slice could also take 45 s and not 5 s, as in 0.3.

**Cause.** Unicast was rationed three times over. A slice waited 5 s for channels, only one slice of a title was fetched in each 5 s, and the download made room for only 16 MiB or an eighth of the title.
Past that budget a wanted block got as little as 0.5% of the line.

**Fix.** Only the first ration is left. Every slice that has waited is fetched, and channels always make room for what a gateway wants, whichever title has the line. A response with nothing to send gets its next block before the rest of any slice.
The pause of bug 280 is gone. Some line is always too slow for a first block in 9 s, so a slice that is only late then gets its head, as in 0.3, and no 503.

These are single runs through nginx, with slices of 1 MiB. The line in the last row needs 17 s for eight slices.

| Clients and line | Slowest slice before | Now | Unicast before | Now |
|---|---|---|---|---|
| Four beside another title, 20 Mbit/s | 503 | 6.7 s | | 68 of 191 MB |
| Four, 20 Mbit/s | 30 s | 7.4 s | 29 of 86 MB | 46 of 85 MB |
| One, 10 Mbit/s | 45 s | 6.6 s | 19 of 128 MB | 25 of 128 MB |
| Eight, 4 Mbit/s, for 150 s | 503 | 35 s | | 47 of 69 MB |

**Cost.** A cache takes more by unicast, as the table shows. Channels keep about half of the line once they have begun. On a line that is too slow, a slice's body can be silent for over 10 s after its head.

**Tests.** `many_slices_at_once_all_end_before_channels_would_bring_them`, `many_slices_all_end_while_another_title_has_the_line` and `a_slice_whose_first_block_is_late_is_not_refused`.

## Slices starved a longer range

Found by the tester of that fix. Beside eight clients of a cache on 10 Mbit/s, an urgent range of 4 MiB got 255 KiB in a minute. The shortest want went first, and there was now always a shorter one.

Only wants of about one block still go first. Urgent ranges come next, and the rest take turns of 2 MiB in order of arrival. The cost is that a long urgent range holds slices up.
`a_long_want_is_not_overtaken_by_later_slices_and_an_urgent_one_by_none` covers the order.

## Room that never ended

The same tester found two more faults that the budget had hidden.

- **Four clients left half of a line idle.** The layers were measured while slices had half of the line, and then gave up half of that. What they lack of the line's known rate now counts as room already.
  The line of 10 Mbit/s carried 9.4, against 4.6. The test is `layers_that_were_measured_beside_wanted_blocks_do_not_make_room_twice`.
  We first put the room on top of the layers once it had lasted 10 s, which left two clients 6 Mbit/s. Doing so at once filled the line, but one client's slices took 10 s.
- **A small title took 46 s beside twelve clients.** Room was shared by the bytes asked for. Neither side's claim now counts for more than the whole room, and it took 8 s, against 4 s with the old budget.
  The test is `waiting_titles_can_have_half_of_the_room_however_much_the_holder_wants`.

The four runs of the table then gave 6.5, 7.4, 6.6 and 38 s. A slice gets its head early only if its blocks are late. A fleet that is full still gives it 503, which `a_slice_gets_503_from_a_fleet_that_has_filled_since_it_answered` asserts.

Each test on this page fails with its fix taken out, which for the first two was the budget.

## The silence after a slice's head

This is still open, and we know of no fix. Only proven bytes may be sent, a block is the least that can be proven, and a body with a `Content-Length` has no filler. So while the first block is late, the gateway can only wait or end the response.
Ending it cuts a cache's client off, which was this bug, while nginx waits 60 s for a silent body. Holding the head back only moves the silence before it. Fetching less than a block would need proofs below a block, and so another format, and some line would be too slow for those too.
`a_slice_whose_first_block_is_very_late_is_not_silent_after_its_head` is expected to fail.
