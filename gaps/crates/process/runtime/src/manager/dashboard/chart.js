// A line chart of the last few minutes.
// Invariant: the scale starts at zero and holds every point, and a missing figure is a gap.

const LEFT = 60, TOP = 8, BOTTOM = 18;
const SHORTEST_SPAN_MS = 60_000;

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.textContent = text;
  return made;
}

function roundUp(number) {
  const unit = 10 ** Math.floor(Math.log10(number));
  return unit * [1, 2, 4, 6, 8, 10].find((step) => step * unit >= number);
}

// Each of `lines` has a name, a style and a function that picks its figure from a sample.
export function draw(svg, samples, lines, format) {
  const { width, height } = svg.getBoundingClientRect();
  const spanMs = Math.max(SHORTEST_SPAN_MS, samples[0]?.age_ms ?? 0);
  const top = roundUp(Math.max(2, ...lines.flatMap(({ pick }) => samples.map(pick))));
  const x = (ageMs) => width - 2 - (ageMs / spanMs) * (width - LEFT - 2);
  const y = (value) => TOP + (1 - value / top) * (height - TOP - BOTTOM);

  const grid = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
    shape("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  const paths = lines.map(({ style, pick }) => {
    const steps = samples.map((sample, index) => {
      if (pick(sample) === null) return "";
      const point = `${x(sample.age_ms)},${y(pick(sample))}`;
      return index > 0 && pick(samples[index - 1]) !== null ? `L${point}` : `M${point}h0`;
    });
    return shape("path", { class: style, d: steps.join("") });
  });
  const names = lines.map(({ name, style }, index) =>
    shape("text", { class: style, x: width - 62 * index, y: height - 3, "text-anchor": "end" }, `— ${name}`));
  const since = shape("text", { x: LEFT, y: height - 3 }, `${Math.round(spanMs / 1000)} s ago`);
  svg.replaceChildren(...grid, ...paths, ...names, since);
}
