"""A viewer never starts if the nodes' host name has a black-holed IPv6 address besides its working IPv4 address.

Expected: the viewer falls back to IPv4, and plays 3 units within 30 s.
--control: the host name has no AAAA record.
"""
import socket

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    Player,
    check_setup,
    exit_with_result,
    run_command,
    start_nameservers,
    wait_until,
)

BLACK_HOLE_ADDRESS = "2001:db8::2"
[nameserver] = start_nameservers(1)
with LocalCluster(
    "--group-size", 4, "--gateways", 0, "--link-mbit", 100, "--set", 'node.advertise_host="storage.test"'
) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    for arguments in (
        "link add veth0 type veth peer name veth1",
        "link set veth0 up",
        "link set veth1 up",
        "address add 2001:db8::1/64 dev veth0 nodad",
        "address add 192.0.2.1/24 dev veth0",
        f"neighbor add {BLACK_HOLE_ADDRESS} lladdr 02:00:00:00:00:99 dev veth0",  # No interface has this MAC address.
    ):
        run_command("ip", *arguments.split())
    if not IS_CONTROL:
        nameserver.ipv6_address = BLACK_HOLE_ADDRESS
        addresses = [entry[4][0] for entry in socket.getaddrinfo("storage.test", None, type=socket.SOCK_STREAM)]
        check_setup(addresses == [BLACK_HOLE_ADDRESS, "127.0.0.1"], f"storage.test has addresses={addresses}")
    player = Player(cluster, "film")
    player.wait_for_event("admitted")
    wait_until(lambda: len(player.list_events("unit")) >= 3, 30)
    unit_count = len(player.list_events("unit"))
exit_with_result(unit_count >= 3, "3 units within 30 s", f"unit_count={unit_count}")
