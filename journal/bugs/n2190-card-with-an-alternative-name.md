# N2190: a host's script stopped at its second run

**Found by** an independent tester, which is a model. [N2182](n2182-script-swaps-cards.md)'s fix caused it.

**How it showed.** The plant named a card by one of the alternative names that udev gives. The second run stopped with "Address already in use".

**Cause.** The script looked for an interface on that name, and `ip` prints the card's first name.

**Fix.** It asks `ip` for the first name before it looks.

**Test.** `test_n2190_*` in `tests/networks/test_switch_setup.py`.
