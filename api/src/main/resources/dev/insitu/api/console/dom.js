// Builds the page. Every text goes in as a text node, so nothing in an event can become markup.

export const byId = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) node.addEventListener(name.slice(2), value);
    else if (value !== false) node.setAttribute(name, value);
  }
  node.append(...children.flat().filter((child) => child !== false));
  return node;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const span = (kind, ...children) => html("span", { class: kind }, ...children);

/** Leaves an unchanged element alone, and with it the focus and the selection. */
export function show(parent, ...children) {
  const fresh = html("div", {}, ...children);
  const next = [...fresh.childNodes];
  const same =
    next.length === parent.childNodes.length &&
    next.every((node, i) => node.isEqualNode(parent.childNodes[i]));
  if (!same) parent.replaceChildren(...next);
}

export const clock = (ms) => new Date(ms).toLocaleTimeString([], { hourCycle: "h23" });

export const preciseClock = (ms) => `${clock(ms)}.${String(ms % 1000).padStart(3, "0")}`;

/** Rounds down, so that a near miss never reads as its threshold. */
export const percent = (chance) => `${(Math.floor(chance * 1000 + 1e-6) / 10).toFixed(1)}%`;

export function duration(ms) {
  const size = Math.abs(ms);
  if (size < 1000) return `${Math.round(ms)} ms`;
  return size < 120_000 ? `${(ms / 1000).toFixed(1)} s` : `${Math.round(ms / 60_000)} min`;
}

export function byteRate(perSecond) {
  const step = Math.min(3, Math.floor(Math.log10(Math.max(1, perSecond)) / 3));
  return `${Number((perSecond / 1000 ** step).toPrecision(3))} ${["B", "kB", "MB", "GB"][step]}/s`;
}

/** A few names, and how many more there are. */
export const some = (names) =>
  names.slice(0, 4).join(", ") + (names.length > 4 ? ` and ${names.length - 4} more` : "");
