# N60: a log that nobody read froze a process

**Found by** an independent tester that is a model.

**How it showed.** With a full pipe as its standard error, a follower took no part in an election and still said that it was ready. An agent lost its chain.

**Cause.** Each thread wrote its own lines, and waited. The controller's thread trusted the last role that it had been told, however old.

**Fix.** One thread writes the log. Up to 4 MiB wait for it, further lines are dropped and counted, and an exit waits a second for it. A controller that has
had no message from any other for 2 s names no leader, and is not ready.

**Tests.** `test_interruptions.test_an_agent_whose_log_is_not_read_goes_on_serving`, and `Controllers.OneThatHearsNoOtherDoesNotGoOnNamingItsLastLeader`.

**Not chosen.** Writing only when `poll` allows it needs no thread, but a file on a disk that hangs always looks ready.

**Cost.** One more thread. A process that is killed or aborts can lose the lines of its last moment.
