# N146: a new cluster beside running agents (open)

**Found by** an independent tester that is a model.

**How it shows.** After `init --plant` beside agents that ran on, an attached chain gets no result, and nothing is counted, until the new plant time passes the old.

**Cause,** from reading. A leader whose log has no time yet begins at zero without asking the agents (`PlantClock::lead`). Generations and grant ids begin again too.

**Not fixed.** Either every new cluster waits for its agents' clocks, or an agent learns the cluster's id and forgets everything when it changes. Neither was tried.

**Test.** `tests/known/test_open_saved_data.py`, expected to fail.
