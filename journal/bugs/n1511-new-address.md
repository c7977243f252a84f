# N1511: a new address for a server in use got its chain revoked

An independent tester, which is a model, found it.

**How it showed.** The dry run said that no grant would break. A second after the change the server had `failed`.

**Cause.** The check compared a segment's tree, but not the addresses at its ends. Agents use a new address at once.

**Fix.** Another `address` at either end of a segment breaks its grant, so `--make-room` moves the chain first. A hosted device may still get its first address or lose it, since that is only pinged. Its `mac` is used only by `export`, and may change when a camera is replaced.

**Test.** `PlantCheck.N1511*`.

**Cost.** A card must be out of use to get another address.
