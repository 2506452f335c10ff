// Figures in words, and words in elements.
// Invariant: what the cluster says is only ever put in the page as text, never as markup.

const trim = (number) => Number(number.toPrecision(3)).toLocaleString("en");

export const count = (number) => Math.round(number).toLocaleString("en");

export const plural = (number, one, many = `${one}s`) => `${count(number)} ${number === 1 ? one : many}`;

export function brief(number) {
  if (number >= 1e6) return `${trim(number / 1e6)}M`;
  return number >= 1e3 ? `${trim(number / 1e3)}k` : trim(number);
}

export function size(bytes) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${trim(bytes / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export function wait(micros) {
  if (micros === null) return "–";
  return micros >= 1e6 ? `${trim(micros / 1e6)} s` : `${trim(micros / 1e3)} ms`;
}

export function span(seconds) {
  if (seconds < 90) return `${count(seconds)} s`;
  if (seconds >= 2 * 86_400) return `${trim(seconds / 86_400)} days`;
  return seconds < 5400 ? `${count(seconds / 60)} min` : `${trim(seconds / 3600)} h`;
}

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

// The API puts commands between backticks.
export const prose = (text) => text.split("`").map((part, index) => (index % 2 ? element("code", "", part) : part));

export const byId = (id) => document.getElementById(id);
