# Who writes to the PLC, and when

**The problem.** The copies of the OPC UA sink know of each other only by the PLC's counter. Three rounds of special cases had left results, causes and silence each with a path of its own. None could tell a predecessor from a successor (N1882, N1883, N1891), or held every word (N1884 to N1886).

**The rule.** Every word takes one path, `write_word` in `examples/devices/opcua_sink.c`.

1. **No word follows another copy's word that may be newer.** An agent tells its sink of every period. So while a copy's results have no gap, whoever else moves the counter may be its successor. It then writes only results that were released after it saw that. After a gap, and only for a moment, the other copy is its predecessor.
2. **A write follows a fresh read, and is sent once.** After a slow request the sink reads again. It takes a lost write back with a reset. A count that is there after all is its own if the verdict is (N1923).
3. **A successor claims before it writes, and a copy that has stalled looks for a claim** (N1894). The claim is a cause with no count. The successor waits longer after it than the other takes from its look to its count, as in Fischer's mutual exclusion.
4. **Every word is held from when its count was written,** or was first seen, whoever wrote it.
5. **A count stands for a period that has passed.** Silence is counted only by a copy that has had the chain and has lost its agent (N1887, N1888, N1945).

A copy that has given way in error keeps getting results. It writes one `late` for those that it left out, and goes on.
Another copy's `lost` is no sign of a successor. Otherwise a spare whose agent is down would silence the copy in use for good.

| Option | Verdict |
|---|---|
| The frame's instance in a further variable | It would settle the order exactly, but every PLC program would have to change. |
| Go by a word's deadline alone | With a deadline of several periods, an overtaken result is still in date. |
| Never write again after another copy has | A chain could not return to a host, and two copies could silence each other. |

The agent now also gives each result [a lease](sink-leases.md), which settles what the counter cannot show.

**What is left.** OPC UA has no conditional write. So a copy that stalls between its read and its write, or a gateway that holds a request, can still come after a successor while [its session lasts](bugs/n1891-old-count-arrives-late.md). No claim is made if the result has no time to spare, or if the server is so slow that the wait could not be made up. With claims, 25 ms for a request and a drain every 3 s, the PLC got only 315 of 365 results.

## The rules in 0.7.0

If the PLC has several hosts, a spare copy writes nothing until it gets the chain. Before its first write it lets the former copy finish, and the PLC read that, and then leaves zeros and `no_grant` with no count, as a sign for a former copy that has stalled. That takes about 80 ms and 15 requests' time, or longer while the former copy writes. It leaves the sign out if the deadline is near, or if a request takes about a quarter of a period.
A copy leaves out the results that it still has once its agent says that another host may have begun, or it sees another copy move the counter.

A write that the PLC has not acknowledged is given up after 300 ms, or after 120 ms if another host may have begun. The program then connects anew, with a try every 100 ms, and reads the counter first. If it finds that count with its own values, the count is its own.
It cannot take back a write that a TCP gateway holds, or one in the middle of which it has stalled. So it asks for a session that ends after 0.5 s without a request, and the server then refuses that write. If the server grants a longer one, or a drain hands over sooner, the write can follow the successor's and move the counter back.
