# Joins the test FILES into the one file JOINED. Each file's anonymous namespace moves into a namespace that is named
# after the file, so that its private names cannot clash with another's. Errors and failures still name the file itself.
cmake_minimum_required(VERSION 3.25)
cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH root)
string(REPLACE "|" ";" files "${FILES}")

# The product's headers come first. After a header of the tests, a name in them could mean a helper of the same name,
# and the group would then disagree with the library about a type's layout.
set(unread ${files})
set(seen)
set(product_headers)
while(unread)
  list(POP_FRONT unread path)
  cmake_path(GET path PARENT_PATH folder)
  file(STRINGS ${path} lines REGEX "^#include \"")
  foreach(line IN LISTS lines)
    string(REGEX REPLACE "^#include \"([^\"]+)\".*" "\\1" name "${line}")
    find_file(own ${name} PATHS ${folder} ${root}/tests NO_DEFAULT_PATH NO_CACHE)
    if(NOT own)
      list(APPEND product_headers "#include \"${name}\"\n")
    elseif(NOT own IN_LIST seen)
      list(APPEND seen ${own})
      list(APPEND unread ${own})
    endif()
    unset(own)
  endforeach()
endwhile()
list(REMOVE_DUPLICATES product_headers)
list(JOIN product_headers "" joined)

# A file that writes testing::Test must find GoogleTest's, even after another has included our hollowmere::testing.
string(APPEND joined "namespace testing {}\nnamespace hollowmere::testing { using namespace ::testing; }\n")
foreach(path IN LISTS files)
  cmake_path(GET path STEM stem)
  file(READ ${path} text)
  string(REGEX REPLACE "\n(namespace [a-z_:]+) {(\n+namespace {\n)" "\n\\1::${stem} {\\2" text "${text}")
  # With a relative path, a clone in another folder finds the group in the compiler cache.
  cmake_path(RELATIVE_PATH path BASE_DIRECTORY ${BUILD})
  string(APPEND joined "#line 1 \"${path}\"\n${text}")
endforeach()
file(WRITE ${JOINED}.draft "${joined}")
file(COPY_FILE ${JOINED}.draft ${JOINED} ONLY_IF_DIFFERENT)
file(REMOVE ${JOINED}.draft)
