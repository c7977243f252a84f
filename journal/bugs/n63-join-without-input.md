# N63: a join ran without an input that it needs

An independent tester that is a model found it. When one of two cameras skipped a period, the join was called with the other alone, and its result was
passed on as good. With `min_inputs`, a skip hid another camera's failure.

**Cause.** A skipped input travels as an empty frame that is on time. The stage was spared only if all of its inputs were missing.

**Fix.** The stage is called only with as many real inputs as it needs. Otherwise the sink hears the cause of an input that failed or never came, and
`nothing` if there is none. A spare camera whose program is not attached has sent no frame, so it makes no miss.

**Test.** `RealJoins` in `agent_test`.
