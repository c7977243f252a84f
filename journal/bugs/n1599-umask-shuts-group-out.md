# N1599: a strict umask shut the programs' group out

**Found by** an independent tester, which is a model.

**How it showed.** Under the umask 027 no program of `--program-group` could attach.

**Cause.** The socket's folder got the umask's mode.

**Fix.** Anybody may pass through a folder that the agent makes. The socket's own mode says who may attach.

**Test.** `Attached.TheProgramsGroupMayEnterTheFoldersThatTheAgentMakesWhateverItsUmask` failed before.

**Cost.** None.
