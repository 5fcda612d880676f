"""Common code of the cases of connectors: a mock of Amazon S3, and nginx with the shipped configurations."""

import getpass
import hashlib
import hmac
import http.server
import os
import re
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import parse_qsl, quote, unquote, urljoin, urlsplit
from xml.sax.saxutils import escape

from tests.known_issues.support.local_cluster import (
    LocalCluster,
    check_setup,
    format_response,
    parse_playlist_uris,
    send_request,
    wait_until,
)

ACCESS_KEY_ID, SECRET_ACCESS_KEY, SESSION_TOKEN = "dummy-key", "dummy/secret+key", "dummy/token+" * 100 + "="
BUCKET, REGION = "films", "eu-west-1"
LOCATION = f"s3://{BUCKET}/back up/é+1"
XML_DECLARATION = '<?xml version="1.0" encoding="UTF-8"?>\n'
LIST_PAGE_SIZE = 2
CDN_SECRET = "0123456789abcdef0123456789abcdef"

for variable_name in [name for name in os.environ if name.lower().endswith("_proxy") or name.startswith("AWS_")]:
    del os.environ[variable_name]


def create_cluster(*options):
    return LocalCluster("--group-size", 3, "--spares", 0, *options)


def format_error(code, message):
    return f"<Error><Code>{code}</Code><Message>{message}</Message></Error>"


class QuietServer(http.server.ThreadingHTTPServer):
    """Serves `handler_class` on a free loopback port, in a daemon thread."""

    request_queue_size = 128

    def __init__(self, handler_class):
        super().__init__(("127.0.0.1", 0), handler_class)
        self.address = f"127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Ignores connections that the client has closed."""


class QuietHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def send_body(self, status, body=b"", headers=()):
        self.send_response(status)
        for name, value in {**dict(headers), "Content-Length": len(body)}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)

    def send_range(self, content):
        first, last = map(int, re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers["Range"]).groups())
        last = min(last, len(content) - 1)
        headers = {"Content-Range": f"bytes {first}-{last}/{len(content)}", "ETag": f'"{hash(content):x}"'}
        self.send_body(206, content[first : last + 1], headers)


