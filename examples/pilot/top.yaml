# A camera of 1,920 by 1,080 pixels, 30 times a second. The PLC rejects each defect once, and the archive keeps its picture.
id: top
attached: true
rate_hz: 30
trigger_us: 0
deadline_us: 100000
sources: [{node: cam-top, bytes: 2084000}]  # with the headers of the camera's own packets
stages:
  - {name: detect, program: detect, wcet_us: 8000, out_bytes: 1024}
  # The PLC's host keeps the state, so the tracker runs elsewhere, and either machine can give the other its copy.
  - {name: track, from: [detect], program: track, wcet_us: 1500, out_bytes: 512, state_bytes: 8, on: [edge-1, edge-3]}
  - {name: crop, from: [cam-top, detect], program: crop, wcet_us: 1500, out_bytes: 15360}
sinks:
  - {node: plc, from: track}
  - {node: archive, from: crop, deadline_us: 500000}
