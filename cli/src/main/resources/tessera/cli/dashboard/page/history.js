// What a job's events add up to.

import { hasStopped, median, sum } from './dom.js';

const ofKind = (events, kind) => events.filter(event => event.event === kind);

/** The median of a field over the latest rounds, so that one stall does not distort it. */
export const typical = (events, field) => median(ofKind(events, 'round').slice(-20).map(round => round[field]));

/** For how long the job has run. Its clock stands still while it lies failed, or no controller leads. */
export const elapsed = (job, events) => Math.max(events.at(-1)?.at ?? 0, hasStopped(job) ? 0 : job.age);

/** How often the job recovered, and what that cost, repeated rounds included. */
export function losses(events) {
  const recoveries = ofKind(events, 'recovery');
  return {
    recoveries: recoveries.length,
    seconds: sum(recoveries.map(each => each.lost_seconds ?? each.seconds)),
    rounds: sum(recoveries.map(each => each.repeated_rounds ?? 0)),
  };
}

/** Each round, with whether it was saved, whether it had run before, and whether a recovery came just before it. */
export function roundsOf(events) {
  const rounds = [];
  let recovered = false;
  let furthest = 0;
  for (const event of events) {
    if (event.event === 'round') {
      rounds.push({ ...event, recovered, repeated: event.round <= furthest });
      furthest = Math.max(furthest, event.round);
      recovered = false;
    } else if (event.event === 'recovery') {
      recovered = true;
    } else if (event.event === 'checkpoint') {
      const saved = rounds.slice(-100).findLast(round => round.round === event.round);
      if (saved) saved.saved = true;
    }
  }
  return rounds;
}

/**
 * The workers that hold up the barrier. They report a few times a second, so in a short step their
 * word is about an earlier one. While most are still busy, nobody holds up the others.
 */
export function awaited(job, events, workers) {
  const late = (job?.waiting ?? []).filter(each => each.seconds > Math.max(1, 1.5 * typical(events, 'seconds')));
  const members = workers.filter(worker => worker.partitions > 0).length;
  return late.length > members / 2 && members > 1 ? [] : late;
}
