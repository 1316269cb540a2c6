// Changes of cases.

import { call, isPassing, newChange, patiently } from "./api.js";

const AT_ONCE = 6;

export const pathOfCase = (id) => `v1/cases/${encodeURIComponent(id)}`;

export const unconfirmed = (path, fields, etag = "") => `unconfirmed/${path} ${etag} ${JSON.stringify(fields)}`;

/**
 * Edits a case once, however often that has to be sent. An edit that may or may not have been made
 * keeps its identity through a reload, for as long as it is asked of the same state of the case.
 */
export async function patch(path, fields, etag) {
  const body = JSON.stringify(fields);
  const name = unconfirmed(path, fields, etag);
  const identity = JSON.parse(sessionStorage.getItem(name)) ?? (await newChange());
  sessionStorage.setItem(name, JSON.stringify(identity));
  try {
    const answer = await patiently(() => call("PATCH", path, body, undefined, { ...identity, ...(etag && { "If-Match": etag }) }));
    sessionStorage.removeItem(name);
    return answer;
  } catch (problem) {
    if (!isPassing(problem)) sessionStorage.removeItem(name);
    throw problem;
  }
}

/** Closes each case that is still as it was shown. Gives the others, each with its `problem`. */
export async function closeAll(cases, status, onClosed) {
  const waiting = [...cases];
  const left = [];
  await Promise.all(Array.from({ length: AT_ONCE }, async () => {
    for (let one; (one = waiting.shift()); ) {
      await patch(pathOfCase(one.id), { status }, one.etag).then(onClosed, (problem) => left.push({ ...one, problem }));
    }
  }));
  return left;
}
