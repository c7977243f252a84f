id: weld-check
attached: true
source: cam-1
sink: plc-1
trigger: {min_gap_us: 200000}
deadline_us: 300000
bytes: 60000
recipes: {thin: {most_pores: 2}, thick: {most_pores: 5}}
stages:
  - {program: count-pores, wcet_us: 10000, out_bytes: 1}
