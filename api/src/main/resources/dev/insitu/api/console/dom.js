// Builds the page. Every text goes in as a text node, so nothing in an event can become markup.

import { address } from "./api.js";

export const byId = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) node.addEventListener(name.slice(2), value);
    else if (value !== false) node.setAttribute(name, value);
  }
  node.append(...children.flat(Infinity).filter((child) => child !== false));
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

export const link = (page, params, ...children) => html("a", { href: address(`#${page}`, params) }, ...children);

export const button = (text, onclick) => html("button", { type: "button", onclick }, text);

export function table(heading, rows) {
  const row = (tag, cells) => html("tr", {}, cells.map((cell) => html(tag, {}, cell)));
  return html("div", { class: "scroll" }, html("table", { class: "grid" },
    html("thead", {}, row("th", heading)),
    html("tbody", {}, rows.map((cells) => row("td", cells)))));
}

/** Leads to a page, and opens it anew if the address is already that. */
export function go(page, params) {
  const hash = address(`#${page}`, params);
  if (new URL(hash, location).hash === location.hash) dispatchEvent(new Event("hashchange"));
  else location.hash = hash;
}

/** Puts what a page shows into the address, with no new step in the history. */
export const remember = (page, params) => history.replaceState(null, "", address(`#${page}`, params));
