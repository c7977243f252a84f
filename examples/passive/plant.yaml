# A ring of three ordinary switches. The camera runs no agent, so its program runs on one of the two servers.
name: packing-line
cycle_us: 10000
slot_us: 125
hyperperiod_us: 100000
clock_error_us: 2
jitter:
  forwarding: {table: [[10, 0]]}
  server: {table: [[200, 0.01], [2000, 0]]}
nodes:
  - {id: sw-1, kind: switch, passive: true, buffer_bytes: 1500000, port_buffer_bytes: 512000}
  - {id: sw-2, kind: switch, passive: true, buffer_bytes: 1500000, port_buffer_bytes: 512000}
  - {id: sw-3, kind: switch, passive: true, buffer_bytes: 1500000, port_buffer_bytes: 512000}
  - {id: edge-1, kind: edge, lanes: 1, stall: server}
  - {id: edge-2, kind: edge, lanes: 1, stall: server}
  - {id: cam-1, kind: device, host: [edge-1, edge-2]}
  - {id: plc-1, kind: device}
links:
  - {id: r1, a: sw-1, b: sw-2, <<: &cable {mbps: 1000, delay_us: 5, jitter: forwarding, reservable: 0.9}}
  - {id: r2, a: sw-2, b: sw-3, <<: *cable}
  - {id: r3, a: sw-3, b: sw-1, <<: *cable}
  - {id: l1, a: cam-1, b: sw-1, <<: *cable}
  - {id: l2, a: plc-1, b: sw-1, <<: *cable}
  - {id: l3, a: edge-1, b: sw-2, <<: *cable}
  - {id: l4, a: edge-2, b: sw-3, <<: *cable}
