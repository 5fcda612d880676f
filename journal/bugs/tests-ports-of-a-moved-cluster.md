# A moved local cluster lost its ports to concurrent tests

**Found by** `test_down_keeps_data_and_topology_in_a_movable_directory`, whose node could not listen after the move.

**Cause.** A port is reserved while the `cluster.toml` of its first directory exists. After the move, another cluster could take one of about 40 ports
until the daemons had bound them again. Either cluster then failed to start. That may explain the single failure of `test_padded_group_index_is_decimal`, which
runs at about the same time and reserves the most ports, but its output was not kept.

**Fix.** The test keeps that path as a link. nginx and Varnish had a similar gap between the choice of a port and its use, which `reserve_loopback_address` closes.

**Left.** `cluster up` does not renew the reservations of a moved directory. A conflict makes it fail with the address.
