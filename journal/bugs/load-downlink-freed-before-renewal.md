# The load program crashed at the end of a run with slow viewers

`slow_viewers_in_phase.json` ended with SIGSEGV in `stripecast-load`, and under ASan in one of three runs. At its end, the program destroys its viewers and lets the loop run on. A closed session that then got the answer to a renewal
connected to the nodes to end that reservation, through the viewer's emulated downlink, which was already freed.

The viewer library requires its runtime to outlive it, and real programs have one transport for the runtime's life, so only the load program was affected. The runtime's deleter now keeps the downlink.
