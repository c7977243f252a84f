# N1684: a column of figures became a description

**Found by** an independent tester, which is a model.

**How it showed.** "Other bytes (max)" was kept as a note, and a chain was admitted that its figures would refuse.

**Cause.** The columns for passive switches begin with everyday words, such as "port", "host" and "other". So only a near miss of the whole name was doubted.

**Fix.** A heading is also doubted if it has a telling word, such as "bytes", "queue" or "hosted", or the everyday word beside a second one.

**Test.** `Sheets.N1684*`, which also keeps "Host name" a description.
