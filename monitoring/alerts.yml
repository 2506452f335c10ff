# Prometheus alert rules for Holdfast. docs/operating/monitoring.md says how to load them.
# `critical` means that guests are stalled or getting errors, or soon will be.
# Scrape every Holdfast process in a job named `holdfast`.
groups:
  - name: holdfast-guests
    rules:
      - alert: HoldfastVolumeStalled
        expr: holdfast_volume_stalled_seconds > 5
        labels: {severity: critical}
        annotations:
          summary: "Volume {{ $labels.volume }} gets no answers. Run `holdfast status`."
      - alert: HoldfastGuestsStoppedForSpace
        expr: max(holdfast_volumes_stopped_for_space) > 0
        labels: {severity: critical}
        annotations:
          summary: "A full drive has paused or frozen the guests of {{ $value }} volumes. `holdfast status` names them."
      - alert: HoldfastVolumeErrors
        expr: holdfast_volume_recent_errors == 1 or on (instance) holdfast_recent_errors == 1
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ if $labels.volume }}Requests to volume {{ $labels.volume }} have failed. Run `holdfast status`.
            {{- else }}A guest at {{ $labels.instance }} got errors from a volume that is no longer there. Read that gateway's log.{{ end }}
      - alert: HoldfastCommitsSlow
        expr: histogram_quantile(0.99, rate(holdfast_commit_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Commit p99 at {{ $labels.instance }} is over 20 ms. See `holdfast top`."

  - name: holdfast-data
    rules:
      - alert: HoldfastGroupsNotServing
        # By the manager that hears most, since one that is cut off hears no group at all.
        expr: min(holdfast_groups{state="not-serving"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups do not serve. `holdfast status` says why."
      - alert: HoldfastBlocksLost
        expr: max(holdfast_lost_blocks) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} blocks have no good copy. `holdfast status` names them."
      - alert: HoldfastCopiesMissing
        expr: min(holdfast_groups{state="degraded"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Groups have lacked a copy for half an hour. Run `holdfast status`."
      - alert: HoldfastVolumesDamaged
        expr: max(holdfast_damaged_volumes) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes lost data to an accepted loss. `holdfast status` names them."
      - alert: HoldfastCannotAbsorbRackLoss
        expr: max(holdfast_racks_without_spare_room) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cluster is too full to rebuild the loss of a rack. Add drives."
      - alert: HoldfastNoRoomToRebuild
        expr: min(holdfast_groups_short_of_room) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups lack a copy, and no drive has room for it. Add drives."
      - alert: HoldfastNearlyFull
        expr: max(holdfast_used_bytes / holdfast_capacity_bytes) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cluster is over 85% full, and may have no room to rebuild. Add drives."
      - alert: HoldfastPoolNearlyFull
        expr: max by (pool) (holdfast_pool_used_bytes / holdfast_pool_capacity_bytes) > 0.85 and on() count(count by (pool) (holdfast_pool_capacity_bytes > 0)) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The pool {{ $labels.pool }} is over 85% full, and may have no room to rebuild. Add drives to it."
      - alert: HoldfastPoolFillingUp
        expr: max by (pool) (predict_linear(holdfast_pool_room_bytes[6h], 7 * 86400)) < 0 and on() count(count by (pool) (holdfast_pool_capacity_bytes > 0)) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At this rate the pool {{ $labels.pool }} is 85% full within a week."
      - alert: HoldfastFillingUp
        expr: max(predict_linear(holdfast_room_bytes[6h], 7 * 86400)) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At this rate the cluster is 85% full within a week. `holdfast status` says who is growing."

  - name: holdfast-drives
    rules:
      - alert: HoldfastDriveDown
        expr: holdfast_drive_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Drive {{ $labels.slot }} of {{ $labels.instance }} does not serve."
      - alert: HoldfastDriveFillingUp
        expr: holdfast_drive_used_bytes / holdfast_drive_capacity_bytes > 0.75
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Drive {{ $labels.slot }} of {{ $labels.instance }} is over 75% full."
      - alert: HoldfastDriveFull
        expr: holdfast_drive_full == 1
        labels: {severity: critical}
        annotations:
          summary: "Drive {{ $labels.slot }} of {{ $labels.instance }} refuses new writes."
      - alert: HoldfastDriveCorrupting
        expr: increase(holdfast_drive_repaired_blocks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Drive {{ $labels.slot }} of {{ $labels.instance }} damaged data. It was repaired."
      - alert: HoldfastDriveSlow
        expr: histogram_quantile(0.5, rate(holdfast_drive_barrier_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Drive {{ $labels.slot }} of {{ $labels.instance }} takes over 20 ms to flush."

  - name: holdfast-processes
    rules:
      - alert: HoldfastProcessDown
        expr: up{job="holdfast"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: HoldfastLimping
        expr: max by (kind, name, late_by, action) (holdfast_limp_per_mille) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            The {{ $labels.kind }} {{ $labels.name }} held up {{ $value }} writes in 1000 by
            {{ $labels.late_by }} or more, far more than its peers. It is now {{ $labels.action }}.
      - alert: HoldfastFlapping
        expr: max by (kind, name, action) (holdfast_flapping_drops) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            The {{ $labels.kind }} {{ $labels.name }} keeps dropping out.
            It is now {{ $labels.action }}.
      - alert: HoldfastThreadStuck
        expr: holdfast_figures_age_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "A thread of {{ $labels.instance }} is stuck. Restart the process."
      - alert: HoldfastProcessRestarting
        expr: changes(holdfast_start_time_seconds[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. Read its log."
      - alert: HoldfastSystemDiskFull
        expr: max(holdfast_full_system_disks) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} daemons cannot write their state. `holdfast status` names them."
      - alert: HoldfastClusterFileWrong
        expr: max(holdfast_wrong_cluster_files) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} daemons have an unusable or outdated cluster file. `holdfast status` names them."
      - alert: HoldfastNoManager
        expr: absent(holdfast_etcd_up == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No manager reaches etcd, so the next failure will stall guests."
      - alert: HoldfastManagerNotReady
        # By the manager that sees it best, since one that is cut off sees no other.
        expr: max by (address) (holdfast_manager_ready) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The manager at {{ $labels.address }} is not ready. Stop no other."
      - alert: HoldfastEtcdMemberNotReady
        expr: max by (address) (holdfast_etcd_member_ready) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The etcd member at {{ $labels.address }} is not ready. Stop no other."
      - alert: HoldfastEtcdFilling
        expr: max(holdfast_etcd_member_used_bytes) > 0.6 * min(holdfast_etcd_quota_bytes)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "etcd uses over 60% of its quota. At 75%, new volumes and snapshots are refused."
      - alert: HoldfastEtcdFull
        expr: max(holdfast_etcd_member_full) == 1
        labels: {severity: critical}
        annotations:
          summary: "etcd is full, so the next failure will stall guests. Run `holdfast status`."
      - alert: HoldfastBackupOverdue
        expr: max(holdfast_overdue_backups) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes are overdue for a scheduled backup. `holdfast status` names them."

      - alert: HoldfastSnapshotOverdue
        expr: max(holdfast_overdue_snapshots) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes are overdue for a scheduled snapshot. `holdfast status` names them."

      - alert: HoldfastCredentialExpiring
        expr: holdfast_credential_expiry_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The credential of {{ $labels.instance }} expires within 30 days. Rotate it."
