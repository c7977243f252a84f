# N1390: a triggered camera's late picture passed for the next turn's

**Mended.** `devices.test_gige_source` failed when its processes were held up for 30 to 190 ms at random. The sink got pictures 121 and 123, and heard of no miss between them.

`hollowmere-gige-source --trigger` woke late, triggered, and gave that turn up. Before the next trigger it discarded the waiting pictures, but the late one had not come yet.
It was then sent as the next turn's, with that turn's time. Now no trigger goes out until the late picture has come, or for 0.5 s. So a trigger that the camera ignores
costs 0.5 s of pictures, which the sinks hear as `failed`. Frame ids would not help: an ignored trigger and a late picture give the same id.

`test_a_picture_that_missed_its_turn_does_not_pass_for_the_next` failed 2 of 3 runs before, and none of 6 after.

**The cost is open,** and is about 1.5 s since N1703. Only the camera's own timestamp of each trigger could tell an ignored one from a late picture. That needs a real camera to test against.
