"""Draws figures against the size of the cluster as an SVG image, with one bar chart for each figure."""

import math

from tools.checker.plot import COLORS, WIDTH, format_svg

COLUMN_COUNT, PANEL_HEIGHT = 3, 190
LEFT, RIGHT, TOP, BOTTOM = 15, 285, 50, 160  # The plot area within a panel.
BAR_SHARE = 0.6  # Of the width that each size has.

Figures = dict[str, float]


def draw_bar_chart(title: str, values_by_size: dict[int, float], color: str) -> str:
    shapes = [
        f'<text x="{LEFT}" y="22" font-weight="bold" text-anchor="start">{title}</text>',
        f'<path d="M{LEFT} {BOTTOM}H{RIGHT}" stroke="#999"/>',
    ]
    spacing, max_value = (RIGHT - LEFT) / len(values_by_size), max(values_by_size.values()) or 1
    for index, (node_count, value) in enumerate(values_by_size.items()):
        x, y = round(LEFT + spacing * (index + 0.5)), round(BOTTOM - (BOTTOM - TOP) * value / max_value)
        shapes += [
            f'<path d="M{x} {BOTTOM}V{y}" stroke="{color}" stroke-width="{round(BAR_SHARE * spacing)}"/>',
            f'<text x="{x}" y="{y - 5}">{value:,g}</text>',
            f'<text x="{x}" y="{BOTTOM + 16}" font-size="10">{node_count:,} nodes</text>',
        ]
    return "\n".join(shapes)


def draw_scaling_plot(figures_by_size: dict[int, Figures]) -> str:
    panels = []
    for index, title in enumerate(next(iter(figures_by_size.values()))):
        row, column = divmod(index, COLUMN_COUNT)
        chart = draw_bar_chart(title, {size: figures[title] for size, figures in figures_by_size.items()}, COLORS[row])
        offset = f"{column * WIDTH // COLUMN_COUNT} {row * PANEL_HEIGHT}"
        panels.append(f'<g transform="translate({offset})" text-anchor="middle">\n{chart}\n</g>')
    return format_svg("\n".join(panels), math.ceil(len(panels) / COLUMN_COUNT) * PANEL_HEIGHT)
