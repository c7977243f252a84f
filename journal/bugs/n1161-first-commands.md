# N1161 to N1164: stumbles in a newcomer's first commands

**Found by** a model that read the manual as a newcomer.

| Bug | What it saw | Fix |
|---|---|---|
| N1161 | With certificates and `HOLLOWMERE_ENDPOINTS=127.0.77.1`, every command said "end of stream", since loopback meant http. | A client that has an authority uses https there too. |
| N1162 | `up` demanded `--dir`, though `HOLLOWMERE_DIR` was set and `down` reads it. | Both read it. |
| N1163 | Once, on a busy machine, `status` said "1 controller catching up" right after `up`. The likely cause is that `up` asked each controller only about itself, and the others hear of it later. | `up` also waits until no controller takes another for quarantined. |
| N1164 | `explain` had two rows "on gpu-1" for a detector and a tracker. | A stage without a `name` goes by its program. |

**Tests.** Two in `tests/e2e/test_up_down.py`, and a line in `test_programs.py`. N1163 did not show again in 20 starts of the old program, so its check has not been seen to fail.
