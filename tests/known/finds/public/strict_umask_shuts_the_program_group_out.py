"""An agent with `--program-group` runs under the umask 027 of a hardened machine. It makes its `programs` folder closed
to that group, and says nothing, so no program of the group can attach. In the control the umask is 022. It needs
root."""
import grp
import os
import subprocess
import sys

import lib

STAGE = """
import os, hollowmere
os.setgroups([]); os.setgid(65534); os.setuid(65534)
for turn in hollowmere.stage("edge-1", "v1"): turn.skip()
"""


def test():
    with lib.Cluster(lib.cell(1), "--agents", "2", "--controllers", "1") as c:
        agent, run = c.agent("edge-1"), c.tmp + "/run"
        os.mkdir(run)
        for folder in (c.tmp, run):
            os.chmod(folder, 0o755)
        argv = agent.entry["argv"]
        argv[argv.index("--program-socket") + 1] = run + "/programs/agent"
        argv += ["--program-group", grp.getgrgid(65534).gr_name]
        before = os.umask(0o022 if lib.CONTROL else 0o027)
        agent.start()
        os.umask(before)
        c.children.append(subprocess.Popen([sys.executable, "-c", STAGE], env=dict(c.env, HOLLOWMERE_DIR=run)))
        attached = lib.within(
            10, lambda: any(p.get("processes") for p in c.call("GET", "/v1/nodes/edge-1")[1].get("programs", []))
        )
        if agent.exited():
            return False, "the agent refuses to start"
        return (
            not attached,
            (
                f"the folder has the mode {os.stat(run + '/programs').st_mode & 0o777:o}, and the stage is"
                f" {'' if attached else 'not '}attached"
            ),
        )


lib.main(test)
