// Recent values for charts. They are kept by the page, because gateways collect only while somebody is watching.

const MIN_WINDOW_SECONDS = 10;
const MAX_WINDOW_SECONDS = 300;
const MAX_GAP_SECONDS = 4;

export class History {
  #series = new Map();
  #firstTime = null;
  #time = 0;

  setTime(seconds) {
    this.#firstTime ??= seconds;
    this.#time = seconds;
  }

  getWindowSeconds() {
    return Math.min(MAX_WINDOW_SECONDS, Math.max(MIN_WINDOW_SECONDS, this.#time - this.#firstTime));
  }

  // Stores `value`, which may be null, for the current time. Returns the series as uninterrupted runs of
  // {position, value}, where position is 0 at the start of the window and 100 now.
  record(key, value) {
    const windowSeconds = this.getWindowSeconds();
    const start = this.#time - windowSeconds;
    const samples = (this.#series.get(key) ?? []).filter(({ time }) => time >= start && time < this.#time);
    samples.push({ time: this.#time, value });
    this.#series.set(key, samples);

    const runs = [];
    samples.forEach((sample, index) => {
      if (sample.value == null) return;
      const previous = samples[index - 1];
      if (previous?.value == null || sample.time - previous.time > MAX_GAP_SECONDS) runs.push([]);
      runs.at(-1).push({ position: (100 * (sample.time - start)) / windowSeconds, value: sample.value });
    });
    return runs;
  }
}
