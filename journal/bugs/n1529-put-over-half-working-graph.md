# N1529: a put over a half-working graph had no trial

**Found by.** An independent tester, which is a model.

**How it showed.** A graph drove its PLC, but its display's stage had failed from the start. A put was committed at once, and stopped the PLC's results.

**Cause.** Such a graph never says `running`, and a version that had not run and had a failed entry counted as not worth keeping.

**Fix.** A version that has given any sink a good result is kept through a trial.

**Test.** `Evidence.N1529…`. It was seen to fail without the fix.

**Cost.** A put that leaves the failing stage as it is now fails its trial. Mend that stage in the same put, or take it out.
