// The rate, latency and errors of requests, from the leader's running counts.

import { sum } from './dom.js';

const WINDOW_MILLIS = 10000;

/** The counts of the latest answers, oldest first. */
let samples = [];

export function noteRequests({ requests, controllers }) {
  const sample = { millis: Date.now(), leader: controllers.find(each => each.leader)?.id, requests };
  samples = [...samples.filter(each => each.leader === sample.leader && each.millis >= sample.millis - WINDOW_MILLIS), sample];
}

/** The bound of the bucket that holds a share of the requests, or Infinity. */
function percentile(byLatency, bounds, share) {
  let below = 0;
  return bounds[byLatency.findIndex(count => (below += count) >= share * sum(byLatency))] ?? Infinity;
}

/** Of a serving job's calls or a table's lookups. The latency is that of the last ten seconds, or if they had none, of all. */
export function requestsOf(kind, name, bounds) {
  const seen = samples.map(({ millis, requests }) => ({ millis, counts: requests.find(each => each.kind === kind && each.name === name) }));
  const last = seen.at(-1);
  if (!last?.counts) return undefined;
  const now = last.counts;
  // A new leader counts from 0.
  const first = seen.find(({ counts }) => counts?.by_latency.every((count, i) => count <= now.by_latency[i]));
  const span = (last.millis - first.millis) / 1000;
  const recent = now.by_latency.map((count, i) => count - first.counts.by_latency[i]);
  const [byLatency, seconds] = sum(recent) ? [recent, now.seconds - first.counts.seconds] : [now.by_latency, now.seconds];
  return {
    ...now,
    callRate: span ? sum(recent) / span : undefined,
    itemRate: span ? (now.items - first.counts.items) / span : undefined,
    mean: sum(byLatency) ? seconds / sum(byLatency) : undefined,
    slowest: percentile(byLatency, bounds, 0.99),
  };
}
