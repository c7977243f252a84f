# N1543: a corrected changeover never began its minute

**Found by.** An independent tester, which is a model.

**How it showed.** A camera that started 65 s after a correction took a working chain back to its old model.

**Cause.** Only a newly passed arrival began the minute, and the chain that was carried over had passed before.

**Fix.** A change that enters its trial with such a version begins its minute then. Inheriting the earlier time could have used the minute up while the correction was loading.

**Test.** `Changes.N1543…`. It was seen to fail without the fix.
