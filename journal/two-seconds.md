# Making two seconds hold by construction

## The problem

Three revocations in campaigns with real processes came after 2.14, 2.25 and 2.41 s
([finding 5](outside-check.md#findings)). Each was within 3 s of a controller's restart, so the restart was the suspect.
100,000 simulated storms had shown nothing, but they had checked the bound for only 12,371 chains, and never with a stalled agent.

## Reproducing it

[Drills](../docs/internals/simulation.md#drills) time the other faults around one breakdown. On the code as it was, 66 of 20,000 were late.

I expected faults of controllers to be behind them. They explain only one. In the other 65 the agents' machine stood still for
about a second just after the fault. The witness woke, read the dead node's last keep-alive from its socket, and dated the
silence from then. So its stall was added to the 0.9 s. That matches the one real case with any data, where the witnesses
dated the silence 1.3 s after the pause while the clients' throughput fell eightfold. The 2.14 s case, with a prompt suspicion
and a late verdict, looks more like the one other drill, where a controller cut off from the leader kept its agents. The
real records had no ages of witnesses, so neither match is proven. The leader logs them now.

Why real agents stood still is not known. They write to their logs just when a controller restarts, so I suspected a write
that waits for the file system. But the slowest of 40,645 appends beside a campaign and several builds took 8 ms.

My first drill also revoked healthy chains, 19 times in 3,000. That was the drill's fault: it stalled every agent but the one
with the broken link, which then rightly accused the rest.

## The design

Three waits could follow one another. Now they overlap, and the [sum](../docs/internals/failures.md#where-the-two-seconds-go) is 1.7 s.

| Was | Is |
|---|---|
| A keep-alive was dated when it was read. | It is dated no later than the start of the witness's stall. |
| An old accusation had to be kept up for 0.5 s from when a controller first saw it, and a restarted one began again. | The witness dates a silence at most 0.4 s before it noticed. The leader compares two of the witness's own times, and remembers nothing. |
| An agent's evidence waited until a controller had taken it on and made its table. | An accusation goes with the greeting. |
| A controller cut off from the leader kept its agents for up to 1.1 s. | It lets them go once the leader says that it is not heard, or it hears no majority, or others have a leader and it has none. |
| The verdict waited for the next pulse and the next hearing, up to 150 ms. | The witness reports the moment when 0.9 s are up. |

The obvious design was for a witness to tell every controller, over connections of their own. I did not build it. It bounds
only the verdict, and a repair also needs the source's agent to get the new grant and to report its start, over its one
connection. So the change of controller has to be bounded anyway, and then the evidence is too.

The half second stays, because an agent that wakes from a long stall may wait 0.4 s for its table before it sends anything.

The first 28,000 drills after this were clean. A later run of 40,000, with more kinds of fault and a check against early
revocations, had five violations, and the same seeds had none after these fixes:

- Three had starved agents and a fault of a controller. An agent counted its controller's silence in its own ticks, and took up
  to 1.3 s to leave. Now up to 60 ms of each stall count. In one of them, both ends of a deaf link had also been patient in turn.
- Two were revocations after 0.55 and 0.69 s, from my own [early verdict](detection.md#the-other-parts). The ledger had freed
  the dead grant, the new one was not booked, and a chain with no grant at all looked final.

## Found with real processes afterwards

- **A deaf host** sends, and receives nothing. Its neighbours vouched for it, and its own accusation was lost with its
  controller, so chains were moved back onto the dead path. A keep-alive now says for how long its sender has heard nothing,
  and such a one does not vouch. With a plain flag, 6 of 3,000 drills were still late: after a stall, the deaf agent's first
  keep-alive left before it had judged its links, and cleared the accusation.
- **A dead switch beside an agent that had lost its controllers** was never failed, since the link between the two has no
  witness. The switch might be alive too, with one link cut. What decides is that it fell silent to the controllers and to its
  other neighbours at the same moment.
- **A witness that had just restarted** gives each neighbour a second, and seemed to vouch for it meanwhile. A node with two
  links died at that moment, one link failed on time, and its chains waited 2.07 and 2.37 s for the other (seed 85105, 5
  controllers, load above 100). The new log lines showed this at a glance. A pulse now lists the links that it still awaits, and
  the node fails on the word of the rest.

The 2.9 s of the site's burst with faults was at least partly the report's doing. With timelines printed, all 7 chains that
seemed to take 2.9 to 4.1 s were running clear of the dead nodes within 0.7 s, and met a false alarm later. With that counted
apart, the slowest repair took 815 ms.

## The fixes revoked healthy chains

The drills look for verdicts that are late, and I judged the fixes above by the drills and by CI's 1,500 storms. The independent
check then ran 100,000 storms, and 27 revoked a healthy chain or cost it cycles. Each rule that fails a node sooner needs both runs.

- **25: the rule of the one moment was too wide.** It looked at one node's links, and only asked that the controllers had heard it
  *until* the silence. So a camera whose spare link had failed long ago was taken for dead when its switch lost the controllers,
  though other switches still heard that switch. Now the whole agent must be silent to all, within 0.2 s either way.
  `test_unheard_switches.py` shows it on real processes.
- **2: the controllers' own outage counted against an agent.** After a cold start the leader waited only the 0.3 s that it allows after
  an election, and an agent came back in 0.45 s. My first cure was a full second from when the leader itself began to serve. That
  made one repair in 100,000 late, under a leader that had restarted just before. So the controllers tell each other for how long
  *any* of them has served, and a break of up to 0.4 s does not count.

With those seeds clean, 200,000 more had two further cases:

- **An early repair that lost a race left its chain with nothing.** The ledger freed the dead grant, and then refused the new one
  because a cordon had come between. The link came back after 0.6 s, others had the room, and the chain was revoked. The earlier fix
  had only put off that revocation. Now an early repair is an exchange: both happen, or neither. Old logs must replay as they did, so
  this is a new kind of item, and the directory's format is 2. Two cheaper ways lost on paper. Changing what the old item means would replay
  old logs differently. Freeing nothing, and leaving it to the ledger's fallback, drops a chain's live grants too, and keeps the dead one's room
  from the rest of the round.
- **Three faults within 0.3 s**: a node lost its controllers, then one link, and its only other neighbour lost its controllers too. To the
  leader that looked exactly like the node's death, and my first thought was to list it as an assumption. But that neighbour still sent
  keep-alives to others, so the knowledge was one hop away. A keep-alive now has one bit, "I have no controller, and miss nobody", which
  witnesses pass on. Relaying whole pulses would cover more, but needs lists in datagrams and a rule for their age. What is left takes a
  fourth fault: that neighbour misses someone else, or is itself heard by nobody who has a controller.

Those gave 400,000 clean storms, and the independent check's next 200,000 had one more (seed 8011344). A region of silent nodes was
closed by failed links, but one of its agents was only between two controllers. That one was spared, since it had been heard within the second,
while the node that it would have vouched for was failed. A region now fails only when all of it has been unheard for the second.

## Three silent controllers in a row

Seed 9008313 with 5 controllers was late, one in 200,000. A print of each attempt showed why. The only witness's controller crashes silently, and so do the
next two that it tries, each just then, while a changing majority works. It waited 300, 600 and 600 ms. With 300 ms throughout for an agent that holds an
accusation, the seed passed. I did not keep that. The 600 ms are what ended the herd on a hundred machines (`separate-machines.md`), and it would only
have moved the limit from three controllers to five.

One seed is too little to design by, so the first step was a drill that does this on purpose (`--rolling`). It was no freak: 19 of 5,000 were late on five
controllers. With real processes, a checker that chased the witness from controller to controller made 30 of 184 repairs late, by up to 1.6 s.

The mistake was to use one number for two things: how long to wait before trying another controller, and how long before giving one up. The first
should be short and the second long.

| Option | Verdict |
|---|---|
| A shorter wait for each | Brings back the herd, and moves the limit. |
| Greet all at once | Not built. Every controller would make a table for every agent of the crowd, and all but one are thrown away. |
| **Greet the next after 100 ms, keep the earlier greetings open, follow the first answer** | Chosen. A controller that is well nearly always answers within that, so the usual case is still one greeting. |

That left 2 of 25,000 late, and tracing the slowest runs gave three more waits, none of them in the agent's choice:

- A controller that woke from a pause read old pulses from its sockets, and dated them now. So a dead agent seemed alive for up to a second more. It is
  the same mistake as the witness's above, one hop further on. A pulse is now dated by its own time, plus the delay that is usual on its connection.
- Each new leader waited 0.3 s before it took a node for lost, so a row of elections added up. Now only the first counts.
- The source's report that a rescue had started went to a controller that then fell silent, and was repeated too seldom. It is now repeated every 100 ms.

After those, none of 200,000 was late (the longest took 1,830 ms), and none of 543 with real processes. With [the old connection kept](agents-herd.md),
the longest in two sets of 100,000 other seeds took 1,470 and 1,570 ms.

As before, the long storms then had something to say about a sooner verdict. Two revoked a healthy chain (seed 9048622 on three controllers, and 9110483 on five). A
witness that had lost all its links accused a neighbour that had just lost its controllers, and that looked like the neighbour's sudden death. But the witness
also accused a node that was plainly alive, so its own fault explained everything that it said. Such a witness no longer fails a node alone.

## The exception that stays

When two thirds of the agents fall silent together, their chains stay `running`. Take two plants. In one, those agents are
dead. In the other they run on, and the controllers and the few agents that are heard have been cut off from them. Every
message that reaches a controller is the same in both, at the same times. So any rule that keeps the two seconds in the first
revokes healthy chains in the second, and the only choice is which mistake to make. For a small region we take it to be dead.
For most of the plant, a stale status is cheaper than stopping a factory that works when its network comes back.

A connection that closes would tell a killed process from a cut one. It says nothing of a silent crash or a loss of power, and
a firewall's reset looks the same, so I left it.

## The rules in 0.7.0

### Drills

A storm seldom leaves a majority alone for two seconds. With `--drills`, each run has one lasting breakdown instead, and
whatever could delay its repair comes within 1.5 s of it:

- A minority of controllers crash and restart, pause, lose their agents, or are cut off from the leader or from all, one way or both.
- The plant changes.
- All agents stall again and again for up to 100 ms, or once for up to 1.3 s. Beyond 0.7 s no controller is harmed as well.

With one controller harmed and no stall, a repair must also keep within 1.7 s, which is less than [its budget](../docs/internals/failures.md#where-the-two-seconds-go).
With `--rolling`, controllers instead restart, pause or lose their agents one after another, and as many as a majority can spare are out throughout.
