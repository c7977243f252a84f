# N625: the condition had held

Seed 51012935 said that a chain was changed though the request's `If-Match` did not hold. **The check was wrong, and the product was not.**

A request over a chain with an old room revises it twice. The check compared the condition with the revision before the last, which was the request's own.
Since 4b49edf4 it takes the status before the whole command.
