"""Short runs of everything together: full plants, TLS, a host for each process, and real faults."""
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

import check
import real_faults
from checker.coverage import coverage
from hosts import namespaces
from test_faults import SANITIZED


class PromisesHoldUnderRealFaults(unittest.TestCase):
    def run_and_check(self, plant, mix, *happened):
        if subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True).returncode:
            self.skipTest("this user may not make network namespaces")
        folder = Path(tempfile.mkdtemp(prefix="hollowmere-real-faults-"))
        history = namespaces.record_run(real_faults.parser().parse_args(
            ["here", str(folder / "run"), "--plant", plant, "--mix", mix]))
        self.assertFalse(bool(check.report(history, not SANITIZED)), f"The record and the logs are in {folder}")
        counts = coverage(history)
        for name in ["faults", "refusals: no_room", "chains displaced", "revisions with fallbacks",
                     "revisions of graphs",
                     "revisions with seats", "ledgers verified", "pairs of counts compared", *happened]:
            self.assertGreater(counts[name], 0, name)
        shutil.rmtree(folder)

    def test_simulated_chains(self):
        self.run_and_check("ring", "edge,cable,lossy,wipe,one_way,wall_clock,edge_alone,cut_leader,deaf,steady_clock",
                           "faults: bad link", "faults: empty disk of controllers")

    def test_real_programs(self):
        self.run_and_check("mill", "calm,program,edge,sick_stage,all_restart,switch", "results: good",
                           "turns of stages")
