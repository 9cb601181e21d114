# Small handshakes

## The problem

At 3,700 arrivals a second every handshake byte is unicast on the backbone, and a flight that needs a
second datagram is twice as likely to be lost. Consoles often boot with a wrong clock, and the design
trusts no edge's wall clock either.

## Decisions

- Ed25519 for the authority and certificates, one-word names, and no intermediate.
- X25519 and AES-128-GCM only. A post-quantum key share alone is over 1,000 bytes each way. Recorded
  traffic would give a future attacker a published game and an expired token.
- No session tickets: they cost every console bytes, and a console that reconnects has usually
  moved to another edge.
- Certificates are valid from 1970, so a console that boots with no clock accepts them.
  [Their end](certificates.md#whose-clock) is a later decision, and so is the [form of tokens](tokens.md).
- Tokens are signed, not MACed. A MAC is 48 bytes shorter and cheaper to check, but every edge could
  then mint an identity that has not been revoked.

`tests/handshakes.rs` in `tidecast-trust` holds each side's TLS bytes under 700. The alternatives
were set aside on paper and not measured.
