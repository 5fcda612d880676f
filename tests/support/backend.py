"""A client of the stream API that behaves like an operator's backend."""

import itertools

from tests.support.local_cluster import LocalCluster, Response
from tests.support.polling import wait_until


class Backend:
    """Uses the head-ends in turn, and repeats a request that is answered with the code `unavailable`."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._token = cluster.issue_token("backend")
        self._urls = itertools.cycle(cluster.headend_urls)

    def admit(self, **fields: object) -> Response:
        return self.call("POST", body=fields)

    def call(self, method: str, *path_segments: str, body: object = None) -> Response:
        def send_request() -> Response | None:
            url = "/".join([next(self._urls), "v1/streams", *path_segments])
            response = self._cluster.request(method, url, body, token=self._token)
            return None if response.status != 200 and response.json["error"]["code"] == "unavailable" else response

        return wait_until(send_request, "the group's owner answers")
