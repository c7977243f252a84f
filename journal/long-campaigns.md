# Towards 200,000 clean runs

This goes on from [mixed-simulation](mixed-simulation.md), for chains that are lines with simulated frames. **Both aims were missed:** a run is 1.8 times
cheaper, not three, and the campaigns had tens of thousands of runs, not 200,000.

## What a run costs

I believed that failing searches on a full plant took half of the time. The profile said more exactly whose they were.

| Part of a run, before | Share |
|---|---|
| Advice: a trial of making room, 24 times in a run, which only words a refusal | 29% |
| Requests that make room | 15% |
| All other requests | 18% |
| Repairs | 6% |
| Raft, ledgers, agents, frames and checks | 28% |

| Tried | Result |
|---|---|
| Keeping lent slots, gaps and calls for the length of one search; a chain's draws summed once | Kept. The plans are the same bit for bit. These functions had a fifth of the profile. I did not time it apart from the next. |
| Advice makes its 40 plans in 3% of the runs, and none in the others | Kept. No check reads its verdict, and requests that make room run the same search in full. |
| Giving up on making room if the chain does not fit with all others gone | Dropped. A third of the searches are of that kind, but they take a ninth of the time. The dear ones fit, and fail on the moves. |
| Running a background job only when it ends, so that abandoned ones cost nothing | Not built. Only a third of advice is abandoned, and results would no longer be stale. |
| A build with a profile, link-time optimization and the machine's own instructions | Dropped. 0.30 s for 0.35, with the same output, but it takes 50 minutes of processor time to build. |
| Linking only the cores | Kept, for the build. |

Seeds 1 to 100 took 63.3 s of processor time before and 35.1 s after, run side by side on an overloaded machine. That includes other work on the planner and
the codec. The profile is flat now: no function has over 2%. The planner is still half of it, so the next step would be to share one plan between the
controllers that a client retries at. That needs a hash of the bookings, and would hide a planner whose answer depends on its past.

## What the campaigns found

With no aim, 3 of 4,000 seeds broke a rule. Forcing four features with `--with` gave up to five times as many. Nearly every seed had a cause of its own.

| Message | Cause | Now |
|---|---|---|
| revoked though protected | The new spec's only place failed before it had run, while the old one ran on. Only attached chains went back. | Any spec that has not taken over is taken back. |
| revoked though protected | A fallback that carried around a part which it does not cover kept the reserve from one that it was kept for. | Priority counts only among those with the same right. |
| lost cycles | Three specs in a row: a handover at the second camera stopped the first, which still had the duty. | Only grants that hand over are told to stop. |
| lost cycles | A move took over at a release just past a timed retire, so the old spec was due for a frame that it had been told not to send. | No spec takes over past a timed instant. |
| lost cycles | A standby that had been made after a false alarm was put down to a real failure 0.6 s later, and so could be taken. | Only a grant that is no older than that failure is. |
| over `gap_us` | An edit gave up protection while a fallback carried. The ledger kept it, but the agents stopped passing notices. | They go by how the grant was planned. |
| over `gap_us` | A replaced fallback was removed with frames on it, around a failure that was not reported yet. | It drains. |
| over `gap_us` | A new standby counted from its report, though earlier frames were only on its twin. | It is reported a deadline later. So is a fallback. |
| over `gap_us` | After a move the status gave the new grants' gap, while frames were still on the old ones. | It gives the longer until they have drained. This has no unit test. |
| on a failed path, with rolling faults | Each restarted leader counted a dead switch's silence from its own start. | It goes on from the ledger's date. |
| displaced though healthy | Three switches waited for handshakes, and the only agents that were heard had skewed clocks. | The ways to a node count only once it cannot be in line. |
| displaced though healthy | One end's report of a cut link came before the other's, whose other neighbours were out of touch. | It has two heartbeats to report. |
| displaced though healthy | A chain that had not started was displaced when nothing at all was heard. | `unheard` strands no grant. |
| displaced though healthy | An agent's last word before it lost touch kept a mended link failed. | An old silence goes by the end that is heard. |
| not settled | A source waited 97 s for a trial's instant, by a clock that was corrected 40 ms later. | It looks again every 100 ms. This has no unit test. |

