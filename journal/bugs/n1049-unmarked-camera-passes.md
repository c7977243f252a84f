# N1049: `check-network` passes a switch that does not mark a camera's packets

Mended. Found by [a check from outside](../checking-real-frames.md).

**Symptom.** With all of a switch's marking rules deleted it found no fault, though the pictures then have no priority. A port that cleared the keep-alives' mark was blamed on six other ports, and a cable that worked in one direction gave two false faults beside the true one.

**Cause.** It looked only at the reserved mark between hosts, and forgot that a ping has to come back.

**Fix.** Pings go unmarked, and their answers must be marked. A few packets have the keep-alives' mark. A ping's way counts in both directions.

**Test.** `test_an_unmarked_camera_unmarked_keep_alives_and_a_cable_that_works_one_way_are_named`.
