# Where the documents contradicted each other

A reading of 0.5's documents found 19 contradictions, and eight statements that the manual had dropped since 0.3. Each was compared with the documents and the code again. Nothing was run for this.
"Mended before" means that the documents already agreed by then.

| | Subject | Outcome |
|---|---|---|
| 1 | Channels with no majority | Mended before. They stop after 2 s on every page. |
| 2 | What an edge that is out of CPU refuses first | [The product was mended](bugs/bug-910-joins-were-refused-last.md), and now refuses first joins with no `max_members`. |
| 3 | Members whose edges have no time for passes | The exception is gone from the manual, and the promise stands. An edge that seldom runs now sends keys ahead. |
| 4 | Policers and videos | The product falls short. Both are in the README's known issues with tests, and the changelog now points there. |
| 5 | A revoked certificate's downloads | The product was mended before, and ends them, as `--help` says. |
| 6 | A name's bytes, and `Replaced` | Only a fleet that has lost a publish, beyond the limits of recovery, can give its name again. `titles.md` now says so, as `messages.md` does. |
| 7 | A busy host in the lab | These are two rules. Being busy sets no host aside, and dropping packets voids the run. The first now names the second. |
| 8 | The largest run | The README was mended before. `capacity.md` still said that every promise held, and now says who checked bytes. |
| 9 | Forgeries | The product falls short. The known issues have it with a test, and `requirements.md` now points there. The audit still fails on any that passes. |
| 10 | Whom a slow link costs | The product falls short. The known issues have it with a test, and `network-map.md` now points there. |
| 11 | A download's memory | The promise is 128 MiB, which `library.md` now states, and more is a known issue with a test. The 64 MiB of `full-size` date from before consoles decoded. That limit was left as it is, and `performance.md` says why it differs. |
| 12 | The lockout | It is 25 s from the commit and 30 s from the request, and `gateway.md` now says from when it counts. The audit can't see the commit, and its README now says what it adds for that. `revoke` taking over 15 s in all stays a known issue. |
| 13 | Upgrades | Only the step to 0.5 stops every edge. 0.6 goes one edge at a time, and `installing.md` sends the reader to the changelog first. |
| 14 | Exit codes | Mended before. `setup.md` says that the lab has its own. |
| 15 | "Majority" | It means voters. `publish`, `status --wait` and the time of day count all edges, and now say "over half of the edges". That `publish` needs so many is a known issue. |
| 16 | A wiped fleet | The changelog now says that keys and titles' bytes need a backup. No confirmed change is among those. |
| 17 | Who gets a title early | `release-day.md` was mended before. `titles.md` now names who does. |
| 18 | Groups and routers' entries | Mended before. The figures follow from 256 groups. |
| 19 | Repair | The word had two senses. `protocol.md` now says that no packet is resent, and what `plan` and the lab mean by it. |

## Statements that are back in the manual

| Statement | Page | What shows it |
|---|---|---|
| `get` prints the hash that it verified | `consoles.md` | The code of `get` |
| Two operators' changes of edges take turns | `edges.md` | `of_three_operators_who_drain_at_once_one_succeeds` |
| Idle TCP connections are closed | `https.md` | The two `IDLE` times in the edge's `https` module |
| The lab's silence is never too low | `lab-results.md` | `a_witness_in_bounded_space_never_hides_a_silence` |
| A symbolic link is written through | `library.md` | `a_link_is_written_through_and_permissions_are_kept_and_obeyed` |
| Too small a disk is refused at the start | `library.md` | `a_full_disk_names_what_is_needed_and_resumes_once_there_is_room` |
| `publish` obeys `Retry-After` | `titles.md` | The code in `source/response.rs` |
| An edge outlasts a remade interface and ICMP errors | `setup.md` | `a_sender_follows_its_interface_when_that_is_made_again`, `an_icmp_error_costs_a_sender_no_packet` |
