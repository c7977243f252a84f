# The times are generous ones for a processor. `model.py --times` measures yours.
- {id: cam-1, source: cam-1, sink: plc, attached: true, bytes: 16384, deadline_us: 250000,
   stages: [{program: find-pits, wcet_us: [15000, 17000, 19000, 21000], out_bytes: 2}]}
- {id: cam-2, source: cam-2, sink: plc, attached: true, bytes: 16384, deadline_us: 250000,
   stages: [{program: find-pits, wcet_us: [15000, 17000, 19000, 21000], out_bytes: 2}]}
- {id: cam-3, source: cam-3, sink: plc, attached: true, bytes: 16384, deadline_us: 250000,
   stages: [{program: find-pits, wcet_us: [15000, 17000, 19000, 21000], out_bytes: 2}]}
- {id: cam-4, source: cam-4, sink: plc, attached: true, bytes: 16384, deadline_us: 250000,
   stages: [{program: find-pits, wcet_us: [15000, 17000, 19000, 21000], out_bytes: 2}]}
