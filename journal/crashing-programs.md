# Frames that crash a model, and models that crash

**The problem.** A tester, which is a model, gave five chains a node each and let one camera send frames on which the model raised an exception. Each repair
handed those frames to the next node. All five processes died, and the four other chains were revoked. Under a supervisor, a bystander got 1 to 5% of its results.
A model that crashed on every frame and was back in 0.1 s kept its chain, `running` with no result, beside an idle node.

All three had one cause. [The inquiry into failing stages](sick-programs.md) never heard of a turn whose process had died, and each new process cleared the record.

## What a death proves

Little. A lane that is busy 70% of the time has a frame in hand at 70% of all kills, and an agent is not the program's parent, so it gets no exit status.

| Option | Why not |
|---|---|
| Only report the death as a bad turn | The inquiry needs three frames and 0.4 s on each node. A crash gives one frame, and all five nodes were gone in 0.4 s. |
| Revoke the chain in hand at the first death | Every kill of a busy model would cost a line. |
| Count only from the second death | With two copies, the second death is the last. |
| Clear the suspicion at the next good frame | A camera that spoils one frame in fifty would still kill every copy. |
| Run a suspect's frame alone, inside its batch's slots | Single calls take longer than the batch that was booked, so other chains would miss. |
| **Raise the caution with each death, in two places** | Chosen. Only this one was built. |

**The leader** (`health/judge_deaths`) decides where a suspect may get new grants. It logs the barred nodes in the same entry as the death, so no repair is planned
without them, and the ledger holds no policy. **The agent** (`carrier/quarantine`) protects a copy that the chain already has, by withholding its frames after
the second death. That turns a crash loop into a stage that fails every frame, which the existing inquiry can judge: the chain tries another node, and moves if it does well there.

Three details keep innocent chains out of it.

- A frame counts only if the process had read it. Linux reports a reset if a socket is closed with unread records, and `SIOCOUTQ` tells the same of a paused process.
- After two deaths with a whole batch in hand, each batch takes one untried chain beside those that are cleared. It is never longer than booked, and a death has one cause.
- Once one chain has killed the program by itself, its former batch mates are cleared.

A hang is the same fault in slow motion. A chain tries another node after 0.4 s, but a process counts as hung only after 1 s. So a frame that is 0.2 s overdue is a
feared death, which is taken back if the answer comes. My first version still counted that copy among those that are left, and a hang took both of two copies.

| One run each, on a busy host | Before | After |
|---|---|---|
| Five nodes, no supervisor: processes that died, and other chains revoked | 5 and 4 | 2 and 0 |
| Five nodes, restarts after 0.1 s: results of the four other chains in 20 s | not run | 799 of 800 |
| A crash loop beside an idle node, at a period of 250 ms: results | 0 of 40 | 38 of 40 |

**The price.** If a program runs on exactly two nodes, both in use, and one process is killed with frames in hand, those unprotected chains are revoked unless the
process is back within 0.9 s. Nothing tells that case from the one in which a repair would stop every line. A protected chain keeps its fallback, so its bad frames
can still kill both of its copies.

## Crash loops without a frame in hand

A program may give up and then exit, or die before it reads anything. A restart now clears a chain's failures once, and not again until a frame has succeeded
or the frames have stopped. A program that twice goes within 0.9 s of attaching is held for 5 s, as a flapping link is.

## A chain without results

The agents report the chains for which a program has made no result for three frames and 0.4 s (`agent/droughts`). That is kept apart from the streaks, which weigh blame
and are cleared by restarts. The ledger walks the chain's grants with those hops taken out. If no sink is left, the chain is `admitted` with the reason `failing`.
It is a flag and not the chain's `trouble`, since a displacement reads that field to learn whether its two seconds have begun.

## A sink that is too slow

A sink that took 1.1 periods for each result got 0 of 270 payloads, since it was always handed the oldest. The fix is in the header and the module, which pass over
overdue results once the sink has twice taken longer than a period. In one run, the same sink then got 271 of 271.

| Option | Why not |
|---|---|
| The agent hands a slow sink one result at a time | A sink that polls would then be starved again, as in [N261](bugs/n261-polling-sink.md). Results in the socket cannot be taken back. |
| Jump to the newest result | It throws away results that still meet their deadline. |
| Skip after any pause | A sink that pauses once catches up by itself, and has been promised a word for each period. |

## The rules in 0.7.0

Call `fail()` for a frame that your model cannot use, since that harms no other chain. If a stage's process dies or hangs instead, the chains whose frames it
was working on are under suspicion, so that one camera's pictures cannot crash the model on every node in turn. That lasts for 30 s, and longer while the chain is `failing` or waits to be readmitted.

| The program has died on a chain's frames | Then |
|---|---|
| Once | The chain gets no new seat in a batch, and repairs keep it and the program's other chains on different copies where they can. It is not placed on the program's last copy if other chains use that, could be repaired there, or were revoked for that death and have `readmit`. Without another place it is revoked. |
| With a new spec, before its first answer | Those frames go to no fallback, unless the process had not read them, or was overrunning already on frames that it used to answer. In a trial, the new spec is not placed on the program's last copy if the old spec calls that program too. The change aborts instead, and the old spec gets that copy unless other chains use it. |
| On a second node, before any result there | It is placed on no copy that other chains use. |
| Once, by a crash on a copy that is left with one process, if they came on a fallback, a standby or the second grant of full protection | The agent withholds its frames for 0.9 s. If other chains use that copy, it does so until the dead process is replaced. |
| On three nodes | It is placed on no further node. |
| Twice on one node | The agent withholds its frames, and its sinks hear `failed`. It tries them again after 2 s, or after 4 to 30 s if other chains use that copy. A restart by hand ends the wait. The chains of a batch are tried one at a time. |

A hang counts as a death only after 1.2 s. Until then, the agent withholds a chain's frames while two of them are overdue in processes that other chains may need, and they count as overruns. One is enough if the next would take the last process of a fallback's or a standby's copy.

A copy counts as left only if its node takes new grants, and the other chains may run there. For 1.2 s or two periods after a death, those that the suspect has a grant or a fallback on do not count.

A process that is ended by SIGTERM, SIGKILL, SIGINT or SIGHUP has not crashed, and puts no chain under suspicion. But it does count as a crash:

- if the program on that node has yet to answer one of that spec's frames, or was killed on them in the last 30 s, since it may be killing itself;
- if the frame was 0.2 s overdue, or the signal is SIGKILL and the machine's kernel has killed any process for lack of memory since this one attached;
- if the program catches the signal and exits within its turn;
- if the agent cannot see the process, or if its parent reaps it first on a Linux before 6.15.

So it is safest to drain a node before you stop its model. If a program runs on only two nodes, give its important chains
`protection`: a suspicion takes away no grant or fallback that a chain already has, once its spec has had an answer.

A standby gets each frame at the same time as its twin, and a fallback gets the frames that follow a crash. So bad frames reach two copies, of which the second keeps its last process if it had two.
