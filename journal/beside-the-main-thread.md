# What else would limit the rate

The controller's own thread limits the rate on the site. This checks that nothing else would at 90,000 requests a second. No run
reached that, so the last column is worked out. Processor time is from `/proc`, at 41,000 to 55,000 a second on a shared machine.

| Threads | µs a request | Threads to share it | Busy at 90,000 |
|---|---|---|---|
| `api-loop`, on the controller that is asked | 55 to 60 | 3 × 8 | 22% |
| The benchmark's client | 35 to 40 | 8 | 45% |
| `sweeper`, on each controller | 5 | 1 | 45% |
| `replica`, on each | 2.5 | 1 | 23% |
| `log-writer`, on each | 2 | 1 | 18% |
| `snapshot-writer`, on each | 1.3 | 1 | 12% |

Nearly half of the API's time, and two thirds of the client's, is in the kernel, much of it in waking and being woken. No function of ours
has more than 5% of the API's. The worst was rendering a status, at a cache miss for each name; with a prefetch it fell from 9% to 5%.
The client's four threads would have been full at about 110,000.

**Idle threads can still be the limit.** With 1,024 clients the rate is 1,024 over the round trip. A trace counted where requests
wait: on average 750 were in the controller, 100 between its reply and the socket, and 170 in the client or on their way in. The controller
answers by the hundred, and four loops work those off in a row. So the API and the client now get eight threads each, on 32 cores.

| API loops, client threads | Requests a second, beside other work | On an idle machine |
|---|---|---|
| 4, 4 | 43,000; 43,700; 42,500 | 70,400; 57,700 |
| 4, 8 | 44,900; 43,800 | |
| 8, 8 | 52,700; 55,400; 41,700; and 40,700 over two minutes | 62,100; 60,600 |

The gain did not show on an idle machine. The threads stay for the client's sake, which four would nearly fill.
The controller's thread was 80% busy there. A write of the log took 0.6 ms on average, of a round trip of 24.

**Snapshots** come every 48 MiB of log, about 250,000 requests, and take 0.6 s for 127 MB. Half as many would cost 48 MiB of memory and
double the log that a restart replays, to save 6% of a thread that is not the limit. They stay.
