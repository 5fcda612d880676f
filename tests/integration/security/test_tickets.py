"""What a storage node answers to a subscription, by the state of its ticket."""

from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm
from tests.support.local_cluster import LocalCluster
from tests.support.subscription import REJECTION_FIELD, SUBSCRIBED_FIELD, send_subscription
from tests.support.tickets import sign_with_lifetime


def test_missing_altered_and_expired_tickets_get_nothing(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(duration_s=2), "--title", "film")
    grant = Backend(cluster).admit(title="film").json
    address, ticket = grant["group"]["slots"][0]["viewer_address"], grant["ticket"]

    for valid_ticket in (ticket, sign_with_lifetime(cluster, ticket, 60)):
        assert send_subscription(address, valid_ticket) == SUBSCRIBED_FIELD
    altered_ticket = sign_with_lifetime(cluster, ticket, 60).rpartition(".")[0] + "." + ticket.rpartition(".")[2]
    for invalid_ticket in ("", altered_ticket, sign_with_lifetime(cluster, ticket, -60), cluster.issue_token("admin")):
        assert send_subscription(address, invalid_ticket) == REJECTION_FIELD