class S3Handler(QuietHandler):
    def send_xml(self, status, text):
        self.send_body(status, (XML_DECLARATION + text).encode(), {"Content-Type": "application/xml"})

    def send_s3_error(self, status, code, message):
        self.send_xml(status, format_error(code, message))

    def start_chunked_xml(self):
        """Sends status 200 and the XML declaration, as S3 does before it processes CompleteMultipartUpload."""
        self.send_response(200)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        self.send_chunk(XML_DECLARATION)

    def send_chunk(self, text):
        """An empty `text` ends the body."""
        self.wfile.write(f"{len(text):x}\r\n{text}\r\n".encode())

    def is_signature_valid(self):
        """Canonicalizes the decoded path and query as the specification of Signature Version 4 does."""
        pattern = r"AWS4-HMAC-SHA256 Credential=[^/]+/(\S+), ?SignedHeaders=(\S+), ?Signature=(\w+)"
        scope, signed_names, signature = re.fullmatch(pattern, self.headers["Authorization"]).groups()
        required_names = {"host", *(name.lower() for name in self.headers if name.lower().startswith("x-amz-"))}
        body_hash, names = hashlib.sha256(self.body).hexdigest(), sorted(signed_names.split(";"))
        pairs = sorted((quote(name, safe=""), quote(value, safe="")) for name, value in self.query.items())
        header_lines = "".join(f"{name}:{' '.join(self.headers[name].split())}\n" for name in names)
        path, query = quote(unquote(urlsplit(self.path).path)), "&".join(map("=".join, pairs))
        request = "\n".join([self.command, path, query, header_lines, ";".join(names), body_hash])
        text = (
            f"AWS4-HMAC-SHA256\n{self.headers['x-amz-date']}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
        )
        key = f"AWS4{SECRET_ACCESS_KEY}".encode()
        for part in (self.headers["x-amz-date"][:8], REGION, "s3", "aws4_request", text):
            key = hmac.digest(key, part.encode(), "sha256")
        return (
            key.hex() == signature
            and required_names <= set(names)
            and self.headers["x-amz-security-token"] == SESSION_TOKEN
        )

    def handle_request(self):
        url = urlsplit(self.path)
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.key = unquote(url.path).removeprefix(f"/{BUCKET}").removeprefix("/")
        self.query = dict(parse_qsl(url.query, keep_blank_values=True))
        if "uploadId" in self.query:
            operations = {"PUT": "UploadPart", "POST": "CompleteMultipartUpload", "DELETE": "AbortMultipartUpload"}
        else:
            operations = {"PUT": "PutObject", "POST": "CreateMultipartUpload", "DELETE": "DeleteObject"}
        self.operation = operations.get(self.command, "GetObject" if self.key else "ListObjectsV2")
        if not self.is_signature_valid():
            return self.send_s3_error(403, "SignatureDoesNotMatch", "The request signature does not match.")
        self.server.operations.append(self.operation)
        if not self.server.intercept_request(self):
            self.run_operation()

    do_GET = do_PUT = do_POST = do_DELETE = handle_request

    def complete_upload(self):
        """Returns the XML element of the result."""
        if (parts := self.server.uploads.pop(self.query["uploadId"], None)) is None:
            return format_error("NoSuchUpload", "The specified upload does not exist.")
        self.server.objects[self.key] = b"".join(part for _, part in sorted(parts.items()))
        return '<CompleteMultipartUploadResult><ETag>"0-2"</ETag></CompleteMultipartUploadResult>'

    def list_objects(self):
        objects, prefix = self.server.objects, self.query["prefix"]
        last_key = bytes.fromhex(self.query.get("continuation-token", "").strip("1/+=")[1:-1]).decode()
        keys = sorted(key for key in objects if key.startswith(prefix) and key > last_key)
        page = keys[:LIST_PAGE_SIZE]
        text = "".join(f"<Contents><Key>{escape(key)}</Key><Size>{len(objects[key])}</Size></Contents>" for key in page)
        text += f"<IsTruncated>{str(page != keys).lower()}</IsTruncated>"
        if page != keys:
            text += f"<NextContinuationToken>1/+x{page[-1].encode().hex()}x==</NextContinuationToken>"
        self.send_xml(
            200, f'<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">{text}</ListBucketResult>'
        )

    def run_operation(self):
        objects, uploads = self.server.objects, self.server.uploads
        entity_tag = {"ETag": f'"{hashlib.md5(self.body).hexdigest()}"'}
        if "uploadId" in self.query and self.query["uploadId"] not in uploads:
            return self.send_s3_error(404, "NoSuchUpload", "The specified upload does not exist.")
        match self.operation:
            case "ListObjectsV2":
                self.list_objects()
            case "GetObject" if self.key not in objects:
                self.send_s3_error(404, "NoSuchKey", "The specified key does not exist.")
            case "GetObject":
                self.send_range(objects[self.key])
            case "PutObject":
                objects[self.key] = self.body
                self.send_body(200, headers=entity_tag)
            case "DeleteObject":
                objects.pop(self.key, None)
                self.send_body(204)
            case "CreateMultipartUpload":
                upload_id = f"a.b_c-{time.monotonic_ns()}"
                uploads[upload_id] = {}
                self.send_xml(
                    200,
                    f"<InitiateMultipartUploadResult><UploadId>{upload_id}</UploadId></InitiateMultipartUploadResult>",
                )
            case "UploadPart":
                uploads[self.query["uploadId"]][int(self.query["partNumber"])] = self.body
                self.send_body(200, headers=entity_tag)
            case "CompleteMultipartUpload":
                self.send_xml(200, self.complete_upload())
            case "AbortMultipartUpload":
                del uploads[self.query["uploadId"]]
                self.send_body(204)


