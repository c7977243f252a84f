"""The commands through nginx, with its default settings for a proxy."""
import socket
import subprocess

import harness
from harness import chain, wait_for


class BehindNginx(harness.TestCase):
    def setUp(self):
        self.cluster = self.start(harness.plant(edges=2, lanes=1), controllers=1, agents=1, traffic=0)
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = free.getsockname()
        self.url = "http://%s:%d" % address
        folders = "".join(f"{kind}_temp_path {self.folder}/{kind};"
                          for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        # HTTP/1.1 is the default of newer versions than Debian's.
        settings = self.write("nginx.conf", f"""
            user nobody nogroup; daemon off; master_process off; pid {self.folder}/pid; error_log stderr; events {{}}
            http {{ access_log {self.folder}/log; {folders} server {{ listen {address[0]}:{address[1]};
                    location / {{ proxy_pass {self.cluster.urls[0]}; proxy_http_version 1.1; }} }} }}""")
        nginx = subprocess.Popen(["hollowmere-test-nginx", "-e", "stderr", "-c", settings], stderr=subprocess.DEVNULL)
        self.addCleanup(nginx.wait)
        self.addCleanup(nginx.kill)
        wait_for(lambda: self.cli("get", expect=None).returncode == 0, "nginx")

    def cli(self, *arguments, **options):
        return self.cluster.cli(*arguments, "--endpoints", self.url, **options)

    def test_a_changeover_that_takes_seconds_gets_its_answer(self):
        slow = chain("old", 6000)
        slow["stages"][0].update(program="model", startup_us=1_500_000)
        held = harness.edge_nodes(self.cluster.put(slow, wait="running"))
        self.cli("apply", "-f", self.write("new.json", chain("new", 6000, on=held)), "--make-room")
        self.assertEqual(self.cluster.status("new")["state"], "running")
        # Older versions of nginx pass the true answer on all the same, so only their log shows the mistake.
        self.assertNotIn('" 102 ', (self.folder / "log").read_text())
