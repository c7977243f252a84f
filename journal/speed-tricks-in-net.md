# Spinning and core pinning, measured one at a time

They were added to beat etcd with one client that sends back to back. The plant sends 8 changes a second. The rule now: a trick stays if it
gains 5% of the steelworks' wait at that pace, or of the saturated rate.

## Measurements

`bench/wait_and_rate.py --seconds 15` on the released program, with the polled log writer off and a temporary switch for each trick. An idle
virtual machine of 32 cores; three rounds, each in a random order; about 125 requests in a run. In the first round the host withheld 67 s of
processor time, in the others 7 and 2 s.

| | Decided, p50 ms | Decided, p99 ms | Running, p50 ms | Controllers' CPU, s | Decisions a second |
|---|---|---|---|---|---|
| All on | 1.87, 1.90, 1.74 | 2.9, 3.9, 2.7 | 5.05, 5.05, 4.60 | 19.3, 18.6, 17.9 | 49,200, 57,400, 63,700 |
| No spinning at all | 2.23, 1.97, 1.84 | 3.2, 3.0, 2.9 | 5.58, 4.92, 4.30 | 15.0, 14.1, 12.8 | 46,400, 57,000, 62,500 |
| Spinning without `rouse` | 2.13, 2.02, 1.82 | 3.6, 3.3, 3.3 | 5.53, 5.39, 4.96 | 18.9, 18.9, 17.8 | 48,900, 55,900, 62,000 |
| Spinning without the load governor | 2.14, 1.92, 1.68 | 5.0, 3.6, 2.8 | 6.00, 5.59, 4.90 | 21.9, 21.8, 20.1 | 39,300, 43,000, 48,700 |
| `up` does not favour the controllers | 2.16, 2.09, 1.60 | 4.3, 3.4, 3.0 | 5.56, 5.47, 4.19 | 17.8, 17.0, 16.4 | 41,200, 53,200, 62,500 |

The last row's rate is a control, since that trick is off with 32 agents. It differs by 16, 7 and 2%, so that is the noise.

I tried to settle the first two rows with four more pairs, on the rebuilt controller. The host withheld 100 to 800 s in each, and the medians
were 25.9, 15.3, 2.2 and 11.1 ms with spinning, and 17.5, 22.1, 2.8 and 12.6 ms without. They settle nothing.

## Decisions

- **Spinning, `rouse` and the governor are deleted, and it was close.** Together they gain 16, 4 and 6% of the median wait: 4.7% or 0.09 ms in the two quiet
  rounds. In those they gain nothing at p99 or until the chain runs, and 1 to 2% of the rate. They cost about a third more processor time.
  The three stand or fall together: spinning without `rouse` gains nothing, and without the governor it loses a fifth to a quarter of the rate.
  The loser is a client that sends back to back, for which [speed.md](speed.md) has 0.72 ms with spinning and held starts, and 1.21 ms without. I did not measure that again.
- **Core pinning in `up` is deleted.** It began above 24 agents for each core, so it never ran in either case. It served the site's burst with 1,000 agents on
  one machine, where [agents-in-a-burst.md](agents-in-a-burst.md) has a p99 of 33 to 42 ms with it and 56 ms without. That too was not measured again.
- **Favouring the controllers' sessions stays,** in a file of its own that only `up` calls. On an idle machine its gain is 14, 9 and -8%, which is noise.
  It is there for a machine that is full, where a controller would get one agent's share of the cores. I had no such measurement, so I did not remove it.

I had expected spinning to gain nothing at 8 a second, since every request finds the threads asleep. But `rouse` wakes the later threads while the first
still works, and that is where the tenth of a millisecond comes from.
