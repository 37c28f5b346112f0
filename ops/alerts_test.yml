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
