# N2320: a put shortly before a timed change stopped the line, and nobody was told

**Found by** an independent tester, which is a model. It needs no fault. Release 0.6.0 has it.

**How it showed.** A chain of 100 ms had a timed change. 1.7 s before its time, a put gave it a period of 1 s. The camera had no turn, and the PLC no word, for five cycles.

**Cause.** The running spec stops at the switch, and the new one's first frame comes up to one of its own periods later. Here the timed change came in between, so the new spec never had a frame.

**Fix.** A change is not armed if one of its chains would stop for a spec that gets no frame before that chain's timed change (`is_cut_short` in `ledger/candidate.h`). It stays `preparing`, and is aborted at that time as before.
If the timed change is cancelled, it goes on. The two requests can also come in the other order, which the tester had not tried. So a time that is not after an armed spec's first frame is refused as `too_late`.

| Option | Against |
|---|---|
| Let the old spec run up to the new one's first frame, in every switch | It changes each move to a longer period, for a case that needs a timed change. Pictures and states of both specs would then come closer than today's rules assume. |
| Refuse the put | Its instant is known only once its programs have loaded. |

**Tests.** `SlowSpecBeforeATimedChange` in `tests/simulation/timed_switch_test.cpp`.

[N2191](n2191-silence-behind-a-silent-switch.md) left the same trace, and was probably this bug.
