# N1420: one stall ended `measure-host`

The command took each cost from one sample, and refused the machine if that sample had lost a tenth of its frames. With `--seconds 1`, one stall of 100 ms was enough.
A shorter stall passed, and raised the cost by the work for the lost frames. Its test ran beside 230 others, passed many times, and then failed a whole CI run.

It now measures in stretches of ten periods, keeps those whose results came at the right rate, and goes on until it has enough. The test stops the command twice for 250 ms.
Such stops made the old command give CI's very message.

I first thought that this would make the test safe anywhere. With six copies on four cores of a busy host, each stopped for a quarter of every second, 4 of 120 runs still gave up.
The one that I traced had no stretch with even 81% of its frames, so that refusal was right. The test therefore runs alone, as the manual asks of the command.
