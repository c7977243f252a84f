# Formats that can grow

[rolling-upgrade](rolling-upgrade.md) supersedes what this says of when the feature version rises.

## The problem

A struct's layout was its format on disk and on the wire. This journal records four good fixes that were left out because they
would have changed it, and every release asked for a full stop. The log also replays logic, so even a changed rule changed what
an old directory meant.

## The codec

Three ways were timed on the 3,000 chains of the generated steelworks: each chain's status, as in a snapshot, and a keyed put
with its real spec and grants, as in the log. The times are one thread's CPU for one item, the best of 40 passes, on a busy
machine. The program was a throwaway, since it needs protoc.

| | Put: bytes | encode, ns | decode, ns | Status: bytes | encode, ns | decode, ns |
|---|---|---|---|---|---|---|
| Fields by position | 196 | 426 | 705 | 242 | 421 | 815 |
| protozero | 246 | 679 | 958 | 309 | 804 | 1,120 |
| libprotobuf 3.21 with an arena, to and from our structs | 242 | 1,382 | 1,251 | 303 | 1,022 | 1,737 |

protozero costs a quarter more bytes, and a quarter of a microsecond each way for a put. libprotobuf is slower, and needs a
second declaration of every struct and two conversions by hand, in which a forgotten field is silent.

`TAGS(id = 1, grants = 2)` names the members, so their order is free. Boost.PFR counts the struct's fields, which makes a
forgotten one a compile error. A wrapper type for each field would have touched every use of every struct.

Three things were not obvious. protozero takes back an empty nested message, which would lose an optional that is set to its
defaults, and an alternative without fields. A zero may be left out only where the default is zero too: a priority of 0 is not
the default 5. And a pointer that was never null by construction can now be absent, so the decoder fills it.

The records of the store's files stay positional. No other process reads them, so the directory's own version is enough.

## Old logs

An entry is a command, and its effect depends on the ledger's rules, which were about to change.

| Option | Why not |
|---|---|
| Convert commands, and replay them in the live ledger | The live rules could never change again. |
| Have the old program take a snapshot before it stops | It has no such command, and a crash takes none. |
| Each member converts its whole directory as it opens it | Logs differ in their uncommitted tails, so members would start from different ledgers. |
| Upgrade by backup and restore | It begins a new epoch, and the directories would not open whole. |

So the old structs and rules are frozen in `src/controllers/legacy`, without indexes or archives, and consensus runs over old entries as over
any bytes. A filter on the notices replays what gets committed.

The first idea was to convert at the first entry of a term that the new build leads. But a term opens with an empty entry, which
looks the same in both builds. Quarantine already gives the proof: it ends only with an entry made after the process started.
Members reach that at different indexes, but only empty entries lie between. The converted snapshot is saved at once, so that a
later build, whose conversion might differ, never converts the same log again.

Checks of the frozen rules:

- The released simulation was built with both ledgers side by side, and their encodings compared after every entry: 4,000 runs
  and 1.5 million comparisons, with no difference. A third of those had a memory of only 3 to 22 keys, and another third had that
  and entries lost or repeated at random. They reached every line of the rules but those for parts that are added or removed. A
  fixture adds parts; removal was only read.
- That check crashed the old ledger itself. One retire of a changeover can push a later one's id out of the retired chains that
  are remembered, and the look-up then gave null. The frozen rules go on past that.
- A site with 75,294 chains and 31,016 entries after its snapshot was converted in 5 s, with no further election, and every
  chain was as before. The controller's memory peaked at 0.9 GB.
- Twelve real upgrades: three old controllers under nine keyed clients, one agent killed, then all controllers killed. In six
  the followers were stopped first, to leave entries that only the leader had, and in three a follower's directory was deleted.
  Each of the 13,604 answered keys gave its answer again, and each of the 98 unanswered ones got one answer on all three.

## The feature version

It is in the ledger, raised by a command, because a rule must change at the same entry everywhere. Members offer a version only
while they support more than the cluster uses, so a settled cluster sends nothing. Offers expire, since a member may go back.

A second program that differed only in its number replaced three real controllers in turn. One went back and forth again while
another was still old. Once all were new, the old program stopped with its message. A running chain kept its revision throughout.
