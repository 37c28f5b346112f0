# For promtool test rules.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - series: instep_node_status{job="instep", group="0", node="0", variable="serving"}
        values: 1 1 0 0 0 0 0 0
      - series: instep_node_status{job="instep", group="0", node="1", variable="serving"}
        values: 0 0 1 1 0 0 0 0
    alert_rule_test:
      - { eval_time: 75s, alertname: InstepGroupDown, exp_alerts: [] }
      - eval_time: 90s
        alertname: InstepGroupDown
        exp_alerts:
          - exp_labels: { severity: page, job: instep, group: "0" }
            exp_annotations:
              summary: No node of group 0 serves.
              action: Run instep status, and start or replace the nodes that are down.

  - name: every host is down
    interval: 1m
    input_series:
      - { series: 'up{job="instep", instance="h0"}', values: 1 0x60 }
      - { series: 'up{job="instep", instance="h1"}', values: 1x4 0x56 }
      - { series: 'instep_node_failed{job="instep", group="0", node="0"}', values: 0 stale }
      - { series: 'instep_node_failed{job="instep", group="0", node="1"}', values: 0x4 stale }
    promql_expr_test:
      - { expr: &pages 'count by (alertname, group) (ALERTS{severity="page", alertstate="firing"})', eval_time: 4m }
      - { expr: *pages, eval_time: 6m, exp_samples: [{ labels: '{alertname="InstepClusterDown"}', value: 1 }] }
      - { expr: *pages, eval_time: 1h, exp_samples: [{ labels: '{alertname="InstepClusterDown"}', value: 1 }] }

  - name: the hosts of one group are down for an hour
    interval: 1m
    input_series:
      - { series: 'up{job="instep", instance="h0"}', values: 1x70 }
      - { series: 'up{job="instep", instance="h1"}', values: 1 0x60 1x9 }
      - { series: 'instep_node_status{job="instep", group="0", node="0", variable="serving"}', values: 1x70 }
      - { series: 'instep_node_status{job="instep", group="1", node="1", variable="serving"}', values: 1 stale _x60 1x9 }
    promql_expr_test:
      - { expr: *pages, eval_time: 2m, exp_samples: &one [{ labels: '{alertname="InstepGroupHostsDown", group="1"}', value: 1 }] }
      - { expr: *pages, eval_time: 1h, exp_samples: *one }
      - { expr: *pages, eval_time: 63m }

  - name: a failed step stops one node of a group that serves
    interval: 1m
    input_series:
      - { series: 'instep_node_status{job="instep", group="3", node="0", variable="serving"}', values: 1x5 }
      - { series: 'instep_node_failed{job="instep", group="3", node="1"}', values: 0 0 1x3 }
    promql_expr_test:
      - { expr: *pages, eval_time: 1m }
      - { expr: *pages, eval_time: 2m, exp_samples: [{ labels: '{alertname="InstepNodeFailed", group="3"}', value: 1 }] }

  - name: a group of five loses one node, and then another is unsure; a group of one is well
    interval: 1m
    input_series:
      - { series: 'instep_replicas{job="instep"}', values: 5x40 }
      - { series: 'instep_node_status{job="instep", group="0", node="0", variable="sure"}', values: 1x40 }
      - { series: 'instep_node_status{job="instep", group="0", node="1", variable="sure"}', values: 1x40 }
      - { series: 'instep_node_status{job="instep", group="0", node="2", variable="sure"}', values: 1x40 }
      - { series: 'instep_node_status{job="instep", group="0", node="3", variable="sure"}', values: 1x14 0x14 1x10 }
      - { series: 'instep_node_status{job="instep", group="0", node="4", variable="sure"}', values: 1 stale }
      - { series: 'instep_replicas{job="instep-lone"}', values: 1x40 }
      - { series: 'instep_node_status{job="instep-lone", group="1", node="0", variable="sure"}', values: 1x40 }
    promql_expr_test:
      - { expr: *pages, eval_time: 14m }
      - { expr: *pages, eval_time: 26m, exp_samples: [{ labels: '{alertname="InstepGroupHasNoNodeToSpare", group="0"}', value: 1 }] }
      - { expr: *pages, eval_time: 31m }

  - name: a certificate has a month left, then a week, then an hour
    interval: 1m
    input_series:
      - { series: 'instep_certificate_expiry_time_seconds{job="instep", stream="clients"}', values: 2592000 604800 3600 }
    promql_expr_test:
      - { expr: &alerts count by (severity) (ALERTS), eval_time: 0m }
      - { expr: *alerts, eval_time: 1m, exp_samples: [{ labels: '{severity="ticket"}', value: 1 }] }
      - { expr: *pages, eval_time: 2m, exp_samples: [{ labels: '{alertname="InstepCertificateExpiring"}', value: 1 }] }

  - name: a repair has made a host that is not scraped; it leads, and later nobody does
    interval: 1m
    input_series:
      - { series: 'instep_replicas{job="instep"}', values: 3x20 }
      - { series: 'instep_reached_nodes{job="instep", group="0"}', values: 3x20 }
      - { series: 'instep_node_failed{job="instep", group="0", node="0"}', values: 0x20 }
      - { series: 'instep_node_failed{job="instep", group="0", node="1"}', values: 0x20 }
      - { series: 'instep_node_status{job="instep", group="0", node="0", variable="sure"}', values: 1x20 }
      - { series: 'instep_node_status{job="instep", group="0", node="1", variable="sure"}', values: 1x20 }
      - { series: 'instep_node_status{job="instep", group="0", node="0", variable="serving"}', values: 0x20 }
      - { series: 'instep_node_status{job="instep", group="0", node="0", variable="leader"}', values: 3x15 0x4 }
    promql_expr_test:
      - { expr: *alerts, eval_time: 14m, exp_samples: [{ labels: '{severity="ticket"}', value: 1 }] }
      - { expr: *pages, eval_time: 18m, exp_samples: [{ labels: '{alertname="InstepGroupDown", group="0"}', value: 1 }] }
