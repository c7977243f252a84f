# N1450: an agent could poll without sleep after a doubt about its deafness

**Found by** reading, before any release had it.

**Cause.** `LinkMonitor::take_defects` returned early when it had no defect, and kept the time by which it must tell of a doubted one. That time then stayed in the past.

**Mended.** It is cleared first. There is no test.
