# N1545: a timed retire and put kept the old state

**Found by.** An independent tester, which is a model.

**How it showed.** A changeover with `at` retired a chain and put it again. It was accepted, but the state went on.

**Cause.** The pair interrupts its chain, which a timed change cannot do. The retire was silently left out.

**Fix.** The pair gets a 400 with `at`, as `interrupt` does.

**Test.** `Changeover.N1545…`. It was not run without the fix; the tester's two scripts showed the bug, and now pass.

**Cost.** A client that sent such a pair must send the put alone.
