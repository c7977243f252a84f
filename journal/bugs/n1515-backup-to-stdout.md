# N1515: `backup /dev/stdout` gave a damaged backup

**Found by** an independent tester, which is a model.

**Cause.** The summary was printed into the same pipe.

**Fix.** A file that is standard output, by any name, is treated as `-`.

**Test.** The backup through pipes in `test_commands`.
