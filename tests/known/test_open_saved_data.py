"""Open bugs of the ways back from a disaster."""
import random
from pathlib import Path

import harness
from known import demand, expected_failure


class SavedData(harness.TestCase):
    @expected_failure("N10")
    def test_large_specs_that_never_repeat_do_not_pile_up_in_memory(self):
        cluster = self.start(controllers=1, agents=1)
        chance = random.Random(1)

        def resident_kb_after(puts):
            for _ in range(puts):
                stages = [{"wcet_us": 100, "out_bytes": 50,
                           "wcet_us_on": {chance.randbytes(125).hex(): 100 for _ in range(64)}} for _ in range(8)]
                cluster.put(harness.chain("c", stages=stages))
            return 4 * int(Path(f"/proc/{cluster.controller(0)['pid']}/statm").read_text().split()[1])

        before_kb = resident_kb_after(200)
        each_kb = (resident_kb_after(400) - before_kb) / 400
        # The manual's 1.5 GiB must hold the 250,000 revisions that are kept.
        demand(each_kb * 250_000 < 1.5 * 2 ** 20, f"each revision keeps {each_kb:.0f} KB")
