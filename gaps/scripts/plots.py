"""Line plots of waits as SVG, on a logarithmic scale, with nothing to install."""

import math

WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 760, 400, 85, 730, 70, 345
COLOURS = ["#0072b2", "#d55e00", "#009e73"]


def text(x, y, words, anchor="middle", style=""):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" {style}>{words}</text>'


def rule(x1, y1, x2, y2, style='stroke="#ddd"'):
    return f'<line x1="{x1:.0f}" y1="{y1:.0f}" x2="{x2:.0f}" y2="{y2:.0f}" {style}/>'


def lines(title, x_label, series, marks=None):
    """`series` maps a name to its points (x, milliseconds), and `marks` a label to its x."""
    series = {name: [(x, y) for x, y in points if y > 0] for name, points in series.items()}
    xs, ys = zip(*(point for points in series.values() for point in points))
    first, last = min(0, *xs), max(xs)
    low, high = math.floor(math.log10(min(ys))), math.floor(math.log10(max(ys))) + 1
    across = lambda x: LEFT + (x - first) / (last - first) * (RIGHT - LEFT)
    up = lambda y: BOTTOM - (math.log10(y) - low) / (high - low) * (BOTTOM - TOP)

    parts = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']
    parts.append(text(LEFT, 26, title, "start", 'font-size="16" font-weight="bold"'))
    parts.append(text((LEFT + RIGHT) / 2, BOTTOM + 42, x_label))
    for y in (times * 10**power for power in range(low, high + 1) for times in (1, 3)):
        if y <= 10**high:
            parts += [rule(LEFT, up(y), RIGHT, up(y)), text(LEFT - 8, up(y) + 4, f"{y:,g} ms", "end")]
    step = 10 ** math.floor(math.log10((last - first) / 2))
    for x in (n * step for n in range(math.ceil(first / step), math.floor(last / step) + 1)):
        parts += [rule(across(x), BOTTOM, across(x), BOTTOM + 5), text(across(x), BOTTOM + 20, f"{x:g}")]
    for label, x in (marks or {}).items():
        parts.append(rule(across(x), TOP, across(x), BOTTOM, 'stroke="#555" stroke-dasharray="4"'))
        parts.append(text(across(x) - 5, TOP + 16, label, "end"))
    for index, ((name, points), colour) in enumerate(zip(series.items(), COLOURS)):
        path = " ".join(f"{across(x):.0f},{up(y):.0f}" for x, y in points)
        stroke, x = f'stroke="{colour}" stroke-width="2"', LEFT + 220 * index
        parts.append(f'<polyline points="{path}" fill="none" {stroke}/>')
        parts += [rule(x, 46, x + 20, 46, stroke), text(x + 26, 50, name, "start")]
    frame = f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13"'
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {frame}>', *parts, "</svg>\n"])
