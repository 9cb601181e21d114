# Bug 78: A relay overran the link below it, and its own rate

Found by the tester of relays and caches.

**How it showed.** A link of 40 Mbit/s carried 86. With a tenth of packets lost, a relay sent 100% of its rate.

**Cause.** A console was counted on its links only after its first ticket, and then only at the next division. The report missed a second cause: with that mended the link still carried 70 Mbit/s. A ticket was the larger of an even share and a proportional one, and those add up to more than the link when newcomers are taken to have the fastest line. A relay booked no repeats at its port.

**Fix.** A ticket counts its own console and the present counts, and is an even share or what the others can't take. QUIC's repeats are booked as at an edge, and TCP's from the kernel's count for the machine.

**What remains.** A ticket keeps its rate for 5 s. While a console arrives every second, the link carried 45 Mbit/s, and 52 in the worst 5 s. With Ethernet headers, the relay sent 90.6 of 100 by QUIC at 10% loss, and 89.7 by HTTPS at 3%, against 93.0 before.

**Tests.** `a_consoles_first_ticket_allows_for_itself_and_for_those_just_before_it`, and the unit tests of `PaidBits` and `repeats.rs`.
