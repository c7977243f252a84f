# The plant of ../plant.json, with its nodes and links kept in a spreadsheet.
name: inspection-cell
cycle_us: 10000
slot_us: 125
clock_error_us: 1
jitter_independent: true
jitter:
  noisy: {exponential_p99_us: 500}
nodes: nodes.csv
links: links.csv
