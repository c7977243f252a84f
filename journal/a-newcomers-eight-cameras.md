# A newcomer's eight cameras

The aim was that somebody new brings up eight triggered cameras on ordinary switches after 5,000 words of reading, and guesses no number.
The newcomer was a model, which had not read the code. No person has tried this.

## The line

It had two passive switches, three servers, eight hosted cameras and two hosted PLCs, all under `up` on one busy machine. Each camera sent 1.3 MB about every 0.6 s,
with a deadline of 300 ms. The programs were three new scripts of under ten lines each. The model held each picture against its tag, and the gate checked that the tags followed each other.

It ran at the first try, with no error, and all of the first 144 parts got their own verdict. When a server was killed, its four chains ran again after about a second, and their next words had `may_have_skipped`.

## What had to be read

| Text | Words |
|---|---|
| README, Getting started, Inspecting single parts | 3,293 |
| The files of `examples/parts`, without the demo | 551 |
| Modelling a line, of which about half was of use | 1,461 |
| Ordinary switches, up to its example | 900 |
| The sections on `assign` and `measure-host` | 559 |
| **Sum** | **6,764** |

Three numbers had no guidance in those texts: `cycle_us` for a plant without periods, `clock_error_us` and `wcet_us`. Three more were copied from the example: `buffer_bytes`, and the jitter of servers and of cameras.
That `---` separates chains in YAML was a guess too. So was starting every program on every server, after which the spare copies' "this agent does not serve that node now" looked like a fault.

Getting started now ends with five steps, and a table that says where each number comes from. The first two rows above then suffice, with about 4,100 words.
The same model followed those steps with a measured profile, and all 208 parts got their verdict. By then it had read much more, so that shows only that the steps work.

## What the checks afterwards found

- **The manual's `measure-host --pauses 120` is enough for only three hops.** The simplest chain has four with jitter. With that profile on cameras and servers, all eight chains were `impossible`.
  With 200 s all were admitted. The manual now says 300 s, which is enough for eight hops.
- **That refusal does not name the profile.** For a triggered chain it speaks of the wait for the standing period, and for a periodic one it gives no cause. `validate` finds nothing. This is open.
- **A triggered source cannot be in a group,** though the manual said that any source can. Python's `wait` then raises "it is in a group, so ask that", which is no help. A thread for each source works.
- **A shorter deadline costs lanes.** With 80 ms and pictures of 200 kB, only three of the eight cameras fitted. Each books its 15 ms in every standing period, however seldom a part comes.
- The output of `explain` in Getting started was out of date. No test compares it.

## The shorter manual

`docs/` went from 66,200 words to 60,700, which misses the aim of 55,000. Out went what another page, `--help`, `openapi.json` or a header says, sample outputs that the text repeated, and some rare exceptions.
The pages were terse before. What is left is mostly limits, formats, procedures and the rules that the checkers follow, so a further 5,700 words would have cost facts or made the sentences denser.

## A second newcomer

Another model, which had read neither the code nor the manual, tried the mended pages with two servers and pictures of 60 kB. It ran at the first try, and all 442 parts got their verdict in time.
**It read 3,628 words and seven example files, and guessed three things:** that the example's numbers hold eight cameras, the unit of `wait`'s timeout, and that a group takes a list. It was also surprised that one PLC's verdicts came on two servers.
The pages now say all four, and were not tried again. Two messages still read like faults: `assign` says that it gave "a class to 0", and `apply` says that no frame "is coming" before it succeeds.
