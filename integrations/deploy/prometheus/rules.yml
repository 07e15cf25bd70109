# Alerts for a Tessera cluster. List this file under "rule_files" in prometheus.yml.
# Every controller reports the whole cluster, so the rules drop the labels of the scrape that differ between controllers.
groups:
  - name: tessera
    rules:
      - alert: TesseraRanksAreStale
        # Change the two patterns to the names of whatever you renew each day.
        expr: |
          time() - max without (instance, pod) (
            tessera_published_timestamp_seconds{table=~".*rank.*"} or tessera_kept_timestamp_seconds{column=~".*rank.*|pr"}
          ) > 26 * 3600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ or $labels.table (print $labels.graph \".\" $labels.column) }} is more than 26 hours old"
          description: See in "tessera status" whether the job that renews it has failed, waits, or never started.

      - alert: TesseraFrontierHasNoLeases
        # A small crawl may hold no lease at the moment of a scrape, so URLs that were completed meanwhile count too.
        expr: |
          max without (instance, pod) (max_over_time(tessera_frontier_leased_urls[10m])) == 0
          and max without (instance, pod) (changes(tessera_frontier_completed_urls[10m])) == 0
          and max without (instance, pod) (tessera_frontier_open_urls) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.name }} has URLs to fetch, but no crawler leases any"
          description: Check that the crawlers run and reach the frontier, that it is not paused, and that some URLs are due.

      - alert: TesseraFrontierIsDown
        expr: max without (instance, pod) (tessera_frontier_up) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.name }} does not answer"
          description: See in "tessera status" what it waits for, or why it has failed.

      - alert: TesseraDiskIsNearlyFull
        expr: min without (instance, pod) (tessera_disk_free_bytes / tessera_disk_size_bytes) <= 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.node }} has {{ $value | humanizePercentage }} free"
          description: Drop tables and graphs that are not needed, cancel failed jobs, or add workers.

      - alert: TesseraDataHasTooFewCopies
        # Repairs follow every lost worker, and are given time.
        expr: |
          min without (instance, pod) (tessera_saved_survives_lost_disks) < 2
          unless max without (instance, pod, state) (tessera_saved_in_store{state="current"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.owner }} would not survive the loss of two disks"
          description: Bring back the missing workers, add some, or free their disks. Three copies need three workers.

      - alert: TesseraDataIsUnreadable
        expr: max without (instance, pod) (tessera_saved_lost_files) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.owner }} has files of which no copy can be read"
          description: Bring back the missing workers with their disks, or restore a backup.

      - alert: TesseraRecordsHaveTooFewCopies
        expr: min without (instance, pod) (tessera_survives_lost_controller_disks) < 2
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The cluster's records would not survive the loss of two controllers' disks
          description: Start the controllers that "tessera status" lists as not answering.

      - alert: TesseraLeaderServesNothing
        # Such a leader may know no jobs or data, so the rules about those are silent.
        expr: min without (instance, pod) (tessera_leader_refusing) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The leader refuses requests
          description: Run "tessera status" and "tessera table list", which say whether it waits for the store, for disks or for an operator.

      - alert: TesseraReportsNothing
        # Without a leader there are no metrics, and every other rule is silent.
        expr: absent(tessera_workers)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No controller reports metrics
          description: Open the dashboard of any controller. If it shows the cluster, check Prometheus' targets and token.
