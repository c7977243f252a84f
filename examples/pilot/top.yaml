# A camera of 192 by 1,080 pixels, 30 times a second. The PLC rejects each defect, and the archive keeps its picture.
id: top
attached: true
readmit: true
rate_hz: 30
trigger_us: 0
deadline_us: 100000
sources: [{node: cam-top, bytes: 208300}]  # with the headers of the camera's own packets
stages:
  - {name: detect, program: detect, wcet_us: 8000, out_bytes: 1024}
  - {name: crop, from: [cam-top, detect], program: crop, wcet_us: 1500, out_bytes: 1536}
sinks:
  - {node: plc, from: detect}
  - {node: archive, from: crop, deadline_us: 500000}
