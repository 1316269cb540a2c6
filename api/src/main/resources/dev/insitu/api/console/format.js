// Numbers and times as people read them. Times are in the browser's zone, and say so.

const digits = (number, width = 2) => String(number).padStart(width, "0");
const ZONES = new Intl.DateTimeFormat([], { timeZoneName: "short" });

export const zone = (ms = Date.now()) => ZONES.formatToParts(ms).find(({ type }) => type === "timeZoneName").value;

export function day(ms) {
  const date = new Date(ms);
  return `${digits(date.getFullYear(), 4)}-${digits(date.getMonth() + 1)}-${digits(date.getDate())}`;
}

export function clock(ms) {
  const date = new Date(ms);
  return [date.getHours(), date.getMinutes(), date.getSeconds()].map((part) => digits(part)).join(":");
}

export const preciseClock = (ms) => `${clock(ms)}.${digits(new Date(ms).getMilliseconds(), 3)}`;

/** A gap may reach back to before all dates. */
export const dateTime = (ms) => (isNaN(new Date(ms)) ? "the start" : `${day(ms)} ${clock(ms)} ${zone(ms)}`);

/** Rounds down, so that a near miss never reads as its threshold. */
export const percent = (chance) => `${(Math.floor(chance * 1000 + 1e-6) / 10).toFixed(1)}%`;

export const amount = (number) => Number(number).toLocaleString([], { maximumFractionDigits: 2 });

export const count = (number, noun) => `${amount(number)} ${noun}${number === 1 ? "" : "s"}`;

export function duration(ms) {
  const size = Math.abs(ms);
  if (size < 1000) return `${Math.round(ms)} ms`;
  if (size < 120_000) return `${Number((ms / 1000).toFixed(1))} s`;
  if (size < 7_200_000) return `${Math.round(ms / 60_000)} min`;
  return size < 172_800_000 ? `${Math.round(ms / 3_600_000)} h` : `${Math.round(ms / 86_400_000)} days`;
}

export function byteRate(perSecond) {
  const step = Math.min(3, Math.floor(Math.log10(Math.max(1, perSecond)) / 3));
  return `${Number((perSecond / 1000 ** step).toPrecision(3))} ${["B", "kB", "MB", "GB"][step]}/s`;
}

/** A few names, and how many more there are. */
export const some = (names) =>
  names.slice(0, 4).join(", ") + (names.length > 4 ? ` and ${names.length - 4} more` : "");
