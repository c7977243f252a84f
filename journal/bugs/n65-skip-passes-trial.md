# N65: a skipped period passed a trial

An independent tester that is a model found it. A model that failed on every frame took its chain over, in an upgrade or a drain, if the camera
skipped a period.

**Cause.** A skipped period counts as on time, and any outcome that was on time proved a grant.

**Fix.** `carrier/proofs` now decides what proves a grant. A skip proves only one that replaces nothing: a displaced chain's repair at once, and a new
chain's grant after a trial's length of nothing else. While periods are skipped, a trial fails only after three failed frames, so a rare camera does
not fail a sound model.

Three more things followed. A trial can now stay open for long, so a newer put takes it back. The periods of a trial that is taken back count as what
the sink got in them, where skipped ones would have been `lost`. And the rule that lets a chain leave a node when its frames fail everywhere goes by
the frame before, since with frames over 0.9 s apart the new node's failure came before the old node's result.

**Test.** `RareFrames` and `Proofs` in `agent_test`, and `test_a_trial_that_waits_for_a_frame_gives_way_to_a_newer_put`.

**Cost.** While a camera sends nothing, a new spec stays `admitted` and a drain waits. A new chain with such a camera runs half a second later.
