// What a job's events add up to.

import { hasStopped, median, sum } from './dom.js';

const ofKind = (events, kind) => events.filter(event => event.event === kind);

/** The median of a field over the latest rounds, so that one stall does not distort it. */
export const typical = (events, field) => median(ofKind(events, 'round').slice(-20).map(round => round[field]));

/** For how long the job has run. Its clock stands still while it lies failed, or no controller leads. */
export const elapsed = (job, events) => Math.max(events.at(-1)?.at ?? 0, hasStopped(job) ? 0 : job.age);

/**
 * Each fault, with its cost once the job has recovered. That is the only cost that the page shows.
 * A recovery may end several faults, each of which says what was lost before it. A lost leader leaves no fault event.
 */
export function faultsOf(events) {
  const faults = [];
  let open = [];
  const loadedAt = ofKind(events, 'loaded')[0]?.at ?? (ofKind(events, 'round').length ? 0 : Infinity);
  for (const event of events) {
    if (event.event === 'fault') {
      open.push({ ...event, inLoad: event.at < loadedAt });
      faults.push(open.at(-1));
    } else if (event.event === 'recovery') {
      if (open.length === 0) {
        const at = Math.max(0, event.at - event.seconds);
        open.push({ event: 'fault', at, cause: event.cause, inLoad: at < loadedAt });
        faults.push(open[0]);
      }
      open.at(-1).recovery = event;
      let undivided = event.lost_seconds ?? event.seconds;
      for (const fault of open.toReversed()) {
        fault.cost = undivided - (fault === open[0] ? 0 : Math.min(undivided, fault.earlier_lost_seconds ?? 0));
        undivided -= fault.cost;
      }
      open = [];
    } else if (event.event === 'continued') {
      // It gave way before it had recovered, so no recovery will count these.
      open = [];
    }
  }
  const ended = ['done', 'failed', 'cancelled'].includes(events.at(-1)?.event);
  return faults.map(fault => ({ ...fault, pending: !ended && open.includes(fault) }));
}

export const costOf = faults => sum(faults.map(fault => fault.cost ?? 0));

/** What a job has used, so far or in all. */
export const usageOf = job => job.latest.done ?? job.usage;

/** The stages of its first load, in their order. The other entries are phases, whose times are kept elsewhere. */
export const stagesOf = job =>
  Object.entries(usageOf(job).stages ?? {}).filter(([, stage]) => 'seconds' in stage).map(([name, stage]) => ({ name, ...stage }));

/** The note that says why the step at a place leaves workers idle, if it is the input's fault. */
export const unevenness = (events, place) => ofKind(events, 'note').find(note => note.stage && place === `loading: ${note.stage}`);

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
  if (unevenness(events, job?.step?.place)) return [];
  const late = (job?.waiting ?? []).filter(each => each.seconds > Math.max(1, 1.5 * typical(events, 'seconds')));
  const members = workers.filter(worker => worker.partitions > 0).length;
  return late.length > members / 2 && members > 1 ? [] : late;
}
