# The plant of examples/programs, with a PC beside the line on which a new model's results can be reviewed.
name: desk
cycle_us: 100000
slot_us: 500
jitter_independent: true
jitter:
  desk: {exponential_p99_us: 5000}
nodes:
  - {id: sw-1, kind: switch}
  - {id: edge-1, kind: edge, lanes: 1, jitter: desk}
  - {id: edge-2, kind: edge, lanes: 1, jitter: desk}
  - {id: cam-1, kind: device}
  - {id: plc-1, kind: device}
  - {id: review, kind: device}
links:
  - {id: to-edge-1, a: sw-1, b: edge-1, mbps: 1000, jitter: desk}
  - {id: to-edge-2, a: sw-1, b: edge-2, mbps: 1000, jitter: desk}
  - {id: to-cam-1, a: sw-1, b: cam-1, mbps: 1000, jitter: desk}
  - {id: to-plc-1, a: sw-1, b: plc-1, mbps: 1000, jitter: desk}
  - {id: to-review, a: sw-1, b: review, mbps: 1000, jitter: desk}
