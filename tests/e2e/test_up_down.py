"""`up` and `down`: what they start, what they leave, and what they never touch."""
import json
import os
import shutil
import signal
import socket
import stat
import subprocess
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
from harness import alive, chain, run


def pids(manifest):
    return [process["pid"] for process in manifest["controllers"] + manifest["agents"]]


class UpTest(harness.TestCase):
    def test_describes_a_ready_cluster_and_keeps_its_token_private(self):
        cluster = self.start()
        manifest = cluster.manifest
        self.assertEqual(stat.S_IMODE((cluster.dir / "cluster.json").stat().st_mode), 0o600)
        self.assertCountEqual([agent["nodes"] for agent in manifest["agents"]],
                              [[node["id"]] for node in harness.plant()["nodes"] if node["kind"] != "device"])
        first, last = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
        for index, url in enumerate(cluster.urls):
            self.assertTrue(cluster.request("GET", "/v1/cluster", controller=index).body["ready"])
            self.assertFalse(20_000 < first <= urllib.parse.urlsplit(url).port <= last)
        for process in manifest["controllers"] + manifest["agents"]:
            self.assertTrue(os.path.isabs(process["argv"][0]))
            self.assertNotIn(cluster.token, Path(f"/proc/{process['pid']}/cmdline").read_text())
            self.assertNotIn(cluster.token, Path(process["log"]).read_text())
            self.assertEqual(os.getsid(process["pid"]), process["pid"])

    def test_takes_its_directory_from_the_environment_and_leaves_no_controller_catching_up(self):
        cluster = self.start(agents=1)
        for _ in range(8):
            cluster.down()
            run("up", env={**os.environ, "HOLLOWMERE_DIR": str(cluster.dir)})
            self.assertNotIn("catching up", cluster.cli("status", expect=None).stdout)

    def test_a_bare_address_on_loopback_means_https_to_a_client_with_an_authority(self):
        cluster = self.start(controllers=1, agents=1, tls=True)
        run("get", "--endpoints", cluster.urls[0].removeprefix("https://"), "--ca-file", cluster.manifest["ca"],
            "--request-timeout", "10s", env={**os.environ, "HOLLOWMERE_TOKEN": cluster.token})

    def test_every_admitted_chain_is_there_after_down_and_up(self):
        cluster = self.start()
        before = [cluster.put(chain(f"c{i}"), wait="running") for i in range(5)]
        started = pids(cluster.manifest)
        cluster.down()
        self.assertFalse(any(map(alive, started)))
        run("up", "--dir", cluster.dir, "--agents", 2)
        self.assertEqual(len(cluster.manifest["agents"]), 2)
        for status in before:
            self.assertEqual(cluster.wait_state(status["id"], "running")["spec"], status["spec"])

    def test_a_second_up_starts_only_what_is_missing(self):
        cluster = self.start()
        cluster.put(chain("c1"))
        before = cluster.manifest
        cluster.kill(cluster.controller(0))
        shutil.rmtree(before["controllers"][0]["data_dir"])
        os.kill(cluster.agent("edge-1")["pid"], signal.SIGSTOP)
        cluster.up()
        self.assertEqual(pids(cluster.manifest)[1:], pids(before)[1:])
        self.assertEqual(cluster.request("GET", "/v1/chains/c1", controller=0).status, 200)

    def test_undoes_the_faults_that_a_replay_left(self):
        cluster = self.start(agents=2)
        faults = [{"op": "fail", "how": "pause", "links": ["sw-1:sw-2", "cam-2:cell"], "nodes": ["edge-2"]},
                  {"op": "skew", "nodes": ["edge-3"], "offset_us": 5000}, {"op": "cut", "controllers": [2]}]
        cluster.replay([{"at_ms": 1, **fault} for fault in faults])
        harness.wait_for(lambda: any(part.get("link") == "sw-1:sw-2" for part in cluster.get("/v1/cluster")["parts"]))
        cluster.up()
        harness.wait_for(lambda: cluster.cli("status", expect=None).returncode == 0, "a healthy cluster")
        self.assertEqual(cluster.get("/v1/cluster")["parts"], [])

    def test_follows_a_plant_that_gained_and_lost_nodes(self):
        cluster = self.start()
        changed = json.loads(json.dumps(harness.plant()).replace("edge-3", "edge-9"))
        cluster.cli("plant", "-f", self.write("changed.json", changed))
        old = cluster.agent("edge-3")["pid"]
        run("up", "--dir", cluster.dir)
        self.assertFalse(alive(old))
        self.assertEqual(cluster.put(chain("c1", on=["edge-9"]), wait="running")["state"], "running")

    def test_drops_dead_agents_whose_nodes_have_been_removed(self):
        cluster = self.start(harness.plant(edges=9), agents=12)
        for number in range(2, 10):
            cluster.kill(cluster.agent(f"edge-{number}"))
        cluster.call("PUT", "/v1/plant", harness.plant(edges=1))
        cluster.kill(cluster.controller((cluster.leader() + 1) % 3))  # the agents are rejected while it starts
        run("up", "--dir", cluster.dir)
        self.assertCountEqual([node for agent in cluster.manifest["agents"] for node in agent["nodes"]],
                              ["cell", "sw-1", "sw-2", "edge-1"])

    def test_leaves_an_agent_running_that_lost_one_of_its_nodes(self):
        cluster = self.start(agents=1)
        cluster.cli("plant", "-f", self.write("smaller.json", harness.plant(edges=2)))
        before = pids(cluster.manifest)
        run("up", "--dir", cluster.dir)
        self.assertEqual(pids(cluster.manifest), before)
        cluster.cli("plant", "-f", cluster.plant_file)
        run("up", "--dir", cluster.dir)
        self.assertEqual(cluster.put(chain("c1", on=["edge-3"]), wait="running")["state"], "running")

    def test_several_at_once_do_not_clash(self):
        clusters = [harness.Cluster(self.folder / str(i), harness.plant(), controllers=1, agents=1) for i in range(4)]
        for cluster in clusters:
            self.addCleanup(cluster.down)
        with ThreadPoolExecutor() as pool:
            list(pool.map(harness.Cluster.up, clusters))
        self.assertEqual(len({cluster.urls[0] for cluster in clusters}), 4)

    def test_a_taken_port_is_explained_and_nothing_is_left_running(self):
        cluster = self.start(agents=1)
        cluster.put(chain("c1"))
        cluster.down()
        with socket.create_server(("127.0.0.1", urllib.parse.urlsplit(cluster.urls[1]).port)):
            failed = run("up", "--dir", cluster.dir, expect=5)
        self.assertIn("in use", failed.stderr)
        self.assertFalse(any(map(alive, pids(cluster.manifest))))
        self.assertEqual(cluster.up().status("c1")["id"], "c1")

    def test_a_new_cluster_picks_again_if_a_port_is_taken_before_its_controller_listens(self):
        for option in ("--api", "--controllers"):
            cluster = harness.Cluster(self.folder / option.strip("-"), harness.plant(), controllers=1, agents=1)
            # `up` waits in opening this log until it has a reader. That is after it has picked, and before it listens.
            pipe = cluster.dir / "logs/agent-0.log"
            pipe.parent.mkdir(parents=True)
            os.mkfifo(pipe)
            with ThreadPoolExecutor() as pool, socket.socket() as thief:
                coming = pool.submit(cluster.up)
                try:
                    harness.wait_for((cluster.dir / "cluster.json").exists, "the choice of ports")
                    argv = cluster.controller(0)["argv"]
                    taken = argv[argv.index(option) + 1]
                    thief.bind(("127.0.0.1", int(taken.split(":")[1])))
                finally:
                    self.addCleanup(os.close, os.open(pipe, os.O_RDONLY | os.O_NONBLOCK))
                    self.addCleanup(cluster.down)
                coming.result()
                self.assertNotIn(taken, cluster.controller(0)["argv"])
                self.assertEqual(cluster.put(chain("c1"), wait="running")["state"], "running")

    def test_no_process_ends_at_a_hang_up_or_at_the_limit_on_file_size(self):
        cluster = self.start(controllers=1, agents=1, traffic=0)
        for pid in pids(cluster.manifest):
            os.kill(pid, signal.SIGHUP)
            os.kill(pid, signal.SIGXFSZ)
        self.assertEqual(cluster.put(chain("c1"), wait="running")["state"], "running")

    def test_bad_input_starts_nothing(self):
        bad = self.write("bad.json", harness.plant(slot_us=7))
        good = self.write("good.json", harness.plant())
        for arguments, cause in [([bad], "slot_us"), ([good, "--controllers", 2], "1, 3 or 5"), ([], "plant"),
                                 ([good, "--traffic", 2], "--traffic"), (["--backup", good], "good.json")]:
            self.assertIn(cause, run("up", *arguments, "--dir", self.folder / "new", expect=2).stderr)
            self.assertFalse((self.folder / "new").exists())

    def test_odd_names_reach_their_agents(self):
        names = {"edge-1": "--help", "edge-2": "[a,b]", "edge-3": "up", "sw-2": "++", "sw-1": "%%", "cell": "{}"}
        text = json.dumps(harness.plant())
        for name, odd in names.items():
            text = text.replace(f'"{name}"', f'"{odd}"')
        for agents in (1, 6):
            cluster = self.start(json.loads(text), controllers=1, agents=agents)
            self.assertEqual(cluster.put(chain("c1", on=["[a,b]"]), wait="running")["state"], "running")

    def test_a_node_may_be_named_like_one_of_its_agents_options(self):
        layout = json.loads(json.dumps(harness.plant()).replace('"edge-1"', '"--listen"'))
        cluster = self.start(layout, controllers=1)
        self.assertEqual(cluster.put(chain("c1", on=["--listen"]), wait="running")["state"], "running")

    def test_uses_tls_and_clients_check_the_certificate(self):
        cluster = harness.Cluster(self.folder, harness.plant())
        self.addCleanup(cluster.down)
        run("up", cluster.plant_file, "--dir", cluster.dir, "--tls", "--agents", 2)
        remote = ["--endpoints", ",".join(cluster.urls)]
        credentials = cluster.dir / "credentials/client"
        run("apply", "-f", "-", *remote, "--credentials", credentials, stdin=json.dumps(chain("c1")))
        self.assertIn("running", cluster.cli("get", "c1").stdout)
        self.assertIn("not trusted", run("get", *remote, "--token-file", credentials / "token", expect=5).stderr)


