# Finding a link's room by common loss

## The problem

[Witnesses' votes and consoles' trials](crowded-links.md) rested on each console's guess at whose queue it saw. On the generator's crowded links the slowest twentieth took 1.58 times the fluid bound's, and links dropped 8.8%.
A link that was full before its consoles came hid its queue in their least delay, and was never cut: 34 of 252 downloads did not finish.

## The design

A link's members get the same packets, so one that most of them miss was dropped above them. [The manual](../docs/internals/links.md#a-links-room) has the rules.

- **The sample follows from packet numbers.** Each layer has up to 64 evenly spaced packets in a slot of 200 ms, so a witness needs no instructions, and its sample is one word for each layer at any rate.
- **Silence means calm.** Only trouble is sent, so a calm link costs nothing, and a lost sample can only delay a cut.
- **A link is a witness of its parent,** with what its own witnesses have in common. One rule then serves every level, and one liar on each access link can't speak for it.
- **A reading errs high.** The load is the most that may have been on the link, since the next reading can lower a room at once, and only slow growth raises it.

## What I guessed wrong

- **"Overflows come from growth."** Most came from swaps. To go from 7 to 8 units a title closes three layers and opens one, and slow leaves keep all four on the link for 2 s. The link then read as a third narrower than it was. A layer now waits for those that make room for it.
- **"Three homes never miss the same packets by chance."** Three equal lines behind one sender's bursts do. A load under 1% of a link's room takes six witnesses.
- **"A sender says so whenever it skips."** It said nothing of a row that it could not read, and its link was cut for that.
