# N2182: a host's script swapped its two cards

**Found by** an independent tester, which is a model.

**How it showed.** The plant's links were reordered, and a host's script was exported and run again. Each interface got the other card's address, and 42,800 reserved bytes in 4 s crossed links with no booking.

**Cause.** An interface was named by its link's position in the file, and one of that name was kept, whatever card it was on.

**Fix.** The script looks an interface up by its card and its tree, and gives a new one the first free number.

**Not chosen.** Sorting the cards shifts them again when one is added. A name made from the address is stable, but a machine that an older script has set up would get a second interface with the same MAC address.

**Test.** `test_n2182_*` in `tests/networks/test_switch_setup.py`.
