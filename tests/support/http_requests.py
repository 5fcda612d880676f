"""An HTTP client that returns transport errors as status 0."""

import http.client
import json
from urllib.parse import urljoin, urlsplit


class RequestFailed(Exception):
    """A request that had to succeed did not get status 200."""


def require_success(status, content, description):
    if status != 200:
        raise RequestFailed(f"{description}: {format_response(status, content)}")


def format_response(status, content):
    if status == 200:
        return "HTTP 200"
    error = content.get("error", content) if isinstance(content, dict) else content[:160]
    message = error.get("message", error) if isinstance(error, dict) else error
    return f"HTTP {status} ({message})" if status else f"no response ({message})"


def send_request(address, method, path, body=None, token=None, timeout_s=10):
    """Returns (HTTP status, parsed JSON or bytes); the status is 0 after a transport error.

    A GET follows redirects, always on `address`.
    """
    connection = http.client.HTTPConnection(address, timeout=timeout_s)
    try:
        payload = body if isinstance(body, (bytes, type(None))) else json.dumps(body)
        connection.request(method, path, payload, {"Authorization": f"Bearer {token}"} if token else {})
        response = connection.getresponse()
        content = response.read()
        if method == "GET" and response.status in (301, 302, 303, 307, 308):
            target = urlsplit(urljoin(path, response.getheader("location")))._replace(scheme="", netloc="")
            return send_request(address, method, target.geturl(), None, token, timeout_s)
        is_json = content and "json" in response.getheader("content-type", "")
        return response.status, json.loads(content) if is_json else content
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": repr(error)}
    finally:
        connection.close()


def assert_all_succeed(responses):
    """`responses` maps each URI to a result of send_request."""
    summary = ", ".join(f"{uri}: {format_response(*response)}" for uri, response in responses.items())
    assert {status for status, _ in responses.values()} == {200}, summary
