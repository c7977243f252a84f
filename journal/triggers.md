# Triggered sources: standing slots, pushes and manifests

**The problem.** Most factory cameras fire on a photo-eye, and release 0.6.0 knew only periods. A source had to queue its pictures and skip most of a short period. To answer within 150 ms of a trigger, two servers held 4 cameras where 13 fit.
No proof covered the trigger. The picture crossed its cable, and then waited out the booked crossing again. A failed frame did not say which part it was.

**The rule.** A triggered chain books an ordinary grant, with a standing period P of at most its least gap. A frame takes the first unused instance from its trigger on, so it waits for less than `burst` × P, and the proof takes that off the deadline.
An instance stays open until its frame's last chance *at the host*, which lies after the booked crossing. So the cable is paid for once. An instance with no frame goes on empty.

That last sentence does most of the work. Probes, trials, repairs, fallbacks, stints and the sinks' forecasts see an instance in each period, as ever, and needed no case for an hour of silence.
What is new lies at the two ends: `ends/triggers` answers the source's turns from a queue, and `ends/part_words` turns a word for each instance into a word for each part.

## What it gains

`bench/triggers.py` has two servers of one lane behind ordinary switches, hosted cameras and a hosted PLC, real frames on loopback, and default settings. Each camera is a stand-in that takes as long as its booked pace needs, and the model is a sleep.
The figures for 0.6.0 are those of the tester that reported the problem, which is a model.

| | 0.6.0 | Now |
|---|---|---|
| Cameras of 1.3 MB held within 150 ms of a photo-eye, with a model of 15 ms | 4, with no proof | 12, proven |
| A car with 40 pictures of 5 MB, every 57 s | A stream of 5 Hz that mostly skips | `burst: 40`; four stations, and the last verdict after 8.1 s of the 10 allowed |

[The figures](../docs/figures.md#triggered-cameras) have the measured times.

## The choices

| Question | Options | Choice |
|---|---|---|
| Who picks P | A formula in the reader; the planner | The reader gives the longest that the deadline could allow, and admission shortens it until the chain fits an empty plant. By hand, a formula that was safe for any path left the photo-eye 75 ms, which holds 10 cameras. The planner finds that 100 ms fits, which holds 12. The choice ignores other chains, so a spec that is applied again stays the same. |
| How a frame gets to the agent | The SDK queues it and answers ordinary turns; one turn with no time limit; a push with an answer | The first needs a thread in a header-only SDK, or a source that wakes in each period. The second cannot be taken back when the camera goes to another host, and its list of recipes goes stale. A push costs one round trip, and its answer is the clear error. |
| How a tag travels | In each parcel's head; behind the payload, as a state does; in the first parcel | The head is booked for each packet, and a trailer needs a copy of the picture. In the first parcel it costs other chains no byte, so none of their seeds changed course. |
| A tag whose frame is lost | Count it; send it again when the sink asks; repeat it unasked | There is no way back from a sink. Each message repeats the latest parts in 512 bytes, and an empty one too. So a dead stage's parts are told by name after the repair. |
| A frame beyond the rate | Queue it; drop it; let it take a spare instance | A queue makes the sound frames behind it late. It takes an instance only if the next frame that the rate allows would still get one in time. In a flood at 13 times the rate, every frame within the rate was on time. |
| A source that fires at just its gap | Judge it to the microsecond | Half of its frames would be beyond the rate, by the jitter of reading the clock. A frame may be a sixteenth of the gap early. It still uses up a whole gap, so that cannot add up. |
| Which of two hosts takes a picture that both have | Each goes by its own phase; both go by the cycle; both go by the former host's phase | With two phases, the first gives a frame near the handover to both or to neither. The second [lost parts in plain drains](bugs/n2581-a-drain-loses-a-triggered-part.md). So the former host keeps each frame for which it has an instance, behind the rest of its burst. |
| How a sink tells quiet from lost | A word between parts; a flag that it polls | A word, but only for a sink that asks, since a gate counts its words. |
| A trial with no part | Wait for one; commit when idle | It waits, as on a stopped line. Only a repair must not wait for the gap. The old room stays booked until the next part. |
| State | Allow it with a burst of 1 | Refused. A state is back only at the deadline of the frame before, and the point of a standing period is to be shorter than the deadline. |

## What we got wrong

- **The manifest was booked on links, and not on segments.** They count their headers in different places. The outside checker's own formula for frames showed that, before anything ran.
- **A host that got its sink back repeated 38 parts as lost.** It still knew the source's count from its former stint. We had expected it to notice the other host's instances going by, but an outlet with no grant looks at none. 3 of 1,200 seeds found it.
- **A revoked chain's sink forgot its count.** So the parts that were lost before the revocation had no word when the chain came back, in 4 of 1,500 seeds. The count now outlasts the outlet.
- **Both hosts refused the last part of a burst that spanned a planned move,** in 1 of 1,800 runs. Each went by its own queue, and the new host's was empty. Now each counts all pushes, also those that it refuses. Then 3,200 runs passed, 2,400 of them with two hosts.
- **A trial at first committed after 3 s with no part,** and the checker had an excuse for that. It broke the promise that nothing untried is committed: with a part every 57 s, nearly every broken model would have been kept. We had applied the rule for repairs to trials.
- **`apply` sent the reader's first guess as if its user had stated it,** so admission never shortened it. Each of our plants had fitted that guess, and the tests of the search had used the API.
- **The twelfth photo-eye was lost to a later change of the planner,** and no test noticed, since its PLC had a faster cable than the benchmark's. Eleven results with their manifests filled the allowance on 100 Mbit/s. A device's port now has headroom for twelve manifests more. Allowing for them as a crowd gained nothing, since a tight chain has no slack left for that.
- **Words about the path kept their place in the order.** Behind a result that `deliver_at_us` holds for seconds, they came as late, and the silence looked like a lost path. They now follow arrivals.

## What stands in the way

1. **A frame waits for its instance's release, even on an idle plant.** That is P/2 on average. To go sooner, a sink would have to be told of an instance before its release, and the rules for restarts and changing hosts rest on its never being so.
2. **Own slots hold 12 cameras of the 13 that fit** if all fire at once, and a small share of those that independent triggers would allow. That needs [pools](pools.md).
3. **A burst that spans a change of hosts** needs its last pictures at the new host, whose source may not have the camera yet. `push` refuses them at the former one. A drain's instant leaves time for the burst that was taken before the news, and a new spec's does not.
4. **A move to a later phase** makes one wait longer than the proof allows. The planner keeps the phase where it has room, and otherwise a part may be lost, with a word.

What failures do to the count of parts has [its own entry](one-word-for-each-part.md).

## The rules in 0.7.0

A [triggered source](../docs/triggers.md) gets no turns. `ends/triggers` takes them in its place, and keeps each open until its frame's last chance at the source's host. `ends/part_queue` gives each pushed frame
the first open one from its trigger on. A turn that gets none goes on empty, which frees its claims, lets a new grant start, and shows the sinks that the path works. So hosts, moves and fallbacks know only instances.

Each message has a **manifest** (`frames/manifest.h`): the source's count of parts, and the tags of the latest. It is booked as 512 bytes, travels in the first parcel, and goes on with the news of a drop.
At the sink, `ends/part_words` turns the word for each instance into one for each part that its manifest newly names.
