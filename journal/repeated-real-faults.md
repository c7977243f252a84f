# One real test, run hundreds of times

CI failed once in `test_real_programs`, with one `no_grant` on a healthy line. [The fourth check](outside-check-4.md) had run each mix a few times. Here that one test
ran again and again, six at once, on a host with a load of 70 to 130 on 32 cores. Its seed fixes the faults and the clients' draws, but not how they interleave.
Each failed record was kept, and printed as one chain's revisions, turns, results, faults and stalls in order of plant time. That found every cause below in minutes.

**A test that passes ten times can fail one run in eight, for a dozen reasons of 1% each.**

## Rates

Each row is judged by the checker of its time.

| `test_real_programs` | Runs | Failed |
|---|---|---|
| As CI found it | 68 | 7 |
| With the trial of timed specs | 104 | 15 |
| With the seats and the replaced fallback | 67 | 6 |
| With the phases, the ranks and the short batch | 57 | 5, three of them by stalls |
| With all that is below | 42 | 1, [a retire during a move](#what-is-open) |

The second row ran at the highest load. `test_simulated_chains` failed 1 of 31 runs, by a stall of 40 ms. Other seeds, with ten scenes of the mixes `programs` and `all`, failed 3 of 22.

## CI's failure was the checker's

I first read every place that makes a `no_grant`, and suspected the seats. The counts gave it away instead: instance 57.9 s lies after the clients have stopped, and revision 1,138 of
1,196 is the last before the recorder retires everything. A retire stops the frame for which the source has already had its turn, and the sink hears `no_grant` for it, as promise 8 asks.
The checker dated the retire by when a stream told it, about 20 ms after the decision. In 45 runs the unprotected line's word came 11 to 430 ms after the stream's. In one run another line's came 5 ms before it,
with CI's very message.

I thought of letting a retire take effect a period later, so that the frame is carried. That holds the room longer, and only narrows the race. The checker now dates a retire by the leader's stamp.
It had also let every result pass once a retire was told, and now demands a good one for each frame that was released before.

## Faults of the product

| Seen | Cause | Rule now |
|---|---|---|
| 4 of 68 | **A bad timed spec kept its chain for good, and was called running.** Only a `running` chain's timed spec had a trial, and a put just before the instant makes it `admitted`. | Every timed spec of an attached chain has a trial. A put whose own trial could not end first stays in line, so there is a proven spec to go back to. |
| 1 of 104 | That rule's first form held the put back even when the old path had failed, and the chain was not running for 2.12 s. | It holds only while the old grant works by itself. |
| 2 of 104 | **A false switch took a grant's seat.** Two fallbacks of a chain had seats a period apart, so they brought different instances to one batch. The agent counted them as one frame. | They are one only if their first slots are the same. |
| 1 of 68 | A fallback that was being replaced settled a failure, and was then freed. Its successor, further upstream, had heard nothing: 2 cycles lost at a `gap_us` of 0. Simulated frames hide this, since they can be switched after the event. | The notice goes on past it. |
| 3 of 104 | A sink named a lost frame by the phase of the latest arrival, or of any grant. So it told of an instance that was never sent, and not of the one that was. | It keeps the phase of the last frame that it told, while a grant could have it. |
| 3 of 171 | **A false switch outranked a real failure's kept frames.** Real frames took their rank at the first notice, when the failure had lasted no time. | They take it when they leave the keeping node. |
| 1 of 57 | A spec's first frame was on a grant that went at once, and was named by the next grant's phase. | The grant that was there at its turn names it. |
| 2 in all | A put was planned as a move just before its chain's timed change, after which it was only an edit. It got a new grant. | It is planned again. |
| 1 of 67 | A batch of one frame was 7 ms late. The agent took its process to be busy for a full batch's slots, so the next turn seemed to have lost its process and got only its own 6 ms. | A batch is busy for the slots that its own frames need. |

One record was not explained: a graph lost two frames as `no_grant` just after it left its fallback. It ran before the seats were mended, and was not seen again.

Passing the put's trial at the timed instant was the other way to keep a spec to go back to. That spec would be unproven, and called running. Keeping the spec before both
would count the put's good frames as lost.

## Where the checker was wrong

[changed-tests](changed-tests.md#with-the-repeated-real-faults) lists these, with their limits. Two of them excuse a real departure.

## A move whose new path dies

`test_the_new_path_dies_while_both_grants_run` had lost up to three cycles under the sanitizers. It does so in the release build too: 2 of 4 runs lost one and two. In just those, the report that the new
path is ready was in the leader's log when the quorum went. It is committed four seconds later and begins the trial, so the source leaves its healthy grant for a path that has died meanwhile. The verdict and the
way back follow 10 to 20 ms later. A source could probe again before it obeys an instant that is long past. That is not built, since it puts a round trip into every late switch.

## What is open

The six runs below were made once, after the last fix, beside four others at a load of 110. Two passed, the upgrade among them. One never began, since its controllers had no quorum in time.

| Seen | What |
|---|---|
| 1 of 42 | A retire frees a grant that the ledger has as not started, though frames are on it. If that grant has an earlier phase, the last frame before the retire is `no_grant`. Only the stricter rule shows this. |
| 2 runs of `mill` | A graph's camera whose agent was paused or cut off gave up to seven turns of another spec than its fellow's. [graph-faults](graph-faults.md#what-is-open) has that. |
| The tree, the daisy chain and one ring | Links were reported during faint faults, and on the tree chains lost cycles. Every such displacement was within one, and those pass through the relay in Python. Its stalls are the likely cause, and are not measured. |
| The daisy chain | A lower priority was called a thief for a repair in the very slots of its own timed put. That looks like the checker's fault, and is not mended. |
| Once | A link was reported while the only stall on record, of 97 ms, was of another agent. |

## To repeat it

As root, in `tests/faults`, with `HOLLOWMERE` and `OLD` naming the two builds and `OUT` an empty folder. It takes under seven minutes.

```sh
printf '%s\n' 'a --plant mill --mix programs --seed 2' 'b --plant mill --mix programs --seed 3' 'c --plant ring --seed 4' 'd --plant tree --seed 5' \
  'e --plant daisy --seed 6' "f --plant mill --mix edge,roll,edge --program $OLD --next-program $HOLLOWMERE" |
  xargs -P6 -L1 sh -c 'python3 -B real_faults.py here $OUT/$0 "$@" > $OUT/$0.log 2>&1; echo $0 exit $? $(tail -2 $OUT/$0.log)'
```

## The repeat on a quiet machine

Those six runs were made again at c9e11ba, side by side at a load of about 10. They had 205 faults, 100,027 requests and 462 timed repairs, of which the longest took 1.47 s. Three broke no rule.

| Run | Finding | Cause |
|---|---|---|
| The daisy chain | A healthy chain lost a grant. | The checker's: [its client had given up the standby](changed-tests.md#a-standby-that-its-client-gives-up). |
| The mill, seed 3 | 14 frames of a graph's camera reached neither sink. | Promise 8, and not mended. That camera's agent was cut off from the controllers while the graph changed its spec without it. |
| The upgrade | A protected line lost 3 cycles at a `gap_us` of 0. | Its node died just after a timed change, while every process was still 0.2.0. |
| The upgrade | **A change of an attached line never ended.** The run then timed out, and its last frames went unheard. | Mended, as below. |

Until the upgrade is complete, the ledger lets a new spec run beside the old one. But a new agent gives a source one turn in a period. If the new spec had another size and no earlier phase, the old one
always took that turn, so the new one never had a result to report. The upgrade's end changed nothing, since only a put began a handover. The simulation has no such mixed cluster, and the test of the upgrade no attached chain.

| Option | Why not |
|---|---|
| The old spec yields its turn | A new spec that fails would then stop the chain, with no trial to take it back. |
| Both get a turn, as in 0.2.0 | Where they share slots, the new one could still lose every time. |
| **Raising the feature version puts such specs in line** | Built. The old spec runs until then, and the new one gets its trial. |

A change to an earlier phase does end during the upgrade. In the rig every frame was heard, but not all of its cycles were counted as on time. I did not trace that.

After that mend the six ran once more, beside a simulation campaign at idle priority: 205 faults, 91,140 requests and 445 repairs, the longest of 1.18 s. Five broke no rule, the upgrade among them,
though stalls displaced five healthy chains on the tree. The mill with seed 3 broke promise 8 again, at the same cut. For 13 instances a graph's cameras had turns of two specs, and one result was `no_grant`.

`make demo` kept all seven of its promises at c9e11ba: 99.9928% of 7.4 million cycles on healthy paths, and the slowest of 553 repairs in 256 ms.
