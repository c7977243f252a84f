# Evidence is good, bad or absent

Testers found several bugs on small plants with passive switches that had one cause. The code knew two kinds of evidence, and put "nothing is known" with whichever was nearer.

| Absent evidence | Was taken for | Now |
|---|---|---|
| A stretch has no answer and no verdict | An answer | It leaves a missed device's silence as it is ([N1616](bugs/n1616-dead-device-turns-healthy.md)). |
| A dead host says nothing of its programs | They run | They have gone with it ([N1612](bugs/n1612-program-on-a-dead-host.md)). |
| No agent of a grant is heard, but its device is | The grant runs | The chain says `unheard` ([N1600](bugs/n1600-running-on-a-dead-host.md)). |
| A new grant waits for an `unheard` node | It will start | It is stranded, if its neighbour is heard ([N1602](bugs/n1602-repair-onto-an-unheard-server.md)). |
| A host hears no other agent | It is the failed part | Its pings count ([N1601](bugs/n1601-two-servers-one-cut-cable.md)), and its fallbacks start ([N1605](bugs/n1605-last-server-starts-no-fallback.md)). |

The simulation missed them because each of its cells has one server. `tests/simulation/one_switch_test.cpp` puts two to five on one switch.
