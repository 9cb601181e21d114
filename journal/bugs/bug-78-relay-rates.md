# Bug 78: A relay overran the link below it, and its own rate

Found by the tester of relays and caches.

**How it showed.** A link of 40 Mbit/s carried 86. With a tenth of packets lost, a relay sent 100% of its rate.

**Cause.** A console was counted on its links only after its first ticket, and then only at the next division. The report missed a second cause: with that mended the link still carried 70 Mbit/s. A ticket was the larger of an even share and a proportional one, and those add up to more than the link when newcomers are taken to have the fastest line. A relay booked no repeats at its port.

**Fix.** A ticket counts its own console and the present counts, and is an even share or what the others can't take. QUIC's repeats are booked as at an edge, and TCP's from the kernel's count for the machine.

**Result.** With Ethernet headers, the relay sent 90.6 of 100 by QUIC at 10% loss, and 89.7 by HTTPS at 3%, against 93.0 before.

**Tests.** `a_consoles_first_ticket_allows_for_itself_and_for_those_just_before_it`, and the unit tests of `PaidBits` and `repeats.rs`.

## The link still carried 45 Mbit/s

**How it showed.** While a console arrived every second, the link of 40 Mbit/s carried 45, and 52 in the worst 5 s.

**Cause.** A ticket kept its rate for 5 s, while newcomers were given shares of the same room. And over HTTPS a console spent the whole rate on blocks, with none left for headers.

**Fix.** An edge tells a console to `Renew` once its share is 3% under what its ticket lets it take. Over HTTPS, a console leaves 5% for headers. With both, the link carried 38 Mbit/s. They were not measured apart.
The first 5 s, in which the crowd grows from one to five, carried 43, since a ticket is replaced only after about a second.

**Not done.** Giving a newcomer only what the others' tickets leave would hold it to nothing for up to 5 s. Sending tickets unasked would need a second path through the checks of a console's standing.

**Cost.** While a crowd grows fast on a full link, each of its relayed consoles renews up to once a second, and not once in five.

**Test.** `tickets_fit_their_link_again_soon_after_a_crowd_has_come_and_are_then_left_alone`. It fails if the edge asks for no renewal.
