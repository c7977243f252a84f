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

**An agent that is switched off.** This page said that nobody could know its key. But since [K6](k6-revoked-agent.md) the ledger has the key with which each node was last served.
`GET /v1/certificates` now lists those that are not connected, and the command says whether the holder last used the revoked key, or names the other. It exits with 0 either way, since the ledger has no dates to tell a newer key from an older one,
and the manual has operators revoke such an agent's files one after another. The test is `test_n406_revoking_tells_which_key_an_agent_had_that_is_switched_off`.

**What is left.** The ledger has no keys of controllers, so for one that is switched off the answer is still that nothing is known. `test_open_access.py` shows that, and is expected to fail. Nor can anybody know of a key that was copied to a machine after its last connection.

**Tests.** In `test_certificates.py`.
