# N407 to N410: agents that their machines or options left useless

**Found by** two independent testers that are models, on 0.4.0.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| N407 | After a new address from DHCP, an agent was heard, but its node stayed `failed`. | It worked its address out once. | It looks once a second. If that address has gone it logs so, and starts afresh as soon as there is another. |
| N408 | Without `--listen`, an agent told other machines 127.0.0.1. | The default was loopback. | That is so only if all controllers are on loopback. Loopback that is asked for beside other controllers is logged. |
| N409 | SIGHUP ended an agent without TLS, and systemd would not have restarted it. | Only the watcher of certificates ignored it. | Every agent does. |
| N410 | `--nodes a,b` was taken for one node, though `certs --agent` takes commas. | An id may hold a comma. | If the cluster rejects that id, the agent splits it and tries again. |

Splitting at once would have broken such ids in the `cluster.json` of earlier releases. An agent whose route has changed but whose old address remains does not start
afresh, since that would cost its chains frames for nothing.

**Tests.** In `test_networks.py`, `test_up_down.py` and `test_certificates.py`.
