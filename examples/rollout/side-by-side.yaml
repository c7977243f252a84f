# The same line, with a second branch that gives a new model the same frames. Only `live` leads to the PLC.
id: spots
attached: true
deadline_us: 100000
source: cam-1
bytes: 60000
stages:
  - {name: live, program: count-spots, wcet_us: 1000, out_bytes: 4}
  - {name: new, from: [cam-1], program: spots-v2, wcet_us: 1000, out_bytes: 4}
  - {name: pair, from: [live, new], program: pair, wcet_us: 1000, out_bytes: 8}
sinks:
  - {node: plc-1, from: live}
  - {node: review, from: pair, deadline_us: 500000}
