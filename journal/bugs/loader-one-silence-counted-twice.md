# The loader counted one silence of a node twice

One viewer of `direct_capacity` stalled for 0.18 s in the seek burst, with one slot dead. A busy node was silent for 0.75 s on the video and the audio of a seek.
The first failover suspected it, the probe cleared it 36 ms later, and the second failover suspected it again 29 ms after that. A second suspicion has no probe for 5 s.
The next unit's holder was the dead node and its alternate was that node, so the loader waited 0.75 s for each of two gateways first.

A unit that was requested before the node's last failure now adds no suspicion, in the loader and in its model. Both have a unit test of this sequence; the scenario was not run again.

A node that is silent on two successive requests still moves behind the gateways for 5 s, also if it is the only alternate of a dead holder.
