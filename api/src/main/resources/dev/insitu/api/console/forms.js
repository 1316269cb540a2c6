// Carries a form's fields to the parameters of an address and back, which are those of the API.

import { day, preciseClock } from "./format.js";

const KINDS = {
  "datetime-local": {
    write: (ms) => `${day(Number(ms))}T${preciseClock(Number(ms))}`,
    read: (text) => new Date(text).getTime(),
  },
  // People write a probability in percent.
  number: {
    write: (chance) => Number((100 * chance).toPrecision(15)),
    read: (text) => Number((text / 100).toPrecision(15)),
  },
};
const TEXT = { write: String, read: String };

const fields = (form) => [...form.elements].filter((field) => field.name);

export function fillForm(form, params) {
  for (const field of fields(form)) {
    const given = params.get(field.name);
    // Seconds and their fractions are a chore to type, so a field has them only if its value does.
    if (field.type === "datetime-local") field.step = given % 1000 ? 0.001 : given % 60_000 ? 1 : 60;
    field.value = given ? (KINDS[field.type] ?? TEXT).write(given) : "";
  }
}

export function onSubmit(form, action) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const read = (field) => field.value && (KINDS[field.type] ?? TEXT).read(field.value);
    action(Object.fromEntries(fields(form).map((field) => [field.name, read(field)])));
  });
}

/** Those of the parameters that the form has a field for. */
export const paramsOf = (form, params) =>
  Object.fromEntries(fields(form).map(({ name }) => [name, params.get(name)]));
