# Prometheus rules for clusters whose hosts' admin addresses are scraped, one job for each cluster, with names that begin with "instep".
# The rules on instep_node_status use the store's names for its status variables.
groups:
  - name: instep
    rules:
      - alert: InstepRunLeftDesign
        expr: max by (job) (instep_verdict_failed) == 1
        labels: { severity: page }
        annotations:
          summary: A recorded event of {{ $labels.job }} is not allowed by its design.
          action: Run instep status, which names the first bad event.

      # A repair or a resize starts new hosts. Until those are scraped, their nodes must not be taken for missing.
      - alert: InstepHostNotScraped
        expr: max by (job, group) (instep_reached_nodes) > count by (job, group) (instep_node_failed)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: A host of group {{ $labels.group }} runs, and is not scraped.
          action: Add the admin addresses that instep status --json has to the job.

      - alert: InstepGroupDown
        expr: |
          max by (job, group) (instep_node_status{variable="serving"}) == 0
          unless on (job, group) (instep_node_status{variable="leader"} > 0 and on (job, group) ALERTS{alertname="InstepHostNotScraped"})
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No node of group {{ $labels.group }} serves.
          action: Run instep status, and start or replace the nodes that are down.

      - alert: InstepClusterDown
        expr: max by (job) (up{job=~"instep.*"}) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No host of {{ $labels.job }} answers.
          action: Start its machines.

      # Such a group has no series, so the rule knows it from the last minutes, and after those from this alert itself.
      - alert: InstepGroupHostsDown
        expr: |
          count by (job, group) (
            last_over_time({__name__=~"instep_node_status|instep_node_failed"}[10m])
            or ALERTS{alertname="InstepGroupHostsDown"}
          )
          unless on (job, group) {__name__=~"instep_node_status|instep_node_failed"}
          and on (job) up == 0
          and on (job) up == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No host of group {{ $labels.group }} answers.
          action: Run instep status, and start or replace the machines that are down.

      # Groups of one or two never have a node to spare. The wait outlasts a restart, and most repairs.
      - alert: InstepGroupHasNoNodeToSpare
        expr: |
          count by (job, group) (instep_node_status{variable="sure"} == 1)
          == on (job) group_left floor(max by (job) (instep_replicas > 2) / 2) + 1
          unless on (job, group) ALERTS{alertname="InstepHostNotScraped"}
        for: 10m
        labels: { severity: page }
        annotations:
          summary: Group {{ $labels.group }} stops serving if it loses one more node.
          action: Run instep status, and start or remove the machines that are down.

      - alert: InstepNodeFailed
        expr: max by (job, group) (instep_node_failed) == 1
        labels: { severity: page }
        annotations:
          summary: A failed step has stopped a node of group {{ $labels.group }}.
          action: Run instep status, which names the line of the design.

      - alert: InstepCertificateExpiring
        expr: min by (job, stream) (instep_certificate_expiry_time_seconds) - time() < 24 * 3600
        labels: { severity: page }
        annotations:
          summary: The certificate for the {{ $labels.stream }} of {{ $labels.job }} has expired, or will within a day.
          action: Run instep rotate certificate, with --cert and --key if it is your own.

      - alert: InstepMemoryFull
        expr: instep_memory_pressure == 2
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The groups of {{ $labels.instance }} refuse writes for lack of memory or disk.
          action: Delete keys, or raise the budget that its log names and run instep restart.

      - alert: InstepRequestsTimeOut
        expr: rate(instep_client_timeouts_total[1m]) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: Clients of {{ $labels.instance }} are told that their outcomes are unknown.
          action: Run instep status, and look at the host's flushes and links.

      - alert: InstepHostDown
        expr: up{job=~"instep.*"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The host at {{ $labels.instance }} does not answer.
          action: Start it, or run instep replace.

      - alert: InstepCertificateDue
        expr: min by (job, stream) (instep_certificate_expiry_time_seconds) - time() < 14 * 24 * 3600
        labels: { severity: ticket }
        annotations:
          summary: The certificate for the {{ $labels.stream }} of {{ $labels.job }} expires within 14 days.
          action: Run instep rotate certificate, with --cert and --key if it is your own.

      - alert: InstepNodeUnsure
        expr: instep_node_status{variable="sure"} == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Node {{ $labels.node }} has not caught up, and counts towards no majority.
          action: See whether its lag falls in instep status.

      - alert: InstepLinkDown
        expr: instep_link_connected_peers < instep_link_peers
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The host at {{ $labels.instance }} lacks a link to a peer.
          action: Its log has the peer's address and the error.

      - alert: InstepMemoryTight
        expr: instep_memory_pressure == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The host at {{ $labels.instance }} uses most of its memory budget.
          action: Raise the budget, or restore a backup into a larger cluster.

      - alert: InstepDiskNearlyFull
        expr: instep_disk_used_bytes > 0.95 * instep_disk_budget_bytes and instep_disk_budget_bytes > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The host at {{ $labels.instance }} is at its disk budget.
          action: Raise the budget, or keep less recording.

      - alert: InstepDiskRotting
        expr: increase(instep_rotten_files_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: The host at {{ $labels.instance }} has found damage in a file that it wrote.
          action: Replace its disk.

      - alert: InstepFlushesSlow
        expr: histogram_quantile(0.99, rate(instep_flush_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: One flush in a hundred at {{ $labels.instance }} takes over 100 ms.
          action: See what else uses its disk.

      - alert: InstepCheckingBehind
        expr: max by (job) (instep_verdict_behind_seconds) > 60
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The recording of {{ $labels.job }} is checked more slowly than it is made.
          action: Leave the machines more idle time.

      - alert: InstepRecordingHasGaps
        expr: delta(instep_verdict_gaps[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: Part of the run at {{ $labels.instance }} could not be checked.
          action: Run instep verify, which says which part and why.

      - alert: InstepRecordingNotCopied
        expr: instep_copy_live == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The recording at {{ $labels.instance }} would be lost with its machine.
          action: Run instep status, which says why a checker is down or behind.
