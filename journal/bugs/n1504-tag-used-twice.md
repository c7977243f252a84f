# N1504: ordinary data of 0.4.0 stopped every controller at the upgrade

**Found by** an independent tester, which is a model.

**How it showed.** On 0.4.0 a chain got a new spec while its camera's program was off. After the upgrade each controller stopped at each start with "a field has the wrong type". `recover` and `init --backup` refused the data too.

**Cause.** Number 121 of `Holding` was a list in 0.4.0, and 0.5.0 gave it to a flag. The converter copies structs by their numbers. No recorded log had the list, since an empty field is not written.

**Fix.** The converter drops the list first. The flag keeps the number, since 0.5.0 has stored it. `tests/formats/released.txt` now lists every released field, enumerator and alternative, with the numbers that are retired, and a test allows only additions. Run over the last four releases, its reader found the changes that a reviewer had found, and no further clash in converted data.

**Tests.** `OldData.N1504…` in `converter_test`, and `formats.test_released`. The fixture `stopped-in-conversion` was made by 0.4.0: it moved `weld` to another camera while the first was off, and edited its priority during the trial. Then 0.5.0 was started on it twice.

**Not chosen.** A check at compile time cannot see enumerators, names, or structs that are private to a source file.

**Cost.** Whoever renames a stored field must edit its line in the list.
