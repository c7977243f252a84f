# Files that hide samples, and lines that YAML swallows

`profile` calls its table a bound, and the proof rests on it. An outside check gave it five files for which the table was no
bound. We then read cyclictest's source (2.10), ran Debian's 2.4, and listed every way we could find in which a file of
delays leaves something out.

## cyclictest skips cycles

After a late wake-up it moves its timer past every period that it missed, so a stall of any length is one sample. One run,
`-i 250 -D 11 -h 10000`, was stopped once for 0.3 s on a busy machine. About 2.7% of its releases were over 8 ms late.

| Reading | The table's tail at 8 ms |
|---|---|
| One sample for each line, as before | 0.000229 |
| Skipped cycles put back (L - I, L - 2I, ...), each taken as independent | Not built. By arithmetic about 0.028, with a last point of 8e-5 and "Enough samples". |
| The same, and the cycles of the longest stall count as one sample (chosen) | 0.215, from 36 samples: "Too few samples" |

The second row is the usual correction for coordinated omission. It mends the estimate but not the confidence: 1,200
late cycles are one event, and one event in 11 s says little of its rate. Cycles further apart than the longest stall can be
independent, so the count is divided by that length. It costs nothing when no latency reaches the interval. A million
cycles with stalls of 3 ms at `-i 1000` still prove six hops.

Our first version divided the count after the cycles were put back. A real run with `-h 100` showed the mistake: every
overflow counts at the maximum, so 222 overflows became 222 long stalls, and 2 s seemed to hold 226 independent samples. Now
the recorded count is divided.

The interval is not in the output of `-q -h`, the form that the manual recommends.

- Assuming the default of 1,000 us is wrong for the common `-i 200`.
- The worst case over all intervals weights each sample by its length, and makes every table useless.
- `-v` prints "Thread 0 Interval: 750" for `-i 250`: the line is written after the distance to the next thread is added. We
  meant to use it until we saw this.
- Chosen: the `T:` lines or the JSON's command line, or else `--interval`. Without one, a file whose latencies all stay below
  100 us is still taken. That assumes an interval of at least 100 us.

Also refused now: a histogram without its `#` lines (known by its six-digit cells), rows that disagree with the total or the
maximum, a thread without samples, gaps in `-v`'s cycle numbers, a last line cut short, and a list that ends before the
latency which `-b` or the summary names. A latency of 0 is printed with a stale cycle number, so the gap check passes over it.

Not detected: `-v` keeps 16,384 samples in a ring and overwrites them if its output falls behind. The sign would be a run that
repeats at that distance, but a quiet real-time kernel repeats itself too. The manual says to prefer `-h`.

## Histograms and spreadsheets

| What hides samples | Now |
|---|---|
| Bins of different widths, or a last bin that is a heap | A closing row is asked for. We wanted to spare tables that only leave out empty bins, but 0, 10, 20, 30, 100 looks the same. |
| Shares rounded so that 0 can be a sample | Refused. Adding half a step to each row is no bound, since rows of 0 may also have been left off. |
| Shares with few significant digits | Each counts as the most that rounds to it. |
| Shares that do not add up | Refused; they were scaled up to 1. |
| Running totals | Refused. Read as counts they multiply the number of samples. |
| A total or average row | Refused, by its label or because it is the sum of the rest. |
| Samples in whole milliseconds | Each counts one step longer. |

All eight measured 5G and cloud histograms of DETERMINISTIC6G are still read. A table that was cut off without a trace, or a
stripped cyclictest histogram that has been through a spreadsheet, cannot be told from a whole one.

## YAML

yaml-cpp lets a quote run to the end of the file. Appending a line without a line end makes it notice, but misses a quote that
a later one closes, such as an inch mark in a comment. Refusing every quoted text that spans lines would refuse what PyYAML
writes for long names. So we find the closing quote ourselves, and refuse if there is none or if a line on the way reads as
a field, an item or a comment. Control characters are refused, and a lone CR ends a line.
