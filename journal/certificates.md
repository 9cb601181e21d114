# Renewing and revoking certificates

## The problem

Certificates never expired and could not be revoked, so one stolen edge or admin key meant a new fleet and a new profile on 2 million consoles. `openssl verify -x509_strict`
also refused every certificate, for want of an authority key identifier.

## Where revocations live

| Option | Why or why not |
|---|---|
| In the log, like revoked consoles | An edge has to know whom to refuse before it takes a log from anyone. A stolen admin key could revoke every edge, or fill the list. A restored log would forget |
| A cut-off time for each holder | It needs no serial numbers, but it trusts the issuer's clock, and whoever sets a time far ahead locks the holder out for good |
| Short lifetimes, renewed automatically | The authority's key would have to be online, on the edges whose theft is the worry |
| A list that the authority signs, passed among edges | Kept. It needs no leader, any surviving copy mends the rest, and OpenSSL reads it. The price is that revoking needs the offline key |

Only the last was built. Passing the list on leaves a gap: an edge that was cut off takes a revoked admin's call, and submits it the moment the network heals, in a race with the list.
So an edge asks a majority for their lists before any change. A revocation of consoles must be queued even with no majority, so that check is made when it leaves the queue.

## Whose clock

Edges judge each other by the median of their clocks, which they learn over the very connections being judged. With TLS's own check, an edge whose clock was years ahead would
refuse every peer and never hear better. So TLS checks only the signature, and expiry is judged afterwards, once a second clock has been heard. Admin commands ignore an edge's
expiry, so that a fleet which has stopped on a forgotten date is mended by one `renew`.

Consoles used to accept the fleet with any clock. They now honour the end date, since that is the only bound on a stolen edge key that poses as the fleet: a list could reach a console
only through an edge, and the thief would be that edge. A clock that is behind, which is the usual fault, still does no harm. One that is past the end date is refused, as it would be by
the login service's HTTPS.

Two years is a guess at a balance between that window and the risk of a missed renewal.

## Getting a new key onto an edge

The unit makes the config's folder read-only, so a renewed key goes in `data_dir`. The file names the configured certificate that it replaces, so one that is installed by hand wins without
any comparing of dates. `renew` does not revoke the old certificate, because an edge whose disk is replaced falls back on it, and other operators may still hold the old admin's.

## Open connections keep their old certificate

The first version left the connections between edges alone at a renewal. TLS shows a certificate only at the handshake, so `revoke --superseded`, which is the second
step of every renewal, ended them, and with them heartbeats and the log until they were dialled again. In five renewals of three edges, the edges logged 20 peers
that had stopped answering. Each gap was short on loopback, but it is a fleet-wide event that routine upkeep should not cause.

Sparing the connections of a holder that has a newer certificate would have spared a thief's too. So an edge that installs a certificate dials its peers again, and
has them dial it, while the old connections still serve. The same five renewals then logged none. Object transfers that are running still break off, and resume.
