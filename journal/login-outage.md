# A login outage ends no download

A download used to end 30 s after its token expired, so an outage of the login service would have ended every download within one token's life.

One that has begun now waits for ever, says `Wait::Token`, and gives up the line. Any other refusal still ends it after 30 s.
A key may also have a grace, during which begun downloads go on. Any edge must then be able to tell that a download has begun:

| Option | Outcome |
|---|---|
| Only a live connection gets the grace | Set aside: the loss of an edge would stop its consoles |
| Any expired token gets it | Set aside: that is only a longer token, and starts new downloads |
| The log records each download | Set aside: millions of entries |
| **The edge gives a 16-byte proof, made from the title's incarnation and the console's identity** | It needs no state, and is worth nothing without that console's token |

Revocation, withdrawal and the key's removal are checked as before. The grace is fixed when the key is added. The proof is kept in memory only, and covers one title,
so it does not cover a part of a build that has not begun, or a branch that has moved on.
