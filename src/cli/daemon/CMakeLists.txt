stripecast_add_library(daemon DEPENDS stripecast_config absl::failure_signal_handler absl::symbolize CLI11::CLI11)

foreach(server node headend gateway)
  add_executable(stripecast-${server} ${server}_main.cc)
  target_link_libraries(stripecast-${server} PRIVATE stripecast_daemon stripecast_${server})
  # A request makes many small allocations (journal/resume-bursts.md, journal/server-cpu-time.md). Sanitizers have
  # their own allocator.
  target_link_libraries(stripecast-${server} PRIVATE $<$<CONFIG:Release>:jemalloc>)
endforeach()

stripecast_add_web_page(dashboard GetDashboardAssets)
target_link_libraries(stripecast-headend PRIVATE stripecast_web_dashboard)
