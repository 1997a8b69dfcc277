#!/usr/bin/env python3
"""Draws the plots of journal/figures-0.2.0.md from docs/images/plots.json. Takes no arguments.

The figures there come from `tern bench --json`: check.install, check.per_second and events.
"""
import json
import math
from pathlib import Path

IMAGES = Path(__file__).resolve().parent.parent / "docs" / "images"
WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 720, 340, 60, 690, 60, 290
COLOURS = {"p50": "#0072b2", "p99": "#d55e00", "worst": "#777777"}


def text(x, y, words, anchor="middle", colour="#222"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def line(x1, y1, x2, y2, style='stroke="#ddd"'):
    return f'<line x1="{x1:.0f}" y1="{y1:.0f}" x2="{x2:.0f}" y2="{y2:.0f}" {style}/>'


def draw(plot):
    """Each row is x, then a time in ms for each series. Rows under "apart" get no line."""
    rows, apart = plot["rows"], plot.get("apart", [])
    top_ms = plot["ms_ticks"][-1]

    def x(value):
        return LEFT + (RIGHT - LEFT) * value / plot["x_ticks"][-1]

    def y(ms):
        return BOTTOM - (BOTTOM - TOP) * math.log(ms) / math.log(top_ms)

    yield (f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}"'
           ' font-family="sans-serif" font-size="13">')
    yield '<rect width="100%" height="100%" fill="white"/>'
    yield text(LEFT, 22, plot["title"], "start")
    yield text(LEFT - 8, TOP - 16, "ms", "end")
    yield text((LEFT + RIGHT) / 2, HEIGHT - 10, plot["x_label"])
    for ms in plot["ms_ticks"]:
        yield line(LEFT, y(ms), RIGHT, y(ms)) + text(LEFT - 8, y(ms) + 4, f"{ms:,}", "end")
    for tick in plot["x_ticks"]:
        yield text(x(tick), BOTTOM + 18, f"{tick:,}")
    for label, at in plot.get("events", {}).items():
        yield line(x(at), TOP - 6, x(at), BOTTOM, 'stroke="#222" stroke-dasharray="3"')
        yield text(x(at), TOP - 12, label)
    for column, name in enumerate(plot["series"], 1):
        colour = COLOURS[name]
        points = " ".join(f"{x(row[0]):.0f},{y(row[column]):.0f}" for row in rows)
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>'
        for row in rows + apart:
            yield (f'<circle cx="{x(row[0]):.0f}" cy="{y(row[column]):.0f}" r="3"'
                   f' stroke="{colour}" fill="{colour if row in rows else "white"}"/>')
        yield text(RIGHT - 45 * (len(plot["series"]) - column), 22, name, "end", colour)
    yield "</svg>\n"


for name, plot in json.loads((IMAGES / "plots.json").read_text()).items():
    (IMAGES / f"{name}.svg").write_text("\n".join(draw(plot)))
