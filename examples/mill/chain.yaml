# One verdict for each piece of strip, from all its pictures. It can do without any three of its nine inputs.
id: strip
attached: true
protection: edge
release_us: 0
deadline_us: 500000
sources:
  - {node: top-1, bytes: 16384}
  - {node: top-2, bytes: 16384}
  - {node: top-3, bytes: 16384}
  - {node: top-4, bytes: 16384}
  - {node: low-1, bytes: 16384}
  - {node: low-2, bytes: 16384}
  - {node: low-3, bytes: 16384}
  - {node: low-4, bytes: 16384}
  - {node: gauge, bytes: 16}
stages:
  - {name: spots-top-1, from: [top-1], program: surface, wcet_us: [15000, 17500, 20000, 22000], out_bytes: 8}
  - {name: spots-top-2, from: [top-2], program: surface, wcet_us: [15000, 17500, 20000, 22000], out_bytes: 8}
  - {name: spots-top-3, from: [top-3], program: surface, wcet_us: [15000, 17500, 20000, 22000], out_bytes: 8}
  - {name: spots-top-4, from: [top-4], program: surface, wcet_us: [15000, 17500, 20000, 22000], out_bytes: 8}
  - {name: spots-low-1, from: [low-1], program: surface, wcet_us: [15000, 17500, 20000, 22000], out_bytes: 8}
  - {name: spots-low-2, from: [low-2], program: surface, wcet_us: [15000, 17500, 20000, 22000], out_bytes: 8}
  - {name: spots-low-3, from: [low-3], program: surface, wcet_us: [15000, 17500, 20000, 22000], out_bytes: 8}
  - {name: spots-low-4, from: [low-4], program: surface, wcet_us: [15000, 17500, 20000, 22000], out_bytes: 8}
  - name: verdict
    from: [spots-top-1, spots-top-2, spots-top-3, spots-top-4, spots-low-1, spots-low-2, spots-low-3, spots-low-4, gauge]
    min_inputs: 6
    program: fuse
    wcet_us: 2000
    out_bytes: 512
sinks:
  - {node: plc}
  - {node: hmi, deadline_us: 700000}
  - {node: historian, deadline_us: 2000000}
