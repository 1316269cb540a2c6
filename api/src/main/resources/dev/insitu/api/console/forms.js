// Carries a form's fields to the parameters of an address and back, which are those of the API.

import { namesKey } from "./api.js";
import { html, link } from "./dom.js";
import { day, preciseClock } from "./format.js";

const KINDS = {
  "datetime-local": {
    write: (ms) => `${day(Number(ms))}T${preciseClock(Number(ms))}`,
    // An end includes the whole minute or second that was typed.
    read: (text, name) => new Date(text).getTime() + (name === "until" ? [59_999, 999, 0][text.split(/[:.]/).length - 2] : 0),
  },
  // People write a probability in percent.
  number: {
    write: (chance) => Number((100 * chance).toPrecision(15)),
    read: (text) => Number((text / 100).toPrecision(15)),
  },
};
const TEXT = { write: String, read: String };

// What copying adds to a key: spaces, invisible marks, and the apostrophe of an export.
const STRAY = /^[\s\p{Cf}]*'?|[\s\p{Cf}]+$/gu;
// What people put between the digits of a number.
const SEPARATORS = /[\s\p{Cf}]|(?<![\p{L}])[-()./](?![\p{L}])/gu;

// A field can't hold every parameter: a local time is ambiguous when the clocks go back, and a text loses
// its line breaks. So one that is left as it was filled gives the parameter that it was filled from.
const filled = new WeakMap();

const fields = (form) => [...form.elements].filter((field) => field.name);

export function fillForm(form, params) {
  for (const field of fields(form)) {
    const given = params.get(field.name);
    // Seconds and their fractions are a chore to type, so a field has them only if its value does.
    if (field.type === "datetime-local") field.step = given % 1000 ? 0.001 : given % 60_000 ? 1 : 60;
    field.value = given ? (KINDS[field.type] ?? TEXT).write(given) : "";
    filled.set(field, { given, value: field.value });
  }
}

function read(field) {
  const { given, value } = filled.get(field) ?? {};
  if (!field.value && namesKey(field.name)) return given === "" ? given : undefined;
  return field.value && (field.value === value ? given : (KINDS[field.type] ?? TEXT).read(field.value, field.name));
}

export const readForm = (form) => Object.fromEntries(fields(form).map((field) => [field.name, read(field)]));

export function onSubmit(form, action) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    action(readForm(form));
  });
}

/** Submits what was typed since the form was filled, so that the page agrees with it. False if that is not valid. */
export function submitEdits(form) {
  if (fields(form).some((field) => field.value !== filled.get(field).value)) form.requestSubmit();
  return form.checkValidity();
}

export const hasStrayMarks = (key) => Boolean(key) && key !== key.replace(STRAY, "");

/** Such marks can be a real part of a key, so they are pointed out and not removed. */
export function warnOfStrayMarks(form, page, params, name) {
  form.querySelector(".stray")?.remove();
  const key = params.get(name);
  if (key === "") {
    form.append(html("p", { class: "stray note" }, "This is about the empty key. ",
      link(page, { ...Object.fromEntries(params), [name]: undefined }, "Leave the key out")));
  }
  if (!hasStrayMarks(key)) return;
  const bare = key.replace(STRAY, "");
  form.append(html("p", { class: "stray bad", role: "alert" },
    `“${key}” begins or ends with a space, an apostrophe or an invisible mark, which makes it another key. `,
    link(page, { ...Object.fromEntries(params), [name]: bare }, `Look up “${bare}” instead`)));
}

/** For a key that has found nothing. */
export function offerWithoutSeparators(page, asked, name) {
  const compact = asked[name]?.replace(SEPARATORS, "");
  return Boolean(compact) && compact !== asked[name] && !hasStrayMarks(asked[name]) &&
    link(page, { ...asked, [name]: compact }, `Look up “${compact}” instead`);
}

/** Those of the parameters that the form has a field for. */
export const paramsOf = (form, params) =>
  Object.fromEntries(fields(form).map(({ name }) => [name, params.get(name)]));
