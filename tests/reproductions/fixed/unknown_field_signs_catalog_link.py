"""POST /v1/urls ignores an unknown field such as "title_id", and returns a link to the whole catalog.

Expected: HTTP 400. Another 4xx status, or a link that permits only the named title, also passes.
--control: the request uses the field "title".
"""

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, send_request

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    film = cluster.generate_film("film.mp4", 4, 0.2, 1)
    title_id = cluster.ingest_title("film", film)["title_id"]
    cluster.ingest_title("other", film)
    cluster.sign_link("film")  # Raises if the head-end also refuses a valid request.
    fields = {"title": "film"} if IS_CONTROL else {"title_id": title_id, "Title": "film"}
    failures = []
    for field, value in fields.items():
        status, content = cluster.call_api("POST", "/v1/urls", {field: value})
        if 400 <= status < 500:
            continue
        listing = send_request(cluster.gateway_address, "GET", content["link_path"] + "titles")[1]
        if (titles := [title["name"] for title in listing["titles"]]) != ["film"]:
            failures.append(f"HTTP {status} and a link to {titles} for {field}")
exit_with_result(not failures, "HTTP 400 for an unknown field", ", ".join(failures) or "no link to another title")
