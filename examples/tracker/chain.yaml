id: strip
attached: true
source: camera
sink: plc
bytes: 1024
deadline_us: 150000
protection: edge
params: {threshold: 0.5}
stages:
  - {program: detector, wcet_us: 4000, out_bytes: 1024}
  - {program: tracker, wcet_us: 4000, out_bytes: 1024, state_bytes: 1024}
