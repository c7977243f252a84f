"""Open bugs of certificates."""
import shutil
import time

from harness import chain, run
from known import demand, expected_failure
from machines import NODES, Machines
from test_agent import ask


class OpenCertificates(Machines):
    @expected_failure("N339", by_chance=True)
    def test_a_renewed_agent_keeps_its_chains_if_it_loses_the_controllers_as_its_old_key_is_revoked(self):
        groups = {"near": NODES[:-1], "far": NODES[-1:]}
        self.certs = self.folder / "other-certs"
        run("certs", "--dir", self.certs, "--controllers", ",".join(self.hosts),
            *(f"--agent={name}={','.join(nodes)}" for name, nodes in groups.items()))
        run("init", "--data-dir", self.data(0), "--plant", self.plant)
        self.boot(0, 1, 2)
        for name, nodes in groups.items():
            self.spawn(name, "agent", "--credentials", self.certs / f"agent-{name}", "--controllers",
                       ",".join(self.hosts), "--listen", "127.0.0.1:0", "--fault-socket", self.folder / name,
                       "--nodes", *nodes)
        self.call(0, "PUT", "/v1/chains/a?wait=running", chain("a", on=groups["far"]))
        old = shutil.copy(self.certs / "agent-far/cert.pem", self.folder / "old.pem")
        run("certs", "--dir", self.certs, "--renew")
        run("certificate", "revoke", old, "--credentials", self.certs / "client",
            "--endpoints", f"https://{self.hosts[0]}:7401")
        self.assertEqual(ask({"fault_socket": str(self.folder / "far")}, '{"op": "cut"}'), "ok")
        time.sleep(4)
        state = self.call(0, "GET", "/v1/chains/a")["state"]
        demand(state == "running", f"the chain is {state}")
