# One GPU is one lane. The jitter is what a desk's other work may add on each hop.
name: torch
cycle_us: 50000
slot_us: 100
jitter:
  desk: {table: [[20000, 0]]}
nodes:
  - {id: switch, kind: switch}
  - {id: edge, kind: edge, lanes: 1, jitter: desk}
  - {id: plc, kind: device}
  - {id: cam-1, kind: device}
  - {id: cam-2, kind: device}
  - {id: cam-3, kind: device}
  - {id: cam-4, kind: device}
links:
  - {id: to-edge, a: switch, b: edge, mbps: 1000, jitter: desk}
  - {id: to-plc, a: switch, b: plc, mbps: 1000, jitter: desk}
  - {id: to-cam-1, a: switch, b: cam-1, mbps: 1000, jitter: desk}
  - {id: to-cam-2, a: switch, b: cam-2, mbps: 1000, jitter: desk}
  - {id: to-cam-3, a: switch, b: cam-3, mbps: 1000, jitter: desk}
  - {id: to-cam-4, a: switch, b: cam-4, mbps: 1000, jitter: desk}
