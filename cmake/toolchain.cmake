set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

set(SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")
# Another compiler's new warnings are no reason to stop a user's build.
string(REGEX MATCH "^[0-9]+" compiler_major ${CMAKE_CXX_COMPILER_VERSION})
string(COMPARE EQUAL "${CMAKE_CXX_COMPILER_ID} ${compiler_major}" "GNU 12" is_tested_compiler)
option(WARNINGS_AS_ERRORS "Stop at any warning" ${is_tested_compiler})

# GCC 12 reports these three inside std::string, std::variant and absl::InlinedVector on correct code.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers
                    "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized;-Wno-array-bounds>"
                    $<$<BOOL:${WARNINGS_AS_ERRORS}>:-Werror>)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_compile_options(-mprfchw)  # otherwise a prefetch for writing is one for reading; every x86-64 accepts it
endif()
if(SANITIZE)
  # With ASan and UBSan, -O1 takes twice as long to compile.
  add_compile_options(-Og -fsanitize=${SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer
                      $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
  # As a shared library beside ASan's, GCC's UBSan ignores log_path, and a report in a daemon would go unseen.
  add_link_options(-fsanitize=${SANITIZE} "$<$<CXX_COMPILER_ID:GNU>:-static-libasan;-static-libubsan>")
else()
  add_link_options(-static-libstdc++ -static-libgcc)
endif()

# Most of a program is its debug information, and CI links about 250 of them. Uncompressed, they took 25 GB.
add_link_options(-gz)

find_program(CCACHE ccache)
if(CCACHE AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${PROJECT_SOURCE_DIR}/scripts/compile.sh)
elseif(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()
