# One inspection line with three servers. The jitter is a desk's, so that all of it runs on one machine.
name: tracker
cycle_us: 100000
slot_us: 500
jitter:
  desk: {table: [[15000, 0]]}
nodes:
  - {id: sw-1, kind: switch}
  - {id: edge-1, kind: edge, lanes: 1, jitter: desk}
  - {id: edge-2, kind: edge, lanes: 1, jitter: desk}
  - {id: edge-3, kind: edge, lanes: 1, jitter: desk}
  - {id: camera, kind: device}
  - {id: plc, kind: device}
links:
  - {id: to-edge-1, a: sw-1, b: edge-1, <<: &cable {mbps: 1000, jitter: desk}}
  - {id: to-edge-2, a: sw-1, b: edge-2, <<: *cable}
  - {id: to-edge-3, a: sw-1, b: edge-3, <<: *cable}
  - {id: to-camera, a: sw-1, b: camera, <<: *cable}
  - {id: to-plc, a: sw-1, b: plc, <<: *cable}
