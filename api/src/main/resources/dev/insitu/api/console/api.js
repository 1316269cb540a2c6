// Speaks to the coordinator that served the page.

const RETRY_MS = 1000;
const CALL_LIMIT_MS = 40_000;
const STATUS_LIMIT_MS = 4000;

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (text) => sessionStorage.setItem("token", text),
};

/** Resolves to the answer, or rejects with the fields of a problem document. */
export async function call(method, path, body, limitMs = CALL_LIMIT_MS, headers = {}) {
  const response = await fetch(path, {
    method,
    body,
    headers: { ...headers, Authorization: `Bearer ${token.get()}` },
    signal: AbortSignal.timeout(limitMs),
  }).catch(() => Promise.reject({ status: 0, detail: "this coordinator does not answer" }));
  const answer = JSON.parse(await response.text(), keepLongNumbers);
  return response.ok ? answer : Promise.reject(answer);
}

export const get = (path) => call("GET", path);

/** For what the page shows as the present. It gives up early, since the old answer stays meanwhile. */
export const getStatus = (path) => call("GET", path, undefined, STATUS_LIMIT_MS);

/** A double would show an INT beyond 53 bits wrongly, and an event's DECIMAL of over 15 digits. */
function keepLongNumbers(name, value, context) {
  if (typeof value !== "number" || !context) return value;
  const longInteger = Number.isInteger(value) && !Number.isSafeInteger(value);
  const longDecimal = "seq" in this && /^-?(?=.{17})\d+\.\d+$/.test(context.source);
  return longInteger || longDecimal ? context.source : value;
}

const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

/** Repeats a task for ever, but only while someone can see the page. */
export async function whileSeen(everyMs, task, onProblem = () => {}) {
  for (;;) {
    while (document.hidden) {
      await new Promise((seen) => document.addEventListener("visibilitychange", seen, { once: true }));
    }
    try {
      await task();
      await pause(everyMs);
    } catch (problem) {
      if (problem instanceof Error) reportError(problem);
      onProblem(problem);
      await pause(RETRY_MS);
    }
  }
}
