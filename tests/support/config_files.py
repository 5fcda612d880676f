"""Reads and edits the configuration files of a local cluster."""

import re

from tests.support.polling import wait_until


def change_node_ports(cluster, name, first_port):
    """Gives node `name` new `listen` and `viewer_listen` ports at its next start."""
    path = cluster.directory / f"config/{name}.toml"
    text = path.read_text()
    for port, key in enumerate(("listen", "viewer_listen"), first_port):
        text = re.sub(rf"(?m)^{key} = .*$", f"{key} = '127.0.0.1:{port}'", text)
    path.write_text(text)


def get_port(address):
    return int(address.rpartition(":")[2])


def replace_in_config(cluster, name, old_text, new_text):
    path = cluster.directory / f"config/{name}.toml"
    assert old_text in path.read_text(), f"{path.name} lacks old_text={old_text!r}"
    path.write_text(path.read_text().replace(old_text, new_text))


def get_listen_port(cluster, name, key="listen"):
    return cluster.read_config(name)[key].rpartition(":")[2]


def set_config_value(cluster, name, key, value):
    path = cluster.directory / f"config/{name}.toml"
    path.write_text(re.sub(rf"(?m)^{key} = .*$", f"{key} = '{value}'", path.read_text()))


def create_node_config(cluster, name, template_name):
    """Configures process `name` like `template_name`, but on 127.0.0.2 and with its own, empty data directory."""
    config = (cluster.directory / f"config/{template_name}.toml").read_text()
    (cluster.directory / f"config/{name}.toml").write_text(
        re.sub(r"(listen = .)127\.0\.0\.1", r"\g<1>127.0.0.2", config)
    )
    set_config_value(cluster, name, "data_directory", f"../data/{name}")
    (cluster.directory / f"run/{name}.lock").touch()


def change_keys(cluster, *arguments):
    """Runs `stripecast keys`, and returns when each running daemon that uses the cluster's key file has reloaded it."""
    names = [path.stem for path in cluster.directory.glob("config/*-*.toml") if "secrets/keys.json" in path.read_text()]

    def count_reloads(name):
        return cluster.read_log(name).count("reloaded the key file")

    counts = {name: count_reloads(name) for name in names if cluster.get_process_id(name)}
    assert counts, "no running daemon uses the cluster's key file"
    cluster.run("keys", *arguments)
    wait_until(lambda: all(count_reloads(name) > count for name, count in counts.items()), "the keys are reloaded")
