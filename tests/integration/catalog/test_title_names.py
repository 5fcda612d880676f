"""A title's name in either Unicode normalization."""

import unicodedata
from urllib.parse import urljoin

from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm
from tests.support.hls_client import issue_url
from tests.support.local_cluster import LocalCluster


def test_other_normalization_finds_the_title(cluster: LocalCluster, make_film: MakeFilm) -> None:
    film = make_film()
    for name, forms in (("Amélie", ("NFC", "NFD")), ("Léon 기생충", ("NFD", "NFC"))):
        stored_name, typed_name = (unicodedata.normalize(form, name) for form in forms)
        cluster.run("ingest", film, "--title", stored_name)
        cluster.run("ingest", film, "--title", typed_name)
        assert cluster.list_title_names() == [stored_name]
        assert cluster.export_title(typed_name) == film.read_bytes()
        assert Backend(cluster).admit(title=typed_name).status == 200
        url = urljoin(issue_url(cluster, typed_name), "playbacks")
        assert cluster.request("POST", url, {"title": stored_name}, role=None).status == 200
        cluster.run("delete", typed_name)
        assert cluster.list_title_names() == []
