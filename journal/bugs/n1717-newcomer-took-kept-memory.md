# N1717: a newcomer took memory that an abort needed

**Found by.** An independent tester, which is a model.

**How it showed.** A retiring chain shared its program with another, which was then retired. A newcomer got that memory, and after a cancel the first chain stayed `displaced`.

**Cause.** Old rooms were worked out again only when a candidate's grant went.

**Fix.** They are also worked out when a program is unloaded from one of their nodes.

**Test.** `KeptRoom.N1717…`. It was seen to fail without the fix.
