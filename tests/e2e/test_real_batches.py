"""A real program gets the frames of several chains in one turn."""
import collections
import contextlib
import sys
import threading
from pathlib import Path

import harness
from harness import wait_for
from test_real_frames import plant

sys.path.insert(0, str(Path(__file__).parents[2] / "sdk"))
import hollowmere  # noqa: E402

# Two single frames would not fit in a period.
TIMES = [30_000, 31_000, 32_000, 33_000]
CHAINS = ["good-1", "good-2", "fails", "silent"]


class RealBatches(harness.TestCase):
    def serve(self, program, handle):
        over = threading.Event()

        def loop():
            with contextlib.closing(program):
                while not over.is_set():
                    if batch := program.next_batch(0.1):
                        handle(batch)
        thread = threading.Thread(target=loop)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(over.set)

    def test_one_process_serves_a_batch_and_no_frame_harms_another(self):
        cluster = self.start(plant(), controllers=1, agents=6)
        sizes, heard, healthy = collections.Counter(), collections.defaultdict(list), set(CHAINS)

        def work(batch):
            sizes[len(batch)] += 1
            for turn in reversed(batch):
                if turn.chain in healthy:
                    turn.send(bytes(turn.input) + f"/{turn.chain} {turn.instance}".encode())

        def send(batch):
            if batch[0].chain != "silent" or "silent" in healthy:
                batch[0].send(f"{batch[0].chain} {batch[0].instance}".encode())

        def hear(batch):
            result, = batch
            name = f"{result.chain} {result.instance}"
            heard[result.chain].append(result.cause or bytes(result.payload) == f"{name}/{name}".encode())
        self.serve(hollowmere.stage("edge-1", "model", cluster.dir), work)
        wait_for(lambda: cluster.get("/v1/cluster")["programs"], "the stage")
        for name in CHAINS:
            self.serve(hollowmere.source("cam-1", name, cluster.dir), send)
            self.serve(hollowmere.sink("plc-1", name, cluster.dir), hear)
            stages = [{"program": "model", "wcet_us": TIMES, "out_bytes": 100}]
            cluster.put(harness.chain(name, attached=True, bytes=100, deadline_us=1_000_000, stages=stages),
                        wait="running")
        wait_for(lambda: sizes[4] >= 5, "full batches")

        healthy -= {"fails", "silent"}
        good = {name: heard[name].count(True) for name in healthy}
        wait_for(lambda: sizes[3] >= 10 and all(heard[name].count(True) > count + 10 for name, count in good.items()),
                 "the others to go on")
        self.assertIn("failed", heard["fails"])
        for name in healthy:
            self.assertFalse({False, "failed"} & set(heard[name]), name)

        def declared():
            return {one["frames"]: one["wcet_us"] for one in cluster.get("/v1/timings")["run_times"]}
        wait_for(lambda: declared().items() >= {3: TIMES[2], 4: TIMES[3]}.items(), "the run times of each size")
        fitted = cluster.cli_json("profile", "--program", "model")["wcet_us"]
        self.assertEqual((len(fitted), fitted), (4, sorted(fitted)))
        cluster.cli("retire", *CHAINS)
        wait_for(lambda: not declared(), "the chains to leave")
        self.assertGreaterEqual(cluster.cli_json("profile", "--program", "model")["wcet_us"][3], fitted[3])

    def test_a_table_of_timings_gives_a_list_that_bounds_it(self):
        def profile(table, *options, **more):
            return harness.run("profile", "--run-times", "-", *options, stdin=table, **more)
        table = "Batch size;Latency (ms)\n1;3,001\n1;2,5\n2;2,9\n4;5,75\n"
        self.assertIn('"wcet_us": [3001, 3001, 5750, 5750]', profile(table, "--decimal-comma").stdout)
        self.assertIn('"wcet_us": [110, 165]', profile("1,100\n2,150\n", "--margin", 10).stdout.splitlines())
        for table, complaint in (("frames,us\n65,9\n", "1 to 64 frames"), ("frames,us\n0,9\n", "1 to 64 frames"),
                                 ("batch,images/s\n1,900\n", "whole batch"), ("a,b\n1,2\n", "must be headed"),
                                 ("frames,time\n1,2.5\n", "--unit")):
            self.assertIn(complaint, profile(table, expect=2).stderr)
