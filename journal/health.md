# Health as one function, from heartbeats that every controller gets

[roll-call](roll-call.md) supersedes what this says of a controller that starts or wakes, and of the vote on plant time.

This replaces the judge and the sessions of [detection](detection.md), [the two seconds](two-seconds.md) and
[the agents' herd](agents-herd.md). Their counterexamples still stand, as tests and as seeds.

## The problem

A review counted 64 constants and about 50 rules in failure handling, each added for one counterexample. Trials with real signals still
broke it: a dead switch took grants for a second, regions that died 1.5 s apart stayed `running`, one agent's clock moved plant time, and a
starved follower made repairs miss the two seconds. Three causes were on this side:

1. `failed` meant early or final, and only the leader's memory knew which. Repairs fed back into the judge.
2. An agent had one connection. Its evidence queued behind a follower's log and was then passed on, and it had to *search* for a
   controller, knowing nothing of any until it had greeted it.
3. The judge inferred the death of nodes that nobody witnesses, case by case.

## UDP or TCP

The review proposed datagrams. I built heartbeats on a standing TCP connection to each controller, measured it, and did not build UDP.

| | UDP | The connections |
|---|---|---|
| Who may speak for a node | Anyone with the cluster's secret | Whoever's certificate names it, as before |
| A large agent's report | Needs cutting up and joining | Any size |
| Ports | A new one through every firewall | The same |
| After a loss | Nothing waits | A retransmit, 200 ms or more. The other controllers' copies cover it. |

So UDP could only have won on cost. With 1,000 agents on the idle site (`bench/scale/run.py agents`, one run each, load about 30), in
percent of a core for the sockets' and the controller's threads together:

| | Leader | Followers | All three |
|---|---|---|---|
| One connection, every heartbeat answered | 3.5 | 55.3, 47.4 | 106 |
| Three connections, answered only where it matters | 34.1 | 37.9, 37.6 | 110 |

I had expected three times the cost. The answer and the passing on were most of it, not the reading. An agent asks for an answer only from
its own controller, from those that it would rather have, and once a second from the rest. Each of these changes was not measured apart.

## Offers instead of a search

Once every connection is open and answered, an agent knows who is alive before it needs to. Each answer carries an offer, and choosing is a
maximum. Insisting, fair shares, the list of agents sent away, shedding, three tenure clocks, the notice of a one-way cut and the pacing of
admissions all went.

The offer has one rule: a follower is current if it has applied what the leader had when it answered a ping less than 300 ms old. No leader,
a cut in either direction and a lag all fail that test, where each had its own rule before.

Silence is counted in heartbeats sent, not in time. So a stalled agent blames nobody, with no clock of its own for that.

**What I could not remove: passing evidence on.** A leader that is cut off from the agents alone keeps its office, and the drills do exactly
that. Making it resign needs a rule for when, does nothing for a cut of a few agents, and lets it win the next election. So a controller
asks the others for the nodes that it does not hear. The list is empty while all is well. The same request fills a restarted controller's
evidence in 100 ms, while its TLS handshakes take 3 s.

## The judge

I began with the review's single rule: a node fails when no way over working links leads to it from a node that is heard. It cannot meet
two promises, so there are three rules.

- A dead switch must be in doubt after 44 ms, and for 300 ms it still counts as heard.
- A switch that dies beside an agent which has lost its controllers has a way to it, over a link that nobody witnesses. The review accepted
  that as a price, but `test_witnesses.py` holds the product to it.

One rule covers both: an agent is *missed* if its heartbeats stopped just when its witnesses lost it. It is the old `sudden`, without the
two exceptions that it had grown. Those excused three faults within 0.3 s, and the manual now states that limit instead.

Evidence is kept for each node, not for each agent. A silenced node is then simply one whose lease runs out, and `mute` has nothing to do.
Nodes that were last heard in the same heartbeat count as one agent, so silencing part of a process takes the path of a real crash.

### Wrong guesses

| I thought | What showed it | Now |
|---|---|---|
| The island is "most of the nodes that have not failed are silent". | A unit test. Once the border failed, the rest were no longer most, and failed too. | A node is on the island if most of the plant was last heard within a lease of when it was. |
| A switch that has reported a link itself has outlived its silence. | SIGSTOP just after a start. Its last report was `starting`. | Only a report of silence counts. |
| Heartbeats can be dated on arrival, by a clock that leaves out stalls. | On paper: a follower that wakes would tell the leader that a dead agent lives. | They are dated by the agent's stamp, but never ahead. |
| A look at every link is cheap. | With one dead node on the site, the leader's thread went from 4.7% to 13.9% of a core (before: 1.7% to 5.4%). | Only parts that are reported or not healthy are judged: 7.4%. |

## Plant time

An agent's clock counted for 10 s after *any* controller started, and the fastest won. Now it counts only if no controller has the time,
and the median wins. The alternatives for a cold start were worse. The wall clock steps. An offset on disk dies with a reboot. The log's
time alone would step every agent back, each at another moment.

At first the leader served by the log's time while the vote was open. That cost healthy chains cycles in 8 of 1,500 storms, since what it
freed lay in the agents' past. It now waits for the vote, which takes 150 ms when the agents are there.

A storm with stepped controllers then found a follower that was cut off, and told its agents a time 26 s ahead. One of them reported a
start at that time, and the move never ended. A controller now tells the time only with an offer, and a start is never taken as more than
a period ahead.

Four of 10,000 later storms stepped every agent back, by up to 1.7 s. The cause that I found was a restarted controller that took its time
from one answer, which a pause had held up. An answer slower than 300 ms now starts no clock, and a prompter one from any peer mends it.

An agent whose clock stepped while no controller ran had its links reported for the whole outage, and they failed in the very millisecond
in which its clock was corrected. The wait after a controller's start now holds for links too.

With one agent in the whole plant, its clock does decide at a cold start. Nothing else knows the time.

## A stalled follower, and a starved one

`bench/scale/run.py starved --agents 300`: in the site's burst one follower stops for 3 s and 300 edge nodes fall silent, while the other
follower has two cores. Everything ran on one machine, which other work loaded too, so single runs say little. No chain was revoked in any.

| Version | Load | Slowest repair, s | False alarms on links |
|---|---|---|---|
| The released one | 50 | 1.71 | 0 |
| Offers | 90 | **2.89** | 977 |
| Offers | 55 to 65 | 1.87; 1.61; 1.10 | 588; 1,490; 1,068 |
| And a warning before each table | 55 | 1.80 | 101 |

With one core and a load of 100 it took 3.1 s. The agents leave the starved follower within half a second. But every commit still needs
that follower, and took 20 to 430 ms, and the replay may read its events from it. So this machine cannot show that the two seconds hold,
and the released version's miss on separate machines did not show here either. Turning clients away at a follower that lags is untried.

I had deleted the agents' warning of the stall that loading a table causes, as a leftover of the search. The false alarms showed that it
matters more now, since followers lag in any burst and their agents move. It is back, as one fixed length.

## The flood gauge stays

It was to go if it gained under 5%. `hollowmere bench --part rate --agents 524` on the steelworks, with the gauge and with it never
firing, in turns, on a machine at load 76 to 87:

| | With | Without |
|---|---|---|
| Decisions a second | 13,027; 12,667; 12,994 | 12,082; 12,193; 11,947 |
| The agents' cores | 8.1; 8.0; 8.7 | 11.1; 13.3; 14.0 |
| p99 of a decision, ms | 176; 169; 179 | 150; 161; 159 |

So it gains 7% of the rate, and saves the agents a third of their time. An earlier set, at a load that rose from 36 to 55, could not tell
them apart (14,093, 12,484 and 11,404 against 10,371, 12,511 and 12,488). One fixed interval would delay every start in ordinary work.

## The count

By the review's method: named constants, and rules that each answer a case of their own.

| Constants | Before | Now | Which |
|---|---|---|---|
| Verdicts | 11 | 5 | heartbeat, down, failed, lease (the same length), hold |
| Controllers watching each other | 9 | 2 | missed heartbeats, and overdue (their product) |
| Which controller an agent follows | 25 | 9 | connection timeout, redial, rebalance, a table's stall, the pause between tables and their number; three counts of heartbeats that follow from the others |
| The controller's clock (not in the review's 64) | 5 | 2 | quorum, time to improve a vote |

The header's sum has four more, which only the compiler reads.

| Rules | Before | Now | Which |
|---|---|---|---|
| The judge | 21 | 11 | age of a silence; worse end; the ledger's date stands; a starting witness abstains; a vouch must follow the silence; best link; missed; best way; island; lease; a controller that has just started or woken waits |
| Sessions, sharing out and pacing (not counted by the review; my count) | 16 | 8 | warn of a table; best offer; currency; rebalance slowly; the leader only after a pause; ask only where it matters; redial; ask the others |

The 16 were: greet in turn, keep the old line, insist, insist again, the oldest greeting, two speeds of retry, a stall's share, accusations
with greetings, spare connections, fair share, shedding, the session's timeout, the leaderless timeout, three ways of being cut off, the
pace, and its break.