class MockS3(QuietServer):
    """One bucket. `intercept_request(handler)` returns True if it has sent the response itself."""

    def __init__(self):
        self.objects, self.uploads, self.operations = {}, {}, []
        self.intercept_request = lambda handler: False
        super().__init__(S3Handler)

    def list_keys(self, directory):
        return sorted(key for key in self.objects if f"/{directory}/" in key)

    def run_cli(self, cluster, command, *options, timeout_s=90):
        """Runs `backup` or `restore` on LOCATION, and returns (exit status, output)."""
        config_path = cluster.directory / "s3.toml"
        config_path.write_text(
            f'endpoint = "http://{self.address}"\nregion = "{REGION}"\naccess_key_id = "{ACCESS_KEY_ID}"\n'
            f'secret_access_key = "{SECRET_ACCESS_KEY}"\nsession_token = "{SESSION_TOKEN}"\n'
        )
        result = cluster.run_cli(command, LOCATION, "--s3-config", config_path, *options, timeout_s=timeout_s)
        return result.returncode, re.sub(r"[0-9a-f]{64}", "HASH", result.stdout + result.stderr).strip()


def ingest_multipart_title(cluster):
    """Saves a title of about 12 MiB, which `backup` uploads in two parts."""
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 12, 8, 1))


def list_gateway_addresses(cluster):
    return [cluster.read_config(f"gateway-{index}")["listen"] for index in range(2)]


class Nginx:
    """A context manager for nginx with packaging/`file_name`, in front of `gateway_addresses`."""

    def __init__(self, cluster, file_name, gateway_addresses, scheme="http", http_directives=""):
        self.directory = cluster.directory / "edge"
        self.directory.mkdir()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        values = dict(zip(("gateway_0", "gateway_1"), gateway_addresses), listen=self.address, scheme=scheme)
        values |= {"directory": str(self.directory), "cache_size": "1g", "cdn_secret": CDN_SECRET}
        config = re.sub(r"@(\w+)@", lambda match: values.get(match[1], ""), Path("packaging", file_name).read_text())
        # nginx changes the owner of these directories, whose defaults belong to the machine's own nginx.
        for kind in ("proxy", "client_body", "fastcgi", "uwsgi", "scgi"):
            if f"{kind}_temp_path" not in config:
                http_directives += f"\n{kind}_temp_path {self.directory}/{kind};"
        (self.directory / "nginx.conf").write_text(config.replace("\nhttp {", "\nhttp {\n" + http_directives, 1))
        self.process = None

    def __enter__(self):
        check_setup(self.start_process(), f"nginx has exited: {self.read_last_error()}")
        return self

    def __exit__(self, *_):
        self.stop_process(signal.SIGTERM)

    def start_process(self):
        """Returns whether nginx is running and answers a request."""
        command = ["/usr/sbin/nginx", "-p", self.directory, "-e", "nginx.log", "-c", "nginx.conf"]
        command += ["-g", f"user {getpass.getuser()};"]
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True)
        wait_until(
            lambda: self.process.poll() is not None or send_request(self.address, "GET", "/cdn", timeout_s=1)[0],
            15,
            "nginx",
        )
        return self.process.poll() is None

    def stop_process(self, signal_number):
        """Sends `signal_number` to the master process and its workers."""
        if self.process.poll() is None:
            os.killpg(self.process.pid, signal_number)
            self.process.wait()

    def read_last_error(self, pattern=r"\[(?:error|emerg)\] \S+ (?:\*\d+ )?([^,\n]*)"):
        errors = re.findall(pattern, (self.directory / "nginx.log").read_text())
        return errors[-1].replace(f"{self.directory}/", "") if errors else ""


def open_cdn_playback(cluster, address):
    """Starts a playback of the title "film" through `address`, and returns the paths of its video segments."""
    status, content = cluster.call_api("POST", "/v1/urls", {"title": "film", "cdn": True})
    check_setup(status == 200, f"CDN link: {format_response(status, content)}")
    status, playback = send_request(address, "POST", content["link_path"] + "playbacks", {})
    check_setup(status == 200, f"playback: {format_response(status, playback)}")
    paths = [urljoin(content["link_path"], playback["url"]) + "master.m3u8"]
    for _ in range(2):
        status, playlist = send_request(address, "GET", paths[0])
        check_setup(status == 200, f"playlist: {format_response(status, playlist)}")
        paths = [urljoin(paths[0], uri) for uri in parse_playlist_uris(playlist)]
    return paths
