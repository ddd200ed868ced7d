# Prometheus alert rules for feedrelay. They expect the scrape job "feedrelay" and a scrape interval of 15 s or less.
groups:
  - name: feedrelay
    rules:
      - alert: FeedrelayUnreachable
        expr: up{job="feedrelay"} == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      # Unlike a node, a client cannot tell that its feed is off air. Each such feed is one problem of a subscriber.
      # A publisher exports how many of its problems that would explain.
      - alert: FeedrelayUnhealthy
        expr: >
          feedrelay_healthy == 0 unless feedrelay_draining == 1 unless on (instance) (
            feedrelay_feed_flowing == 0
            and on (feed) feedrelay_feed_off_air == 1
            and on (instance) feedrelay_role{role="subscriber"}
            unless on (instance) feedrelay_problems > on (instance) count by (instance) (
              feedrelay_feed_flowing == 0 and on (feed) feedrelay_feed_off_air == 1
            )
          ) unless on (instance) (
            feedrelay_problems <= on (instance) (
              feedrelay_input_feed_idle_problems
              and on (feed) (feedrelay_feed_off_air == 1 or feedrelay_network_feed_off_air == 1)
            )
          )
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is unhealthy; its /health names the cause"

      # A region that is cut off cannot tell that a feed is off air. The gateways of the other regions can.
      - alert: FeedrelayFeedNotFlowing
        expr: >
          count by (feed) (
            feedrelay_feed_flowing == 0
            unless on (feed) (feedrelay_feed_off_air == 1 or feedrelay_network_feed_off_air == 1)
            unless on (instance, feed) feedrelay_delivery_feed_awaits_rights == 1
          )
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Feed {{ $labels.feed }} does not reach {{ $value }} processes that request it"

      - alert: FeedrelayHoldersAffected
        expr: max by (cause) (feedrelay_network_cause_affected_subscriptions) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} subscriptions lack packets ({{ $labels.cause }}); feedrelay status names the holders"

      # A listener that has never answered has no delivery record. The label is "CLIENT FEED ADDRESS".
      - alert: FeedrelayListenerUnconnected
        expr: >
          count by (output, feed) (label_replace(feedrelay_srt_output_state, "feed", "$1", "output", ".* ([^ ]+) [^ ]+"))
          unless on (output) feedrelay_srt_output_state{state="connected"}
          unless on (feed) feedrelay_network_feed_off_air == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No edge is connected to the SRT listener {{ $labels.output }}; feedrelay status has the reason"

      # For subscribers that are scraped themselves. It also counts a gap that ends between two scrapes.
      - alert: FeedrelayGaps
        expr: increase(feedrelay_delivery_gap_packets_total[1m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Subscriber {{ $labels.instance }} has missed packets"

      - alert: FeedrelayDeliveryUnknown
        expr: feedrelay_network_records_current == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Gateway {{ $labels.instance }} lacks the current delivery records"

      - alert: FeedrelayRegionUnknown
        expr: max(feedrelay_network_unknown_subscriptions) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} subscriptions are in a region that is out of contact; feedrelay status names it"

      - alert: FeedrelaySilentSubscriptions
        expr: max(feedrelay_network_indeterminate_subscriptions) > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} subscriptions do not report, and may have ended; feedrelay status names the holders"

      - alert: FeedrelayFeedFailed
        expr: max(feedrelay_network_failed_feeds) > 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} feeds have lost their encoder, publisher or venue; feedrelay status names them"

      # A fifth of the default delay. Scale it with delay_ms.
      - alert: FeedrelayLowMargin
        expr: min by (feed) (feedrelay_feed_margin_seconds and feedrelay_feed_flowing == 1) < 0.5
        labels: { severity: warning }
        annotations:
          summary: "Feed {{ $labels.feed }} has only {{ $value }} s left for repairs"

      # If no path works, the peer may be down, and FeedrelayLinkDown fires.
      - alert: FeedrelayPathImpaired
        expr: >
          feedrelay_upstream_path_state{state!="healthy"} == 1
          unless (feedrelay_upstream_path_state{state="down"} and on (instance, upstream) feedrelay_upstream_healthy == 0)
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Path {{ $labels.path }} from {{ $labels.upstream }} to {{ $labels.instance }} is {{ $labels.state }}"

      - alert: FeedrelayLinkDown
        expr: feedrelay_upstream_healthy == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no usable path from {{ $labels.upstream }}"

      # Publishers tell the archives their lag, so they need not be scraped.
      - alert: FeedrelaySaveLag
        expr: >
          feedrelay_saving_lag_seconds > 5
          or max by (feed) (feedrelay_archive_feed_save_lag_seconds and feedrelay_archive_feed_publisher_connected == 1) > 5
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The publisher {{ or $labels.instance $labels.feed }} has packets that are unsaved after {{ $value }} s"

      - alert: FeedrelayNotSaved
        expr: >
          max by (feed) (feedrelay_archive_feed_publisher_connected) == 0
          and on (feed) feedrelay_feed_flowing == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Feed {{ $labels.feed }} is on air, and its publisher reaches no archive"

      - alert: FeedrelayRegionNearlyFull
        expr: >
          feedrelay_admission_load_bytes_per_second / (feedrelay_admission_budget_bytes_per_second > 0) > 0.9
          or feedrelay_admission_load_bytes_per_second
          / (feedrelay_admission_load_bytes_per_second + feedrelay_admission_headroom_bytes_per_second) > 0.9
          and feedrelay_admission_budget_bytes_per_second > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The region of {{ $labels.instance }} has admitted {{ $value | humanizePercentage }} of its budget or capacity"

      - alert: FeedrelayRefusals
        expr: increase(feedrelay_admission_refusals_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses subscriptions; its /status lists the reasons"

      - alert: FeedrelayWorkerSaturated
        expr: avg_over_time(feedrelay_worker_busy_ratio[1m]) > 0.85
        labels: { severity: warning }
        annotations:
          summary: "Worker {{ $labels.worker }} of {{ $labels.instance }} is near saturation"

      - alert: FeedrelayHostDrops
        expr: rate(feedrelay_udp_receive_drops_total[1m]) + rate(feedrelay_udp_failed_datagrams_total[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The kernel of {{ $labels.instance }} drops datagrams; check its log and its socket buffer limits"

      - alert: FeedrelayReloadFailed
        expr: feedrelay_config_current == 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} rejected its new configuration and runs with the old one"

      - alert: FeedrelayCertificateExpiring
        expr: feedrelay_certificate_remaining_seconds < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The grant of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"

      - alert: FeedrelayDiskFilling
        expr: >
          feedrelay_disk_available_bytes < 0.1 * feedrelay_disk_size_bytes
          or predict_linear(feedrelay_disk_available_bytes[30m], 6 * 3600) < 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nine tenths full, or fills within six hours"

      - alert: FeedrelayStreamErrors
        expr: increase(feedrelay_input_source_indicator_errors_total[1m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Input {{ $labels.source }} of {{ $labels.instance }} fails TR 101 290 with {{ $labels.indicator }}"