class DownTest(harness.TestCase):
    def test_ends_paused_processes_and_those_started_again(self):
        cluster = self.start()
        os.kill(cluster.controller(0)["pid"], signal.SIGSTOP)
        os.kill(cluster.agent("edge-1")["pid"], signal.SIGSTOP)
        cluster.kill(cluster.controller(1))
        again = subprocess.Popen(cluster.controller(1)["argv"], stderr=subprocess.DEVNULL, cwd="/")
        self.addCleanup(again.kill)
        harness.wait_for(lambda: "--index" in Path(f"/proc/{again.pid}/cmdline").read_text(), "it to start")
        self.assertEqual(cluster.cli_json("down"), {"stopped": 9})
        self.assertIsNotNone(again.poll())
        self.assertFalse(any(map(alive, pids(cluster.manifest))))

    def test_leaves_a_pid_that_is_no_longer_ours(self):
        cluster = self.start(controllers=1, agents=1)
        cluster.down()
        stranger = self.enterContext(subprocess.Popen(["sleep", "600"]))
        self.addCleanup(stranger.kill)
        manifest = cluster.manifest
        manifest["controllers"][0]["pid"] = stranger.pid
        (cluster.dir / "cluster.json").write_text(json.dumps(manifest))
        self.assertEqual(cluster.cli_json("down"), {"stopped": 0})
        self.assertIsNone(stranger.poll())

    def test_a_copy_of_the_directory_is_another_cluster(self):
        cluster = self.start(controllers=1, agents=1)
        cluster.put(chain("c1"))
        copy = self.folder / "copy"
        shutil.copytree(cluster.dir, copy, ignore=shutil.ignore_patterns("faults", "programs"))
        self.addCleanup(run, "down", "--dir", copy)
        run("down", "--dir", copy)
        self.assertTrue(all(map(alive, pids(cluster.manifest))))
        cluster.down()
        shutil.rmtree(cluster.dir)
        run("up", "--dir", copy)
        run("get", "c1", "--dir", copy)
