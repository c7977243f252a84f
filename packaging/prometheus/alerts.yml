# Alert rules for Prometheus. They expect one job for each cluster, with a name that begins with "hollowmere".
# Each waits for longer than a normal repair or election takes. Prometheus times each set of labels apart, so an alert
# that waits has no `kind`, which can change while the trouble lasts. `hollowmere status` has it.
groups:
  - name: hollowmere
    rules:
      # A controller that knows of no leader, or has yet to catch up, may be behind the others.
      - record: instance:hollowmere_is_current
        expr: hollowmere_has_leader == 1 unless on (job, instance) hollowmere_quarantined == 1
      # While no controller can say what is wrong, these three keep their last values. An outage of the controllers
      # would otherwise resolve every alert.
      - record: job:hollowmere_attention_for:max
        expr: >
          max by (job, subject, kind, name) (hollowmere_attention_for and on (job, instance) instance:hollowmere_is_current)
          or (job:hollowmere_attention_for:max and on (job) up unless on (job) instance:hollowmere_is_current)
      - record: job:hollowmere_has_leader:max
        expr: max by (job) (hollowmere_has_leader) or (job:hollowmere_has_leader:max and on (job) up)
      # Expired certificates may be why there is no leader, so every controller's word counts.
      - record: job:hollowmere_certificate_expired:max
        expr: >
          max by (job, name) (hollowmere_attention_for{subject="certificate", kind="expired"})
          or (job:hollowmere_certificate_expired:max and on (job) up unless on (job) hollowmere_has_leader)
      - alert: HollowmereNoLeader
        expr: job:hollowmere_has_leader:max == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No controller leads, so no chain can be repaired"}
      - alert: HollowmereNotScraped
        expr: max by (job) (up{job=~"hollowmere.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No controller answers"}
      - alert: HollowmereControllerDown
        expr: max by (job, name) (job:hollowmere_attention_for:max{subject="controller"})
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Controller {{ $labels.name }} is unreachable, catching up, too slow or faulty"}
      - alert: HollowmereChainRevoked
        expr: job:hollowmere_attention_for:max{subject="chain", kind="revoked"}
        for: 0s
        labels: {severity: critical}
        annotations: {summary: "Chain {{ $labels.name }} is revoked"}
      # Raise this if a program takes longer to load.
      - alert: HollowmereChainStopped
        expr: max by (job, subject, name) (job:hollowmere_attention_for:max{subject="chain", kind=~"displaced|unheard|host_may_be_silent|without_source|without_sink|without_results|without_some_ends|failing_frames"})
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Chain {{ $labels.name }} gives no results"}
      # The gap of one repair counts against a chain for 5 minutes.
      - alert: HollowmereChainBelowPromise
        expr: job:hollowmere_attention_for:max{subject="chain", kind="below_promise"}
        for: 7m
        labels: {severity: critical}
        annotations: {summary: "Chain {{ $labels.name }} keeps missing more than 0.1% of its cycles"}
      - alert: HollowmereChainAtRisk
        expr: max by (job, subject, name) (job:hollowmere_attention_for:max{subject="chain", kind=~"without_protection|without_standby|without_state_copy|short_of_processes|sharing_last_processes|on_degraded_links|cutting_frames|unconfirmed|no_way_back|timed_change_at_risk|timed_change_without_program"})
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Chain {{ $labels.name }} has less than it asked for"}
      - alert: HollowmereProgramUnhealthy
        expr: max by (job, subject, name) (job:hollowmere_attention_for:max{subject="program"})
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A program is not healthy: {{ $labels.name }}"}
      - alert: HollowmereWorseThanDeclared
        expr: job:hollowmere_attention_for:max{kind=~"broken_profile|over_wcet|too_old"}
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.subject }} {{ $labels.name }} is slower than the proofs assume"}
      - alert: HollowmereAgentOverloaded
        expr: max by (job, subject, name) (job:hollowmere_attention_for:max{subject="node", kind=~"overloaded|overbooked"})
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The agent of {{ $labels.name }} has too much to carry"}
      - alert: HollowmereChangeFailed
        expr: job:hollowmere_attention_for:max{subject="change", kind="trial_failed"}
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Change {{ $labels.name }} has failed its trial, and its new specs still have the frames"}
      - alert: HollowmereChangeWaiting
        expr: max by (job, subject, name) (job:hollowmere_attention_for:max{subject="change", kind=~"untested|not_ready"})
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Change {{ $labels.name }} cannot go on"}
      - alert: HollowmereChangeoverOffTime
        expr: max by (job, subject, name) (job:hollowmere_attention_for:max{subject="changeover"})
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The changeover for {{ $labels.name }} would miss its time: cancel it and apply it again"}
      - alert: HollowmereDrainStuck
        expr: job:hollowmere_attention_for:max{subject="chain", kind="on_draining_parts"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Chain {{ $labels.name }} cannot leave a draining part"}
      - alert: HollowmerePartUnhealthy
        expr: max by (job, subject, name) (job:hollowmere_attention_for:max{subject=~"node|link|way", kind!~"broken_profile|second_agent|overloaded"})
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.subject }} {{ $labels.name }} is not healthy"}
      - alert: HollowmereCertificateExpiring
        expr: job:hollowmere_attention_for:max{subject="certificate", kind="expiring"}
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The certificate {{ $labels.name }} is about to expire"}
      - alert: HollowmereCertificateExpired
        expr: job:hollowmere_certificate_expired:max
        for: 0s
        labels: {severity: critical}
        annotations: {summary: "The certificate {{ $labels.name }} has expired, so a connection that breaks stays broken"}
