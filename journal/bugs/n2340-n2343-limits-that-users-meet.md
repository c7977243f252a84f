# N2340 to N2343: four limits that users meet

**Found by** an independent tester, which is a model, from other projects' reports about load.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| N2340 | A camera took six pictures once a second, and only the first burst's came. | The GigE source has four buffers. After a gap in the pictures' numbers it threw away all that waited, and so each burst followed a gap. | It throws them away only if it is behind. If the last turn found nothing, the pictures are fresh: the sinks hear `failed` once, and then get them. |
| N2341 | One result of 300 kB ended the OPC UA sink, whose server took messages of 64 KiB. | The server hangs up on such a message, and the sink took that for a lost server. | The sink connects again, and writes `failed` for that frame. |
| N2342 | With Linux's usual `net.core.rmem_max`, 4 to 18% of pictures of 6 MB were late. | The package did not raise it. | The package has a file in `sysctl.d`. `status` still does not name a small buffer; only the agent's log does. |
| N2343 | The zones `east` and `East` were two rooms, so a fallback lay in the room that it was to outlast. | Zones are compared exactly. | A new plant with both is refused, unless the cluster has both already. Only the letters A to Z are compared so. |

**Options that lost.** More buffers for N2340 would only move the limit, and make a faster camera's pictures older. Never throwing pictures away would fail every second frame of such a camera.
For N2341 I first expected open62541 to refuse the request by itself, since the server announces its limit. It sends it all the same, and does not tell the limit to its caller.
My second try went by the server's error, which a busy machine lost with the connection. So a hang-up on the longest result yet counts too.
For N2343, treating both spellings as one zone would change what stored plants mean.

**Tests.** `test_n2340_*` and `test_n2341_*` in `tests/devices`, and `PlantLimit.N2343*`. N2342 has none, and the package's script has not run under systemd.
