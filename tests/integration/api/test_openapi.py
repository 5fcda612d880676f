"""docs/openapi.yaml against a running head-end."""

import re
from typing import Any

import yaml  # type: ignore[import]

from tests.support.fixture_types import MakeFilm
from tests.support.gateway_playback import start_playback
from tests.support.local_cluster import LocalCluster
from tests.support.programs import REPOSITORY

DOCUMENT = yaml.safe_load((REPOSITORY / "docs" / "openapi.yaml").read_text())
TYPE_NAMES: dict[type, set[str]] = {
    bool: {"boolean"},
    int: {"integer", "number"},
    float: {"number"},
    str: {"string"},
    list: {"array"},
    dict: {"object"},
    type(None): {"null"},
}


def resolve_reference(node: Any) -> Any:
    if "$ref" not in node:
        return node
    section, name = node["$ref"].split("/")[2:]
    return DOCUMENT["components"][section][name]


def check_value(value: Any, schema: Any, location: str) -> None:
    """Stricter than JSON Schema: an object must have exactly the documented properties."""
    schema = resolve_reference(schema["oneOf"][value is None] if "oneOf" in schema else schema)
    if "enum" in schema:
        assert value in schema["enum"], location
        return
    assert any(name in schema["type"] for name in TYPE_NAMES[type(value)]), location
    if isinstance(value, list):
        for item in value:
            check_value(item, schema["items"], location)
    elif isinstance(value, dict):
        assert set(value) == set(schema["properties"]), location
        for key, item in value.items():
            check_value(item, schema["properties"][key], f"{location}.{key}")


def test_each_operation_exists_with_its_roles(cluster: LocalCluster) -> None:
    tokens = {role: cluster.issue_token(role) for role in ("backend", "ingest")}
    for pattern, operations in DOCUMENT["paths"].items():
        path, methods = re.sub(r"{\w+}", "unknown", pattern), operations.keys() - {"parameters"}
        assert set(cluster.request("PATCH", path, role=None).headers["Allow"].lower().split(", ")) == methods
        for method in methods:
            schemes = operations[method]["security"]
            assert cluster.request(method.upper(), path, role=None).status == (401 if schemes else 200), path
            for role, token in tokens.items():
                is_allowed = cluster.request(method.upper(), path, token=token).status != 403
                assert is_allowed == (not schemes or {role: []} in schemes), f"{method} {path} as {role}"


def test_responses_match_their_schemas(cluster: LocalCluster, make_film: MakeFilm) -> None:
    parameters = {"name": "film", "account": "17"}

    def check_call(method: str, pattern: str, body: object = None) -> Any:
        response = cluster.request(method, pattern.format_map(parameters), body)
        documented = resolve_reference(DOCUMENT["paths"][pattern][method.lower()]["responses"][str(response.status)])
        check_value(response.json, documented["content"]["application/json"]["schema"], pattern)
        return response.json

    cluster.run("ingest", make_film(), "--title", "film")
    parameters["stream_id"] = check_call("POST", "/v1/streams", {"title": "film", "account": "17"})["stream_id"]
    assert check_call("GET", "/v1/accounts/{account}/streams")["streams"]
    for pattern in ("/v1/status", "/v1/titles", "/v1/titles/{name}", "/v1/catalog", "/v1/streams/{stream_id}"):
        check_call("GET", pattern)
    start_playback(cluster, "film").report_position(1, "paused")
    assert check_call("GET", "/v1/viewings")["viewings"]
    assert check_call("GET", "/v1/viewing-totals")["totals"]
    check_call("POST", "/v1/titles/{name}/ingests", {"rendition_count": 1, "replace": True})
    check_call("PUT", "/v1/titles/{name}/preparation", {"viewers": 10})
    check_call("PUT", "/v1/titles/{name}/rights", {"available_from_unix_s": 0, "available_until_unix_s": 0})
    check_call("DELETE", "/v1/titles/{name}/streams")
    check_call("POST", "/v1/jobs", {"title": "queued", "sources": ["s3://films/queued.mp4"]})
    assert check_call("GET", "/v1/jobs")["jobs"]
    check_call("POST", "/v1/catalog/restore")
    check_call("DELETE", "/v1/accounts/{account}/streams")
    batch = check_call("GET", "/v1/positions")["batch"]
    check_call("POST", "/v1/positions", {"batch": batch, "import_id": 1 << 52, "is_for_shards": False})
    check_call("POST", "/v1/revocations", check_call("GET", "/v1/revocations"))
