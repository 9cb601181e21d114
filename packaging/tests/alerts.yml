# For `promtool test rules`. Each check lists every alert that is firing, so one that should be quiet fails it too.
rule_files: [../alerts.yml]
evaluation_interval: 1m
tests:
  - name: a busy, healthy fleet is quiet
    interval: 1m
    input_series:
      - { series: 'up{job="tidecast",instance="a"}', values: 1x90 }
      - { series: 'up{job="node",instance="z"}', values: 0x90 }
      - { series: 'tidecast_serving{job="tidecast",instance="a"}', values: 1x90 }
      - { series: 'tidecast_edges{job="tidecast",instance="a"}', values: 1x90 }
      - { series: 'tidecast_edges_reachable{job="tidecast",instance="a"}', values: 1x90 }
      - { series: 'tidecast_fault{job="tidecast",instance="a",fault="title_lost"}', values: 0x90 }
      - { series: 'tidecast_fault{job="tidecast",instance="a",fault="disk_slow"}', values: 0x90 }
      - { series: 'tidecast_connections{job="tidecast",instance="a"}', values: 100000x90 }
      - { series: 'tidecast_members{job="tidecast",instance="a"}', values: 100000x90 }
      - { series: 'tidecast_late_keys_total{job="tidecast",instance="a"}', values: 0+200x90 }
      - { series: 'tidecast_refusals_total{job="tidecast",instance="a",reason="TokenExpired"}', values: 0+300x90 }
      - { series: 'tidecast_refusals_total{job="tidecast",instance="a",reason="NotReleased"}', values: 0+900000x90 }
      - { series: 'tidecast_unicast_bytes_total{job="tidecast",instance="a"}', values: 0+9x90 }
      - { series: 'tidecast_delivered_bytes_total{job="tidecast",instance="a"}', values: 0+100x90 }
      - { series: 'tidecast_bare_refusals_total{job="tidecast",instance="a"}', values: 0x5 900x85 }
      - { series: 'tidecast_healed_blocks_total{job="tidecast",instance="a"}', values: 0x90 }
      - { series: 'tidecast_titles_lacking{job="tidecast",instance="a"}', values: 1x40 0x50 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[90m])
        eval_time: 90m
        exp_samples: []

  - name: three edges fail one by one, beside a healthy fleet
    interval: 1m
    input_series:
      - { series: 'up{job="tidecast",instance="a"}', values: 1x3 0x1 1x4 0x50 }
      - { series: 'up{job="tidecast",instance="b"}', values: 1x49 0x10 }
      - { series: 'up{job="tidecast",instance="c"}', values: 1x49 0x10 }
      - { series: 'tidecast_serving{job="tidecast",instance="a"}', values: 1x3 stale _ 1x4 stale }
      - { series: 'tidecast_serving{job="tidecast",instance="b"}', values: 1x39 0x9 stale }
      - { series: 'tidecast_serving{job="tidecast",instance="c"}', values: 1x49 stale }
      - { series: 'tidecast_edges{job="tidecast",instance="c"}', values: 3x49 stale }
      - { series: 'up{job="tidecast-west",instance="w"}', values: 1x60 }
      - { series: 'tidecast_serving{job="tidecast-west",instance="w"}', values: 1x60 }
      - { series: 'tidecast_edges{job="tidecast-west",instance="w"}', values: 1x60 }
    promql_expr_test:
      # A restart that takes two minutes.
      - expr: count_over_time(ALERTS{alertstate="firing"}[15m])
        eval_time: 15m
        exp_samples: []
      - expr: &firing sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - &a-down { labels: '{alertname="TidecastEdgeDown",job="tidecast",instance="a"}', value: 1 }
          - { labels: '{alertname="TidecastNoEdgeToSpare",job="tidecast"}', value: 1 }
      - expr: *firing
        eval_time: 41m
        exp_samples:
          - *a-down
          - &no-majority { labels: '{alertname="TidecastNoMajority",job="tidecast"}', value: 1 }
      # Nothing answers Prometheus any more.
      - expr: *firing
        eval_time: 52m
        exp_samples:
          - *a-down
          - { labels: '{alertname="TidecastEdgeDown",job="tidecast",instance="b"}', value: 1 }
          - *no-majority

  - name: two of four edges are no majority
    interval: 1m
    input_series:
      - { series: 'tidecast_serving{job="tidecast",instance="a"}', values: 1x5 }
      - { series: 'tidecast_serving{job="tidecast",instance="b"}', values: 1x5 }
      - { series: 'tidecast_edges{job="tidecast",instance="a"}', values: 4x5 }
    promql_expr_test:
      - { expr: *firing, eval_time: 2m, exp_samples: [*no-majority] }

  - name: disks
    interval: 1m
    input_series:
      - { series: 'tidecast_fault{job="tidecast",instance="a",fault="title_lost"}', values: 1x70 }
      - { series: 'tidecast_fault{job="tidecast",instance="b",fault="title_lost"}', values: 1x70 }
      - { series: 'tidecast_fault{job="tidecast",instance="b",fault="title_unavailable"}', values: 1x70 }
      - { series: 'tidecast_fault{job="tidecast",instance="b",fault="disk_full"}', values: 1x70 }
      - { series: 'tidecast_titles_lacking{job="tidecast",instance="b"}', values: 1x70 }
      - { series: 'tidecast_healed_blocks_total{job="tidecast",instance="a"}', values: 0x10 1x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 61m
        exp_samples:
          - { labels: '{alertname="TidecastTitleLost",job="tidecast"}', value: 1 }
          - { labels: '{alertname="TidecastTitleUnavailable",job="tidecast"}', value: 1 }
          - { labels: '{alertname="TidecastEdgeFault",job="tidecast",instance="b",fault="disk_full"}', value: 1 }
          - { labels: '{alertname="TidecastCopyMissing",job="tidecast",instance="b"}', value: 1 }
          - { labels: '{alertname="TidecastDiskRotting",job="tidecast",instance="a"}', value: 1 }

  - name: a crowd in trouble
    interval: 1m
    input_series:
      - { series: 'tidecast_connections{job="tidecast",instance="a"}', values: 5000x20 }
      - { series: 'tidecast_members{job="tidecast",instance="a"}', values: 4000x20 }
      - { series: 'tidecast_late_keys_total{job="tidecast",instance="a"}', values: 0+200x20 }
      - { series: 'tidecast_refusals_total{job="tidecast",instance="a",reason="BadToken"}', values: 0+300x20 }
      - { series: 'tidecast_unicast_bytes_total{job="tidecast",instance="a"}', values: 0+11x20 }
      - { series: 'tidecast_delivered_bytes_total{job="tidecast",instance="a"}', values: 0+100x20 }
      - { series: 'tidecast_joins_refused_total{job="tidecast",instance="a"}', values: 0+5x20 }
      - { series: 'tidecast_bare_refusals_total{job="tidecast",instance="b"}', values: 0+5x20 }
      - { series: 'tidecast_queued{job="tidecast",instance="c"}', values: 9x20 }
      - { series: 'tidecast_refusals_total{job="tidecast",instance="d",reason="Overloaded"}', values: 0+5x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TidecastKeysLate",job="tidecast",instance="a"}', value: 1 }
          - { labels: '{alertname="TidecastTokensRefused",job="tidecast"}', value: 1 }
          - { labels: '{alertname="TidecastMostlyUnicast",job="tidecast"}', value: 1 }
          - { labels: '{alertname="TidecastEdgeFull",job="tidecast",instance="a"}', value: 1 }
          - { labels: '{alertname="TidecastEdgeFull",job="tidecast",instance="b"}', value: 1 }
          - { labels: '{alertname="TidecastEdgeFull",job="tidecast",instance="c"}', value: 1 }
          - { labels: '{alertname="TidecastEdgeFull",job="tidecast",instance="d"}', value: 1 }

  - name: the same shares of a few consoles are quiet
    interval: 1m
    input_series:
      - { series: 'tidecast_connections{job="tidecast",instance="a"}', values: 5x20 }
      - { series: 'tidecast_members{job="tidecast",instance="a"}', values: 4x20 }
      - { series: 'tidecast_late_keys_total{job="tidecast",instance="a"}', values: 0+1x20 }
      - { series: 'tidecast_refusals_total{job="tidecast",instance="a",reason="BadToken"}', values: 0+3x20 }
      - { series: 'tidecast_unicast_bytes_total{job="tidecast",instance="a"}', values: 0+100x20 }
      - { series: 'tidecast_delivered_bytes_total{job="tidecast",instance="a"}', values: 0+100x20 }
      - { series: 'tidecast_link_consoles{job="tidecast",instance="a",link="village"}', values: 5x20 }
      - { series: 'tidecast_link_consoles_missing_multicast{job="tidecast",instance="a",link="village"}', values: 5x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 20m, exp_samples: [] }

  - name: an edge that does not hear another, and an upgrade that was never finished
    interval: 1m
    input_series:
      - { series: 'tidecast_serving{job="tidecast",instance="a"}', values: 1x1500 }
      - { series: 'tidecast_serving{job="tidecast",instance="b"}', values: 1x1500 }
      - { series: 'tidecast_edges_reachable{job="tidecast",instance="a"}', values: 1x20 2x1480 }
      - { series: 'tidecast_edges_reachable{job="tidecast",instance="b"}', values: 2x1500 }
      - { series: 'tidecast_build_info{job="tidecast",instance="a",version="0.2.0"}', values: 1x1500 }
      - { series: 'tidecast_build_info{job="tidecast",instance="b",version="0.3.0"}', values: 1x1500 }
      - { series: 'tidecast_build_info{job="tidecast-west",instance="v",version="0.2.0"}', values: 1x1500 }
      - { series: 'tidecast_build_info{job="tidecast-west",instance="w",version="0.2.0"}', values: 1x1500 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="TidecastEdgeCutOff",job="tidecast",instance="a"}', value: 1 }]
      - expr: *firing
        eval_time: 1450m
        exp_samples: [{ labels: '{alertname="TidecastVersionsDiffer",job="tidecast"}', value: 1 }]

  - name: certificates with 2, 20 and 40 days left, and an admin's renewal that one edge has not seen
    interval: 1m
    input_series:
      - { series: 'tidecast_certificate_expiry_timestamp_seconds{job="tidecast",instance="a",holder="edge-0"}', values: 172800x10 }
      - { series: 'tidecast_certificate_expiry_timestamp_seconds{job="tidecast",instance="b",holder="edge-1"}', values: 1728000x10 }
      - { series: 'tidecast_certificate_expiry_timestamp_seconds{job="tidecast",instance="a",holder="admin"}', values: 172800x10 }
      - { series: 'tidecast_certificate_expiry_timestamp_seconds{job="tidecast",instance="b",holder="admin"}', values: 3456000x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="TidecastEdgeCertificateAboutToExpire",job="tidecast",holder="edge-0"}', value: 1 }
          - { labels: '{alertname="TidecastCertificateExpiring",job="tidecast",holder="edge-0"}', value: 1 }
          - { labels: '{alertname="TidecastCertificateExpiring",job="tidecast",holder="edge-1"}', value: 1 }

  - name: one edge has lost its archive, and another fleet's was away for a moment
    interval: 1m
    input_series:
      - { series: 'tidecast_archive_failing{job="tidecast",instance="a"}', values: 0 1 1 1 }
      - { series: 'tidecast_archive_failing{job="tidecast",instance="b"}', values: 0 0 0 0 }
      - { series: 'tidecast_archive_failing{job="tidecast-west",instance="w"}', values: 0 0 1 1 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="TidecastArchiveFailing",job="tidecast"}', value: 1 }

  - name: one fleet is rolled back and then seeded, a command finds a loss in another, and a third only restarts
    interval: 1m
    input_series:
      - { series: 'tidecast_confirmed_changes{job="tidecast",instance="a",history="old"}', values: 9x4 stale _x94 8x19 stale }
      - { series: 'tidecast_confirmed_changes{job="tidecast",instance="a",history="new"}', values: _x120 8x10 }
      - { series: 'tidecast_lost_changes{job="tidecast-west",instance="w"}', values: 0x99 1x19 0x10 }
      - { series: 'tidecast_confirmed_changes{job="tidecast-east",instance="e",history="its"}', values: 9x4 stale _x94 9x30 }
      - { series: 'tidecast_confirmed_changes{job="tidecast-east",instance="f",history="its"}', values: 8x4 9x125 }
    promql_expr_test:
      - expr: *firing
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="TidecastChangesLost",job="tidecast"}', value: 1 }
          - { labels: '{alertname="TidecastChangesLost",job="tidecast-west"}', value: 1 }
      - { expr: *firing, eval_time: 130m, exp_samples: [] }

  - name: restores undo a seeding with and without later changes, and a new fleet takes a seeded one's place
    interval: 1m
    input_series:
      - { series: 'tidecast_confirmed_changes{job="tidecast",instance="a",history="first"}', values: 3x4 stale _x4 3x9 stale }
      - { series: 'tidecast_confirmed_changes{job="tidecast",instance="a",history="seeded"}', values: _x5 4x4 stale }
      - { series: 'tidecast_confirmed_changes{job="tidecast",instance="a",history="again"}', values: _x20 3x10 }
      - { series: 'tidecast_archive_generation{job="tidecast",instance="a",fleet="f"}', values: 0x4 7x4 0x9 8x10 }
      - { series: 'tidecast_confirmed_changes{job="tidecast-west",instance="w",history="first"}', values: 3x4 stale _x4 3x20 }
      - { series: 'tidecast_confirmed_changes{job="tidecast-west",instance="w",history="seeded"}', values: _x5 3x4 stale }
      - { series: 'tidecast_archive_generation{job="tidecast-west",instance="w",fleet="g"}', values: 0x4 7x4 0x20 }
      - { series: 'tidecast_confirmed_changes{job="tidecast-east",instance="e",history="old"}', values: 9x9 stale }
      - { series: 'tidecast_confirmed_changes{job="tidecast-east",instance="e",history="new"}', values: _x10 1x20 }
      - { series: 'tidecast_archive_generation{job="tidecast-east",instance="e",fleet="old"}', values: 7x9 stale }
      - { series: 'tidecast_archive_generation{job="tidecast-east",instance="e",fleet="new"}', values: _x10 0x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: [{ labels: '{alertname="TidecastChangesLost",job="tidecast"}', value: 1 }]
      - { expr: *firing, eval_time: 25m, exp_samples: [] }

  - name: one bad link of two, as two edges report it
    interval: 1m
    input_series:
      - { series: 'tidecast_link_consoles{job="tidecast",instance="a",link="north"}', values: 100x10 }
      - { series: 'tidecast_link_consoles{job="tidecast",instance="b",link="north"}', values: 100x10 }
      - { series: 'tidecast_link_consoles{job="tidecast",instance="a",link="south"}', values: 100x10 }
      - { series: 'tidecast_link_consoles_missing_multicast{job="tidecast",instance="a",link="north"}', values: 60x10 }
      - { series: 'tidecast_link_consoles_missing_multicast{job="tidecast",instance="b",link="north"}', values: 60x10 }
      - { series: 'tidecast_link_consoles_missing_multicast{job="tidecast",instance="a",link="south"}', values: 40x10 }
      - { series: 'tidecast_link_consoles_slowed{job="tidecast",instance="a",link="north"}', values: 60x10 }
      - { series: 'tidecast_link_consoles_slowed{job="tidecast",instance="a",link="south"}', values: 40x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="TidecastLinkMissesMulticast",job="tidecast",link="north"}', value: 1 }
          - { labels: '{alertname="TidecastLinkSlowerThanMap",job="tidecast",link="north"}', value: 1 }
    alert_rule_test:
      - alertname: TidecastLinkSlowerThanMap
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: ticket, job: tidecast, link: north }
            exp_annotations:
              summary: Most consoles below north get under half of their best rate.
              action: Look for a fault or other traffic on that link. If the map is wrong, correct it with `tidecast network set`.

  - name: a relay that is down, one in trouble, and one that a single edge has not heard of
    interval: 1m
    input_series:
      - { series: 'tidecast_relay_up{job="tidecast",instance="a",relay="dead"}', values: 0x130 }
      - { series: 'tidecast_relay_up{job="tidecast",instance="a",relay="well"}', values: 0x130 }
      - { series: 'tidecast_relay_up{job="tidecast",instance="b",relay="well"}', values: 1x130 }
      - { series: 'tidecast_relay_titles_lacking{job="tidecast",instance="b",relay="well"}', values: 0x100 1x30 }
      - { series: 'tidecast_relay_sent_bps{job="tidecast",instance="b",relay="well"}', values: 70x130 }
      - { series: 'tidecast_relay_rate_bps{job="tidecast",instance="b",relay="well"}', values: 100x130 }
      - { series: 'tidecast_relay_titles_lacking{job="tidecast",instance="b",relay="ill"}', values: 1x130 }
      - { series: 'tidecast_relay_disk_failing{job="tidecast",instance="b",relay="ill"}', values: 1x130 }
      - { series: 'tidecast_relay_sent_bps{job="tidecast",instance="b",relay="ill"}', values: 85x130 }
      - { series: 'tidecast_relay_rate_bps{job="tidecast",instance="b",relay="ill"}', values: 100x130 }
    promql_expr_test:
      - expr: *firing
        eval_time: 125m
        exp_samples:
          - { labels: '{alertname="TidecastRelayDown",job="tidecast",relay="dead"}', value: 1 }
          - { labels: '{alertname="TidecastRelayLacksTitles",job="tidecast",relay="ill"}', value: 1 }
          - { labels: '{alertname="TidecastRelayDiskFailing",job="tidecast",relay="ill"}', value: 1 }
          - { labels: '{alertname="TidecastRelayFull",job="tidecast",relay="ill"}', value: 1 }

  - name: one link loses one of its relays, and another all of them
    interval: 1m
    input_series:
      - { series: 'tidecast_relay_up{job="tidecast",instance="a",link="north",relay="n1"}', values: 0x5 }
      - { series: 'tidecast_relay_up{job="tidecast",instance="a",link="north",relay="n2"}', values: 1x5 }
      - { series: 'tidecast_relay_up{job="tidecast",instance="a",link="south",relay="s1"}', values: 0x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TidecastRelayDown",job="tidecast",relay="n1"}', value: 1 }
          - { labels: '{alertname="TidecastRelayDown",job="tidecast",relay="s1"}', value: 1 }
          - { labels: '{alertname="TidecastLinkLostRelays",job="tidecast",link="south"}', value: 1 }

  - name: one link loses one of its repeaters, another all of them, and a third is out of one edge's reach
    interval: 1m
    input_series:
      - { series: 'tidecast_repeater_up{job="tidecast",instance="a",link="north",repeater="n1"}', values: 0x5 }
      - { series: 'tidecast_repeater_up{job="tidecast",instance="a",link="north",repeater="n2"}', values: 1x5 }
      - { series: 'tidecast_repeater_up{job="tidecast",instance="a",link="south",repeater="s1"}', values: 0x5 }
      - { series: 'tidecast_repeater_up{job="tidecast",instance="a",link="west",repeater="w1"}', values: 0x5 }
      - { series: 'tidecast_repeater_up{job="tidecast",instance="b",link="west",repeater="w1"}', values: 1x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="TidecastRepeaterDown",job="tidecast",repeater="n1"}', value: 1 }
          - { labels: '{alertname="TidecastRepeaterDown",job="tidecast",repeater="s1"}', value: 1 }
          - { labels: '{alertname="TidecastLinkLostRepeaters",job="tidecast",link="south"}', value: 1 }

  - name: a site with one of six edges is cut off, and then an edge elsewhere stops
    interval: 1m
    input_series:
      - { series: 'tidecast_serving{job="tidecast",instance="a"}', values: 1x30 }
      - { series: 'tidecast_serving{job="tidecast",instance="b"}', values: 1x30 }
      - { series: 'tidecast_serving{job="tidecast",instance="c"}', values: 1x30 }
      - { series: 'tidecast_serving{job="tidecast",instance="d"}', values: 1x30 }
      - { series: 'tidecast_serving{job="tidecast",instance="e"}', values: 1x19 stale }
      - { series: 'tidecast_serving{job="tidecast",instance="w"}', values: 1x4 0x25 }
      - { series: 'tidecast_site_edges{job="tidecast",instance="a",site="east"}', values: 5x30 }
      - { series: 'tidecast_site_edges{job="tidecast",instance="a",site="west"}', values: 1x30 }
      - { series: 'tidecast_site_edges_reachable{job="tidecast",instance="a",site="east"}', values: 5x19 4x10 }
      - { series: 'tidecast_site_edges_reachable{job="tidecast",instance="a",site="west"}', values: 1x4 0x25 }
      - { series: 'tidecast_site_edges_reachable{job="tidecast",instance="w",site="east"}', values: 5x4 0x25 }
      - { series: 'tidecast_site_edges_reachable{job="tidecast",instance="w",site="west"}', values: 1x30 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TidecastEdgeDown",job="tidecast",instance="w"}', value: 1 }
          - { labels: '{alertname="TidecastSiteLost",job="tidecast",site="west"}', value: 1 }
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="TidecastEdgeDown",job="tidecast",instance="w"}', value: 1 }
          - { labels: '{alertname="TidecastSiteLost",job="tidecast",site="west"}', value: 1 }
          - { labels: '{alertname="TidecastManyEdgesDown",job="tidecast"}', value: 1 }

  - name: only the edges that just vote are left
    interval: 1m
    input_series:
      - { series: 'tidecast_serving{job="tidecast",instance="a"}', values: 1x4 }
      - { series: 'tidecast_serving{job="tidecast",instance="b"}', values: 1x4 }
      - { series: 'tidecast_serving{job="tidecast",instance="c"}', values: 1 1 stale }
      - { series: 'tidecast_admitting{job="tidecast",instance="a"}', values: 0x4 }
      - { series: 'tidecast_admitting{job="tidecast",instance="b"}', values: 0x4 }
      - { series: 'tidecast_edges{job="tidecast",instance="a"}', values: 3x4 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="TidecastNoMajority"}', value: 1 }]
