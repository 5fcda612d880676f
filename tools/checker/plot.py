"""Draws slack and link load over time as an SVG image."""

from html import escape
from statistics import median

from tools.checker.time_series import Row, get_values
from tools.scenario_file import Scenario

WIDTH, PANEL_HEIGHT = 900, 230
LEFT, RIGHT, TOP, BOTTOM = 55, 880, 40, 200  # The plot area within a panel.
COLORS = ("#0072b2", "#009e73", "#d55e00", "#999999")
TICK_COUNT = 4

Curves = dict[str, list[tuple[float, float]]]


def format_svg(shapes: str, height: int) -> str:
    return f"""<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}"
 font-family="sans-serif" font-size="12">
<rect width="100%" height="100%" fill="white"/>
{shapes}
</svg>
"""


def draw_panel(title: str, curves: Curves, max_value: float, scenario: Scenario) -> str:
    def get_x(second: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * second / scenario.duration_s, 1)

    def get_y(value: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * min(max(value / max_value, 0), 1.05), 1)

    shapes = [f'<text x="{LEFT}" y="22" font-weight="bold">{title}</text>']
    for tick in range(TICK_COUNT + 1):
        value, second = max_value * tick / TICK_COUNT, scenario.duration_s * tick / TICK_COUNT
        shapes += [
            f'<path d="M{LEFT} {get_y(value)}H{RIGHT}" stroke="#ddd"/>',
            f'<text x="{LEFT - 6}" y="{get_y(value) + 4}" text-anchor="end">{value:g}</text>',
            f'<text x="{get_x(second)}" y="{BOTTOM + 18}" text-anchor="middle">{second:g} s</text>',
        ]
    label_x = 0.0
    for event in scenario.events:
        shapes.append(f'<path d="M{get_x(event.at_s)} {TOP}V{BOTTOM}" stroke="#999" stroke-dasharray="3"/>')
        label_x = max(label_x + 12, get_x(event.at_s) - 3)
        label = escape(f"{event.action} {event.target}")
        shapes.append(f'<text transform="translate({label_x} {BOTTOM - 4}) rotate(-90)" font-size="10">{label}</text>')
    for index, (name, points) in enumerate(curves.items()):
        coordinates = " ".join(f"{get_x(second + 0.5)},{get_y(value)}" for second, value in points)
        shapes += [
            f'<polyline points="{coordinates}" fill="none" stroke="{COLORS[index]}" stroke-width="1.5"/>',
            f'<text x="{300 + 140 * index}" y="22" fill="{COLORS[index]}">{name}</text>',
        ]
    return "\n".join(shapes)


def draw_plot(rows: list[Row], scenario: Scenario) -> str:
    slack_columns = {"median": "slack_p50_s", "10th percentile": "slack_p10_s", "minimum": "slack_min_s"}
    slack_curves = {
        name: [(row["second"], row[column]) for row in rows if column in row] for name, column in slack_columns.items()
    }
    link_curves: Curves = {"median egress": [], "highest ingress": [], "highest egress": [], "lowest egress": []}
    for row in rows:
        if egress := get_values(row, "egress_mbit"):
            values = (median(egress), max(get_values(row, "ingress_mbit")), max(egress), min(egress))
            for points, value in zip(link_curves.values(), values):
                points.append((row["second"], value))
    slack_panel = draw_panel("Slack (s)", slack_curves, 4, scenario)
    link_panel = draw_panel("Link load of a node (Mbit/s)", link_curves, scenario.cluster.link_mbit, scenario)
    panels = f'{slack_panel}\n<g transform="translate(0 {PANEL_HEIGHT})">\n{link_panel}\n</g>'
    return format_svg(panels, 2 * PANEL_HEIGHT)
