# Unit tests of packaging/alerts.yml, for `promtool test rules`.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a draining node and an edge without a budget raise nothing
    interval: 15s
    input_series:
      - { series: 'feedrelay_healthy{instance="e"}', values: 0x20 }
      - { series: 'feedrelay_draining{instance="e"}', values: 1x20 }
      - { series: 'feedrelay_admission_load_bytes_per_second{instance="e"}', values: 100x20 }
      - { series: 'feedrelay_admission_budget_bytes_per_second{instance="e"}', values: 0x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 4m, exp_samples: [] }

  - name: a dead feed raises one alert for all nodes, and no margin alert
    interval: 15s
    input_series:
      - { series: 'feedrelay_feed_flowing{instance="a", feed="match"}', values: 0x20 }
      - { series: 'feedrelay_feed_flowing{instance="b", feed="match"}', values: 0x20 }
      - { series: 'feedrelay_feed_margin_seconds{instance="a", feed="match"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{ labels: '{alertname="FeedrelayFeedNotFlowing"}', value: 1 }]

  - name: a feed that is off air raises nothing, at a node or at a subscriber that waits for it
    interval: 15s
    input_series:
      - { series: 'feedrelay_feed_flowing{instance="edge", feed="match"}', values: 0x20 }
      - { series: 'feedrelay_feed_off_air{instance="edge", feed="match"}', values: 1x20 }
      - { series: 'feedrelay_feed_flowing{instance="holder", feed="match"}', values: 0x20 }
      - { series: 'feedrelay_feed_off_air{instance="holder", feed="match"}', values: 0x20 }
      - { series: 'feedrelay_role{instance="holder", role="subscriber"}', values: 1x20 }
      - { series: 'feedrelay_healthy{instance="holder"}', values: 0x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 4m, exp_samples: [] }

  - name: a region that is cut off lacks a feed only once that is on air
    interval: 15s
    input_series:
      - { series: 'feedrelay_feed_flowing{instance="edge", feed="match"}', values: 0x20 }
      - { series: 'feedrelay_feed_off_air{instance="edge", feed="match"}', values: 0x20 }
      - { series: 'feedrelay_network_feed_off_air{instance="gateway", feed="match"}', values: 1x8 stale }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 2m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="FeedrelayFeedNotFlowing"}', value: 1 }]

  - name: a feed that is off air hides no other problem of its subscriber
    interval: 15s
    input_series:
      - { series: 'feedrelay_feed_off_air{instance="edge", feed="match"}', values: 1x20 }
      - { series: 'feedrelay_feed_flowing{instance="holder", feed="match"}', values: 0x20 }
      - { series: 'feedrelay_role{instance="holder", role="subscriber"}', values: 1x20 }
      - { series: 'feedrelay_healthy{instance="holder"}', values: 0x20 }
      - { series: 'feedrelay_problems{instance="holder"}', values: 1x8 2x12 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 2m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="FeedrelayUnhealthy"}', value: 1 }]

  - name: a feed that is off air hides no other problem of its publisher, and its standby raises no alert
    interval: 15s
    input_series:
      - { series: 'feedrelay_feed_off_air{instance="edge", feed="match"}', values: 1x20 }
      - { series: 'feedrelay_feed_flowing{instance="main", feed="match"}', values: 0x20 }
      - { series: 'feedrelay_role{instance="main", role="publisher"}', values: 1x20 }
      - { series: 'feedrelay_healthy{instance="main"}', values: 0x20 }
      - { series: 'feedrelay_problems{instance="main"}', values: 2x8 3x12 }
      - { series: 'feedrelay_input_feed_idle_problems{instance="main", feed="match"}', values: 2x20 }
      - { series: 'feedrelay_healthy{instance="standby"}', values: 0x20 }
      - { series: 'feedrelay_problems{instance="standby"}', values: 1x20 }
      - { series: 'feedrelay_input_feed_idle_problems{instance="standby", feed="match"}', values: 1x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 2m, exp_samples: [] }
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="FeedrelayUnhealthy", instance="main"}', value: 1 }]

  - name: every other rule fires on its condition
    interval: 15s
    input_series:
      - { series: 'up{job="feedrelay"}', values: 0x20 }
      - { series: feedrelay_healthy, values: 0x20 }
      - { series: feedrelay_delivery_gap_packets_total, values: 0+1x20 }
      - { series: 'feedrelay_feed_flowing{feed="match"}', values: 1x20 }
      - { series: 'feedrelay_feed_margin_seconds{feed="match"}', values: 0.2x20 }
      - { series: 'feedrelay_upstream_path_state{state="small_mtu"}', values: 1x20 }
      - { series: feedrelay_upstream_healthy, values: 0x20 }
      - { series: feedrelay_saving_lag_seconds, values: 9x20 }
      - { series: feedrelay_admission_load_bytes_per_second, values: 95x20 }
      - { series: feedrelay_admission_budget_bytes_per_second, values: 100x20 }
      - { series: feedrelay_admission_refusals_total, values: 0+1x20 }
      - { series: feedrelay_worker_busy_ratio, values: 0.95x20 }
      - { series: feedrelay_udp_receive_drops_total, values: 0+5x20 }
      - { series: feedrelay_udp_failed_datagrams_total, values: 0x20 }
      - { series: feedrelay_config_current, values: 0x20 }
      - { series: 'feedrelay_network_cause_affected_subscriptions{cause="host"}', values: 1x20 }
      - { series: feedrelay_network_records_current, values: 0x20 }
      - { series: feedrelay_network_failed_feeds, values: 1x20 }
      - { series: feedrelay_certificate_remaining_seconds, values: 86400x20 }
      - { series: feedrelay_disk_size_bytes, values: 100000x20 }
      - { series: feedrelay_disk_available_bytes, values: 90000-100x20 }
      - { series: feedrelay_input_source_indicator_errors_total, values: 0+1x20 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 4m
        exp_samples: [{ labels: "{}", value: 18 }]

  - name: a region without measured room is nearly full, and a dead peer is no fault of its paths
    interval: 15s
    input_series:
      - { series: 'feedrelay_admission_load_bytes_per_second{instance="g"}', values: 100x20 }
      - { series: 'feedrelay_admission_budget_bytes_per_second{instance="g"}', values: 200x20 }
      - { series: 'feedrelay_admission_headroom_bytes_per_second{instance="g"}', values: 0x20 }
      - { series: 'feedrelay_upstream_healthy{instance="g", upstream="h"}', values: 0x20 }
      - { series: 'feedrelay_upstream_path_state{instance="g", upstream="h", path="0", state="down"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="FeedrelayLinkDown"}', value: 1 }
          - { labels: '{alertname="FeedrelayRegionNearlyFull"}', value: 1 }

  - name: subscriptions of an unknown state raise an alert, and do not count as affected
    interval: 15s
    input_series:
      - { series: feedrelay_network_unknown_subscriptions, values: 3x20 }
      - { series: feedrelay_network_indeterminate_subscriptions, values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="FeedrelayRegionUnknown"}', value: 1 }
          - { labels: '{alertname="FeedrelaySilentSubscriptions"}', value: 1 }

  - name: a listener raises an alert unless one edge is connected or its feed is off air
    interval: 15s
    input_series:
      - { series: 'feedrelay_srt_output_state{instance="e", output="tv a 192.0.2.1:9000", state="calling"}', values: 1x20 }
      - { series: 'feedrelay_srt_output_state{instance="f", output="tv a 192.0.2.1:9000", state="standby"}', values: 1x20 }
      - { series: 'feedrelay_srt_output_state{instance="e", output="tv b 192.0.2.1:9000", state="calling"}', values: 1x20 }
      - { series: 'feedrelay_srt_output_state{instance="f", output="tv b 192.0.2.1:9000", state="connected"}', values: 1x20 }
      - { series: 'feedrelay_srt_output_state{instance="e", output="tv c 192.0.2.1:9000", state="calling"}', values: 1x20 }
      - { series: 'feedrelay_network_feed_off_air{feed="c"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="FeedrelayListenerUnconnected"}', value: 1 }]

  - name: a save lag raises an alert without the metrics of the publisher
    interval: 15s
    input_series:
      - { series: 'feedrelay_archive_feed_publisher_connected{instance="x", feed="a"}', values: 1x20 }
      - { series: 'feedrelay_archive_feed_save_lag_seconds{instance="x", feed="a"}', values: 45x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="FeedrelaySaveLag"}', value: 1 }]

  - name: a feed on air raises an alert if its publisher reaches no archive
    interval: 15s
    input_series:
      - { series: 'feedrelay_archive_feed_publisher_connected{instance="x", feed="a"}', values: 0x20 }
      - { series: 'feedrelay_archive_feed_publisher_connected{instance="x", feed="b"}', values: 0x20 }
      - { series: 'feedrelay_archive_feed_publisher_connected{instance="y", feed="b"}', values: 1x20 }
      - { series: 'feedrelay_archive_feed_publisher_connected{instance="x", feed="c"}', values: 0x20 }
      - { series: 'feedrelay_feed_flowing{feed="a"}', values: 1x20 }
      - { series: 'feedrelay_feed_flowing{feed="b"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="FeedrelayNotSaved"}', value: 1 }]

  - name: a subscriber that waits for its rights raises no critical alert
    interval: 15s
    input_series:
      - { series: 'feedrelay_feed_flowing{instance="s", feed="a"}', values: 0x20 }
      - { series: 'feedrelay_delivery_feed_awaits_rights{instance="s", feed="a"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
