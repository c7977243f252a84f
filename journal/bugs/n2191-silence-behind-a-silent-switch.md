# N2191: a sink heard nothing of some cycles while a switch was silent

**Probably [N2320](n2320-put-before-a-timed-change.md), which is mended.** An independent tester's load and checker found it, after the last fix of 0.6.0. That tester is a model.

**How it showed.** On a plant with both kinds of switch, under random requests and faults, a switch was silent for 1.5 s. Just after that began, one PLC heard of instance 23,435,000 and next of 23,641,000, with no word for the cycles between. It was one of 9,607 pairs of words in that record.

**Cause.** Not traced. A later record under the same load had such a gap, also beside a silent switch, and that one was N2320. The first may also have been K11, if a change of that chain was aborting.

**Test.** None, since it was seen once.
