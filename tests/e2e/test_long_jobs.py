"""Work that takes long, and a controller's thread that is stuck."""
from __future__ import annotations

import ctypes
import os
import subprocess
from pathlib import Path

import harness
from harness import wait_for

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000


class LongJobs(harness.TestCase):
    def freeze(self, pid: int, name: str) -> None:
        """Stops the threads of that name, and no others, until the test ends."""
        libc = ctypes.CDLL(None, use_errno=True)
        threads = [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()
                   if (task / "comm").read_text().strip() == name]
        self.assertTrue(threads)
        for thread in threads:
            if libc.ptrace(PTRACE_SEIZE, thread, None, None) != 0:
                self.skipTest(f"ptrace: {os.strerror(ctypes.get_errno())}")
            self.addCleanup(libc.ptrace, PTRACE_DETACH, thread, None, None)
            libc.ptrace(PTRACE_INTERRUPT, thread, None, None)
            os.waitpid(thread, WAIT_FOR_THREADS)

    def test_a_leader_whose_own_thread_is_stuck_is_replaced(self) -> None:
        self.expect_another_leader_after_freezing("controller")

    def test_a_leader_whose_decider_is_stuck_is_replaced(self) -> None:
        self.expect_another_leader_after_freezing("decider")

    def expect_another_leader_after_freezing(self, thread: str) -> None:
        cluster = self.start(agents=1)
        leader = cluster.leader()
        other = (leader + 1) % 3
        self.freeze(cluster.controller(leader)["pid"], thread)
        wait_for(lambda: cluster.request("GET", "/v1/cluster", controller=other).body["leader"] not in (None, leader),
                 "another leader")
        wait_for(lambda: cluster.request("PUT", "/v1/chains/c", harness.chain("c"), other).status == 200, "a decision")

    def test_a_long_dry_run_reports_progress_and_holds_up_no_other_request(self) -> None:
        cluster = self.start(controllers=1, agents=1)
        self.freeze(cluster.controller(0)["pid"], "plan-background")
        chains = self.write("chains.json", [harness.chain(f"c{i}", wcet_us=100, bytes=100) for i in range(20)])
        command = [harness.BINARY, "plan", "-f", str(chains), "--dir", str(cluster.dir)]
        plan = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        self.enterContext(plan)
        self.addCleanup(plan.kill)
        assert plan.stderr
        self.assertIn("Planned 0 of 20", plan.stderr.readline())
        cluster.put(harness.chain("other"), wait="running")
        self.assertIsNone(plan.poll())
