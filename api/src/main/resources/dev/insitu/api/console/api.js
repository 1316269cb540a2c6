// Speaks to the coordinator that served the page.

const RETRY_MS = 1000;
const FAILOVER_MS = 4000;
const CALL_LIMIT_MS = 40_000;
const STATUS_LIMIT_MS = 4000;

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (text) => sessionStorage.setItem("token", text),
};

/** The `user` who has signed in, and their `rights`. */
export const me = {};

/** Resolves to the answer's text and headers, or rejects with the fields of a problem document. */
export async function exchange(method, path, body, limitMs = CALL_LIMIT_MS, headers = {}) {
  const silence = () => Promise.reject({ status: 0, detail: "this coordinator does not answer" });
  const response = await fetch(path, {
    method,
    body,
    headers: { ...headers, Authorization: `Bearer ${token.get()}` },
    signal: AbortSignal.timeout(limitMs),
  }).catch(silence);
  const text = await response.text().catch(silence);
  if (response.ok) return { text, headers: response.headers };
  // A proxy in between answers with pages of its own.
  const isProblem = response.headers.get("Content-Type")?.includes("json");
  const status = response.status;
  return Promise.reject({ status, detail: `the answer was ${status}`, ...(isProblem && JSON.parse(text)) });
}

export const call = async (...request) => JSON.parse((await exchange(...request)).text, keepLongNumbers);

/** The empty text is a key like any other. In all other parameters it stands for none. */
export const namesKey = (parameter) => parameter === "key" || parameter === "value";

/** A path or a page with those of the parameters that have a value. */
export function address(path, params) {
  const query = Object.entries(params)
    .filter(([name, value]) => value !== undefined && value !== null && (value !== "" || namesKey(name)))
    .map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  return query.length > 0 ? `${path}?${query.join("&")}` : path;
}

/** Whether the same call may succeed a moment later. */
export const isPassing = (problem) => [0, 429, 502, 503, 504].includes(problem.status);

/** Repeats a call that is safe to repeat, for about as long as a failover takes. */
export async function patiently(task) {
  const untilMs = Date.now() + FAILOVER_MS;
  for (;;) {
    try {
      return await task();
    } catch (problem) {
      if (!isPassing(problem) || Date.now() > untilMs) throw problem;
      await pause(RETRY_MS);
    }
  }
}

export const get = (path) => call("GET", path);

/** With each number as the text that was sent. */
export const getExactly = async (path) =>
  JSON.parse((await exchange("GET", path)).text, (name, value, context) => (typeof value === "number" ? context?.source ?? value : value));

/** The headers that all tries of one change share, so that it is made once and undoes no later one. */
export async function newChange() {
  const { now } = await patiently(() => get("v1/streams"));
  return { "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-"), ...(now && { "Asked-At": now }) };
}

/** Makes a change, and repeats it through a failover. */
export async function callOnce(method, path, body, limitMs, headers) {
  const identity = await newChange();
  return patiently(() => call(method, path, body, limitMs, { ...headers, ...identity }));
}

/** For what the page shows as the present. It gives up early, since the old answer stays meanwhile. */
export const getStatus = (path) => call("GET", path, undefined, STATUS_LIMIT_MS);

/** A double would show an INT beyond 53 bits wrongly, and an event's DECIMAL of over 15 digits. */
function keepLongNumbers(name, value, context) {
  if (typeof value !== "number" || !context) return value;
  const longInteger = Number.isInteger(value) && !Number.isSafeInteger(value);
  const longDecimal = "seq" in this && /^-?(?=.{17})\d+\.\d+$/.test(context.source);
  return longInteger || longDecimal ? context.source : value;
}

export const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

/** Repeats a task for ever, but only while someone can see the page. It may return its own pause. */
export async function whileSeen(everyMs, task, onProblem = () => {}) {
  for (;;) {
    while (document.hidden) {
      await new Promise((seen) => document.addEventListener("visibilitychange", seen, { once: true }));
    }
    try {
      await pause((await task()) ?? everyMs);
    } catch (problem) {
      if (problem instanceof Error) reportError(problem);
      onProblem(problem);
      await pause(RETRY_MS);
    }
  }
}
