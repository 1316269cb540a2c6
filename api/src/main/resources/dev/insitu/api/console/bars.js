// The lists that have a case's key, and taking it off them.

import { callOnce, get, me, patiently } from "./api.js";
import { button, html, link, span } from "./dom.js";
import { dateTime } from "./format.js";
import { load } from "./loading.js";
import { announce } from "./notices.js";
import { pathOfCase } from "./verdicts.js";

// By a case's id, the notices that offer to lift its bars.
const offers = new Map();

const pathOf = (list) => `v1/lists/${encodeURIComponent(list)}`;
const termsOf = ({ reason, expires_at }) => `${expires_at ? `until ${dateTime(expires_at)}` : "for good"}${reason ? `, for “${reason}”` : ""}`;

const barOn = (list, key) => get(`${pathOf(list)}/${encodeURIComponent(key)}`).then(
  ({ reason, expires_at, changed_at }) => ({ list, reason, expires_at, changed_at }),
  (problem) => ([400, 404].includes(problem.status) ? undefined : Promise.reject(problem)));

/** A browser can't name an entry of one or two dots, and no list has an empty one. */
async function barsOf(key) {
  if (/^\.{0,2}$/.test(key)) return [];
  const { lists } = await get("v1/lists");
  return (await Promise.all(lists.filter(({ size }) => size > 0).map(({ name }) => barOn(name, key)))).filter(Boolean);
}

/** Lifts only the bar that was shown. Gives the outcome's words. */
async function lift(bar, key) {
  const now = await patiently(() => barOn(bar.list, key));
  if (now && JSON.stringify(now) !== JSON.stringify(bar)) return `Nothing was changed, as the key is now on ${bar.list} ${termsOf(now)}.`;
  if (now) await callOnce("PATCH", pathOf(bar.list), JSON.stringify({ remove: [key] }));
  return `The key is no longer on ${bar.list}.`;
}

const failureOf = (bar, { detail }) => `The key may still be on ${bar.list}: ${detail}.`;

/** For a case's card. It fills itself, so that the card need not wait. */
export function barsNow({ key }) {
  const holder = html("div", { class: "case-bars" });
  const fill = (outcome = false) => load(holder, async (isWanted, outdatedIf) => {
    const bars = await barsOf(key);
    outdatedIf(async () => JSON.stringify(await barsOf(key)) !== JSON.stringify(bars));
    return [outcome && html("p", { role: "status" }, outcome),
      bars.length === 0 && html("p", { class: "note" }, "The key is on no list now."),
      bars.map((bar) => html("p", { class: "actions" }, span("", `It is on ${bar.list} ${termsOf(bar)}.`),
        me.rights.includes("rules") && button(`Remove from ${bar.list}`, () =>
          confirm(`Take ${key} off ${bar.list}?`) && lift(bar, key).then(fill, (problem) => fill(failureOf(bar, problem))))))];
  });
  fill();
  return holder;
}

/** Whether only alerts and this case have put the key there. */
const isOwn = ({ reason = "" }, { id }) =>
  reason.split(/; (?=case \d+(?:; |$))/).every((part) => part === `case ${id}` || part.startsWith("alert "));

/** Takes each newer state of a case. Only a false alarm has offers. */
export function withdrawOffers(one) {
  if (one.status === "false_alarm") return;
  offers.get(one.id)?.forEach((notice) => notice.remove());
  offers.delete(one.id);
}

/** After a false alarm, whose card may have gone: one notice for each bar that its alerts or the case have made. */
export async function offerToLiftBars(one) {
  withdrawOffers(one);
  if (one.status !== "false_alarm") return;
  const subject = () => link("case", { id: one.id }, `Case ${one.id} of ${one.key}`);
  const bars = await patiently(() => barsOf(one.key)).catch(({ detail }) => {
    announce(subject(), `The key may still be on a list: ${detail}.`, true);
    return [];
  });
  offers.set(one.id, bars.filter((bar) => isOwn(bar, one)).map((bar) => {
    const mayLift = me.rights.includes("rules");
    const remedy = button(`Take it off ${bar.list}`, async () => {
      remedy.disabled = true;
      try {
        const { status } = await patiently(() => get(pathOfCase(one.id)));
        notice.querySelector("span").textContent =
          status === "false_alarm" ? await lift(bar, one.key) : "Nothing was changed, as the case is no longer a false alarm.";
      } catch (problem) {
        remedy.disabled = false;
        announce(subject(), failureOf(bar, problem), true);
      }
    });
    const words = `It was a false alarm, but the key is still on ${bar.list}.${mayLift ? "" : " Ask somebody who may change lists."}`;
    const notice = announce(subject(), words, false, mayLift && remedy);
    return notice;
  }));
}
