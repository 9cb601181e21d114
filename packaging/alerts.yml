# Prometheus alerts for one Tidecast fleet, scraped as the job "tidecast". docs/metrics.md explains the metrics.
groups:
  - name: tidecast
    rules:
      - alert: TidecastNoMajority
        expr: sum(tidecast_serving) <= max(tidecast_edges) / 2 or sum(up{job="tidecast"}) == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Too few edges are serving for the fleet to work." }
      - alert: TidecastTitleLost
        expr: tidecast_fault{fault="title_lost"} == 1
        labels: { severity: page }
        annotations: { summary: "No edge has a good copy of a title. `tidecast status` names it." }
      - alert: TidecastEdgeDown
        expr: up{job="tidecast"} == 0 or tidecast_serving == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is not serving." }
      - alert: TidecastEdgeFault
        expr: tidecast_fault{fault!="title_lost"} == 1
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has the fault {{ $labels.fault }}." }
      - alert: TidecastCopyMissing
        expr: tidecast_titles_lacking > 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has lacked a title for an hour." }
      - alert: TidecastDiskRotting
        expr: increase(tidecast_healed_blocks_total[1d]) > 0
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.instance }} has returned bad bytes." }
      - alert: TidecastEdgeFull
        expr: rate(tidecast_joins_refused_total[5m]) > 0 or rate(tidecast_bare_refusals_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is turning joins or consoles away." }
      - alert: TidecastMostlyUnicast
        expr: >-
          sum(rate(tidecast_unicast_bytes_total[5m])) > 0.1 * sum(rate(tidecast_delivered_bytes_total[5m]))
          and sum(tidecast_connections) > 100
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Over a tenth of the bytes go by unicast, so multicast may not be reaching consoles." }
      - alert: TidecastLinkMissesMulticast
        expr: >-
          max by (link) (tidecast_link_consoles_missing_multicast) > 0.5 * max by (link) (tidecast_link_consoles)
          and max by (link) (tidecast_link_consoles) >= 10
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "Most consoles below {{ $labels.link }} get no multicast." }
      - alert: TidecastLinkSlowerThanMap
        expr: min by (link) (tidecast_link_estimate_bps / tidecast_link_rate_bps) < 0.8
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.link }} carries less than the map says." }
