# Overload, advice and sick controllers

## The problem

Queues were limited by count: 20,000 requests, which for protected chains is 17 s of work. At twice the sustainable load, clients that wait 2 s got
no answer at all. Advice on a refusal ran on the admission planner, ahead of everybody's puts, and took up to 1.6 s. A leader that got a tenth of a
core stayed leader, and a follower 30,000 revisions behind said that it was ready.

## Shedding

| Option | Why it lost |
|---|---|
| Refuse while the oldest request is 100 ms old | On paper it swings: at five times the load it lets in five times its limit before the oldest is old enough. And 256 patient clients of protected chains wait 73 ms in a healthy cluster. |
| Drop at the head of the queue | The 429 comes late, after the wait that it should have spared. |
| **Length divided by measured pace, at most 0.5 s** | Chosen. The 429 is immediate. |

The pace is measured only while a queue stands and there is a quorum, and is forgotten when the queue empties. Otherwise a slow spell of protected
chains would shed the next burst of cheap ones, and an election would shed everything. The steps of a changeover are never shed, since they come
through a window of their own. Tokens and maintenance go to the front.

Puts whose clients have gone are still planned. Noticing a closed socket costs a system call or a timer for each request, and the wait is now so short
that only a client with less patience than half a second leaves one behind.

## Advice

| Option | Why it lost |
|---|---|
| Only on dry runs | Simplest, but a script that reads `chains` in a refusal would never get it again. |
| In the background, beside the commit, and added to the answer if it comes within 10 ms | Built first. The log then has the plain refusal, so a key gave two different answers, and `test_contract` failed. |
| **In the background; the refusal is logged with it, or after 10 ms without** | Chosen. So it does delay its own decision, by that much. `apply` asks again by a dry run. |

The old ration charged an estimate, which protected chains exceeded sixteenfold. It now charges ten times the measured time. My first draft had one
ration, so the advice that came too late for a change used up what the following dry run needed. There are two.

Making room now counts as a long job, so one background thread stays free for small changeovers. Each large changeover has its own right of way;
one used to erase another's.

## Sick controllers

Peers cannot see starvation: a leader that is stopped for 90 ms in every 100 still answers within their 180 ms. So each member judges itself, by
how late it is woken and how long a sync takes, and says so in its headers. It stands aside only while a majority says that it is well, so an overloaded
machine that hosts all three causes no elections. "Well" has to be much stricter than "not ailing": with one threshold, three equally slow disks
elected a new leader, because the leader noticed its own a heartbeat before the others did. A sick member only campaigns later, and never refuses to, since the well ones may not hear each other.

I first let a follower with a slow disk serve until it really lagged. It looked fine for 8 s, until the leader's window of 4 MiB was full. The requests
that arrived in the half second before its lag showed then waited 2 s: p99 1,682 and 2,000 ms. Now one rule covers both ailments.
