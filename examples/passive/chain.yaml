id: inspect
source: cam-1
sink: plc-1
bytes: 5000000
period_us: 100000
deadline_us: 80000
stages:
  - {wcet_us: 5000, out_bytes: 128}
