# The line as it runs.
id: spots
attached: true
deadline_us: 100000
source: cam-1
bytes: 60000
stages:
  - {name: live, program: count-spots, wcet_us: 1000, out_bytes: 4}
sink: plc-1
