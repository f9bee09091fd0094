// Every function accepts null or undefined for a value that is not known yet.

const MISSING = "–";
const YEAR_10000_MS = 253402300800000;
const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export function formatCount(count) {
  return count == null ? MISSING : COMPACT_FORMAT.format(count);
}

export function formatInteger(count) {
  return count == null ? MISSING : count.toLocaleString("en");
}

export function formatPercentage(fraction) {
  return fraction == null ? MISSING : `${Number((100 * fraction).toFixed(fraction < 0.1 ? 1 : 0))}%`;
}

export function formatQuantity(count, singular, plural = `${singular}s`) {
  return `${formatInteger(count)} ${count === 1 ? singular : plural}`;
}

function formatScaled(value, units) {
  if (value == null) return MISSING;
  const [size, name] = units.findLast(([size]) => Math.abs(value) >= size) ?? units[0];
  const scaled = value / size;
  return `${Math.abs(scaled) >= 100 ? Math.round(scaled) : Number(scaled.toFixed(1))} ${name}`;
}

export function formatBytes(bytes) {
  return formatScaled(bytes, ["B", "KiB", "MiB", "GiB", "TiB"].map((name, index) => [1024 ** index, name]));
}

export function formatDuration(milliseconds) {
  return formatScaled(milliseconds, [[1, "ms"], [1e3, "s"], [6e4, "min"], [36e5, "h"], [864e5, "d"]]);
}

export function formatTimeOfDay(time) {
  return new Date(time).toISOString().slice(11, 19);
}

export function formatWatermark(watermark) {
  if (watermark == null || watermark <= -YEAR_10000_MS) return MISSING;
  return watermark >= YEAR_10000_MS ? "end of input" : new Date(watermark).toISOString().slice(0, 19).replace("T", " ");
}
