"""One `ingest` restores more windows than may be pending at a time."""

from concurrent.futures import ThreadPoolExecutor

TITLE_COUNT = 260
WINDOW = {"available_from_unix_s": 0, "available_until_unix_s": 4_000_000_000}


def test_one_ingest_restores_the_windows_of_many_backups(start_cluster, make_film, tmp_path):
    original, rebuilt = (start_cluster(group_size=3, spares=0, gateways=0) for _ in range(2))
    names = [f"film-{index}" for index in range(TITLE_COUNT)]
    for name in names:
        (tmp_path / f"{name}.mp4").hardlink_to(make_film(duration_s=2, bitrate_mbit=0.1))
    original.run("ingest", *tmp_path.glob("*.mp4"))
    token = original.issue_token("admin")

    def export_title(name):
        assert original.request("PUT", f"/v1/titles/{name}/rights", WINDOW, token=token).status == 200
        original.run("export", name, "--backup", "-o", tmp_path / f"{name}.stripecast")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(export_title, names))
    rebuilt.run("ingest", *tmp_path.glob("*.stripecast"))
    token = rebuilt.issue_token("admin")
    for name in names:
        assert rebuilt.request("GET", f"/v1/titles/{name}/rights", token=token).json.items() >= WINDOW.items()
