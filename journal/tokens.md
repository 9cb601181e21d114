# Tokens that a login service can issue

## The problem

A trial by an ISP's and an SDK's standards found four faults. A token was a private binary format, whose key ordinary libraries could not read. Any token fetched any
title. Expiry was checked only at the hello, so a console kept its keys for as long as its connection lasted, and then failed for good at its next edge. And changing the key
meant editing each `edge.toml`: with two of four edges done, 9 of 20 downloads worked with the old token and 11 of 20 with the new.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Format | JWT; PASETO; the old format with more fields | JWT, through `jsonwebtoken` on aws-lc. Login services have it already |
| Where keys live | Each `edge.toml`; a JWK set that edges fetch; the log | The log. It changes every edge at once, an edge serves only after catching up, and edges need no way out to the internet |
| One identity string on two platforms | Trust the token's `iss`; revoke by (key, subject); a prefix that comes from the key | The prefix. One platform could write another's `iss`, and a revocation tied to a key would end at its rotation. Revocations and limits stay keyed on one string |
| Who notices expiry | The console reads `exp`; the edge says so | The edge. A console's clock may be wrong, and its library needs no JWT parser |
| An expired token | Final at once; retried for ever; wait, then final | Wait 30 s without dialling. A console that wakes from sleep gets time to log in, one that never renews gets an error, and neither spends handshakes on a token that can't work |
| `nbf` | A leeway; a refusal that passes | The refusal. A login service whose clock is a second ahead costs a second, and no token is good early |
| A missing `aud` | Always accepted; always refused | Refused, except from the fleet's own key. A login service's key also signs sessions for other uses |

`"titles": null` allows nothing. Go writes an empty slice that way, and reading it as an absent claim would give a player with no games all of them.

These were weighed on paper. Only the chosen designs were built.

## What a trial by hand changed

- **Tokens of version 1 were refused at first**, since consoles must be upgraded anyway. But those tokens last 30 days and are on every console, so each upgrade also needed
  a new token. Reading them takes 30 lines. They have no audience or titles, so only a key without limits vouches for one.
- **An `exp` in milliseconds never expired.** That is what `Date.now()` gives, and nothing would have shown it. A time after the year 9999 is now refused.
- **`revoke p7` said "Revoked" and left `red/p7` in.** A platform's own list of players has bare subjects. It can't be an error, as the fleet's own key signs bare
  identities, so it is a warning.

## Cost

The worry was the handshake. The old token had 115 bytes, and a JWT has about 200, or 455 with RSA. A capture on loopback showed that the console's second datagram is padded to
1,200 bytes, as it carries an Initial acknowledgement. The datagrams were the same in number and size with tokens of 196 to 838 bytes. At 1,238 bytes there was one more.

[The last section](#what-a-token-costs-an-edge) has the CPU figures. The commit before JWTs, run in turn with them, took 420 and 640 µs for an arrival, against 580 and 740 with EdDSA. That
is 100 to 150 µs more in each pair, but the same build varied by 200 µs, and the signature check itself is the same. Whether the difference is real was not settled.

With all 3,700 arrivals a second aimed at one edge on two cores, both builds refused consoles until they came back. Getting 9,000 in took 21,000 refusals before, and 23,000 to 42,000
after, depending on the key. An edge's share of that rate is 185 a second.

## Two issuers with one key, and other forms of key

Some login services sign for all their customers with common keys, and the fleet stored keys by fingerprint, so a second `--issuer` was
refused. Naming every key by its issuer too would rename keys in stored logs, whose removals would then miss on replay. Letting the log
choose a second name on a clash would make an addition that was once rejected succeed on replay. So the command marks the second entry
as shared, and only that is named by key and issuer. Old entries mean what they meant. Removing one entry warns of the other.

jsonwebtoken has no name for `alg: Ed25519` (RFC 9864), and refuses padded numbers in a JWK. It now only signs and checks signatures, and
the header, `aud` and `iss` are read here. The tokens of 0.1 are no longer accepted.

## What a token costs an edge

An edge checks one signature at each arrival and renewal. That took 35 to 119 µs, by the kind of key, of 580 to 800 µs of CPU for the
whole arrival. These are two runs of `scripts/token-cost 3500 --arrivals 740 --shards 2 --threads 2`, with the edge on two cores of a
busy AMD EPYC virtual machine.
