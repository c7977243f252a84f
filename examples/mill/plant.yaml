# The exit of a hot strip mill: eight cameras and a width gauge, on a ring of four switches.
# The jitter is a desk's, so that all of it runs on one machine.
name: mill
cycle_us: 100000
slot_us: 500
jitter:
  desk: {table: [[20000, 0]]}
nodes:
  - {id: stand, kind: switch}
  - {id: room-a, kind: switch}
  - {id: room-b, kind: switch}
  - {id: pulpit, kind: switch}
  - {id: gpu-a, kind: edge, lanes: 1, jitter: desk}
  - {id: gpu-b, kind: edge, lanes: 1, jitter: desk}
  - {id: top-1, kind: device}
  - {id: top-2, kind: device}
  - {id: top-3, kind: device}
  - {id: top-4, kind: device}
  - {id: low-1, kind: device}
  - {id: low-2, kind: device}
  - {id: low-3, kind: device}
  - {id: low-4, kind: device}
  - {id: gauge, kind: device}
  - {id: plc, kind: device}
  - {id: hmi, kind: device}
  - {id: historian, kind: device}
links:
  - {id: "stand:room-a", a: stand, b: room-a, mbps: 10000, jitter: desk}
  - {id: "room-a:pulpit", a: room-a, b: pulpit, mbps: 10000, jitter: desk}
  - {id: "pulpit:room-b", a: pulpit, b: room-b, mbps: 10000, jitter: desk}
  - {id: "room-b:stand", a: room-b, b: stand, mbps: 10000, jitter: desk}
  - {id: "room-a:gpu-a", a: room-a, b: gpu-a, mbps: 10000, jitter: desk}
  - {id: "room-b:gpu-b", a: room-b, b: gpu-b, mbps: 10000, jitter: desk}
  - {id: "stand:top-1", a: stand, b: top-1, mbps: 1000, jitter: desk}
  - {id: "stand:top-2", a: stand, b: top-2, mbps: 1000, jitter: desk}
  - {id: "stand:top-3", a: stand, b: top-3, mbps: 1000, jitter: desk}
  - {id: "stand:top-4", a: stand, b: top-4, mbps: 1000, jitter: desk}
  - {id: "stand:low-1", a: stand, b: low-1, mbps: 1000, jitter: desk}
  - {id: "stand:low-2", a: stand, b: low-2, mbps: 1000, jitter: desk}
  - {id: "stand:low-3", a: stand, b: low-3, mbps: 1000, jitter: desk}
  - {id: "stand:low-4", a: stand, b: low-4, mbps: 1000, jitter: desk}
  - {id: "stand:gauge", a: stand, b: gauge, mbps: 1000, jitter: desk}
  - {id: "pulpit:plc", a: pulpit, b: plc, mbps: 100, jitter: desk}
  - {id: "pulpit:hmi", a: pulpit, b: hmi, mbps: 1000, jitter: desk}
  - {id: "room-b:historian", a: room-b, b: historian, mbps: 1000, jitter: desk}
