# A strip-inspection line on a ring of three ordinary switches. The cameras and the PLC run nothing of Hollowmere's.
# The stalls are a desk's, so that all of it runs on one machine.
name: strip-line
cycle_us: 100000
slot_us: 125
clock_error_us: 500
mtu: 9000
jitter:
  desk: {table: [[6000, 0]]}
nodes:
  - {id: sw-1, <<: &switch {kind: switch, passive: true, buffer_bytes: 3000000, port_buffer_bytes: 1000000}}
  - {id: sw-2, <<: *switch}
  - {id: sw-3, <<: *switch}
  - {id: edge-1, <<: &server {kind: edge, lanes: 2, jitter: desk}}
  - {id: edge-2, <<: *server}
  - {id: edge-3, <<: *server}
  - {id: cam-top, kind: device, jitter: desk, send_window_us: 2000, host: [edge-1, edge-2]}
  - {id: cam-line, kind: device, jitter: desk, send_window_us: 2000, host: [edge-1, edge-3]}
  - {id: plc, kind: device, host: [edge-2]}  # only one, since that host keeps the tracker's state
  - {id: archive, kind: device}
links:
  - {id: r12, a: sw-1, b: sw-2, <<: &fast {mbps: 2500, delay_us: 20, other_bytes: 62500}}
  - {id: r23, a: sw-2, b: sw-3, <<: *fast}
  - {id: r31, a: sw-3, b: sw-1, <<: *fast}
  - {id: e1, a: sw-1, b: edge-1, b_port: eth1, address: 198.18.0.21/24, <<: *fast}
  - {id: e2, a: sw-2, b: edge-2, b_port: eth1, address: 198.18.0.22/24, <<: *fast}
  - {id: e3, a: sw-3, b: edge-3, b_port: eth1, address: 198.18.0.23/24, <<: *fast}
  - {id: a1, a: sw-3, b: archive, address: 198.18.0.31/24, <<: &slow {mbps: 1000, delay_us: 20, other_bytes: 25000}}
  - {id: c1, a: sw-1, b: cam-top, address: 198.18.0.41/24, mac: "02:00:00:00:00:41", <<: *slow}
  - {id: c2, a: sw-1, b: cam-line, address: 198.18.0.42/24, mac: "02:00:00:00:00:42", <<: *slow}
  - {id: p1, a: sw-2, b: plc, address: 198.18.0.43/24, mac: "02:00:00:00:00:43", <<: *slow}
