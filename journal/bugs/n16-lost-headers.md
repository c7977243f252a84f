# N16: a copied grant forgot its packets' headers

**Found by** an independent tester (a model).

**How it showed.** An attached chain's `bytes` were made smaller and then larger. It was admitted with 10% more than its link carries.

**Cause.** `bind_to_chain` takes the flag from the spec, where only the planner sets it. So a copy lost it, and a supplied grant never had it.

**Fix.** The one check, `analysis/service.cpp`, proves an attached spec with headers whatever its grant says. The planner, edits, supplied grants, copies, plant changes, the upgrade
and `verify` all use it. Copies and supplied grants get the flag.

**Tests.** `Copies.KeepTheirPacketsHeaders`, `test_unproven_ledgers.py`.

**Cost.** Each whole plan is proven once more. An attached chain whose stored grant has no room for headers, as from release 0.2.0, moves at the upgrade, or is revoked if it does not fit.
