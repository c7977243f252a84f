# What an agent can carry is booked

**The problem.** Twelve cameras of 2 Gbit/s were admitted onto one server, each with a proof, and only 43 to 59% of their frames came. The same server delivered
4 to 8 Gbit/s at 99.9%. The proof counted links and lanes, but not the one thread that opens and copies every frame.

**The rule.** Each node has a `carry_mbps`. A message that passes between two agents costs each of them its bytes, and 32,768 more, in each period. That plant now
admits one such camera by default, and the refusal of the second names the field. In three runs on a loaded machine, 1,498 of its 1,500 frames were on time.

| Question | Options | Choice |
|---|---|---|
| The default | 4,000 is what the test's server carried at worst. One core makes single packets at 2,300 to 2,700 ([real-frames](real-frames.md#bytes)). `measure-host` gave 2,800 to 3,800 on a loaded virtual machine. | 2,500, since most hosts are smaller than ours and a real card may lack offloads. |
| The cost of a message | Our first guess was 8,192 bytes. `measure-host` then found about 60 µs for a small message that has its own wake-ups, which is some 55 kB. The guess would have admitted 2.3 cores of work. | 32,768. That admits 9,500 messages a second, which is 0.6 of a core even if none shares a wake-up. |
| Slot by slot, or as a mean | An agent's work does not keep to slots, and its lateness is already in the links' jitter. | The mean over a period. Several large pictures that arrive at once can still be late. |
| Fallbacks | A shared reserve holds more, but a promotion would have to drop other chains' fallbacks from links that it does not use. | In full, so a promotion adds nothing. |
| Both grants of a move | A new spec never flows beside the old one, but a migration does, and the bookings cannot tell them apart. | Both count, unless they have the same slots. A chain that takes more than half of an agent needs `interrupt` to move. |

**Ledgers of 0.4.0** can be far over the default. Revoking their chains would stop a line at an upgrade, and raising the limit to fit would keep the wrong promise. Their grants
do not say how large their messages are, so that is bounded by their least budget on a link. They add that load, but are never themselves said not to fit. We ran 0.4.0
with three such cameras on one server, stopped it, and started this release. All three stayed, a fourth was refused until `carry_mbps` was raised, and lowering it again was refused.

**Not done.** The limit is for a node, so an agent that serves several nodes has the sum of theirs.

## An agent that falls behind anyway

We declared 100,000 Mbit/s for the server and gave it ten such cameras, with priorities from 9 down to 0. All processes shared six cores of a busy machine. Each row is one run.

| Rule | Links called `degraded` | On time, from the highest priority down |
|---|---|---|
| None | All ten | 99%, 87%, 20%, 3%, and the rest under 1%; all misses were `lost` |
| Own overflows are excused, and chains are shed after a loss while the thread is over 75% busy | None | 99%, 92%, 72%, 35%, 11%, and so on. Almost nothing was shed. |
| Shed after three losses whose lateness built up while the thread was at work | None | 99.7%, 98.8%, 98.6%, and the rest shed most of the time |
| The same, but no chain is tried again before a higher one of its size | None | 100%, 99.7%, and the rest shed; all but one miss were `late` |

**The wrong guess** was that overload shows as a busy thread. The cameras' pictures come close together, so the thread falls behind in each period and is idle for the rest. A stall of the host also loses frames, and shedding would not help there.
The two differ in how the lateness grows: little by little, or at once.

**Who drops.** The receiver could discard parcels itself, but reading and opening them is most of their cost. So it asks the sender to pass on only the news.

**What is left.** Each failed trial of a shed chain costs the others a frame or so, which is why the pauses grow. A frame whose last parcel overflows still counts as `lost`. Only the agent's log names the overloaded node, not `status`.
With the default limit, one of twelve cameras was admitted, and 999 of its 1,000 frames were on time.
