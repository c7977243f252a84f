"""Renewing, replacing and revoking certificates while the cluster runs."""
import datetime
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time

from harness import PATIENCE_S, StallMeter, chain, run, run_json, wait_for
from machines import NODES, Machines


class Certificates(Machines):
    def cli(self, *arguments, **options):
        endpoint = f"https://{self.hosts[0]}:7401"
        return run(*arguments, "--credentials", self.certs / "client", "--endpoints", endpoint, **options)

    def in_use(self, index, field):
        """By name, apart from the authorities."""
        return sorted((one["name"], one[field]) for one in self.call(index, "GET", "/v1/certificates")["certificates"]
                      if one["name"] != one["issuer"])

    def logged(self, name, words):
        wait_for(lambda: words in (self.folder / f"{name}.log").read_text(), f"{words} in the log of {name}")

    def test_a_warning_comes_in_time_and_the_authority_is_replaced_without_a_restart(self):
        run("certs", "--dir", self.certs, "--renew", "--days", 5)
        self.found()
        everyone = ["agent-cell", "controller-0", "controller-1", "controller-2"]
        wait_for(lambda: "4 certificates about to expire" in self.cli("status", expect=None).stdout, "the warning")
        metrics = self.call(0, "GET", "/metrics").decode()
        self.assertIn('attention_for{subject="certificate",kind="expiring",name="agent-cell"} 1', metrics)
        expiry = float(metrics.split("\nhollowmere_certificate_expiry_timestamp_seconds ")[1].split()[0])
        self.assertAlmostEqual(expiry, datetime.datetime.now().timestamp() + 5 * 86400, delta=3600)

        ((_, old), *_) = self.in_use(0, "issuer")
        run("certs", "--dir", self.certs, "--add-authority")
        self.assertIn("first --renew", run("certs", "--dir", self.certs, "--drop-old-authority", expect=2).stderr)
        self.controllers[0].send_signal(signal.SIGHUP)
        for name in (0, 1, 2, "all"):
            self.logged(name, "credentials_reloaded")
        run("certs", "--dir", self.certs, "--renew")
        for index in range(3):
            wait_for(lambda: [name for name, issuer in self.in_use(index, "issuer") if issuer != old] == everyone
                     == [name for name, _ in self.in_use(index, "issuer")], "only new certificates")
        self.assertNotIn("certificate", self.cli("status", expect=None).stdout)
        run("certs", "--dir", self.certs, "--drop-old-authority")
        wait_for(lambda: old not in self.cli("certificate", "list").stdout, "the old authority to go")
        self.assertEqual(self.admit("second", 1)["state"], "running")
        self.assertEqual([child.poll() for child in self.controllers.values()], [None] * 3)

        with ssl.create_default_context(cafile=self.certs / "client/ca.pem").wrap_socket(
                socket.socket(), server_hostname=self.hosts[0]) as connection:
            connection.connect((self.hosts[0], 7401))
            shown = connection.getpeercert()
        span_s = ssl.cert_time_to_seconds(shown["notAfter"]) - ssl.cert_time_to_seconds(shown["notBefore"])
        self.assertLess(span_s, 825 * 86400, "Safari's limit")

    def test_a_revoked_agent_or_controller_is_cut_off_until_it_has_a_new_certificate(self):
        self.found()

        def names(index):
            return [name for name, _ in self.in_use(index, "issuer")]
        wait_for(lambda: len(names(0)) == 4, "every connection")
        self.cli("certificate", "revoke", "agent-cell", "-m", "stolen")
        self.cli("certificate", "revoke", self.certs / "controller-2/cert.pem")
        for index in (0, 1):
            wait_for(lambda: names(index) == ["controller-0", "controller-1"], "the connections to end")
        self.logged(0, "its certificate is revoked")
        wait_for(lambda: self.request(2, "GET", "/v1/ledger")[0] == 503, "the controller to be left out")
        self.assertRegex(self.cli("certificate", "list").stdout, r'agent-cell .*admin: "stolen"')
        self.assertRegex(self.cli("history").stdout, r"certificate revoked +controller-2")
        self.assertIn("no certificate that is in use", self.cli("certificate", "revoke", "agent-x", expect=2).stderr)

        run("certs", "--dir", self.certs, "--renew")
        self.assertEqual(self.admit("second", 2)["state"], "running")

    def test_neighbours_shut_out_a_revoked_agent_but_not_one_that_has_a_new_certificate(self):
        groups = {"near": NODES[:-1], "far": NODES[-1:]}
        self.certs = self.folder / "other-certs"
        run("certs", "--dir", self.certs, "--controllers", ",".join(self.hosts),
            *(f"--agent={name}={','.join(nodes)}" for name, nodes in groups.items()))
        run("init", "--data-dir", self.data(0), "--plant", self.plant)
        self.boot(0, 1, 2)
        agents = []
        for name, nodes in groups.items():
            child = self.spawn(name, "agent", "--credentials", self.certs / f"agent-{name}", "--controllers",
                               ",".join(self.hosts), "--listen", "127.0.0.1:0", "--nodes", *nodes)
            agents.append((child.pid, "agent", nodes))
        self.call(0, "PUT", "/v1/chains/a?wait=running", chain("a", on=groups["far"], readmit=True))

        def state():
            return self.call(0, "GET", "/v1/chains/a")["state"]
        self.cli("certificate", "revoke", "agent-edge-3")
        wait_for(lambda: state() == "revoked", "its links to fail")
        run("certs", "--dir", self.certs, "--renew")
        stalls = self.enterContext(StallMeter(self.folder / "stalls.jsonl", "", lambda: agents))
        running = wait_for(lambda: state() == "running" and self.call(0, "GET", "/v1/chains/a"), "the new key")

        old = shutil.copy(self.certs / "agent-far/cert.pem", self.folder / "old.pem")
        run("certs", "--dir", self.certs, "--renew")
        self.cli("certificate", "revoke", old)
        time.sleep(4.5)  # past the time that it has to show the new one
        since = [entry for entry in self.call(0, "GET", "/v1/history?chain=a")["entries"]
                 if entry["revision"] > running["revision"]]
        self.assertNotIn("revoked", [entry.get("state") for entry in since])
        is_untouched = self.call(0, "GET", "/v1/chains/a")["revision"] == running["revision"]
        self.assertTrue(is_untouched or stalls.may_have_raised_alarms(), since)

    def test_n1656_a_certificate_is_still_named_once_it_locks_its_agent_out(self):
        self.found()
        own, short = self.certs / "agent-all/cert.pem", self.folder / "short.pem"
        (self.folder / "index").touch()
        settings = self.write("ca.cnf", f"[ca]\ndefault_ca=own\n[own]\ndatabase={self.folder}/index\nrand_serial=yes\n"
                                        f"new_certs_dir={self.folder}\ndefault_md=sha256\ncopy_extensions=copy\n"
                                        "policy=names\n[names]\ncommonName=supplied\n")
        request = subprocess.run(["openssl", "x509", "-x509toreq", "-copy_extensions", "copyall", "-ext",
                                  "subjectAltName,extendedKeyUsage", "-in", own, "-key", own.with_name("key.pem")],
                                 check=True, capture_output=True).stdout
        end = time.time() + 10
        subprocess.run(["openssl", "ca", "-batch", "-notext", "-config", settings, "-in", "/dev/stdin", "-out", short,
                        "-cert", self.certs / "authority/ca.pem", "-keyfile", self.certs / "authority/ca-key.pem",
                        "-enddate", time.strftime("%y%m%d%H%M%SZ", time.gmtime(end))],
                       input=request, check=True, capture_output=True)
        own.write_text(short.read_text())
        self.logged("all", "credentials_reloaded")
        self.stop()
        time.sleep(max(0, end + 1 - time.time()))
        self.boot(0, 1, 2)

        def says():
            return self.cli("status", expect=None).stdout
        wait_for(lambda: "1 certificate expired (agent-cell)" in says(), "the cause")
        run("certs", "--dir", self.certs, "--renew")
        wait_for(lambda: "certificate" not in says(), "the renewal")

    def test_n1522_a_new_plant_on_one_controller_says_what_the_others_need(self):
        self.found()
        self.stop()
        said = run("init", "--data-dir", self.data(0), "--plant", self.plant, "--replace").stdout
        self.assertIn("Stop the others and empty their directories", said)
        for index in (1, 2):
            shutil.rmtree(self.data(index))
            self.data(index).mkdir()
        self.boot(0, 1, 2)
        self.assertEqual(self.held(2), [])

    def test_files_that_are_no_good_are_not_taken(self):
        self.found()
        own = self.certs / "controller-0"
        (own / "cert.pem").write_text((self.certs / "controller-1/cert.pem").read_text())
        self.logged(0, "credentials_not_reloaded")
        self.assertEqual(self.admit("second")["state"], "running")
        (self.certs / "client/token").write_text("a-new-token-of-some-length\n")
        (own / "token").write_text("a-new-token-of-some-length\n")
        self.assertEqual(self.held(0), ["first", "second"])
        self.assertIn("earlier run", run("certs", "--dir", self.folder / "typo", "--renew", expect=2).stderr)
        self.assertFalse((self.folder / "typo").exists())
        self.assertIn("Safari", run("certs", "--dir", self.certs, "--renew", "--days", 1825).stderr)
        self.assertEqual([path for path in self.certs.rglob("*") if path.stat().st_mode & 0o077], [])

    def test_a_key_or_certificate_of_another_type_is_not_taken(self):
        self.found()
        rsa = {name: self.folder / name for name in ("key.pem", "cert.pem")}
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=other",
                        "-keyout", rsa["key.pem"], "-out", rsa["cert.pem"]], check=True, capture_output=True)
        for log, file in ((0, "controller-0/key.pem"), ("all", "agent-all/cert.pem")):
            (self.certs / file).write_text(rsa[(self.certs / file).name].read_text())
            self.logged(log, "of another type")
        self.assertEqual(self.admit("second")["state"], "running")
        self.assertEqual(self.agent("all").wait(PATIENCE_S), 2)

    def test_running_certs_again_gives_new_keys_only_to_those_that_changed_or_are_renewed(self):
        def new_keys(*options):
            before = {file: file.read_text() for file in self.certs.glob("*/key.pem")}
            said = run_json("certs", "--dir", self.certs, *options)
            changed = [file for file in sorted(self.certs.glob("*/key.pem")) if file.read_text() != before.get(file)]
            self.assertCountEqual(said.get("replaced", []), [str(file.parent) for file in changed if file in before])
            return [file.parent.name for file in changed]
        same = ["--controllers", ",".join(self.hosts), "--agent", "all=" + ",".join(reversed(NODES))]
        self.assertEqual(new_keys(*same, "--agent", "new=edge-9"), ["agent-new"])
        self.assertEqual(new_keys(*same, "--agent", "new=edge-9,edge-10"), ["agent-new"])
        self.assertEqual(new_keys("--agent", "cameras=cam-1", "--renew"), ["agent-cameras"])
        (self.certs / "controller-1/key.pem").write_text("damaged")
        self.assertEqual(new_keys(*same), ["controller-1"])

    def test_revoking_a_key_that_was_never_given_out_is_no_success(self):
        self.found()
        unused = shutil.copytree(self.certs, self.folder / "not-copied")
        run("certs", "--dir", unused, "--renew")
        missed = self.cli("certificate", "revoke", unused / "agent-all/cert.pem", expect=1)
        self.assertEqual(missed.stdout, "")
        [key] = re.findall(r"certificate revoke (\w+)", missed.stderr)
        self.assertIn("No controller has seen a newer key", self.cli("certificate", "revoke", key).stdout)
        wait_for(lambda: "agent-cell" not in dict(self.in_use(0, "issuer")), "the agent to be cut off")
        self.assertIn("is not known", self.cli("certificate", "revoke", self.certs / "agent-cameras/cert.pem").stdout)

    def test_n406_nor_is_it_if_that_key_was_made_for_another_first_node(self):
        self.found()
        key = wait_for(lambda: dict(self.in_use(0, "key_sha256")).get("agent-cell"), "the agent")
        unused = shutil.copytree(self.certs, self.folder / "not-copied")
        run("certs", "--dir", unused, "--controllers", ",".join(self.hosts), "--agent", "all=" + ",".join(NODES[1:]))
        missed = self.cli("certificate", "revoke", unused / "agent-all/cert.pem", expect=1)
        self.assertIn(f"certificate revoke {key[:8]}", missed.stderr)

    def test_n406_revoking_tells_which_key_an_agent_had_that_is_switched_off(self):
        run("init", "--data-dir", self.data(0), "--plant", self.plant)
        self.boot(0, 1, 2)
        agent = self.agent("all")
        self.admit("first")
        key = wait_for(lambda: dict(self.in_use(0, "key_sha256")).get("agent-cell"), "the agent")
        agent.kill()
        wait_for(lambda: "agent-cell" not in dict(self.in_use(0, "issuer")), "the agent to be gone")
        unused = shutil.copytree(self.certs, self.folder / "not-copied")
        run("certs", "--dir", unused, "--renew")
        self.assertIn(f"NOT shut out: it last used the key {key[:16]}",
                      self.cli("certificate", "revoke", unused / "agent-all/cert.pem").stdout)
        self.assertIn("last used this key", self.cli("certificate", "revoke", self.certs / "agent-all/cert.pem").stdout)

    def test_revoking_the_old_key_after_a_renewal_says_that_the_new_one_works_on(self):
        self.found()
        old = shutil.copy(self.certs / "agent-all/cert.pem", self.folder / "old.pem")
        old_key = wait_for(lambda: dict(self.in_use(0, "key_sha256")).get("agent-cell"), "the agent")
        time.sleep(1)  # certificates are dated in whole seconds
        run("certs", "--dir", self.certs, "--renew")
        wait_for(lambda: dict(self.in_use(0, "key_sha256")).get("agent-cell", old_key) != old_key, "the new key")
        self.assertIn("goes on working with its newer key", self.cli("certificate", "revoke", old).stdout)

    def test_an_agent_takes_its_nodes_with_commas_between(self):
        run("init", "--data-dir", self.data(0), "--plant", self.plant)
        self.boot(0, 1, 2)
        self.spawn("all", "agent", "--credentials", self.certs / "agent-all", "--controllers", ",".join(self.hosts),
                   "--nodes", ",".join(NODES[1:]), NODES[0])
        self.assertEqual(self.admit("first")["state"], "running")
