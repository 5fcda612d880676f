"""Refuses a valid scenario that the servers cannot run."""

from tools.scenario_file import Scenario, ScenarioError


def reject_missing_features(scenario: Scenario) -> None:
    cluster = scenario.cluster
    if cluster.nodes_per_host > cluster.groups:
        raise ScenarioError(
            f"cannot run {scenario.name}: cluster.nodes_per_host={cluster.nodes_per_host} puts two slots of a group in"
            f" one failure domain; set it to at most cluster.groups={cluster.groups}"
        )
    if scenario.http_player_fraction and not cluster.gateways:
        raise ScenarioError(f"cannot run {scenario.name}: viewers.players has HTTP players; set cluster.gateways")
