# All sequences of four

The worst bugs of changes took three or four steps on one chain, which random runs hardly ever take in a row. `tests/changes/sequences.cpp` tries them all.

| | |
|---|---|
| Real | The ledger, the planner, the rounds of repair, the check of a new plant, and saving and loading the ledger. |
| Stand-ins | Agents, programs and an operator. The agents keep up until any one step, and then hear nothing until the last. |
| Steps | 29: puts of old, new and timed specs, retires, changeovers and their corrections, interruptions, timed changes, cancels, a commit, good and bad frames, the set time, a minute, failures, a drain, mending, and two changes of the plant. |
| Scenes | A full plant with an attached and a simulated chain; the same with a hosted camera and protection; two attached chains. |
| Size | 981,000 sequences, without those in which a step is refused or changes nothing. They take about 8 minutes of one core. |

After each entry it checks every chain's spec against what clients have asked and been told. After each step it runs the audit. Each sequence then runs until all is at rest.

**On release 0.5.0** it reports 15,951 violations of nine kinds. It was built there with two lines changed, for fields that the release lacks. Among them are:

| Bug | Sequence |
|---|---|
| N1503, a crash | A changeover drops a chain's protection; its node fails; cancel. |
| N1505, a crash | A changeover takes a chain's room; cancel; two puts of that chain. |
| N1524 | A timed changeover; a put of its spec; a put of the old one. |
| U8, N1712, N1872 | Two or three steps each. |

CI plants the first three again, and demands that the search finds them. On the mended ledger it found [N1841](bugs/n1841-timed-add-without-a-grant.md).

**What it took for a bug wrongly.** A change with no way back waits if a new spec loses its place before the switch. The stand-in for the operator now retires that chain.

**What it lacks.** Graphs, state, a third chain, a restore, and cameras that hear at different times. `change_search` has the last two.
