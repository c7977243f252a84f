# Chains that share a process

**The problem.** Slots keep chains apart on links and lanes, but not within a process. A call cannot be broken off, so one chain's slow or deadly frames took the turns of the others. The controllers saw only that all of them failed, and moved them together.

**The rule.** The agent that has the process decides whose frame gets it, since only it sees who had it when another went without. It withholds a frame only while that helps another chain. The planner keeps a suspect apart where it has the choice.

| What is in the way | Who gives way | In |
|---|---|---|
| Frames that have killed the process | Those frames | `carrier/quarantine.h` |
| Frames that are overdue in two processes | Those frames | `carrier/calls.cpp`, [N2141](bugs/n2141-hanging-frames-take-every-process.md) |
| Frames that keep overrunning | Those frames | `turns/conduct.h`, [N1638](bugs/n1638-slow-frames-hold-up-the-others.md) |
| Too few processes | The lower priority | `carrier/process_shortage.h`, [N1615](bugs/n1615-dead-process-starves-top-priority.md) |
| A suspect, in a repair | Whichever is placed later | `planner/suspects.h`, [N1614](bugs/n1614-suspect-follows-the-others.md) |

A withheld frame counts as `failed`. So the existing inquiry lets its chain try another node, and the status says `failing` if there is none. No message or stored field is new.

**What went wrong first.** All three holds outlasted their reasons, and a tester found each within twenty minutes: beside a stopped line, after a short spell, and with no other chain on the copy. A hold now needs a chain that it helps, and lapses without one.

**What is left.** A kill is now [told from a crash](bugs/u5-kill-looks-like-a-crash.md), but a crash by chance and one on deadly frames look alike. That is the rest of [N1130](bugs/n1130-trial-kills-the-last-copy.md), [N1830](bugs/n1830-one-kill-on-a-shared-fallback.md) and [N1831](bugs/n1831-no-fallback-for-an-untried-spec.md).
