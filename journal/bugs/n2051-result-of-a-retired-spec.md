# N2051: a PLC got a result from a spec that was retired before it ever ran

**Found by** an independent tester, which is a model.

**How it showed.** A put was armed, and its chain was retired in the last period before its first turn. The id was put again. The PLC got the retired spec's verdict over half a second after the retire.

**Cause.** The camera's agent keeps a turn that is so near. The sink's agent withholds such a result, but only while all of the chain's grants drain, which the new put ended.

**Fix.** The forecast remembers which specs had ended when a later one came.

**Test.** `RetiredSpec.N2051*` failed before the fix.
