"""Common code of the scripts in manual/."""

import re

from tests.known_issues.support.local_cluster import LocalCluster, check_setup
from tests.support.http_requests import format_response


def create_small_cluster(*options):
    return LocalCluster("--group-size", 3, "--spares", 0, *options)


def call_required_api(cluster, method, path, body=None):
    """Returns the content of the head-end's response, and raises unless its status is 200."""
    status, content = cluster.call_api(method, path, body, timeout_s=30)
    check_setup(status == 200, f"{method} {path}: {format_response(status, content)}")
    return content


def mentions_any_word(text, *words):
    return bool(re.search("|".join(words), text, re.IGNORECASE))
