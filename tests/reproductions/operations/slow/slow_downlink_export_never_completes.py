"""`export --backup` makes no progress over a slow link, although it keeps that link saturated.

Trigger: the command's downlink cannot carry its read-ahead (48 MiB, or the whole title) within the read timeout of
60 s. For a title over 48 MiB, that is any rate below about 7 Mbit/s for each concurrent export.
Expected: a 32 MB title is exported over 2 Mbit/s within 215 s; its transfer needs 135 s. The script needs root.
--control: the link has 8 Mbit/s.
"""
import re

from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, run_command, wait_until

LINK_MBIT, EXPORT_TIMEOUT_S, CLIENT_GROUP_ID = 8 if IS_CONTROL else 2, 215, 4321


def limit_client_downlink():
    """Limits only the packets to connections that a process with CLIENT_GROUP_ID has opened."""
    for command in (
        "ip link set lo mtu 1500 gso_max_size 1500",
        "nft add table inet client",
        "nft add chain inet client output { type filter hook output priority 0 ; }",
        f"nft add rule inet client output meta skgid {CLIENT_GROUP_ID} ct mark set 1",
        "nft add rule inet client output ct mark 1 ct direction reply meta priority set 1:2",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:2 htb rate {LINK_MBIT}mbit quantum 1500",
        "tc qdisc add dev lo parent 1:2 pfifo limit 50",
    ):
        run_command(*command.split())


enter_private_namespaces()
limit_client_downlink()
with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    film, output_directory = cluster.generate_film("film.ts", 62, 4, 1), cluster.directory / "backups"
    film_size = film.stat().st_size
    cluster.ingest_title("film", film)
    output_directory.mkdir()
    arguments = ("export", "film", "--backup", "-o", output_directory / "film.stripecast")
    export = cluster.spawn_cli(*arguments, group=CLIENT_GROUP_ID)
    wait_until(lambda: export.poll() is not None, EXPORT_TIMEOUT_S)
    exit_status = export.poll()
    written_bytes = sum(path.stat().st_size for path in output_directory.iterdir())
    link_bytes = int(re.search(rb"Sent (\d+)", run_command("tc", "-s", "class", "show", "dev", "lo"))[1])
exit_with_result(
    exit_status == 0,
    f"an export of {film_size} bytes over {LINK_MBIT} Mbit/s within {EXPORT_TIMEOUT_S} s",
    f"exit_status={exit_status} written_bytes={written_bytes} link_bytes={link_bytes}",
)
