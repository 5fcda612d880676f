# Defines Stripecast::viewer and Stripecast::client_api.
include(${CMAKE_CURRENT_LIST_DIR}/dependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/StripecastTargets.cmake)
