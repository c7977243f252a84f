set(documents share/doc/hollowmere)
install(TARGETS hollowmere DESTINATION bin)
# `make devices` builds these, outside CMake, so that nothing else needs their libraries.
set(device_programs hollowmere-gige-source hollowmere-opcua-sink)
list(TRANSFORM device_programs PREPEND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/)
install(PROGRAMS ${device_programs} DESTINATION bin COMPONENT devices)
install(FILES /usr/local/share/doc/open62541/LICENSE DESTINATION ${documents}/licences RENAME open62541.txt
        COMPONENT devices OPTIONAL)
install(FILES systemd/hollowmere-controller.service systemd/hollowmere-agent.service systemd/hollowmere-program@.service
        DESTINATION lib/systemd/system)
install(FILES systemd/hollowmere.sysusers DESTINATION lib/sysusers.d RENAME hollowmere.conf)
install(FILES systemd/hollowmere.sysctl DESTINATION lib/sysctl.d RENAME 10-hollowmere.conf)
install(FILES prometheus/alerts.yml DESTINATION share/hollowmere)
install(FILES ../sdk/hollowmere.h DESTINATION include)
install(FILES ../sdk/hollowmere.py DESTINATION lib/python3/dist-packages)
# The pages keep their places relative to each other, so that their links work.
install(FILES ../README.md ../CHANGELOG.md DESTINATION ${documents} COMPONENT pages)
install(FILES ../web/openapi.json DESTINATION ${documents}/web COMPONENT pages)
install(DIRECTORY ../docs ../examples ../journal DESTINATION ${documents} COMPONENT pages USE_SOURCE_PERMISSIONS
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ../tests/networks/bed DESTINATION ${documents}/examples/pilot PATTERN __pycache__ EXCLUDE)

function(install_completion shell name destination)
  set(script ${CMAKE_CURRENT_BINARY_DIR}/${name})
  install(CODE "execute_process(COMMAND [[$<TARGET_FILE:hollowmere>]] completion ${shell} OUTPUT_FILE [[${script}]]
                                COMMAND_ERROR_IS_FATAL ANY)")
  install(FILES ${script} DESTINATION ${destination})
endfunction()
install_completion(bash hollowmere share/bash-completion/completions)
install_completion(zsh _hollowmere share/zsh/vendor-completions)

# These are compiled into the binary. Debian's copyright files refer to the common licences for the full texts.
set(compiled_in libraft-dev libuv1-dev liblz4-dev libboost1.${boost_minor}-dev libyaml-cpp-dev libxxhash-dev libssl-dev
                libabsl-dev libfmt-dev libcli11-dev libjemalloc-dev libprotozero-dev libstdc++-${compiler_major}-dev)
if(z_ARCHIVE AND zstd_ARCHIVE)
  list(APPEND compiled_in zlib1g-dev libzstd-dev)
endif()
install(CODE "set(binary [[$<TARGET_FILE:hollowmere>]])
              set(packages ${compiled_in})
              set(folder [[${CMAKE_CURRENT_BINARY_DIR}/built_with]])
              include([[${CMAKE_CURRENT_SOURCE_DIR}/built_with.cmake]])")
install(DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/built_with/ DESTINATION ${documents})
install(FILES debian/copyright DESTINATION ${documents})
foreach(name Apache-2.0 GPL-2 GPL-3 LGPL-3)
  install(FILES /usr/share/common-licenses/${name} DESTINATION ${documents}/licences/common-licenses)
endforeach()

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/package)
set(CPACK_PACKAGE_FILE_NAME hollowmere-${PROJECT_VERSION}-linux-${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_PACKAGE_CONTACT "The Hollowmere project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Guaranteed end-to-end deadlines for factory chains")
set(CPACK_PACKAGE_DESCRIPTION "The controller, the agent and the client commands, in one program.
Also a source for GigE Vision cameras, a sink for OPC UA, and the files with which your own programs attach.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
configure_file(dependencies.cmake.in dependencies.cmake @ONLY)
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_BINARY_DIR}/dependencies.cmake)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
