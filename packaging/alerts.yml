# Prometheus alerts for Tidecast. Scrape each fleet as one job, whose name starts with "tidecast".
# docs/operators/alerts.md has the set-up, and docs/operators/metrics.md explains the metrics.
groups:
  - name: tidecast-fleet
    rules:
      - alert: TidecastNoMajority
        expr: >-
          sum by (job) (tidecast_serving) <= max by (job) (tidecast_edges) / 2
          or sum by (job) (tidecast_admitting or tidecast_serving) == 0
          or sum by (job) (up{job=~"tidecast.*"}) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Too few edges of {{ $labels.job }} are serving, so every download waits.
          action: >-
            Run `tidecast status`. Start the edges that are down, or mend the network between them.
            If most have restarted, the archive must answer too.
      - alert: TidecastArchiveFailing
        # The fault may pass from edge to edge with the lead, and each is scraped at its own time.
        expr: max by (job) (max_over_time(tidecast_archive_failing[1m])) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: An edge of {{ $labels.job }} can't use the archive, which changes and cold starts need.
          action: >-
            Run `tidecast status` to see which edge and why. Restart no more than one edge at a time.
            If the archive is lost, run `tidecast seed-archive`.
      - alert: TidecastChangesLost
        # Only a witness can tell: either the fleet's folder, whose commands tell the edges, or Prometheus itself.
        # Prometheus sees back 7 days, and the edges show a command's finding for a day. `seed-archive` ends the alert.
        # A restore that undoes a seeding goes back to an earlier history, which the last part looks for.
        expr: >-
          max by (job) (tidecast_lost_changes) == 1
          or max by (job) (
            max by (job, history) (tidecast_confirmed_changes)
            < max by (job, history) (max_over_time(tidecast_confirmed_changes[7d]))
          )
          or (
            max by (job) (tidecast_confirmed_changes)
            < max by (job) (max_over_time(tidecast_confirmed_changes[7d]))
            and on (job) max by (job, fleet) (tidecast_archive_generation)
            < max by (job, fleet) (max_over_time(tidecast_archive_generation[7d]))
          )
        for: 1m
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.job }} has lost changes, so it may serve consoles and titles that were banned.'
          action: >-
            Run `tidecast status` with the newest copy of the fleet's folder, and then `tidecast seed-archive` as
            docs/operators/backup.md says.
      - alert: TidecastNoEdgeToSpare
        # Some edges are out, and the rest are a majority that one more failure would end.
        expr: >-
          sum by (job) (tidecast_serving) == floor(max by (job) (tidecast_edges) / 2) + 1
          < max by (job) (tidecast_edges)
        for: 15m
        labels: { severity: page }
        annotations:
          summary: One more failed edge would stop {{ $labels.job }}.
          action: >-
            Restart no other edge. Bring back one that `tidecast status` shows as down, or put
            another machine in its place with `tidecast replace-edge`.
      - alert: TidecastSiteLost
        # A site that is cut off still hears itself, so only edges that serve have a say.
        expr: >-
          max by (job, site) (tidecast_site_edges_reachable{site!=""} and on (job, instance) tidecast_serving == 1) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.job }} has lost every edge at the site {{ $labels.site }}.'
          action: Check that site's power and network, and restart no edge elsewhere. Its consoles move by themselves.
      - alert: TidecastManyEdgesDown
        expr: >-
          3 * sum by (job) (tidecast_serving) <= 2 * max by (job) (sum by (job, instance) (tidecast_site_edges))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: A third or more of the edges of {{ $labels.job }} are not serving.
          action: Run `tidecast status` to see which, and bring them back before the rest are overloaded.
      - alert: TidecastTitleLost
        expr: max by (job) (tidecast_fault{fault="title_lost"}) == 1
        labels: { severity: page }
        annotations:
          summary: No edge of {{ $labels.job }} has a good copy of some title.
          action: Run `tidecast status` to see which, and publish the same file under that name again.
      - alert: TidecastTitleUnavailable
        expr: max by (job) (tidecast_fault{fault="title_unavailable"}) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: No edge of {{ $labels.job }} gives a good copy of some title, though one may have it.
          action: >-
            Run `tidecast status` to see which. Bring back the edges or disks that are down, or publish
            the same file under that name again.
      - alert: TidecastTokensRefused
        expr: >-
          sum by (job) (rate(tidecast_refusals_total{reason=~"BadToken|TokenExpired|TokenNotYetValid"}[5m])) > 1
          and sum by (job) (rate(tidecast_refusals_total{reason=~"BadToken|TokenExpired|TokenNotYetValid"}[5m])) * 300
          > 0.1 * sum by (job) (tidecast_connections)
        for: 10m
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.job }} refuses {{ $value | humanize }} tokens a second.'
          action: >-
            For the reason BadToken, check that `tidecast token-key list` has the key that the login
            service signs with. For the others, check that service's clock and its tokens' lifetime.
      - alert: TidecastMostlyUnicast
        expr: >-
          sum by (job) (rate(tidecast_unicast_bytes_total[5m]))
          > 0.1 * sum by (job) (rate(tidecast_delivered_bytes_total[5m]))
          and sum by (job) (tidecast_connections) > 100
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Over a tenth of the bytes of {{ $labels.job }} go by unicast.
          action: >-
            Run `tidecast status --links`. If consoles miss multicast below every link, check multicast
            routing next to the edges, and the channels' MTU. Many titles with few consoles each also cause this.
      - alert: TidecastVersionsDiffer
        expr: count by (job) (count by (job, version) (tidecast_build_info)) > 1
        for: 1d
        labels: { severity: ticket }
        annotations:
          summary: The edges of {{ $labels.job }} have run different versions for a day.
          action: Finish the upgrade. `tidecast status` shows each edge's version.

  - name: tidecast-edges
    rules:
      - alert: TidecastEdgeDown
        expr: up{job=~"tidecast.*"} == 0 or tidecast_serving == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $labels.instance }} is not serving.'
          action: >-
            Read its state in `tidecast status`, and `journalctl -u tidecast-edge` on its host. If
            `status` says that it serves, Prometheus can't reach its `metrics_listen` address.
      - alert: TidecastEdgeCutOff
        expr: tidecast_edges_reachable < on (job) group_left sum by (job) (tidecast_serving)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $labels.instance }} does not hear every edge that serves.'
          action: Check routes and firewalls between the edges, for their `peer_listen` port (UDP 4435).
      - alert: TidecastEdgeFault
        expr: tidecast_fault{fault!~"title_lost|title_unavailable"} == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $labels.instance }} has the fault {{ $labels.fault }}.'
          action: >-
            Its /health page gives the details. The table of faults in docs/operators/metrics.md says what to do
            for each, and the fault ends by itself when its cause does.
      - alert: TidecastEdgeFull
        expr: >-
          max_over_time(tidecast_queued[5m]) > 0
          or sum without (reason) (rate(tidecast_refusals_total{reason="Overloaded"}[5m])) > 0
          or rate(tidecast_joins_refused_total[5m]) > 0
          or rate(tidecast_bare_refusals_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $labels.instance }} keeps turning joins or consoles away.'
          action: >-
            If its host has CPU to spare, raise `max_members` or `max_connections` in its edge.toml.
            Otherwise give it more cores, or run `tidecast add-edge`.
      - alert: TidecastKeysLate
        expr: >-
          increase(tidecast_late_keys_total[5m]) > 100
          and increase(tidecast_late_keys_total[5m]) > 0.1 * tidecast_members
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Many consoles of {{ $labels.instance }} do not confirm new keys in time.
          action: Check its host's CPU, and loss on the way between it and its consoles.
      - alert: TidecastCopyMissing
        expr: tidecast_titles_lacking > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: '{{ $labels.instance }} has lacked a title for an hour.'
          action: >-
            Check its free disk space, and its network to the other edges. If tidecast_stored_bytes
            is rising, it is still fetching.
      - alert: TidecastDiskRotting
        expr: increase(tidecast_healed_blocks_total[1d]) > 0
        labels: { severity: ticket }
        annotations:
          summary: The disk of {{ $labels.instance }} has returned bad bytes, which other edges mended.
          action: Check the disk's health. To replace it, run `tidecast drain` first.
      - alert: TidecastCertificateExpiring
        expr: max by (job, holder) (tidecast_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 5m
        labels: { severity: ticket }
        annotations: &renew
          summary: The certificate of {{ $labels.holder }} has {{ $value | humanizeDuration }} left.
          action: >-
            Run `tidecast certificate renew`, or `tidecast certificate issue-admin` for a named admin.
            If nobody uses the certificate any more, run `tidecast certificate revoke`.
      - alert: TidecastEdgeCertificateAboutToExpire
        expr: >-
          max by (job, holder) (tidecast_certificate_expiry_timestamp_seconds{holder=~"edge-.*"}) - time()
          < 3 * 86400
        for: 5m
        labels: { severity: page }
        annotations: *renew

  # Every edge reports the whole fleet's view of a link, so these take the worst report.
  - name: tidecast-links
    rules:
      - alert: TidecastLinkMissesMulticast
        expr: >-
          max by (job, link) (tidecast_link_consoles_missing_multicast)
          > 0.5 * max by (job, link) (tidecast_link_consoles)
          and max by (job, link) (tidecast_link_consoles) >= 10
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: Most consoles below {{ $labels.link }} get most of their bytes by unicast.
          action: >-
            On that link's routers, check IGMPv3 or MLDv2, PIM, filters on the fleet's groups, and the
            MTU. Its consoles go on by unicast meanwhile.
      - alert: TidecastLinkSlowerThanMap
        expr: >-
          max by (job, link) (tidecast_link_consoles_slowed)
          > 0.5 * max by (job, link) (tidecast_link_consoles)
          and max by (job, link) (tidecast_link_consoles) >= 10
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Most consoles below {{ $labels.link }} get under half of their best rate.
          action: >-
            Look for a fault or other traffic on that link. If the map is wrong, correct it with
            `tidecast network set`.

  # Every edge reports every relay, and one that has just started knows of few.
  - name: tidecast-relays
    rules:
      - alert: TidecastRelayDown
        expr: max by (job, relay) (tidecast_relay_up) == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The relay {{ $labels.relay }} reports to no edge, or is a cache that can't serve.
          action: Read `journalctl -u tidecast-relay` on its host, or its origin's. Its consoles use other relays or the edges meanwhile.
      - alert: TidecastLinkLostRelays
        expr: max by (job, link) (tidecast_relay_up) == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Every relay at the link {{ $labels.link }} is down, so its homes' unicast loads the links above.
          action: Bring one back. If they are gone for good, take them out of the map with `tidecast network set`.
      - alert: TidecastRelayLacksTitles
        expr: max by (job, relay) (tidecast_relay_titles_lacking) > 0
        for: 2h
        labels: { severity: ticket }
        annotations:
          summary: The relay {{ $labels.relay }} is slow to fetch its titles.
          action: Read its log, which says whether multicast reaches it.
      - alert: TidecastRelayDiskFailing
        expr: max by (job, relay) (tidecast_relay_disk_failing) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The relay {{ $labels.relay }} can't store a title.
          action: Lower `size` in its relay.toml to what its disk has room for, or replace the disk.
      - alert: TidecastRelayFull
        expr: max by (job, relay) (tidecast_relay_sent_bps / tidecast_relay_rate_bps) > 0.8
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The port of the relay {{ $labels.relay }} is full.
          action: Add a relay at its link, or find out why the homes there get no multicast.

  # Every edge probes every repeater, and one edge's route may be at fault.
  - name: tidecast-repeaters
    rules:
      - alert: TidecastRepeaterDown
        expr: max by (job, repeater) (tidecast_repeater_up) == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The repeater at {{ $labels.repeater }} answers no edge.
          action: Read `journalctl -u tidecast-repeater` on its host. If it runs, let the edges reach its port, and name them in its `--sources`.
      - alert: TidecastLinkLostRepeaters
        expr: max by (job, link) (tidecast_repeater_up) == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Every repeater at the link {{ $labels.link }} is down, so its homes' unicast loads the links above.
          action: Bring one back. If they are gone for good, take them out of the map with `tidecast network set`.
