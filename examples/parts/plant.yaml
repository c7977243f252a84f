# Two ordinary switches and two servers. The camera and the PLC run no agent, so their programs run on either server.
name: weld-line
cycle_us: 100000
slot_us: 250
clock_error_us: 500
jitter:
  host: {table: [[25000, 0]]}    # enough for a busy laptop; `hollowmere measure-host --pauses 300` measures a server
nodes:
  - {id: sw-1, kind: switch, passive: true, buffer_bytes: 1000000}
  - {id: sw-2, kind: switch, passive: true, buffer_bytes: 1000000}
  - {id: edge-1, kind: edge, lanes: 1, jitter: host}
  - {id: edge-2, kind: edge, lanes: 1, jitter: host}
  - {id: cam-1, kind: device, host: [edge-1, edge-2], jitter: host}
  - {id: plc-1, kind: device, host: [edge-1, edge-2]}
links:
  - {id: trunk, a: sw-1, b: sw-2, mbps: 1000}
  - {id: to-edge-1, a: sw-1, b: edge-1, mbps: 1000}
  - {id: to-edge-2, a: sw-2, b: edge-2, mbps: 1000}
  - {id: to-cam-1, a: sw-1, b: cam-1, mbps: 1000}
  - {id: to-plc-1, a: sw-2, b: plc-1, mbps: 100}
