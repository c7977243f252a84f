# K5: a flood by whoever can read a link

**Found by** reading. It is open, and has no marked test. It was called a limit for a while, by the argument below, but a flood that leaves the cable room uses up the agent's time too.

Whoever can read a link can copy the mark by which the kernel tells real frames from a flood. A socket filter cannot check a seal, and a mark that changes is copied as
quickly. Even a filter that could would not help, since such a sender can fill the cable itself.
`Payloads.ThatAreForgedWithTheRightMarkAreNeverHandedOn` checks what does hold.
