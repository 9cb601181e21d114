# Bug 2376: a gateway's renewal queued behind other titles

The tester of the connectors had a gateway's download go on by its pass in a full fleet, while three other titles waited for places. Every renewal of the first title's token got 503, and the response was cut short.

A new token went on trial by the download's pass only once its question was one of the three that run, and in a full fleet those three never end. The trial now begins as soon as a question is held up, whether by the fleet or by other questions. A question that has its verdict ends at once, since it needs no connection. Its answer is dated from the trial's start, so a verdict that has lain unread lengthens no lockout.

The trial also goes to every access that the token would renew, and not only to the oldest. Requests that come together with different tokens can start the download under any of them.

Tests: `connectors/gateway-cannot-renew-a-token-while-other-titles-queue.py` and `connectors/gateway-cannot-renew-a-token-in-a-full-fleet-after-a-head.py`.
