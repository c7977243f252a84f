# A line-scan camera: 512 lines of 4,096 pixels, 20 times a second.
id: line
attached: true
period_us: 50000
release_us: 0
deadline_us: 100000
source: cam-line
sink: plc
bytes: 2107000
stages: [{program: detect, wcet_us: 8000, out_bytes: 1024}]
