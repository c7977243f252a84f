# N400 to N403: files that were misread, and proofs that rested on them

**Found by** an independent tester that is a model, on 0.4.0.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| N400 | `profile` made a table that ended at 60 us from a log whose next column showed 4,999. | It chose the column that said "latency", though that held means. Only rows were checked for such words. | A column of means, minima, percentiles or deviations is refused, also with `--column` and `--run-times`. Beside a column of maxima, no other is chosen unasked. |
| N401 | A sheet's "Delay (ms)" got the advice to call it `delay_us`. | The advice ignored units. The same held for memory and link rates. | It names the field's unit, and says to convert first. |
| N402 | A trunk that LLDP listed from both ends was booked as two cables. | Parallel links are allowed, and ports were only descriptions. | A port that has two cables is refused. |
| N403 | sockperf's logs were refused for their last line of dashes. | The last line sets the table's form. | A ruled line may close a table. Among the rows it is still refused, since it may stand for a lost sample. |

**Options that lost.** Converting a sheet's units for the user needs a guess for "MB/s", "Mb" and "GB", and a wrong guess is silent. A remark on every pair of
opposite rows would also fall on real parallel cables, so a sheet without ports stays unchecked, and the manual says so.

**Tests.** `DelayFile.AColumnThatHides…`, `DelayFile.ARuledLine…`, `Sheets.NeverAdvise…` and `Sheets.RefuseTwoCablesInOnePort`.
