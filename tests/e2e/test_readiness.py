"""A rolling restart waits for each controller to be ready, and must then leave no agent without a controller."""
import socket

import harness
from harness import wait_for
from test_agent import status_of


class Readiness(harness.TestCase):
    def health(self, cluster, index, flag):
        try:
            return cluster.request("GET", f"/healthz?{flag}=true", controller=index)
        except OSError:
            return None

    def wait_until(self, cluster, index, flag):
        wait_for(lambda: (reply := self.health(cluster, index, flag)) and reply.status == 200, flag)

    def test_a_restarted_controller_is_ready_only_once_the_agents_have_connected_to_it(self):
        cluster = self.start(agents=1)
        follower = (cluster.leader() + 1) % 3
        [agent] = cluster.manifest["agents"]
        nobody_listens = self.enterContext(socket.socket())
        nobody_listens.bind(("127.0.0.1", 0))
        argv = list(agent["argv"])
        place = argv.index("--controllers") + 1
        argv[place] = argv[place].replace(argv[place].split(",")[follower], "%s:%d" % nobody_listens.getsockname())
        cluster.kill(agent)
        misled = agent | {"argv": argv}
        misled["pid"] = cluster.restart(misled)
        try:
            wait_for(lambda: status_of(agent)["serving"], "the agent's table")
            cluster.wait_ready()
            cluster.kill(cluster.controller(follower))
            cluster.restart(cluster.controller(follower))
            self.wait_until(cluster, follower, "serving")
            self.assertEqual(self.health(cluster, follower, "ready").status, 503)
            wait_for(lambda: "1 of the agents" in self.health(cluster, follower, "ready").body["message"], "the reason")
        finally:
            cluster.kill(misled)
        cluster.restart(agent)
        self.wait_until(cluster, follower, "ready")