In a move, a protected chain also said that it lacked protection from its new grant's start until its fallbacks', though the old ones still ran.

For the stale report I first asked whether the link was `failed`. The unit test showed that it then flaps, since a link that is healthy again no longer
meets that condition. The judge remembers nothing, so its rules must not depend on their own verdicts in that way.

A `readmit` chain whose timed put has no place comes back, whichever it lost first. I could not make that fail, and there is a test now.

## The last campaigns

All ran on one build, from seed 8,000,001.

| Kind | Runs | Violations |
|---|---|---|
| `--without attached graphs` | 7,000 | 4 |
| The same, seeds 1 to 1,500, which CI runs | 1,500 | 0 |
| `--drills`; `--rolling` on five controllers | 1,000 each | 0 |
| Each of the six scenes | 300 | 0 |

The rate of 1 in 1,750 is about that of the first campaign, though of other causes and under a stricter oracle. Other features were added meanwhile.

## What is left

- A chain with a standby moves to a new pair. The first of the pair is reported at once, so the status says protected while earlier frames are only on the
  other one's node (8,001,872). Only twins and fallbacks wait a deadline.
- A handover comes within a period of a move to a later phase, and one period gets no frame (8,002,515).
- A new spec's node dies while its fallback is installing. With only one link reported, the second copy counts as the grant and needs no fallback, so the
  spec takes over from an old one that was healthy (8,002,919). Seed 8,004,319 lost one cycle, and was not traced.
- A cancel is accepted, and all controllers then stand still until past the instant. The source has switched, and the entry applies afterwards. One seed.
- Not traced: a fallback's frames were refused their slots after a link failed one way; a frame was refused its slots at a handover just after a pause of all
  controllers; a sink lost two cycles at a retire while its source was cut off. One seed each.
- Two chains with full protection did not get it back on an empty plant, before missing standbys and protection became one need. It has not come again.
- A controller that has not applied a token's revocation shows that token its own metrics, be it cut off or restarted from an earlier snapshot. No write closes
  that window, since the revocation does not wait for it. Only refusing named tokens without a quorum would, which [was weighed](revoked-tokens.md#calls-that-need-no-quorum).

## All features, after the last fix

`simulation --seed 9000001 --runs 8000` met all 1,482 pairs, and 13 runs broke a rule. That is one in 600, where it had been one in 100. None of these is traced.
An idle machine makes 60 runs a second on 30 threads, so 200,000 take an hour.

| Seed | Controllers | Message |
|---|---|---|
| 9000089 | 5 | steady4 is not protected again, though the plant is empty |
| 9001534 | 3 | the result 4259000 of c9 at 4299660 is not of its present spec |
| 9001811 | 5 | c23 lost cycles on a healthy path: 3 between 4890000 and 5400000 |
| 9001886 | 3 | c11 lost cycles on a healthy path: 5 between 4690000 and 5200000 |
| 9002144 | 3 | c45 0 has counted only 97 cycles, and 306 were due |
| 9003064 | 3 | c10 lost cycles on a healthy path: 1 between 5290000 and 6900000 |
| 9003832 | 3 | steady3 lost cycles on a healthy path: 1 between 5990000 and 6500000 |
| 9004677 | 5 | steady0 lost cycles on a healthy path: 2 between 5190000 and 5700000 |
| 9005001 | 5 | no progress after healing: a change of steady0 has no answer |
| 9005136 | 3 | c2 lost cycles on a healthy path: 1 between 1590000 and 2100000 |
| 9005552 | 3 | a sink of c18 never heard of frame 3155000, sent at 3161864 |
| 9006898 | 3 | c2 is not whole again, though there is room |
| 9007058 | 3 | hot1 lost cycles on a healthy path: 1 between 1871985 and 2900000 |
