"""The header and the Python module, in the surroundings that programs have."""
import contextlib
import ctypes
import fcntl
import grp
import os
import pwd
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
import unittest
from pathlib import Path
from unittest import mock

import harness
from harness import wait_for
from test_real_frames import PERIOD_US, plant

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

# Both print a line for each result: its cause, its instance, and how many were skipped before it.
SLOW_C_SINK = r"""
#include <hollowmere.h>
int main(void) {
  struct hm_program sink;
  struct hm_turn result;
  hm_open(&sink, HM_SINK, "plc-1", "c", NULL);
  for (int left = 20; left > 0 && hm_next(&sink, &result, -1); --left) {
    printf("%s %ld %u\n", hm_cause_name(result.cause), (long)result.instance, result.skipped);
    usleep(2 * result.period_us);
  }
}
"""
SLOW_PYTHON_SINK = """
import hollowmere, itertools, time
for result in itertools.islice(hollowmere.sink("plc-1", "c"), 20):
    print(result.cause or "ok", result.instance, result.skipped)
    time.sleep(2 * result.period_us / 1e6)
"""
# Both sleep for half a second after each turn, and print how long after its `finish_by_us` they asked for it.
SLEEPY_C_SOURCE = r"""
#include <hollowmere.h>
int main(void) {
  struct hm_program source;
  struct hm_turn turn;
  hm_open(&source, HM_SOURCE, "cam-1", "c", NULL);
  for (int left = 3; left > 0;) {
    const int64_t asked_us = hm_now_us();
    if (!hm_next(&source, &turn, -1)) continue;
    printf("%ld\n", (long)(asked_us - turn.finish_by_us));
    hm_done(&source, 0);
    usleep(500000);
    --left;
  }
}
"""
SLEEPY_PYTHON_SOURCE = """
import hollowmere, time
source = hollowmere.source("cam-1", "c")
for _ in range(3):
    asked_us, turn = hollowmere.now_us(), source.next()
    print(asked_us - turn.finish_by_us)
    turn.done(0)
    time.sleep(0.5)
"""
# Both attach twice, and each time take one frame and fork a child that leaves.
PINNING_C_STAGE = r"""
#include <hollowmere.h>
#include <sys/wait.h>
static const char *start, *end;
static void pin(const void* memory, size_t bytes) { start = memory, end = start + bytes, puts("pin"); }
static void unpin(const void* memory) { puts(memory == start ? "unpin" : "other"); }
int main(void) {
  struct hm_program stage;
  struct hm_turn turn;
  setbuf(stdout, NULL);
  hm_open(&stage, HM_STAGE, "edge-1", "model", NULL);
  stage.pin = pin, stage.unpin = unpin;
  for (int left = 2; left > 0 && hm_next(&stage, &turn, -1); --left) {
    if (fork() == 0) hm_close(&stage), _exit(0);
    wait(NULL);
    puts(start <= (const char*)turn.input && (const char*)turn.input < end ? "inside" : "outside");
    hm_done(&stage, 0);
    hm_close(&stage);
  }
}
"""
PINNING_PYTHON_STAGE = """
import contextlib, gc, hollowmere, os
@contextlib.contextmanager
def pin(memory):
    global pinned
    pinned = memory.obj
    print("pin")
    try:
        yield
    finally:
        print("unpin")
stage = hollowmere.stage("edge-1", "model", pin=pin)
for _ in range(2):
    turn = stage.next()
    if os.fork() == 0:
        del turn
        gc.collect()
        os._exit(0)
    os.wait()
    print("inside" if turn.input.obj is pinned else "outside")
    turn.done(0)
    stage.close()
"""
SOURCE = "import hollowmere\nfor turn in hollowmere.source('cam-1', 'c'): turn.send(b'x')"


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

    def compile(self, code, sdk=SDK):
        program = self.folder / "program"
        subprocess.run(["cc", "-Wall", "-Wextra", "-Werror", f"-I{sdk}", "-o", program, "-x", "c", "-"], input=code,
                       text=True, check=True)
        return program

    def spawn(self, *argv, **options):
        child = subprocess.Popen(argv, env={"HOLLOWMERE_DIR": self.cluster.dir, "PYTHONPATH": SDK}, **options)
        self.enterContext(child)
        self.addCleanup(child.kill)
        return child

    def start_example(self, node="edge-1", more_code=""):
        child = self.spawn(self.compile((SDK.parent / "examples/programs/model.c").read_text() + more_code), node)
        wait_for(lambda: self.processes("count-spots") == 1, "it to attach", timeout=20)
        return child

    def test_the_shared_memory_is_left_out_of_core_dumps(self):
        self.attach("stage", "edge-1", "model")
        for pid in (os.getpid(), self.start_example().pid):
            mappings = Path(f"/proc/{pid}/smaps").read_text().split("hollowmere-frames")[1:]
            flags = [mapping.split("VmFlags:")[1].splitlines()[0].split() for mapping in mappings]
            with self.subTest(is_python=pid == os.getpid()):
                self.assertEqual({"dd" in one for one in flags}, {True})

    def test_an_error_that_a_signal_handler_raises_reaches_the_program(self):
        def bark(*_):
            raise TimeoutError(110, "the watchdog")
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, bark))
        for sink in (self.attach("sink", "plc-1", "c"), hollowmere.sink("nowhere", "c", self.cluster.dir)):
            with self.assertRaisesRegex(TimeoutError, "the watchdog"):
                signal.setitimer(signal.ITIMER_REAL, 0.12)
                sink.next(2)
        self.assertEqual(self.processes("c"), 1)

    def test_the_example_in_c_outlives_a_handled_signal(self):
        child = self.start_example(more_code="""
            #include <signal.h>
            static void ignore(int number) { (void)number; }
            __attribute__((constructor)) static void library(void) { signal(SIGCHLD, ignore); }""")
        child.send_signal(signal.SIGCHLD)
        self.assertRaises(subprocess.TimeoutExpired, child.wait, 0.3)

    def test_the_module_attaches_without_what_python_3_9_added(self):
        with mock.patch.dict(vars(socket)):
            del vars(socket)["recv_fds"]
            self.attach("sink", "plc-1", "c")

    def test_a_limit_on_file_size_does_not_kill_the_agent(self):
        agent = self.cluster.agent("edge-1")["pid"]
        resource.prlimit(agent, resource.RLIMIT_FSIZE, (100 << 20, 1 << 30))
        refused = hollowmere.stage("edge-1", "model", self.cluster.dir)
        wait_for(lambda: refused.next(0.05) or refused.problem, "the refusal")
        refused.close()
        self.assertIn("limit on file size", refused.problem)
        resource.prlimit(agent, resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
        self.attach("stage", "edge-1", "model")

    def test_programs_attach_at_nodes_with_the_longest_ids(self):
        names = ["e" * 253, "e" + "\u00e9" * 126, "e/" * 126 + "e"]
        layout = plant()
        layout["nodes"] += [{"id": name, "kind": "edge", "lanes": 1} for name in names]
        layout["links"] += [{**layout["links"][0], "id": f"long-{number}", "a": "cell", "b": name}
                            for number, name in enumerate(names)]
        self.cluster = self.enterContext(harness.Cluster(self.folder / "long", layout, controllers=1, agents=1))
        for name in names:
            child = self.start_example(name)
            self.attach("stage", name, "model")
            child.kill()
            wait_for(lambda: self.processes("count-spots") == 0, "it to go")

    def test_n2383_a_source_that_wakes_gets_no_turn_that_is_long_past(self):
        self.cluster.put(harness.chain("c", attached=True, stages=[], deadline_us=200_000))
        self.spawn(sys.executable, "-B", "-c", "import hollowmere\nfor _ in hollowmere.sink('plc-1', 'c'): pass")
        for argv in ([sys.executable, "-B", "-c", SLEEPY_PYTHON_SOURCE], [self.compile(SLEEPY_C_SOURCE)]):
            output, _ = self.spawn(*argv, stdout=subprocess.PIPE, text=True).communicate(timeout=harness.PATIENCE_S)
            self.assertLessEqual(max(map(int, output.split())), 100_000, argv[0])

    def test_a_sink_that_is_too_slow_gets_results_in_time_and_a_count_of_the_others(self):
        self.spawn(sys.executable, "-B", "-c", SOURCE)
        self.cluster.put(harness.chain("c", attached=True, stages=[], deadline_us=200_000))
        for argv in ([sys.executable, "-B", "-c", SLOW_PYTHON_SINK], [self.compile(SLOW_C_SINK)]):
            output, _ = self.spawn(*argv, stdout=subprocess.PIPE, text=True).communicate(timeout=harness.PATIENCE_S)
            causes, instances, skipped = zip(*map(str.split, output.splitlines()))
            with self.subTest(argv[0]):
                self.assertGreaterEqual(causes[10:].count("ok"), 6, causes)
                periods = (int(instances[-1]) - int(instances[9])) // PERIOD_US
                self.assertEqual(10 + sum(map(int, skipped[10:])), periods)

    def test_programs_of_release_0_5_0_serve_a_chain_together_with_a_group(self):
        self.check_old_programs(Path(__file__).parent / "fixtures/sdk-0.5.0")

    def test_programs_of_release_0_6_0_serve_a_chain_together_with_a_group(self):
        self.check_old_programs(Path(__file__).parent / "fixtures/sdk-0.6.0")

    def check_old_programs(self, old):
        self.spawn(sys.executable, "-B", "-c", f"import sys; sys.path.insert(0, '{old}')\n{SOURCE}")
        self.spawn(self.compile((SDK.parent / "examples/programs/model.c").read_text(), old), "edge-1")
        wait_for(lambda: self.processes("count-spots"), "it to attach")
        stages = [{"program": "count-spots", "wcet_us": 10_000, "out_bytes": 4, "on": ["edge-1"]}]
        self.cluster.put(harness.chain("c", attached=True, stages=stages, deadline_us=1_000_000, readmit=True))
        group = hollowmere.Group([hollowmere.sink("plc-1", "c", self.cluster.dir)])
        self.addCleanup(group.close)
        wait_for(lambda: (found := group.next(0.1)) and found[1].payload == bytes(4), "a result")
        group.close()
        wait_for(lambda: self.processes("c") == 1, "the sink to leave")
        sink = "import hollowmere\nprint(next(bytes(r.payload) for r in hollowmere.sink('plc-1', 'c') if not r.cause))"
        child = self.spawn(sys.executable, "-B", "-c", f"import sys; sys.path.insert(0, '{old}')\n{sink}",
                           stdout=subprocess.PIPE, text=True)
        self.assertEqual(child.communicate(timeout=harness.PATIENCE_S)[0], f"{bytes(4)}\n")

    def test_one_thread_serves_the_sources_stages_and_sinks_of_many_chains_also_after_it_has_left(self):
        names = [f"c{number}" for number in range(4)]
        roles = {getattr(hollowmere, role)(node, name, self.cluster.dir): role for name in names
                 for role, node in (("source", "cam-1"), ("stage", "edge-1"), ("sink", "plc-1"))}
        group, served = hollowmere.Group(roles), set()
        self.addCleanup(group.close)
        self.assertRaisesRegex(ValueError, "in a group", next(iter(roles)).next, 0)

        def serve():
            while found := group.next(0.01):
                program, item = found
                if roles[program] != "sink":
                    item.send(bytes(item.input).upper() or f"{item.chain} {item.instance}".encode())
                elif not item.cause:
                    self.assertEqual(item.payload, f"{item.chain} {item.instance}".upper().encode())
                    served.add(item.chain)
                if served == set(names):
                    return True
        wait_for(lambda: serve() or all(self.processes(name) == 3 for name in names), "all to attach")
        for name in names:
            stages = [{"program": name, "wcet_us": 2000, "out_bytes": 40, "on": ["edge-1"]}]
            self.cluster.put(harness.chain(name, attached=True, bytes=40, stages=stages, deadline_us=1_000_000))
        wait_for(serve, "results of all")
        served.clear()
        group.close()
        wait_for(serve, "results of all again")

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

    def test_a_stage_pins_its_input_for_each_stay_and_no_child_unpins_it(self):
        self.spawn(sys.executable, "-B", "-c", SOURCE)
        stages = [{"program": "model", "wcet_us": 10_000, "out_bytes": 1, "on": ["edge-1"]}]
        for argv in ([sys.executable, "-Buc", PINNING_PYTHON_STAGE], [self.compile(PINNING_C_STAGE)]):
            stage = self.spawn(*argv, stdout=subprocess.PIPE, text=True)
            wait_for(lambda: self.processes("model"), "it to attach")
            self.cluster.put(harness.chain("c", attached=True, stages=stages, deadline_us=1_000_000, readmit=True))
            output, _ = stage.communicate(timeout=harness.PATIENCE_S)
            self.cluster.cli("retire", "c")
            wait_for(lambda: not self.processes("model"), "it to go")
            with self.subTest(argv[0]):
                self.assertEqual(output.split(), ["pin", "inside", "unpin"] * 2)

    def test_a_stage_is_not_ready_while_it_pins_and_may_try_again_after_an_error(self):
        ready = []

        def pin(_):
            time.sleep(0.5)
            ready.append(self.processes("model"))
            if len(ready) == 1:
                raise OSError("no memory to lock")
            return contextlib.nullcontext()
        stage = hollowmere.stage("edge-1", "model", self.cluster.dir, pin=pin)
        self.addCleanup(stage.close)
        self.assertRaisesRegex(OSError, "no memory to lock", stage.next, harness.PATIENCE_S)
        wait_for(lambda: stage.next(0.05) or self.processes("model"), "it to attach")
        self.assertEqual(ready, [0, 0])

    def test_a_batch_is_answered_only_with_one_row_for_each_frame(self):
        batch = [mock.Mock(), mock.Mock()]
        self.assertRaisesRegex(ValueError, "batch of 2", hollowmere.send_batch, batch, [b"too few"])
        hollowmere.send_batch(batch, [b"a", b"b"])
        self.assertEqual([turn.mock_calls for turn in batch], [[mock.call.send(b"a")], [mock.call.send(b"b")]])

    def test_a_bad_length_leaves_the_turn_open(self):
        source, sink = self.attach("source", "cam-1", "c"), self.attach("sink", "plc-1", "c")
        self.cluster.put(harness.chain("c", attached=True, stages=[], deadline_us=1_000_000))

        def is_told():
            if turn := source.next(0.1):
                self.assertRaises(Exception, turn.done, 8 / 2)
                turn.fail()
            return any(one.cause == "failed" for one in iter(lambda: sink.next(0), None))
        wait_for(is_told, "the sink to hear of the failure")

    def test_a_turn_is_answered_once_wherever_a_signal_handler_raises(self):
        """N1584. A handler runs between two instructions, and so does this tracer."""
        def raise_at(count):
            left = iter(range(count))

            def trace(frame, event, _):
                frame.f_trace_opcodes = True
                if event == "opcode" and next(left, None) is None:
                    raise TimeoutError
                return trace if frame.f_code.co_name in ("answer", "receive", "tell_agent", "_take_bell") else None
            return trace

        source = self.attach("source", "cam-1", "c")
        self.cluster.put(harness.chain("c", attached=True, stages=[], deadline_us=1_000_000))
        with self.assertNoLogs("hollowmere"):
            for count in range(0, 1000, 2):
                try:
                    sys.settrace(raise_at(count))
                    source.next(5).send(b"x")
                    break
                except TimeoutError:
                    self.assertIsNotNone(source.next(5), f"no turn came after an error at instruction {count}")
                finally:
                    sys.settrace(None)
        self.assertTrue(50 < count < 998, count)

    def test_a_program_attaches_wherever_a_signal_handler_raises_while_it_takes_the_welcome(self):
        """N1892. A handler runs between two instructions, and so does this tracer."""
        def raise_at(count):
            left = iter(range(count))

            def trace(frame, event, _):
                frame.f_trace_opcodes = True
                if event == "opcode" and next(left, None) is None:
                    raise TimeoutError
                return trace if frame.f_code.co_name in ("receive", "_take_welcome") else None
            return trace

        source = self.attach("source", "cam-1", "c")
        self.cluster.put(harness.chain("c", attached=True, stages=[], deadline_us=1_000_000))
        for count in range(0, 240, 12):
            source.close()
            sys.settrace(raise_at(count))
            with self.assertRaises(TimeoutError), contextlib.ExitStack() as stack:
                stack.callback(sys.settrace, None)
                for _ in range(10):
                    source.next(harness.PATIENCE_S)
            self.assertIsNotNone(source.next(harness.PATIENCE_S), f"no turn came after an error at instruction {count}")

    def test_a_thread_keeps_off_the_agents_busy_core_of_those_that_its_program_has_chosen(self):
        own = sorted(os.sched_getaffinity(0))
        if len(own) < 3:
            self.skipTest("it takes three cores")
        self.addCleanup(os.sched_setaffinity, 0, own)
        board = hollowmere._Board(memoryview(bytearray(4096)), hollowmere._record_in(b""))
        for chosen, busy, left in ((3, 0, [1, 2]), (None, 1, [0, 2]), (None, None, [0, 1, 2]), (1, 0, [0])):
            if chosen:
                os.sched_setaffinity(0, own[:chosen])
            board.ours[hollowmere._BUSY_CORE] = 0 if busy is None else own[busy] + 1
            board.keep_off_busy_core()
            self.assertCountEqual(os.sched_getaffinity(0), [own[index] for index in left])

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
        program = self.compile(LOCKED)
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
