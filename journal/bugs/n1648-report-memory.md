# N1648: a report of 30 MiB took a controller to 2.9 GiB

**Found by** an independent tester, which is a model.

**Cause.** Two bytes decode to a whole row of counts, and a frame could have 1 GiB. It was decoded twice.

**Fix.** Each message is measured before it is decoded, and each kind has a limit. [The rule](../agents-at-the-door.md) has them. With the same report the controller now reached 97 MiB.

**Test.** `WaywardAgent.N1648…` in `controller_test`.

**Cost.** A frame may have 128 MiB. An agent that counts 100,000 ended graphs with eight sinks each passes that if their ids have over 100 bytes or so.
