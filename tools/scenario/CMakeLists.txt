add_library(stripecast-heap-probe MODULE heap_probe.cc)
set_target_properties(stripecast-heap-probe PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
