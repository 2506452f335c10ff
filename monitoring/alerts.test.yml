# Each alert is seen silent and then firing: promtool test rules monitoring/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: A stall, errors and slow commits
    interval: 1m
    input_series:
      - {series: 'holdfast_volume_stalled_seconds{volume="db"}', values: 0 1 9}
      - {series: 'holdfast_volume_recent_errors{instance="hv1",volume="db"}', values: _ _ 1}
      - {series: 'holdfast_recent_errors{instance="hv1"}', values: 0 0 1}
      - {series: 'holdfast_recent_errors{instance="hv2"}', values: _ _ 1}
      - {series: 'holdfast_commit_seconds_bucket{instance="hv1",le="0.002"}', values: 0+900x20}
      - {series: 'holdfast_commit_seconds_bucket{instance="hv1",le="0.064"}', values: 0+1000x20}
      - {series: 'holdfast_commit_seconds_bucket{instance="hv1",le="+Inf"}', values: 0+1000x20}
    alert_rule_test:
      - {alertname: HoldfastVolumeStalled, eval_time: 1m}
      - alertname: HoldfastVolumeStalled
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, volume: db}
            exp_annotations: {summary: "Volume db gets no answers. Run `holdfast status`."}
      - {alertname: HoldfastVolumeErrors, eval_time: 1m}
      - alertname: HoldfastVolumeErrors
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: hv1, volume: db}
            exp_annotations: {summary: "Requests to volume db have failed. Run `holdfast status`."}
          - exp_labels: {severity: critical, instance: hv2}
            exp_annotations: {summary: "A guest at hv2 got errors from a volume that is no longer there. Read that gateway's log."}
      - {alertname: HoldfastCommitsSlow, eval_time: 5m}
      - alertname: HoldfastCommitsSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: hv1}
            exp_annotations: {summary: "Commit p99 at hv1 is over 20 ms. See `holdfast top`."}

  - name: One manager that is cut off raises no alarm about groups
    interval: 1m
    input_series:
      - {series: 'holdfast_groups{instance="m1",state="not-serving"}', values: 64x9}
      - {series: 'holdfast_groups{instance="m2",state="not-serving"}', values: 0x4 2x4}
    alert_rule_test:
      - {alertname: HoldfastGroupsNotServing, eval_time: 4m}
      - alertname: HoldfastGroupsNotServing
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "2 groups do not serve. `holdfast status` says why."}

  - name: Lost blocks, missing copies and little room
    interval: 1m
    input_series:
      - {series: 'holdfast_lost_blocks', values: 0 4}
      - {series: 'holdfast_groups{state="degraded"}', values: 8x40}
      - {series: 'holdfast_used_bytes', values: 80x15 90x25}
      - {series: 'holdfast_capacity_bytes', values: 100x40}
    alert_rule_test:
      - {alertname: HoldfastBlocksLost, eval_time: 0m}
      - alertname: HoldfastBlocksLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "4 blocks have no good copy. `holdfast status` names them."}
      - {alertname: HoldfastCopiesMissing, eval_time: 20m}
      - alertname: HoldfastCopiesMissing
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Groups have lacked a copy for half an hour. Run `holdfast status`."}
      - {alertname: HoldfastNearlyFull, eval_time: 15m}
      - alertname: HoldfastNearlyFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The cluster is over 85% full, and may have no room to rebuild. Add drives."}

  - name: No room to rebuild, and an accepted loss
    interval: 1m
    input_series:
      - {series: 'holdfast_racks_without_spare_room', values: 2x40}
      - {series: 'holdfast_groups_short_of_room', values: 7x40}
      - {series: 'holdfast_damaged_volumes', values: 0 3}
    alert_rule_test:
      - {alertname: HoldfastCannotAbsorbRackLoss, eval_time: 5m}
      - alertname: HoldfastCannotAbsorbRackLoss
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The cluster is too full to rebuild the loss of a rack. Add drives."}
      - {alertname: HoldfastNoRoomToRebuild, eval_time: 10m}
      - alertname: HoldfastNoRoomToRebuild
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "7 groups lack a copy, and no drive has room for it. Add drives."}
      - {alertname: HoldfastVolumesDamaged, eval_time: 0m}
      - alertname: HoldfastVolumesDamaged
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "3 volumes lost data to an accepted loss. `holdfast status` names them."}

  - name: Drives
    interval: 1m
    input_series:
      - {series: 'holdfast_drive_up{instance="s1",slot="a"}', values: 1 0 1 0x5}
      - {series: 'holdfast_drive_full{instance="s1",slot="a"}', values: 0 1}
      - {series: 'holdfast_drive_repaired_blocks_total{instance="s1",slot="a"}', values: 5 5 6}
      - {series: 'holdfast_drive_barrier_seconds_bucket{instance="s1",slot="a",le="0.032"}', values: 0+10x20}
      - {series: 'holdfast_drive_barrier_seconds_bucket{instance="s1",slot="a",le="0.064"}', values: 0+100x20}
      - {series: 'holdfast_drive_barrier_seconds_bucket{instance="s1",slot="a",le="+Inf"}', values: 0+100x20}
    alert_rule_test:
      - {alertname: HoldfastDriveDown, eval_time: 3m}
      - alertname: HoldfastDriveDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1, slot: a}
            exp_annotations: {summary: "Drive a of s1 does not serve."}
      - {alertname: HoldfastDriveFull, eval_time: 0m}
      - alertname: HoldfastDriveFull
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: s1, slot: a}
            exp_annotations: {summary: "Drive a of s1 refuses new writes."}
      - {alertname: HoldfastDriveCorrupting, eval_time: 1m}
      - alertname: HoldfastDriveCorrupting
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1, slot: a}
            exp_annotations: {summary: "Drive a of s1 damaged data. It was repaired."}
      - {alertname: HoldfastDriveSlow, eval_time: 5m}
      - alertname: HoldfastDriveSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1, slot: a}
            exp_annotations: {summary: "Drive a of s1 takes over 20 ms to flush."}

  - name: Processes
    interval: 1m
    input_series:
      - {series: 'up{job="holdfast",instance="s1"}', values: 1 0 1 0x5}
      - {series: 'holdfast_figures_age_seconds{instance="s1"}', values: 15 75}
      - {series: 'holdfast_start_time_seconds{instance="s1"}', values: 1 2 2 3 4}
      - {series: 'holdfast_etcd_up{instance="m1"}', values: 0x9}
      - {series: 'holdfast_etcd_up{instance="m2"}', values: 1x4 0x4}
    alert_rule_test:
      - {alertname: HoldfastProcessDown, eval_time: 3m}
      - alertname: HoldfastProcessDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: holdfast, instance: s1}
            exp_annotations: {summary: "s1 does not answer."}
      - {alertname: HoldfastThreadStuck, eval_time: 0m}
      - alertname: HoldfastThreadStuck
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1}
            exp_annotations: {summary: "A thread of s1 is stuck. Restart the process."}
      - {alertname: HoldfastProcessRestarting, eval_time: 2m}
      - alertname: HoldfastProcessRestarting
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1}
            exp_annotations: {summary: "s1 keeps restarting. Read its log."}
      - {alertname: HoldfastNoManager, eval_time: 4m}
      - alertname: HoldfastNoManager
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No manager reaches etcd, so the next failure will stall guests."}

  - name: machines and paused guests
    interval: 1m
    input_series:
      - {series: 'holdfast_volumes_stopped_for_space', values: 0 2x9}
      - {series: 'holdfast_full_system_disks', values: 0 2x9}
      - {series: 'holdfast_wrong_cluster_files', values: 0 2x9}
    alert_rule_test:
      - {alertname: HoldfastGuestsStoppedForSpace, eval_time: 0m}
      - alertname: HoldfastGuestsStoppedForSpace
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A full drive has paused or frozen the guests of 2 volumes. `holdfast status` names them."}
      - {alertname: HoldfastSystemDiskFull, eval_time: 0m}
      - alertname: HoldfastSystemDiskFull
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "2 daemons cannot write their state. `holdfast status` names them."}
      - {alertname: HoldfastClusterFileWrong, eval_time: 0m}
      - alertname: HoldfastClusterFileWrong
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "2 daemons have an unusable or outdated cluster file. `holdfast status` names them."}

  - name: control plane
    interval: 1m
    input_series:
      - {series: 'holdfast_manager_ready{instance="m1",address="c"}', values: 0x12}
      - {series: 'holdfast_manager_ready{instance="m2",address="c"}', values: 1x4 0x7}
      - {series: 'holdfast_etcd_member_ready{instance="m1",address="e"}', values: 0x12}
      - {series: 'holdfast_etcd_member_ready{instance="m2",address="e"}', values: 1x4 0x7}
      - {series: 'holdfast_etcd_member_used_bytes{instance="m1",address="f"}', values: 50 70x11}
      - {series: 'holdfast_etcd_quota_bytes{instance="m1"}', values: 100x12}
      - {series: 'holdfast_etcd_member_full{instance="m1",address="f"}', values: 0x11 1}
    alert_rule_test:
      - {alertname: HoldfastManagerNotReady, eval_time: 4m}
      - alertname: HoldfastManagerNotReady
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, address: c}
            exp_annotations: {summary: "The manager at c is not ready. Stop no other."}
      - {alertname: HoldfastEtcdMemberNotReady, eval_time: 4m}
      - alertname: HoldfastEtcdMemberNotReady
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, address: e}
            exp_annotations: {summary: "The etcd member at e is not ready. Stop no other."}
      - {alertname: HoldfastEtcdFilling, eval_time: 10m}
      - alertname: HoldfastEtcdFilling
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "etcd uses over 60% of its quota. At 75%, new volumes and snapshots are refused."}
      - {alertname: HoldfastEtcdFull, eval_time: 11m}
      - alertname: HoldfastEtcdFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "etcd is full, so the next failure will stall guests. Run `holdfast status`."}

  - name: limps
    interval: 1m
    input_series:
      - {series: 'holdfast_limp_per_mille{instance="m1",kind="server",name="s1"}', values: 0x3}
      - series: 'holdfast_limp_per_mille{instance="m1",kind="server",name="s2",late_by="8 ms",action="on-probation"}'
        values: _ 180x2
    alert_rule_test:
      - {alertname: HoldfastLimping, eval_time: 1m}
      - alertname: HoldfastLimping
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, kind: server, name: s2, late_by: 8 ms, action: on-probation}
            exp_annotations:
              summary: >-
                The server s2 held up 180 writes in 1000 by 8 ms or more, far more than its peers.
                It is now on-probation.

  - name: flaps
    interval: 1m
    input_series:
      - series: 'holdfast_flapping_drops{instance="m1",kind="server",name="s2",action="on-probation"}'
        values: 0 4 4
    alert_rule_test:
      - {alertname: HoldfastFlapping, eval_time: 1m}
      - alertname: HoldfastFlapping
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, kind: server, name: s2, action: on-probation}
            exp_annotations:
              summary: The server s2 keeps dropping out. It is now on-probation.

  - name: schedules
    interval: 1m
    input_series:
      - {series: 'holdfast_overdue_backups{instance="m1"}', values: 0 2x9}
      - {series: 'holdfast_overdue_snapshots{instance="m1"}', values: 0 2x9}
    alert_rule_test:
      - {alertname: HoldfastBackupOverdue, eval_time: 5m}
      - alertname: HoldfastBackupOverdue
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "2 volumes are overdue for a scheduled backup. `holdfast status` names them."}
      - {alertname: HoldfastSnapshotOverdue, eval_time: 5m}
      - alertname: HoldfastSnapshotOverdue
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "2 volumes are overdue for a scheduled snapshot. `holdfast status` names them."}

  - name: credentials
    interval: 1m
    input_series:
      - {series: 'holdfast_credential_expiry_seconds{instance="s1"}', values: 2592090x3}
    alert_rule_test:
      - {alertname: HoldfastCredentialExpiring, eval_time: 1m}
      - alertname: HoldfastCredentialExpiring
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1}
            exp_annotations: {summary: "The credential of s1 expires within 30 days. Rotate it."}

  - name: Filling up
    interval: 1m
    input_series:
      - {series: holdfast_room_bytes, values: 1000-1x120}
      - {series: 'holdfast_drive_used_bytes{instance="s1",slot="a"}', values: 60+1x30}
      - {series: 'holdfast_drive_capacity_bytes{instance="s1",slot="a"}', values: 100x30}
    alert_rule_test:
      - {alertname: HoldfastDriveFillingUp, eval_time: 10m}
      - alertname: HoldfastDriveFillingUp
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1, slot: a}
            exp_annotations: {summary: "Drive a of s1 is over 75% full."}
      - {alertname: HoldfastFillingUp, eval_time: 30m}
      - alertname: HoldfastFillingUp
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "At this rate the cluster is 85% full within a week. `holdfast status` says who is growing."}

  - name: one pool of two fills
    interval: 1m
    input_series:
      - {series: 'holdfast_pool_capacity_bytes{pool="fast"}', values: 100x80}
      - {series: 'holdfast_pool_capacity_bytes{pool="slow"}', values: 1000x80}
      - {series: 'holdfast_pool_used_bytes{pool="fast"}', values: 90x80}
      - {series: 'holdfast_pool_used_bytes{pool="slow"}', values: 90x80}
      - {series: 'holdfast_pool_room_bytes{pool="fast"}', values: 1000-1x80}
      - {series: 'holdfast_pool_room_bytes{pool="slow"}', values: 1000x80}
    alert_rule_test:
      - alertname: HoldfastPoolNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, pool: fast}
            exp_annotations: {summary: "The pool fast is over 85% full, and may have no room to rebuild. Add drives to it."}
      - alertname: HoldfastPoolFillingUp
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning, pool: fast}
            exp_annotations: {summary: "At this rate the pool fast is 85% full within a week."}
