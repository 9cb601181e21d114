# Bug 870: an expired token started a download

**Found by** the testers of tokens and of the gateway, in two forms.

**How it showed.** Under a key with `--grace`, a console that waited for an unpublished title got all of it 26 s after its token had expired. A gateway that had only answered a `HEAD` began a title's download 32 s after the expiry.

**Cause.** An edge added the grace to every session's token at its hello, so a waiter had it. It also sent the proof that a download has begun with every offer, and a look-up gets an offer.

**Fix.** An identity now knows whether its download has begun, and one function derives from that when its token lapses. It begins when the console first acts on its offer, or shows a proof. A complaint does not count, as it may have left before the offer came. A waiter whose branch moves to another title loses the proof's effect.

The report proposed to wait for a first block or key. A console that takes everything from a relay, or that waits for its turn on the line, gets neither, and its library already counts it as begun. Dropping the proof in the gateway's look-ups would have left the rule to each client.

**Cost.** The proof comes one round trip later. A waiter now needs a token that is good when its title is released.

**Tests.** `a_console_that_waits_for_its_title_has_no_grace` and `a_console_that_only_looked_its_title_up_has_no_grace`.
