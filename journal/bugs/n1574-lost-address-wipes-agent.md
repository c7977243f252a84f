# N1574: a lost management address made an agent drop its grants

**Found by** an independent tester, which is a model.

**How it showed.** With the management switch off, servers that had a default route on another card started afresh, and the line stopped.

**Cause.** Any route towards a controller was taken for a new address.

**Fix.** An agent starts afresh only when a controller has been heard after its address had gone.

**Test.** `test_an_agent_whose_address_goes_keeps_its_grants_until_a_controller_answers` in `tests/networks`.

**Cost.** A new lease is followed once the agent has dialled again, which takes a few seconds more.
