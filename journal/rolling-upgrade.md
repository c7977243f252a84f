# The upgrade, one process at a time

[effects-log](effects-log.md) and [converter](converter.md) supersede how old entries keep their meaning.

## The problem

The manual of 0.2.0 promised it, but no rule read the feature version, and nothing had ever mixed two builds. Two commits had changed replay
rules after the version number was set, and no test noticed. This round changes a dozen of the ledger's rules, so it had to become real first.

## When the version rises

| Option | Why it lost |
|---|---|
| When all controllers are new, as the scaffolding did | Agents are upgraded last. An old agent skips the fields that it does not know, so it would take a graph for a line, and a seat for a whole lane. |
| A version for each agent, and the planner keeps new features off old agents | Every planner, repair and what-if would have to know it, for a state that lasts an hour. |
| **When all controllers and all agents are new** | Chosen. One number, and one question in the ledger: `has_rules_of`. |

The cost is that the ledger's fixes wait for the last agent too. The abort is the exception: an entry that used to stop the process cannot have
been replayed by anybody, so its refusal needs no version.

My first rule was "no old agent is connected". It fails when all controllers restart at once: for a moment none is connected, the version
rises, and every agent is then rejected. So an agent that is not heard holds the version back, unless its node has failed. `status` names those nodes.

No format number changed. Every new field is tagged, and an old program stops at the feature version, with a sentence that says why.
That keeps the way back open until the last process is new.

## Keeping old entries' meaning

A frozen copy of the old ledger, as in `legacy/`, would have been 4,400 lines, and would have had to serve live while the builds are mixed.
So the changed rules branch on the version, and recorded logs guard the branches.

What to hash was the real choice:

| Hash of | Result |
|---|---|
| The encoded tables | A new field of a struct type is written even when it is empty, and a reworded sentence changes it. It would have to be recorded again, which defeats it. |
| A running sum over every change, in the ledger | Exact, but three more hashes of a status for each decision on the one thread. Not built. |
| **A projection on what decides** (`ledger/fingerprint.cpp`) | Chosen. The same function serves the recorded logs and the running controllers. |

The logs were recorded by 0.2.0's own ledger: from its simulation, from the mixed simulation built against it, and from a real cluster. About 2,200
of them were replayed against main after each landing while the rules were being changed, and 30 are kept.

Running controllers hash a frozen view on the archiver's thread, at the first entry of every ten seconds of log time. So all pick the same entry
without agreeing on it. I first meant to let a member stop when it differs from a peer that "agrees with a majority". That races: the peer's
agreement may be from before it went wrong itself. Now a member stops only when it holds a majority's equal hashes for the very same entry.

## The way back

The old manual's way failed because the old `init --replace` reads the directory that it is to set aside. An old program cannot be mended, so the
manual now moves every directory aside first, and a test follows those steps with the real old program.

## What the test showed

`test_rolling_upgrade` replaces three controllers (one of them back and forth) and six agents under a steady load of puts, with protected,
unprotected and attached chains. Its first failure was the test's own: it waited for a fully protected chain to leave a drained switch, of which
the plant has only two. Until the agent of the devices' own switch restarts, the three simulated chains lose no cycle.
