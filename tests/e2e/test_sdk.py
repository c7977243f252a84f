"""The header and the Python module, in the surroundings that programs have."""
import ctypes
import fcntl
import grp
import os
import pwd
import resource
import shutil
import subprocess
import sys
import time
import unittest
from pathlib import Path
from unittest import mock

import harness
from harness import wait_for
from test_real_frames import plant

SDK = Path(__file__).parents[2] / "sdk"
sys.path.insert(0, str(SDK))
import hollowmere  # noqa: E402

LOCKED = r"""
#include <hollowmere.h>
int main(void) {
  struct hm_program stage;
  struct hm_turn turn;
  if (mlockall(MCL_FUTURE) != 0 || !hm_open(&stage, HM_STAGE, "edge-1", "locked", NULL)) return 1;
  for (;;) hm_next(&stage, &turn, -1);
}
"""


class SdkTest(harness.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = self.start(plant(), controllers=1, agents=1)

    def processes(self, name):
        return sum(one["processes"] for one in self.cluster.get("/v1/cluster")["programs"] if one["name"] == name)

    def attach(self, role, node, name):
        program = getattr(hollowmere, role)(node, name, self.cluster.dir)
        self.addCleanup(program.close)
        before = self.processes(name)
        wait_for(lambda: program.next(0.05) is None and self.processes(name) > before, f"{name} to attach")
        return program

    def test_any_array_can_be_sent_by_a_python_that_names_no_seals(self):
        with mock.patch.dict(vars(fcntl)):
            vars(fcntl).pop("F_ADD_SEALS", None)
            source, sink = self.attach("source", "cam-1", "c"), self.attach("sink", "plc-1", "c")
        self.cluster.put(harness.chain("c", attached=True, stages=[], deadline_us=1_000_000))
        for array, payload in (((ctypes.c_uint8 * 4 * 2)((1, 2, 3, 4), (5, 6, 7, 8)), bytes(range(1, 9))),
                               ((ctypes.c_uint8 * 4 * 0)(), b""), (memoryview(b"a-b-c")[::2], b"abc")):
            def arrives():
                if turn := source.next(0.1):
                    turn.send(array)
                return any(not one.cause and one.payload == payload for one in iter(lambda: sink.next(0), None))
            wait_for(arrives, f"{payload!r} to arrive")

    def test_a_bad_length_leaves_the_turn_open(self):
        source, sink = self.attach("source", "cam-1", "c"), self.attach("sink", "plc-1", "c")
        self.cluster.put(harness.chain("c", attached=True, stages=[], deadline_us=1_000_000))

        def is_told():
            if turn := source.next(0.1):
                self.assertRaises(Exception, turn.done, 8 / 2)
                turn.fail()
            return any(one.cause == "failed" for one in iter(lambda: sink.next(0), None))
        wait_for(is_told, "the sink to hear of the failure")

    def test_a_forked_worker_keeps_no_name_taken(self):
        sink = self.attach("sink", "plc-1", "c")
        worker = os.fork()
        if worker == 0:
            time.sleep(harness.PATIENCE_S + 10)
            os._exit(0)
        self.addCleanup(os.waitpid, worker, 0)
        self.addCleanup(os.kill, worker, 9)
        sink.close()
        wait_for(lambda: self.processes("c") == 0, "the sink to be missed")

    def test_a_program_that_locks_its_memory_attaches_and_stays_small(self):
        program = self.folder / "locked"
        subprocess.run(["cc", "-Wall", "-Wextra", "-Werror", f"-I{SDK}", "-o", program, "-x", "c", "-"], input=LOCKED,
                       text=True, check=True)
        limit = min(8 << 20, resource.getrlimit(resource.RLIMIT_MEMLOCK)[1] % (1 << 63))
        child = subprocess.Popen([program], env={"HOLLOWMERE_DIR": self.cluster.dir},
                                 preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_MEMLOCK, (limit, limit)))
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        wait_for(lambda: self.processes("locked") == 1, "it to attach")
        resident_pages = int(Path(f"/proc/{child.pid}/statm").read_text().split()[1])
        self.assertLess(resident_pages * resource.getpagesize(), 20 << 20)


@unittest.skipUnless(os.getuid() == 0, "it acts as three users")
class GroupTest(harness.TestCase):
    def test_an_agent_admits_a_group_that_it_is_not_in(self):
        nobody, group = pwd.getpwnam("nobody"), grp.getgrnam("users")
        cluster = self.start(plant(), controllers=1, agents=6)
        argv = cluster.agent("edge-1")["argv"]
        cluster.kill(cluster.agent("edge-1"))
        self.folder.chmod(0o755)
        home = shutil.copytree(argv[argv.index("--credentials") + 1], self.folder / "agent")
        for path in (home, *home.iterdir()):
            os.chown(path, nobody.pw_uid, nobody.pw_gid)
        agent = subprocess.Popen([shutil.copy(harness.BINARY, home), "agent", "--nodes", "edge-1",
                                  "--credentials", home, "--controllers", argv[argv.index("--controllers") + 1],
                                  "--program-socket", home / "socket", "--program-group", group.gr_name],
                                 user=nobody.pw_uid, group=nobody.pw_gid, extra_groups=[], stderr=subprocess.DEVNULL)
        home.chmod(0o755)
        self.addCleanup(agent.wait)
        self.addCleanup(agent.kill)

        def may_use(*groups):
            return subprocess.run(["test", "-w", home / "socket"], user=1, group=1, extra_groups=groups).returncode == 0
        wait_for(lambda: may_use(group.gr_gid) or agent.poll() is not None, "the socket")
        self.assertIsNone(agent.poll())
        self.assertFalse(may_use())
