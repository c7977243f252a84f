# N1658: two kinds of file used up the memory

**Found by** an independent tester, which is a model.

**How it showed.** Nine million changes in JSON lines, and a sheet of 1.7 MB with a long heading, ended in `std::bad_alloc`.

**Cause.** Only scenarios had the limit of two million. A sheet copied its heading into every row before any length was checked.

**Fix.** Both are checked while the file is read. That was not enough for the tester's script, which allows 2 GB of addresses: the first two million changes used those up.
So the lines are now counted before any is parsed, and the test has a cap on memory.

**Test.** `test_files.test_n1658_*` and `Sheets.N1658*`.
