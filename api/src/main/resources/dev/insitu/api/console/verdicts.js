// Changes of cases, and what follows from a verdict.

import { call, callOnce, get, isPassing, me, newChange, patiently } from "./api.js";
import { button, link } from "./dom.js";
import { announce } from "./notices.js";
import { listsThatRulesFill } from "./rules.js";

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

/** After a false alarm: one notice for each list that a rule or this case's `history` may have put the key on. */
export async function offerToLiftBars(one, history = []) {
  if (one.status !== "false_alarm") return;
  const subject = () => link("case", { id: one.id }, `Case ${one.id} of ${one.key}`);
  for (const list of new Set([...listsThatRulesFill(), ...history.flatMap((edit) => edit.list ?? [])])) {
    const path = `v1/lists/${encodeURIComponent(list)}`;
    try {
      await patiently(() => get(`${path}/${encodeURIComponent(one.key)}`));
    } catch (problem) {
      if (isPassing(problem)) announce(subject(), `The key may still be on ${list}: ${problem.detail}.`, true);
      continue;
    }
    const lift = button(`Take it off ${list}`, () => {
      lift.disabled = true;
      callOnce("PATCH", path, JSON.stringify({ remove: [one.key] })).then(
        () => lift.parentNode.querySelector("span").replaceChildren(`The key is no longer on ${list}.`),
        (problem) => {
          lift.disabled = false;
          announce(subject(), `The key may still be on ${list}: ${problem.detail}.`, true);
        });
    });
    const mayLift = me.rights.includes("rules");
    announce(subject(), `It was a false alarm, but the key is still on ${list}.${mayLift ? "" : " Ask somebody who may change lists."}`, false, mayLift && lift);
  }
}
