# K7: a chain that was taken back said `running` while its camera could not hear

**In 0.5.0.** Ended by [orders](../orders.md): the camera and its sink go back on a neighbour's word, and the status says `unconfirmed`. The test is in `test_sick_programs`. The rest of this page tells of 0.4.0.

**Found by** the simulation, as seed 9004677.

**How it showed.** A trial was taken back while the source's agent was out of touch. The source had stopped the old spec, and sent nothing until it heard.

**Cause.** The old grant had stayed `active` through the trial, and that was all that the state asked for.

**Fix.** The chain says `admitted` while a source is out of touch that was lost by the time of the way back.

**Test.** `Programs.AChainThatIsTakenBackRunsOnlyOnceItsCameraCanHaveHeard`, and on real processes `test_a_chain_whose_trial_is_taken_back_runs_only_once_its_camera_has_heard` in `tests/e2e/test_sick_programs.py`.

**Limits.** The frames are still lost, since nobody can tell that source. The state is right only once the agent is missed, after 0.9 s. One that heard just before its cut has frames, and says `admitted` too.

**Still open after [hearing from neighbours](k8-k10-k39-hearsay.md).** That mends the case of a timed spec. I took it for the whole fix, and asked the test in `test_sick_programs` for results
while the camera is cut off. None came in 60 s, in two runs. There the new spec's node dies, and I did not trace why the old grant is not taken up again.

**Mended in 0.5.0.** A source's order no longer depends on what it has missed, so what its neighbours tell it is enough to take the old spec up again. The status says `admitted`,
and names the camera as `unconfirmed`, until its agent is back. The test is `test_a_chain_whose_trial_is_taken_back_has_frames_and_runs_once_its_camera_has_confirmed`.
