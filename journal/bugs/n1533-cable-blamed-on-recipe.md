# N1533: a camera's cable was blamed on the new recipe

**Found by.** An independent tester, which is a model.

**How it showed.** One camera's cable was out at a timed changeover. Its source failed three turns, the change was aborted, and both lines went on with the old recipe.

**Cause.** Three bad answers take less time than a verdict on the cable.

**Fix.** The host pings the camera anyway. A hosted source now fails only once a later ping has been answered, and its bad answers are forgotten if a ping was lost, until half a second after the camera is back.

**Test.** `RecipeAtItsTime.N1533…`. The first failed without the fix. The second shows that a source still fails while its camera answers.

**Cost.** A broken source fails up to 50 ms later. Behind a cable that loses many pings it fails only by the rule for a second without results. A camera that never answers pings is judged as before.
