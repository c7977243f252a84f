# The size of the code and of the manual in 0.7.0

**Both aims were missed.** `src/` was to end at 135,000 lines, and has 144,600. The manual with the README was to have 55,000 words, and has about 58,300.

## The code

It had 126,500 lines in 0.6.0. Each redesign was to delete what it replaced, and did: the gates on feature versions, the forecast of ports and the modes for large failures are gone. But most of the new work replaced nothing.

| Folders | 0.6.0 | Now | What came |
|---|---|---|---|
| The agents' real frames | 12,445 | 19,819 | Threads for bytes, rings, self-timing, early and late frames, triggers |
| `model` | 8,918 | 10,820 | Port levels, processor time, pools |
| `commissioning` | 2,297 | 3,588 | `assign`, and the small class |
| `planner` | 12,673 | 13,923 | Allowances, haste, brief searches |
| `health` | 4,148 | 5,096 | A judge that follows changes, and stalls |
| All others | 86,038 | 91,393 | |

What was tried:

- A search for unused functions and for copied passages found almost nothing. About 200 includes are unused.
- In the last stretch, each of seven owners was asked to leave fewer lines than they found. All left more, 1,200 together, though most only mended bugs.
- The mechanisms that could go were counted before the round, at about 2,500 lines in all: the rules for sick programs, the reuse of old room, undo and prune in the client, and pulses. Each changes documented behaviour, and together they are a quarter of the gap.
- No module stands out. The largest of the API, the commands and the formats have under 700 lines each.

So the cap now needs a feature to go. Moving files out of `src/` or widening the format would meet the number and gain nothing.

## The manual

Words are counted by `wc -w`, which also counts the bars of tables. Those are 4,000 of today's.

| Step | Words after it |
|---|---|
| 0.6.0 | 77,900 |
| The first cuts, with the new features added | 62,400 |
| The internals stop restating headers and the users' pages, and the API's page stops restating its own description | 59,400 |
| Tighter sentences on twelve pages | 58,900 |
| Pools, and the last figures | 59,400 |
| Tables of single features go to [the journal](component-figures.md#single-features), the steelworks gets one table, and the README has only the plant that users own | 58,300 |

I had expected tighter sentences to gain 1,800 words, and they gained 500. What is left is mostly tables of fields, limits, causes and open bugs, in which each row is a fact that stands nowhere else.
The known issues alone have 3,400 words, so mending them is the cut that would reach the aim.
