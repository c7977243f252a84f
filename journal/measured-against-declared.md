# When is a profile broken?

**The problem.** The proof rests on each hop's jitter profile and each stage's `wcet_us`. With real frames we can see whether
they hold. A flag that cries wolf is soon ignored, and it is looked at every few seconds, for every hop.

## The rule

| Option | What happens |
|---|---|
| Compare the measured p99 with the declared one | If the profile is exact, that fires about half the time. |
| A binomial test on the samples | One stall of a host delays every frame that is due during it, and counts as forty rare events. It flags a true profile in `tests/analysis/histogram_test.cpp`. |
| Keep one sample in each 100 ms | Sound, but the same samples are wanted for fitting, so it needs a second histogram, and it misses most short stalls. |
| **Chernoff's bound over blocks of 100 ms** | Chosen. |

Let M be the most samples in any block. A block's late samples divided by M lie between 0 and 1, however they depend on each
other. Their sum over independent blocks obeys Chernoff's bound, with a mean of at most the profile's tail times n / M. So the
agent keeps one more number, M. Each bin's lower edge is tested, and a doubt of one in a billion is shared among all 464 bins.

In the tests, five minutes of blocks whose samples are all equal pass a true profile in ten seeds of ten. Jitter that is
half as long again is found in ten of ten. The price is power in the far tail: a tail of 1 in 1,000 that was declared as
1 in 10,000 gives an expected 3 against 0.3 in five minutes, which is not enough. The sinks' counts catch that case.
A stall that spans many blocks breaks the assumption, and may be flagged though such stalls are as rare as declared.

Where a profile allows nothing longer, one sample disproves it. That includes a link with no profile.

A run time includes the host's interruptions, which are the node's profile's to cover. So a stage is judged against `wcet_us`
plus that profile. A node's jitter in turn includes its programs' overruns, so it is not flagged while one of its stages is.

## How the samples travel

Histograms have 16 bins in each octave, and only those in use are kept. Each agent sends all of its own to every controller
each 2 s, and the report lives in the agent's session. Delivery counts are merged and stored by a majority, because they must
never go back. Nothing here needs that: a controller that restarts has them all again in 2 s.

Flags use the last 5 to 10 minutes, so they clear. Fitting needs all the samples that it can get, so links and nodes also
keep a total. It takes each sample as the upper edge of its bin, and judging as the lower, so each errs on its own safe side.
