# N1519: a huge protected changeover holds up repairs

**Open.** An independent tester, which is a model, found it.

**How it shows.** One atomic changeover adds 4,500 protected chains to a plant with a hyperperiod of 2.5 s. A chain outside it whose node fails meanwhile is out for 3 to 4.5 s, and longer on a busy machine.

**Cause.** The reserve of all its fallbacks is booked in one log entry, by the leader and then by each controller. That cost grows with the hyperperiod's slots.

**What would mend it.** A cheaper reserve, or a refusal of an atomic changeover by the slots that it books. The limit for that has to be measured on a quiet machine, and nothing was tried.

**Test.** Its script in `tests/known/finds/open.txt` is expected to fail.
