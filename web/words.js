// Numbers as a person would say them.

export const count = (number) => number.toLocaleString("en");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const percent = (share) => `${Math.round(100 * share)}%`;

export function duration(us) {
  if (Math.abs(us) < 1000) return `${Math.round(us)} µs`;
  if (us >= 120e6) return us < 7200e6 ? `${Math.round(us / 60e6)} min` : `${Math.round(us / 3600e6)} h`;
  return us < 1e6 ? `${Number((us / 1e3).toPrecision(3))} ms` : `${Number((us / 1e6).toPrecision(3))} s`;
}

export function ago(us) {
  const seconds = Math.floor(us / 1e6);
  if (seconds < 1) return "now";
  if (seconds < 120) return `${seconds} s ago`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min ago` : `${Math.floor(seconds / 3600)} h ago`;
}

// In the browser's zone, with the date unless it is today's.
export function clock(at) {
  const time = new Date(at);
  const today = time.toDateString() === new Date().toDateString();
  return time.toLocaleString("en-GB", { dateStyle: today ? undefined : "medium", timeStyle: "medium" });
}

// Rounds towards the worse odds, so that a bound stays a bound.
export function odds(chance) {
  if (chance === 0) return "never";
  const cycles = Math.min(1 / chance, 1e12);
  const step = 10 ** Math.max(0, Math.floor(Math.log10(cycles)) - 2);
  return `1 in ${count(Math.floor(cycles / step) * step)}`;
}

// Round values from 0 to `end`, for an axis.
export function ticks(end, most) {
  const unit = 10 ** Math.floor(Math.log10(end / most));
  const step = [1, 2, 5, 10].map((factor) => factor * unit).find((size) => end / size <= most);
  return Array.from({ length: Math.floor(end / step) + 1 }, (_, index) => index * step);
}
