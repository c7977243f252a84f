# N80: a slow chain's sink never heard of a lost frame

An independent tester that is a model found it. With a period of 4 s and a phase of 3 s, a lost frame got no word.

**Cause.** The sink's agent looked back by the deadline and 2 s, but compared that with the cycle's start.

**Fix.** It looks back by a cycle more.

**Test.** `SlowChain.ItsSinkHearsOfAFrameThatIsLost` in `agent_test`.
