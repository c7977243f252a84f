# N2804: a cause came before `deliver_at_us`

**How it showed.** Once in an outside record, a part's `no_grant` came 47 ms early. A gate that acts when a word comes would have rejected the part before it.

**Cause.** The sink holds a message until the time of its own part, or of its instance, and then tells of all parts that it names. Two kinds of those can be later than that: a part with no picture, which was named in whichever instance was open, and the parts that a host has left over in its last instance. That record was not traced, but the second kind has its cause.

**Fix.** If a sink has `deliver_at_us`, no message names a part that is later than its own time. The next instance does. If that is another host's, the series has no end, and the sink hears `may_have_skipped`.

**Not chosen.** To hold each word by itself at the sink. The last of them could then fall after the host's window.

**Test.** `TriggeredCamera.N2804*`.
