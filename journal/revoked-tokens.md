# A revoked token at a controller that does not know yet

## The problem

A token was checked once, when its request arrived, against what that controller had applied. A follower that was cut off, or had restarted from
an old snapshot, accepted the old secret, then caught up, and answered from the new ledger: a whole backup. The ledger did recheck writes, but by the
token's name, so where the name had been used again the old secret made a new admin token.

## The rule

A token is checked where the answer is decided. For a change that is the ledger, in log order, by a key made of the secret's hash and the role.
For everything else it is after each reply of the controller, which has caught up by then. Event streams check before each write.
Comparing one pointer is enough while no token has changed.

A call that has made its change and then finds its token revoked, while it waits for `running`, cannot say 401, which promises that nothing changed. It says 503.

## Calls that need no quorum

`/metrics` and `/v1/cluster` answer in quarantine, where a controller has only its snapshot. Two findings pulled in opposite directions: a revoked
token worked there, and a token newer than the snapshot did not, so Prometheus reported the wrong fault.

| Option | Why it lost |
|---|---|
| No named token until it has caught up | Safe, but makes the second finding worse. |
| Read the log's token commands at the start | Decodes up to 48 MiB twice, and takes uncommitted entries for true. |
| A file of its own for the tokens | Another file, with its own damage cases. |
| **A snapshot after each change of tokens** | Chosen. Three lines, and tokens change a few times a year. It also covers revoked certificates. |

A controller that is cut off, crashes between the entry and its snapshot, or comes back with an old disk, still shows an old token its own metrics.
That was listed as a broken promise, and it is none. The promise is that the token gets nothing that was *decided after* its revocation. A controller applies
the log in order, so one that does not know of the revocation knows of no later decision either. It can tell how far the others have come, and who leads, but not what they decided.
Refusing named tokens without a quorum would blind the monitoring just when it matters. `test_revoked_tokens` asks a cut-off follower for all that it will tell.

## A request that is held back

Going through those calls showed a real leak. `GET /v1/certificates` asks the controller nothing, so its token was checked only with the request's head. A client could
send the head, hold back the end of a chunked body until after the revocation, and then read which keys had been revoked since. Other reads had the same gap for a
moment, where they use a cache or the history after the controller's reply. Now every answer to a call that has written nothing checks the token once it is made.
