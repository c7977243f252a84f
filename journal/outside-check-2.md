# The second check from outside

A late timed change is now timed anew ([ready-now](ready-now.md)). [open-problems](open-problems.md) has what is still open.

The first check's faults had all been on plants and failures that our own tests never made. So `check/` was written from the promises and the
manual alone, with its own plants, real signals, real loss and delay in network namespaces, and real steps of single processes' clocks.

| It found | What came of it |
|---|---|
| A plain put dropped a timed add, and started the chain at once. | Mended. |
| A timed change of an attached chain was never ready. | Mended. |
| After all controllers had been stopped, priority 9 was revoked beside a repaired priority 5. | [Mended.](who-is-revoked.md#a-failure-that-is-reported-late) |
| After everything had been down, a timed change came late while its status said ready. | `status` flags it. It is not timed anew. |
| A revoked chain with a timed put became `admitted` once that put had a place again. | Left: it keeps its reason, and still needs attention. |
| 1% of loss, or delay just beyond the profile, left a link healthy while attached chains lost their results. | [Mended.](real-frames.md#loss-that-keep-alives-call-bearable) |
| Chains with `survival_us` stayed short of it on a half-empty site. | [Mended](shared-reserve.md#the-way-back) for a simulated case. The site was not run again. |
| Four changeovers of 5,000 mixed chains at once timed out with `--planners 2`. | Open. |

Its last seven runs had 123 faults and 14,738 calls, and broke no rule. Eleven displacements of healthy chains in one of them were put down to
stalls of the host.
