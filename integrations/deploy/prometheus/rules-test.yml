# promtool test rules rules-test.yml
# Time starts at 0, and "a+bxN" is N + 1 samples. Each test lists all the series of its alerts that fire.
rule_files: [rules.yml]
evaluation_interval: 1m
tests:
  - name: ranks are stale after 26 hours, once for all controllers, unless they are renewed
    interval: 5m
    input_series:
      - { series: 'tessera_published_timestamp_seconds{table="ranks", instance="a"}', values: 0+0x330 }
      - { series: 'tessera_published_timestamp_seconds{table="ranks", instance="b"}', values: 0+0x330 }
      - { series: 'tessera_published_timestamp_seconds{table="host-ranks", instance="a"}', values: 0+0x287 86400+0x42 }
      - { series: 'tessera_published_timestamp_seconds{table="countries", instance="a"}', values: 0+0x330 }
      - { series: 'tessera_kept_timestamp_seconds{graph="web", column="rank", instance="a"}', values: 0+0x330 }
      - { series: 'tessera_kept_timestamp_seconds{graph="web", instance="a"}', values: 0+0x330 }
    alert_rule_test:
      - { alertname: TesseraRanksAreStale, eval_time: 26h, exp_alerts: [] }
      - alertname: TesseraRanksAreStale
        eval_time: 26h10m
        exp_alerts:
          - exp_labels: { severity: warning, table: ranks }
            exp_annotations:
              summary: ranks is more than 26 hours old
              description: &renew See in "tessera status" whether the job that renews it has failed, waits, or never started.
          - exp_labels: { severity: warning, graph: web, column: rank }
            exp_annotations: { summary: web.rank is more than 26 hours old, description: *renew }

  - name: a frontier whose crawlers have stopped, but none that is busy, slow, quick or finished
    interval: 1m
    input_series:
      - { series: 'tessera_frontier_leased_urls{name="stopped", instance="a"}', values: 50+0x10 0+0x30 }
      - { series: 'tessera_frontier_completed_urls{name="stopped", instance="a"}', values: 0+100x10 1000+0x30 }
      - { series: 'tessera_frontier_open_urls{name="stopped", instance="a"}', values: 9000+0x41 }
      - { series: 'tessera_frontier_leased_urls{name="busy", instance="a"}', values: 50+0x41 }
      - { series: 'tessera_frontier_completed_urls{name="busy", instance="a"}', values: 0+0x41 }
      - { series: 'tessera_frontier_open_urls{name="busy", instance="a"}', values: 9000+0x41 }
      - { series: 'tessera_frontier_leased_urls{name="slow", instance="a"}', values: 0+0x7 1 0+0x7 1 0+0x7 1 0+0x7 1 0+0x5 }
      - { series: 'tessera_frontier_completed_urls{name="slow", instance="a"}', values: 0+0x41 }
      - { series: 'tessera_frontier_open_urls{name="slow", instance="a"}', values: 9000+0x41 }
      - { series: 'tessera_frontier_leased_urls{name="quick", instance="a"}', values: 0+0x41 }
      - { series: 'tessera_frontier_completed_urls{name="quick", instance="a"}', values: 0+1x41 }
      - { series: 'tessera_frontier_open_urls{name="quick", instance="a"}', values: 9000+0x41 }
      - { series: 'tessera_frontier_leased_urls{name="finished", instance="a"}', values: 0+0x41 }
      - { series: 'tessera_frontier_completed_urls{name="finished", instance="a"}', values: 9000+0x41 }
      - { series: 'tessera_frontier_open_urls{name="finished", instance="a"}', values: 0+0x41 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing", alertname=~"TesseraFrontier.*"}', eval_time: 22m, exp_samples: [] }
      - expr: ALERTS{alertstate="firing", alertname=~"TesseraFrontier.*"}
        eval_time: 30m
        exp_samples:
          - { labels: 'ALERTS{alertstate="firing", alertname="TesseraFrontierHasNoLeases", severity="warning", name="stopped"}', value: 1 }

  - name: a frontier that stays down, but not one that recovers, or that only one controller fails to ask
    interval: 1m
    input_series:
      - { series: 'tessera_frontier_up{name="failed", instance="a"}', values: 1 0+0x10 }
      - { series: 'tessera_frontier_up{name="recovers", instance="a"}', values: 1+0x6 0+0x2 1+0x1 }
      - { series: 'tessera_frontier_up{name="answers", instance="a"}', values: 0+0x11 }
      - { series: 'tessera_frontier_up{name="answers", instance="b"}', values: 1+0x11 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing", alertname=~"TesseraFrontier.*"}
        eval_time: 9m
        exp_samples:
          - { labels: 'ALERTS{alertstate="firing", alertname="TesseraFrontierIsDown", severity="critical", name="failed"}', value: 1 }

  - name: a disk that is 85% full, but not one of 84%, or one that a load fills for a moment
    interval: 1m
    input_series:
      - { series: 'tessera_disk_free_bytes{node="worker-0", instance="a"}', values: 15+0x10 }
      - { series: 'tessera_disk_size_bytes{node="worker-0", instance="a"}', values: 100+0x10 }
      - { series: 'tessera_disk_free_bytes{node="worker-1", instance="a"}', values: 16+0x10 }
      - { series: 'tessera_disk_size_bytes{node="worker-1", instance="a"}', values: 100+0x10 }
      - { series: 'tessera_disk_free_bytes{node="worker-2", instance="a"}', values: 60+0x5 5+0x3 60 }
      - { series: 'tessera_disk_size_bytes{node="worker-2", instance="a"}', values: 100+0x10 }
    alert_rule_test:
      - alertname: TesseraDiskIsNearlyFull
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: warning, node: worker-0 }
            exp_annotations:
              summary: The disk of worker-0 has 15% free
              description: Drop tables and graphs that are not needed, cancel failed jobs, or add workers.

  - name: data that stays short of copies or unreadable, but not data that is repaired, or is in the store
    interval: 1m
    input_series:
      - { series: 'tessera_saved_survives_lost_disks{owner="short", instance="a"}', values: 2 1+0x20 }
      - { series: 'tessera_saved_in_store{owner="short", state="current", instance="a"}', values: 0+0x21 }
      - { series: 'tessera_saved_in_store{owner="short", state="no_store", instance="a"}', values: 1+0x21 }
      - { series: 'tessera_saved_lost_files{owner="short", instance="a"}', values: 0+0x21 }
      - { series: 'tessera_saved_survives_lost_disks{owner="repaired", instance="a"}', values: 2 1+0x10 2+0x9 }
      - { series: 'tessera_saved_survives_lost_disks{owner="stored", instance="a"}', values: 0+0x21 }
      - { series: 'tessera_saved_in_store{owner="stored", state="current", instance="a"}', values: 1+0x21 }
      - { series: 'tessera_saved_lost_files{owner="lost", instance="a"}', values: 0+0x10 3+0x10 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing", alertname=~"TesseraData.*"}', eval_time: 11m, exp_samples: [] }
      - expr: ALERTS{alertstate="firing", alertname=~"TesseraData.*"}
        eval_time: 20m
        exp_samples:
          - { labels: 'ALERTS{alertstate="firing", alertname="TesseraDataHasTooFewCopies", severity="warning", owner="short"}', value: 1 }
          - { labels: 'ALERTS{alertstate="firing", alertname="TesseraDataIsUnreadable", severity="critical", owner="lost"}', value: 1 }

  - name: a leader that refuses requests, once no controller gets an answer from it
    interval: 1m
    input_series:
      - { series: 'tessera_leader_refusing{instance="a"}', values: 1+0x20 }
      - { series: 'tessera_leader_refusing{instance="b"}', values: 0+0x9 1+0x10 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing", alertname="TesseraLeaderServesNothing"}', eval_time: 12m, exp_samples: [] }
      - expr: ALERTS{alertstate="firing", alertname="TesseraLeaderServesNothing"}
        eval_time: 18m
        exp_samples:
          - { labels: 'ALERTS{alertstate="firing", alertname="TesseraLeaderServesNothing", severity="critical"}', value: 1 }

  - name: a sound cluster, which then loses a controller, and then its leader
    interval: 1m
    input_series:
      - { series: 'tessera_workers{instance="a"}', values: 4+0x40 stale }
      - { series: 'tessera_survives_lost_controller_disks{instance="a"}', values: 2+0x20 1+0x19 stale }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 30m, exp_samples: [] }
      - expr: ALERTS{alertstate="firing"}
        eval_time: 40m
        exp_samples:
          - { labels: 'ALERTS{alertstate="firing", alertname="TesseraRecordsHaveTooFewCopies", severity="warning"}', value: 1 }
      - expr: ALERTS{alertstate="firing"}
        eval_time: 50m
        exp_samples:
          - { labels: 'ALERTS{alertstate="firing", alertname="TesseraReportsNothing", severity="critical"}', value: 1 }
