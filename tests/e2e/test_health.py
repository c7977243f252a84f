"""`status`, the metrics and the shipped alert rules tell one story about health."""
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import harness
from harness import chain, wait_for

RULES = Path(__file__).resolve().parents[2] / "packaging/prometheus/alerts.yml"


def promtool(*arguments, stdin=b""):
    done = subprocess.run(["promtool", *arguments], input=stdin, capture_output=True, timeout=harness.PATIENCE_S)
    assert done.returncode == 0, (done.stdout + done.stderr).decode()


class HealthTest(harness.TestCase):
    def expect(self, cluster, message, labels):
        wait_for(lambda: message in cluster.cli_json("status", expect=None)["problems"], message)
        self.assertIn(message, cluster.cli("status", expect=1).stdout)
        wait_for(lambda: f"hollowmere_attention_for{{{labels}}} 1\n" in cluster.get("/metrics").decode(), labels)

    def test_a_stuck_drain_and_a_failed_link_need_attention_until_they_are_over(self):
        cluster = self.start(traffic=0)
        name = 'a"b\\c'
        cluster.put(chain(name, on=["edge-1"]), wait="running")
        cluster.cli("drain", "edge-1", expect=3)
        cluster.replay([{"at_ms": 0, "op": "fail", "how": "pause", "links": ["edge-2:sw-1"], "nodes": ["edge-3"]}])
        self.expect(cluster, f"1 chain still on draining parts ({name})",
                    f'subject="chain",kind="on_draining_parts",name={json.dumps(name)}')
        self.expect(cluster, "1 node failed (edge-3)", 'subject="node",kind="failed",name="edge-3"')
        self.expect(cluster, "1 link failed (edge-2:sw-1)", 'subject="link",kind="failed",name="edge-2:sw-1"')
        self.assertEqual([one["id"] for one in cluster.get("/v1/chains?problem=on_draining_parts")["chains"]], [name])
        promtool("check", "metrics", stdin=cluster.get("/metrics"))
        cluster.cli("uncordon", "edge-1")
        cluster.replay([{"at_ms": 0, "op": "restore", "links": ["edge-2:sw-1"], "nodes": ["edge-3"]}])
        wait_for(lambda: cluster.cli("status", expect=None).returncode == 0, "a healthy cluster")
        self.assertNotIn(b"hollowmere_attention_for{", cluster.get("/metrics"))

    def test_chains_that_missed_cycles_need_attention_though_they_run_again(self):
        cluster = self.start(agents=1)
        for index in range(22):
            cluster.put(chain(f"c{index:02}", wcet_us=125, bytes=100), wait="running")
        wait_for(lambda: sum(row["on_time"] > 0 for row in cluster.delivery().values()) == 22, "the first results")
        pid = cluster.agent("edge-1")["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            self.expect(cluster, "22 chains unheard (such as c00, c01, c02)",
                        'subject="chain",kind="unheard",name="c00"')
            time.sleep(0.5)
        finally:
            os.kill(pid, signal.SIGCONT)
        wait_for(lambda: cluster.cli_json("status", expect=None)["problems"]
                 == ["22 chains below 99.9% in the last 5 minutes (such as c00, c01, c02)"], "the broken promise")
        wait_for(lambda: b"hollowmere_chains_below_promise 22\n" in cluster.get("/metrics"), "its metric")
        self.assertEqual(cluster.get("/metrics").count(b'kind="below_promise",name='), 20)

    def test_a_failover_has_the_gap_that_the_sink_saw(self):
        cluster = self.start()
        (left,) = harness.edge_nodes(cluster.put(chain("mobile"), wait="running"))
        # Controllers take their first reading after 2 s, and a gap lies between two.
        wait_for(lambda: cluster.delivery().get("mobile", {}).get("cycles", 0) > 400, "a first reading")
        cluster.replay([{"at_ms": 0, "op": "fail", "how": "pause", "nodes": [left]}])
        outage = wait_for(lambda: next((one for failover in cluster.get("/v1/activity")["failovers"]
                                        for one in failover["longest"]
                                        if one["measured"] and one["was_on"] == [left] != one["went_to"]), None))
        self.assertEqual(len(outage["went_to"]), 1)
        seen = cluster.delivery()["mobile"]
        self.assertGreater(outage["gap_us"], 0)
        self.assertLessEqual(outage["gap_us"], 10_000 * (seen["cycles"] - seen["on_time"]))


