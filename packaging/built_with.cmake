# Writes into `folder` which glibc `binary` needs, and the versions and licences of the `packages` that are compiled in.
file(REMOVE_RECURSE ${folder})
file(MAKE_DIRECTORY ${folder}/licences)
foreach(package IN LISTS packages)
  string(REGEX REPLACE "-dev$" ".txt" name ${package})
  file(COPY_FILE /usr/share/doc/${package}/copyright ${folder}/licences/${name})
endforeach()

execute_process(COMMAND objdump -p ${binary} OUTPUT_VARIABLE headers COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCHALL "GLIBC_[0-9.]+" versions "${headers}")
list(SORT versions COMPARE NATURAL)
list(POP_BACK versions newest)
string(REPLACE "GLIBC_" "" newest ${newest})
execute_process(COMMAND dpkg-query --show ${packages} OUTPUT_VARIABLE listed COMMAND_ERROR_IS_FATAL ANY)
file(WRITE ${folder}/built-with.txt "This build of hollowmere needs glibc ${newest} or later; `ldd --version` shows a machine's.

These libraries are compiled in, so a fix to one of them takes a new build:

${listed}")
