name: ring
cycle_us: 100000
slot_us: 500
nodes:
  - {id: sw-1, kind: switch, passive: true, buffer_bytes: 2048000, port_buffer_bytes: 128000}
  - {id: sw-2, kind: switch, passive: true, buffer_bytes: 2048000, port_buffer_bytes: 128000}
  - {id: sw-3, kind: switch, passive: true, buffer_bytes: 2048000, port_buffer_bytes: 128000}
  - {id: edge-1, kind: edge, lanes: 1}
  - {id: edge-2, kind: edge, lanes: 1}
  - {id: edge-3, kind: edge, lanes: 1}
  - {id: cam-1, kind: device, host: [edge-1, edge-2]}
links:
  - {id: r1, a: sw-1, b: sw-2, <<: &cable {mbps: 100, delay_us: 20, reservable: 0.9}}
  - {id: r2, a: sw-2, b: sw-3, <<: *cable}
  - {id: r3, a: sw-3, b: sw-1, <<: *cable}
  - {id: to-edge-1, a: sw-1, b: edge-1, address: 198.18.0.11/24, <<: *cable}
  - {id: to-edge-2, a: sw-2, b: edge-2, address: 198.18.0.12/24, <<: *cable}
  - {id: to-edge-3, a: sw-3, b: edge-3, address: 198.18.0.13/24, <<: *cable}
  - {id: to-cam-1, a: sw-1, b: cam-1, address: 198.18.0.14/24, mac: "02:00:00:00:00:14", <<: *cable}