class AlertTest(harness.TestCase):
    STEP_S = 10

    def check(self, problems, firing, leaderless_s=0):
        """`problems` gives each one's seconds or samples, and `firing` all the alerts of the next quarter hour."""
        def series(name, labels, values):
            return {"series": f'{name}{{job="hollowmere",instance="a",{labels}}}', "values": values}
        inputs = [series("hollowmere_attention_for", f'subject="{subject}",kind="{kind}",name="x"',
                         lasts.strip() if isinstance(lasts, str) else f"1x{lasts // self.STEP_S} stale")
                  for (subject, kind), lasts in problems.items()]
        inputs.append(series("hollowmere_has_leader", "", f"1 0x{leaderless_s // self.STEP_S} 1x100"))
        inputs.append(series("up", "", "1x100"))
        query = {"expr": 'group by (alertname) (max_over_time(ALERTS{alertstate="firing"}[1h]))', "eval_time": "15m",
                 "exp_samples": [{"labels": f'{{alertname="Hollowmere{name}"}}', "value": 1} for name in firing]}
        test = {"rule_files": [str(RULES)], "evaluation_interval": f"{self.STEP_S}s",
                "tests": [{"interval": f"{self.STEP_S}s", "input_series": inputs, "promql_expr_test": [query]}]}
        promtool("test", "rules", self.write("rules-test.json", test))

    def test_a_normal_repair_and_an_election_are_quiet(self):
        promtool("check", "rules", "--lint-fatal", RULES)
        repair = {("chain", "displaced"): 30, ("chain", "below_promise"): 360, ("chain", "without_protection"): 30,
                  ("chain", "on_draining_parts"): 120, ("controller", "unreachable"): 60}
        self.check({**repair, ("node", "failed"): 60}, [], leaderless_s=10)
        self.check({**repair, ("node", "failed"): 900}, ["PartUnhealthy"])

    def test_n1683_a_lasting_problem_raises_its_alert_though_its_kind_keeps_changing(self):
        for subject, kinds, alert in [("chain", ("without_source", "without_results"), "ChainStopped"),
                                      ("chain", ("without_protection", "short_of_processes"), "ChainAtRisk"),
                                      ("program", ("failing", "stuck"), "ProgramUnhealthy"),
                                      ("change", ("untested", "not_ready"), "ChangeWaiting")]:
            with self.subTest(alert):
                self.check({(subject, kinds[0]): "1 1 stale _ " * 20, (subject, kinds[1]): "stale _ 1 1 " * 20},
                           [alert])

    def test_a_rejected_agent_calls_no_node_unhealthy(self):
        self.check({("node", "second_agent"): 900}, [])

    def test_no_alert_resolves_while_no_controller_can_tell(self):
        def series(name, values, labels=""):
            return {"series": f'{name}{{job="hollowmere",instance="a",{labels}}}', "values": values}

        def firing(minute, *names):
            return {"expr": 'group by (alertname) (ALERTS{alertstate="firing"})', "eval_time": f"{minute}m",
                    "exp_samples": [{"labels": f'{{alertname="Hollowmere{name}"}}', "value": 1} for name in names]}
        # It leads for a minute, lacks a leader for two, is down for ten, and then finds nothing wrong.
        inputs = [series("up", "1x17 0x59 1x20"), series("hollowmere_has_leader", "1x5 0x11 stale _x59 1x20"),
                  *(series("hollowmere_attention_for", "1x17 stale", f'subject="{subject}",kind="{kind}",name="x"')
                    for subject, kind in (("chain", "revoked"), ("certificate", "expired")))]
        lasting = ("ChainRevoked", "CertificateExpired")
        queries = [firing(1, *lasting), firing(3, *lasting, "NoLeader"),
                   firing(12, *lasting, "NoLeader", "NotScraped"), firing(14)]
        promtool("test", "rules", self.write("rules-test.json", {
            "rule_files": [str(RULES)], "evaluation_interval": f"{self.STEP_S}s",
            "tests": [{"interval": f"{self.STEP_S}s", "input_series": inputs, "promql_expr_test": queries}]}))

    def test_what_lasts_raises_its_alert(self):
        for problem, alert in {
                ("chain", "revoked"): "ChainRevoked", ("chain", "displaced"): "ChainStopped",
                ("chain", "unheard"): "ChainStopped", ("chain", "below_promise"): "ChainBelowPromise",
                ("chain", "without_protection"): "ChainAtRisk", ("chain", "on_draining_parts"): "DrainStuck",
                ("chain", "without_source"): "ChainStopped", ("link", "broken_profile"): "WorseThanDeclared",
                ("link", "failed"): "PartUnhealthy", ("controller", "unreachable"): "ControllerDown",
                ("certificate", "expiring"): "CertificateExpiring", ("node", "overloaded"): "AgentOverloaded",
                ("chain", "too_old"): "WorseThanDeclared"}.items():
            with self.subTest(problem):
                self.check({problem: 900}, [alert])
        self.check({("certificate", "expired"): 900}, ["CertificateExpired", "NoLeader"], leaderless_s=900)
        self.check({}, ["NoLeader"], leaderless_s=60)
