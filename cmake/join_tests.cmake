# Joins the test FILES into the one file JOINED. Each file's anonymous namespace moves into a namespace that is named
# after the file, so that its private names cannot clash with another's. Errors and failures still name the file itself.
string(REPLACE "|" ";" files "${FILES}")
# A file that writes testing::Test must find GoogleTest's, even after another has included our hollowmere::testing.
set(joined "namespace testing {}\nnamespace hollowmere::testing { using namespace ::testing; }\n")
foreach(path IN LISTS files)
  cmake_path(GET path STEM stem)
  file(READ ${path} text)
  string(REGEX REPLACE "\n(namespace [a-z_:]+) {(\n+namespace {\n)" "\n\\1::${stem} {\\2" text "${text}")
  # With a relative path, a clone in another folder finds the group in the compiler cache.
  cmake_path(RELATIVE_PATH path BASE_DIRECTORY ${BUILD})
  string(APPEND joined "#line 1 \"${path}\"\n${text}")
endforeach()
file(WRITE ${JOINED} "${joined}")
