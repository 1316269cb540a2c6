// The records of the alert log as rows of a list.

import { address } from "./api.js";
import { html, span } from "./dom.js";
import { dateTime, percent, some } from "./format.js";

/**
 * Each alert links to a page of its own. Where `beside` is in sight, as on a wide window, a plain
 * click shows the alert there instead, by way of `open`.
 */
export const recordRow = (record, beside, open) =>
  html("li", {}, record.type === "gap" ? gapRow(record) : alertRow(record, beside, open));

/** Of an alert or a rule. */
export const severityOf = ({ severity }) => Boolean(severity) && [" ", span(`severity ${severity}`, severity)];

/** For a link's click. Where `beside` is in sight, a plain one opens the link's subject there. */
export const openBeside = (beside, open) => (event) => {
  if (beside?.checkVisibility() && !(event.ctrlKey || event.metaKey || event.shiftKey)) {
    event.preventDefault();
    open();
  }
};

export function markRow(list, offset) {
  for (const row of list.querySelectorAll("a.row")) row.ariaCurrent = row.dataset.offset === String(offset) || null;
}

function alertRow(alert, beside, open) {
  const remarks = [
    alert.shadow && "of a shadow",
    alert.type === "revision" && "revises an earlier alert",
    alert.unheard.length > 0 && `without ${some(alert.unheard)}`,
  ].filter(Boolean);
  const onclick = openBeside(beside, () => open(alert.offset));
  return html(
    "a",
    { class: "row", href: address("#alert", { offset: alert.offset, shadow: alert.shadow }), "data-offset": alert.offset, onclick },
    span("key", alert.key),
    span("", percent(alert.probability)),
    span("note", alert.rule, severityOf(alert)),
    span("note", dateTime(alert.end)),
    remarks.length > 0 && span("note whole", remarks.join(" · ")),
  );
}

function gapRow(gap) {
  return html(
    "div",
    { class: "row" },
    span("bad whole", gap.rule ? `Gap in ${gap.rule}` : gap.site === "*" ? "The log has lost records" : `Gap at ${gap.site}`),
    span("note whole", `Alerts from ${dateTime(gap.from)} to ${dateTime(gap.until)} may be missing.`),
  );
}
