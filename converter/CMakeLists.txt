# The frozen code has no folder of src/ among its include roots, so it cannot use a header that changes.
file(GLOB frozen_sources CONFIGURE_DEPENDS frozen/*/*.cpp)
add_library(hm_frozen STATIC ${frozen_sources})
target_include_directories(hm_frozen PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(hm_frozen PUBLIC third_party INTERFACE $<LINK_ONLY:hm_base>)  # hm_base holds the fmt library
# Nobody edits these files, so they are compiled several at a time, which saves reading their headers again and again.
set_target_properties(hm_frozen PROPERTIES UNITY_BUILD ON)

add_library(hm_converter STATIC import.cpp import_chains.cpp old_ledger.cpp)
target_link_libraries(hm_converter PUBLIC hm_delivery hm_frozen)
