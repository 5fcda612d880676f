stripecast_add_library(library_backup DEPENDS stripecast_session stripecast_ingest_planner stripecast_ingest_remote
                                              stripecast_headend_streams)
