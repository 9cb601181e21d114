# Three tests that were loosened

In each of these commits a test's bound was moved so that a change could land, and the journal did not say so. That hid a worse product
behind a passing suite. The first bounds are the ones to hold, by these tests or by successors as strict.

| Commit | Test | First bound | Loosened to | The change that it came with |
|---|---|---|---|---|
| ad252bc | `a_link_of_three_lines_holds_no_console_back_much` | Worst stretch under 1.35 | 1.5, with channels planned for a wide link | Tiers were opened for the whole of a cut link's estimate |
| 2216c1b | `a_tcp_download_keeps_its_share_of_the_line` | TCP keeps over 0.30 in every home | 0.15 in the worst home, and 0.35 in the median one | None. The test's comment says that a console needs seconds to notice a rival |
| 92417d2 | `it_follows_a_line_that_slows_and_recovers` | On a halved line, drops under 1% of the full rate | 4%. What is received also went from 0.47 to 0.44, and the run from 600 s to 90 s | A full queue was told from loss |

Each loosened figure is something that a home feels: a slower download below a narrow link, a starved neighbour, and loss after a dip.
A bound that no longer holds is a result to record, with the trade that caused it.
