# N2163: removing a spare host stopped a line whose host had no management cable

**Found by** two independent testers, which are models. The change was accepted, the PLC heard nothing more, and the chain said `running`.

**Cause.** The host in use served on the spare's answers. Those ended with the change, of which it could not hear. Only a change that adds a host was guarded.

**Fix.** A device of an attached chain also loses a host only while each one that stays is heard or has failed.

**Test.** `NewRoles.N2163*`, and the testers' scripts.

**Cost.** Such a change is refused until the host is heard again.
