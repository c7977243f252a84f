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

- Three causes that were listed here are [mended](#lost-cycles-of-simulated-frames). Seed 8,004,319 lost one cycle, was not traced, and no longer repeats.
- A cancel is accepted, and all controllers then stand still until past the instant. The source has switched, and the entry applies afterwards. One seed.
- Not traced: a fallback's frames were refused their slots after a link failed one way; a frame was refused its slots at a handover just after a pause of all
  controllers; a sink lost two cycles at a retire while its source was cut off. One seed each.
- Two chains with full protection did not get it back on an empty plant, before missing standbys and protection became one need. It has not come again.
- A controller that has not applied a token's revocation shows that token its own metrics, be it cut off or restarted from an earlier snapshot. No write closes
  that window, since the revocation does not wait for it. Only refusing named tokens without a quorum would, which [was weighed](revoked-tokens.md#calls-that-need-no-quorum).

## All features, before these seeds were traced

`simulation --seed 9000001 --runs 8000` met all 1,482 pairs, and 13 runs broke a rule. That is one in 600, where it had been one in 100. None was traced then.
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

## Lost cycles of simulated frames

Of the seven seeds above that lost cycles, only two were of chains with simulated frames. With CI's seed and three older ones, I had six to trace. Five had one
shape: **a rule looked at the grants and the spec of now, while frames of a moment ago were still on their way.**

| Seed | Cause | Now |
|---|---|---|
| 1727, 9005136, 9016719 | An edit changed sizes, times and the deadline under frames that had left. | [Below](#an-edit-changed-frames-that-had-left). |
| 8001872, 22001049 | A chain got a new pair, and said protected while its last frames were only on its old grant. | [Below](#when-a-status-may-promise-a-new-way). |
| 8002515 | A handover came just after a move to a later phase. The end of the old duty went by the new phase, though the withheld frame was one of the old. Each period of plant time had its frame, so only the count was wrong. | The duty ends at the first release that any of its grants withholds. |
| 8002919 | A dead node's first link was reported, so the second copy ranked first. It has no fallbacks of its own, so the new spec seemed ready and took over from a healthy one. | A second copy waits for its twin's fallbacks. |
| 9004677 | A trial's path failed, and the old spec was taken back while its source was cut off. | Not mended. No word can reach that source, and the only other verdict is to revoke the chain. The oracle allowed 160 ms "until the sources have heard", and now waits until they have. The status says `running` meanwhile. |
| 11007111; 3000413 `--with attached` | A busy agent was given more datagrams than it could read. Its turns grew to 70 and 160 ms apart, and frames that passed it several times lagged by over 250 ms. | Not mended, and not excused. |

### An edit changed frames that had left

In 1727 a job was placed as short, an edit made it long, and it then spent slots before its own run, which were another chain's. A held
frame now keeps the work that it was placed with. But the chain of 9005136 had no stage. Its frame met a deadline that had been shortened while it was on its way.
A proof covers one spec on all hops, and agents hear of an edit at different times.

| Option | Judgement |
|---|---|
| A frame names its spec | Exact, but the datagram cannot change during an upgrade, and a hop that has not heard of that spec still could not serve it. |
| An edit that changes a size gets new grants and a handover | A spec that the grants still prove is promised to keep them. |
| Switch at the edit's instant, by the frame's release | Agents hear after that instant, so frames in between are still mixed. |
| For a second, each hop takes the smaller work and each sink the later deadline | Chosen. Every frame is then no harder than one of the two specs. It fails only if an agent hears over a second late. |

Real frames never change their size in an edit, and their deadline must hold at once, so they are not eased.

### When a status may promise a new way

Standbys and fallbacks that joined a running twin were already reported a deadline late. My first mend did the same for any new grant of a chain that lacked
protection. The hasty scene then showed twice that a chain with all its protection has the same fault: it moves off a part to which it is exposed, and
its status drops that part at once. So the rule is now that **every** new grant of a running chain with protection or a standby is reported a deadline late. The
controller says which those are, and the agent's own search for a twin is gone. Such a move takes one deadline longer, which its nomination already allowed.

The other way was to add the draining grants to `exposed` in the ledger. That needs a rule for which frames each of them still has alone, and changes the replicated rules.
The ledger's longer gap for draining grants may be needless now. I did not try to take it out.

The delay had a cost that I had not foreseen. An edge node's agent that restarted within it loaded the program anew, since the grant was still `installing`,
and dropped frames after the old grant had gone. It now takes such a grant over as it does an active one. Probing again before the report would be truer, but
adds a round trip at the agents' ticks to every such move.

### A scene for it

Runs of all features show one of these faults in some thousands, too few to tell whether a mend is whole. `--haste` changes five chains again and again, 1 to
100 ms apart, and strikes the ones that are changing. A run takes about 0.2 s. My first form had one chain in each round and found nothing in 1,100 runs.

| Build and form | Runs | Found |
|---|---|---|
| After the first mends, without and with graphs | Stopped, after at least 1,088 and 448 | The two seeds of the exposed part |
| After the general rule, lines | 3,000 | Nothing |
| The same, `--with graphs` | 600 | The restart above. And a graph's remnant was granted on a silent switch whose links were suspect while it was not (30193, not traced further). |
| `--with attached` | One seed | A chain got the same grants every 160 ms, for ever. Those that had last protected it included a slow fallback that was just replacing a quick one on a drained node, and it replaced the quick one each time. One that is too slow for `survival_us` now replaces only those that have to go. |

After these mends, CI's campaign of all features met all 1,482 pairs in 1,332 runs with no violation, so `--known` is gone. No long campaign was run on that build.

## All features, after the last fix

`simulation --seed 40000001 --runs 24000`, in eight parts at 1306c8e, met all 1,482 pairs, and 9 runs broke a rule. That is one in 2,700, where it had been one in 600. Some of that gain is the
oracle's: [changed-tests](changed-tests.md) has what it now allows. None of these is traced. The three that stay unprotected may be [the chain that stands in its own way](coming-to-rest.md#what-is-left).

| Seed | Controllers | Message |
|---|---|---|
| 40002103 | 5 | healing does not come to an end |
| 40003999 | 5 | c11 lost cycles on a healthy path: 4 between 4890000 and 5400000 |
| 40004593 | 5 | no progress after healing: hot0 has not settled |
| 40005400 | 3 | c123 is displaced, though its path is healthy |
| 40007009 | 5 | steady1 is not protected again, though the plant is empty |
| 40007658 | 3 | steady3 lost cycles on a healthy path: 51 between -410000 and 9000000 |
| 40009044 | 3 | steady4 is not protected again, though the plant is empty |
| 40013758 | 3 | steady1 lost more cycles than its gap_us allows: 1 between 4390000 and 4900000 |
| 40015897 | 5 | steady0 is not protected again, though the plant is empty |
