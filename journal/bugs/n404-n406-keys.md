# N404 to N406: a key that crashed its process, and a revocation that missed

**Found by** three independent testers that are models, on 0.4.0.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| N404 | An RSA key or certificate beside a P-256 one ended the process with SIGSEGV. | OpenSSL compares a key with a certificate only within one type. | Loading checks the pair. |
| N405 | Running `certs` again to add an agent gave every process a new key, with no notice. | The issuer always made a key. | It keeps a valid certificate for the same names. `--renew` can name single agents, and the output says which keys changed. |
| N406 | Revoking such a file said that its connections would end, and the agent worked on. | The file was never compared with the keys in use. | The command asks every controller. If the holder uses a key that is no newer, it exits with 1 and names that key. |

**Why the file's key is revoked all the same.** I first meant to refuse, with an option to insist. But a key that was never given out can be stolen too, and
the holder of a stolen one is often switched off. Refusing a revocation is the worse mistake.

**Why a newer key is no failure.** Revoking the old file after a renewal is the manual's own procedure. The answer then says that the newer key works on.
Dates have whole seconds, and a tie counts as a miss.

**An agent whose first node has changed** has another name, and was not recognised. `GET /v1/certificates` now gives each certificate's nodes. If the revoked key is not in use, any certificate that shares a node with it counts as its holder's.

**Cannot be fixed.** If no controller has a connection from the holder, nobody knows which key it has, and the answer says so.

**Tests.** In `test_certificates.py`.
