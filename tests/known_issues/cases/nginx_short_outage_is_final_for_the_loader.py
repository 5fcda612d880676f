"""While no gateway answers, packaging/nginx.conf responds with 500, which the loader treats as a final error.

Promise (web/loader/playback.ts): `loadFile` repeats failed requests itself, and rejects only "if a gateway's error
is final, or after 30 s without a byte".
Trigger: both gateways are down for 2 s behind nginx.conf, while the loader requests a file. auth_request turns the
probe's 502 into 500. The loader runs in Node.js, where every status is readable, as on a page of the same origin.
Expected: the loader gets the file once a gateway is back. --control: nginx has cdn-nginx.conf, which maps that 500
to 503.
"""

import re
import subprocess
import time

from tests.known_issues.support.interfaces_support import Nginx, create_cluster, list_gateway_addresses
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.support.http_requests import send_request

OUTAGE_S = 2
PROGRAM = """
import { once } from "node:events";
import { openPlayback } from "./index.js";
const video = Object.assign(new EventTarget(), { currentTime: 0, playbackRate: 1, readyState: 0 });
const playback = await openPlayback(process.argv[2], { video, reportsPosition: false, delivery: "gateway" });
console.log("opened");
await once(process.stdin, "data");
const load = playback.loadFile(playback.hlsUrl, playback.signal);
console.log(await load.then(() => "loaded", (error) => `${error.name}: ${error.message}`));
process.exit();
"""


def download_module(address, name, directory):
    """Saves the loader's module `name` and those that it imports."""
    if (directory / name).exists():
        return
    status, content = send_request(address, "GET", f"/loader/{name}")
    check_setup(status == 200, f"/loader/{name}: HTTP {status}")
    (directory / name).write_bytes(content)
    for imported_name in re.findall(r'from "\./(\w+\.js)"', content.decode()):
        download_module(address, imported_name, directory)


# Without failover_urls, nginx is the only address that the loader has.
with create_cluster("--gateways", 2) as cluster:
    addresses, gateway_names = list_gateway_addresses(cluster), ("gateway-0", "gateway-1")
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.5, 1))
    cluster.kill_processes(*gateway_names)
    for name in gateway_names:
        config_path = cluster.directory / f"config/{name}.toml"
        config_path.write_text(re.sub(r"(?s)failover_urls = \[.*?\]\n", "", config_path.read_text()))
    cluster.start_cluster()
    (module_directory := cluster.directory / "loader").mkdir()
    download_module(addresses[0], "index.js", module_directory)
    (module_directory / "package.json").write_text('{"type": "module"}')
    (module_directory / "main.js").write_text(PROGRAM)
    with Nginx(cluster, "cdn-nginx.conf" if IS_CONTROL else "nginx.conf", addresses) as nginx:
        command = [
            "node",
            module_directory / "main.js",
            f"http://{nginx.address}{cluster.sign_link('film')}master.m3u8",
        ]
        cluster.children.append(
            node := subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )
        check_setup(node.stdout.readline() == "opened\n", "the loader has opened no playback")
        cluster.kill_processes(*gateway_names)
        print(file=node.stdin, flush=True)
        time.sleep(OUTAGE_S)
        cluster.start_processes(*gateway_names)
        result = node.communicate(timeout=45)[0].strip()
exit_with_result(result == "loaded", "loaded", result)
