// How far the whole job is, and when it will end. See journal/decisions/what-operators-see.md for the shares.

import { byId, colour, faint, hasStopped, html, row, seconds, show, sum } from './dom.js';
import { stagesOf, typical, unevenness } from './history.js';

/** The shares of PageRank's time, with text ids and with numbers. */
const USUAL = [
  { 'reading names': 42, 'numbering the text ids': 13, 'numbering rows': 5, 'building partitions': 9, 'laying out edges': 3, rounds: 19, output: 9 },
  { 'reading input': 30, 'building partitions': 15, 'laying out edges': 5, rounds: 40, output: 10 },
];
const AFTER_LOAD = { rounds: 'compute', output: 'exchange' };
const LEAST_DONE_TO_ESTIMATE = 0.03;

/** A fault takes a job back, but not its bar. */
let furthest = { done: 0 };

function planOf(earlier) {
  const { rounds, output, publish } = earlier.latest.done.phases;
  const shares = { ...Object.fromEntries(stagesOf(earlier).map(stage => [stage.name, stage.seconds])), rounds, output: output + publish };
  return { shares, basis: `judging by the job ${earlier.name}`, whole: true, rounds: earlier.round };
}

/** The shares of the latest run of the same job that read the same kind of input, or else the usual ones. */
function planFor(job, jobs) {
  const reading = each => stagesOf(each).find(stage => stage.name.startsWith('reading'))?.name;
  const earlier = jobs.find(each => each.code === job.code && each.latest.done?.stages && each.round + stagesOf(each).length > 0 && reading(each) === reading(job));
  const usual = USUAL.find(shares => reading(job) in shares);
  if (earlier && (reading(job) || job.latest.loaded)) return planOf(earlier);
  if (usual) return { shares: usual, basis: 'judging by the usual shares of the stages', whole: job.code === 'pagerank' };
  return job.latest.loaded || job.latest.round ? { shares: { rounds: 1, output: 0 }, basis: '' } : undefined;
}

/** The part of the plan that the job is in, and how much of that is done. */
function positionOf(job, plan, expected) {
  const step = (job.step?.percent ?? 0) / 100;
  if (!job.latest.loaded && !job.latest.round) {
    const part = Object.keys(plan.shares).findLast(name => stagesOf(job).some(stage => stage.name === name));
    return [part, job.step?.place === `loading: ${part}` ? step : 0];
  }
  const writing = ['output', 'publish'].includes(job.phase);
  if (writing && job.round > 0 && job.round >= (job.latest.round?.expected_rounds ?? 0)) return ['output', step];
  return ['rounds', expected ? Math.min(1, job.round / expected) : 0];
}

/** The share that is done; and if it can be told, the seconds left, and of what. */
function forecast(job, events, plan) {
  const expected = job.latest.round?.expected_rounds ?? plan.rounds;
  const [part, within] = positionOf(job, plan, expected);
  const names = Object.keys(plan.shares);
  const weightOf = some => sum(some.map(name => plan.shares[name]));
  const total = weightOf(names);
  const load = weightOf(names.filter(name => !(name in AFTER_LOAD)));
  const now = part ? (weightOf(names.slice(0, names.indexOf(part))) + within * plan.shares[part]) / total : 0;
  furthest = { id: job.id, done: Math.max(now, furthest.id === job.id ? furthest.done : 0) };
  const { done } = furthest;
  const loading = sum(stagesOf(job).map(stage => stage.seconds));
  const output = load && loading * plan.shares.output / load;
  if (part === 'output') {
    return { done, left: within >= 0.05 && within < 1 ? job.step.seconds * (1 / within - 1) : output || undefined };
  }
  if (part === 'rounds') {
    const each = typical(events, 'seconds');
    if (!each && plan.whole && load) return { done, left: loading * (total - load) / load };
    return each && expected >= job.round ? { done, left: (expected - job.round) * each + output, of: output ? '' : ' of rounds' } : { done };
  }
  if (done < LEAST_DONE_TO_ESTIMATE || unevenness(events, job.step?.place)) return { done };
  return { done, left: loading * ((plan.whole ? 1 : load / total) / done - 1), of: plan.whole ? '' : ' of loading' };
}

function ending({ left, of = '' }) {
  if (left === undefined) return ', with no estimate of its end yet';
  const clock = new Date(Date.now() + 1000 * left).toLocaleTimeString('en-GB', { timeStyle: 'short' });
  return `, about ${seconds(Math.max(1, Math.round(left)))}${of} left${left > 120 ? `, until ${clock}` : ''}`;
}

/** The track has a stretch for each part of the plan. */
function track({ shares }, done) {
  const total = sum(Object.values(shares));
  let before = 0;
  return html('div', { class: 'parts' }, Object.entries(shares).filter(([, share]) => share > 0).map(([name, share]) => {
    const full = Math.min(1, Math.max(0, (done * total - before) / share));
    before += share;
    return html('div', { class: 'track', title: name, style: { flex: `${100 * share / total} 1 0` } },
      full > 0 && html('div', { class: 'bar', style: { width: `${100 * full}%`, background: colour(AFTER_LOAD[name] ?? 'loading') } }));
  }));
}

function doing(job, serves) {
  if (job.step) return job.step.place;
  if (job.state !== 'running') return job.state;
  return job.phase === 'load' ? 'loading' : serves ? 'waiting for requests' : job.state;
}

/** Only a step that lasts a second has progress worth showing, but the rows stay so that the page does not jump. */
export function showProgress(job, events, jobs, serves) {
  byId('step').hidden = hasStopped(job);
  if (hasStopped(job)) return;
  const step = job.step?.seconds >= 1 ? job.step : undefined;
  const current = row(html('b', {}, doing(job, serves)), faint(step && `${step.percent}% after ${seconds(step.seconds)}`));
  if (serves) return show('step', current);
  const plan = planFor(job, jobs);
  const whole = plan ? forecast(job, events, plan) : { done: 0 };
  show('step',
    row(html('span', { id: 'whole' }, 'The whole job: ', html('b', {}, `${Math.floor(100 * whole.done)}%`), ending(job.state === 'waiting' ? {} : whole)), faint(plan?.basis)),
    track(plan ?? { shares: { load: 1 } }, whole.done),
    current);
}
