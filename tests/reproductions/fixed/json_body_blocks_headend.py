"""One request with a 1.5 MB JSON body (the limit is 8 MiB) blocks a head-end.

Expected: /healthz answers within 20 s. The request itself may get any response.
--control: the body has 10 objects instead of 500,000.
"""

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, log_message, send_request

OBJECT_COUNT = 10 if IS_CONTROL else 500_000
with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    address, token = cluster.headend_addresses[0], cluster.run_cli("token", "backend", check=True).stdout.strip()
    body = b'{"a":[' + b",".join([b"{}"] * OBJECT_COUNT) + b"]}"
    log_message("response:", format_response(*send_request(address, "POST", "/v1/streams", body, token, timeout_s=5)))
    status, content = send_request(address, "GET", "/healthz", timeout_s=20)
    cluster.kill_processes("headend-0")
exit_with_result(status == 200, "HTTP 200 from /healthz within 20 s", format_response(status, content))
