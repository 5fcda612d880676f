"""A parameter or field without a valid value is refused on every route of both OpenAPI files."""

import json
import re
from http.client import HTTPConnection

import yaml  # type: ignore[import]

from tests.support.gateway_playback import sign_link_path, start_playback
from tests.support.programs import REPOSITORY


def list_operations(file_name):
    """Yields the method, the path pattern, the query parameters and the body's field names of each operation."""
    document = yaml.safe_load((REPOSITORY / "docs" / file_name).read_text())

    def resolve_reference(node):
        if "$ref" not in node:
            return node
        section, name = node["$ref"].split("/")[2:]
        return document["components"][section][name]

    def list_fields(schema):
        schema = resolve_reference(schema)
        return [
            *schema.get("properties", ()),
            *(name for part in schema.get("allOf", ()) for name in list_fields(part)),
        ]

    for pattern, item in document["paths"].items():
        for method in item.keys() - {"parameters"}:
            parameters = map(resolve_reference, item.get("parameters", []) + item[method].get("parameters", []))
            content = resolve_reference(item[method].get("requestBody", {})).get("content")
            fields = list_fields(content["application/json"]["schema"]) if content else []
            # A player makes its CMCD, and must get its media whatever that is.
            query = [entry for entry in parameters if entry["in"] == "query" and entry["name"] != "CMCD"]
            yield method.upper(), pattern, query, fields


def list_invalid_inputs(query_parameters, fields):
    """Yields a query, a body and a part of the expected error message."""
    for parameter in query_parameters:
        name, is_boolean = parameter["name"], parameter["schema"].get("type") == "boolean"
        value = parameter["schema"].get("enum", ["true" if is_boolean else "1"])[0]
        yield f"?{name}={value}&{name}={value}", None, f'"{name}" is repeated'
        if not parameter.get("allowEmptyValue"):
            yield from ((query, None, f'"{name}" is empty') for query in (f"?{name}=", f"?{name}"))
        if is_boolean:
            yield from ((f"?{name}={text}", None, f'"{name}" is "{text}"') for text in ("True", "1"))
    for name in fields:
        yield "", json.dumps({name: None}), f'"{name}" is null'
        yield "", json.dumps({name: ""}), f'"{name}" is empty'
        yield "", f'{{"{name}": 1, "{name}": 1}}', f'"{name}" is repeated'


def check_refusals(address, file_name, make_path, headers):
    """Returns the number of requests."""
    connection, failures, request_count = HTTPConnection(address, timeout=30), [], 0
    for method, pattern, query_parameters, fields in list_operations(file_name):
        for query, body, expected_text in list_invalid_inputs(query_parameters, fields):
            connection.request(method, make_path(pattern) + query, body, headers)
            response = connection.getresponse()
            content = response.read()
            request_count += 1
            if response.status != 400 or expected_text not in json.loads(content)["error"]["message"]:
                failures.append(f"{method} {pattern}{query} {body}: {response.status} {content[:200]!r}")
    assert failures == []
    return request_count


def test_headend_refuses_inputs_without_a_valid_value(cluster):
    headers = {"Authorization": f"Bearer {cluster.issue_token('admin')}"}
    address = cluster.headend_addresses[0]
    assert check_refusals(address, "openapi.yaml", lambda pattern: re.sub(r"{\w+}", "7", pattern), headers) > 300
    response = cluster.request("DELETE", "/v1/accounts/a/streams?account=b")
    assert response.status == 400 and 'unknown query parameter "account"' in response.json["error"]["message"]
    assert cluster.request("GET", "/v1/titles?after=&search=").status == 200


def test_gateway_refuses_inputs_without_a_valid_value(cluster, make_film):
    cluster.run("ingest", make_film(), "--title", "film")
    playback = start_playback(cluster, "film")
    prefixes = {"/links/{token}/": sign_link_path(cluster, title="film"), "/playbacks/{token}/": playback.path}

    def make_path(pattern):
        for prefix, path in prefixes.items():
            pattern = pattern.replace(prefix, path)
        return re.sub(r"{\w+}", "0", pattern)

    assert check_refusals(playback.address, "gateway-openapi.yaml", make_path, {}) > 30
    assert playback.fetch_file("0/0/0.m4s?CMCD=&session=&session=")[0] == 200


def test_cli_signs_the_whole_catalog_only_when_told_to(cluster):
    refusal = cluster.attempt("url", "--page")
    assert refusal.returncode == 2 and "--all-titles" in refusal.stderr
    assert "/player/#" in cluster.run("url", "--page", "--all-titles").stdout
