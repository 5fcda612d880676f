# The scenarios of 0.4 on the design of 0.3.0

## Problem

Every scenario of 0.3.0 played through the C++ viewer library. The only HLS load test had four titles and no shaped links, so nobody saw
what HTTP players cost. A probe on loopback then measured 1.66 Gbit for each server CPU-second against nginx's 7.9, and 10.1 with
OpenSSL 3.5. These runs are the reference for the work on tracks, direct delivery, the gateway cache and dual parity.
