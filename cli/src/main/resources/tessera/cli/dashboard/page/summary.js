// The side bar, a job's main figures, and what its barrier waits for.

import { badge, byId, bytes, count, colour, faint, hasStopped, html, median, seconds, show, sum } from './dom.js';

const MOST_NAMED = 4;
const NOT_SIZES = new Set(['event', 'count', 'at', 'slowest_worker', 'pages', 'links']);

const row = (...cells) => html('div', { class: 'row' }, cells);

export function showNavigation({ jobs, chosen, controllers, workers }) {
  const wanted = byId('filter').value.trim().toLowerCase();
  const matching = jobs.filter(job => `${job.name} ${job.code} ${job.state}`.toLowerCase().includes(wanted));
  show('jobs', matching.length === 0 ? faint(jobs.length ? 'No job matches' : 'None yet') : matching.map(job =>
    html('a', { href: `#${job.name}`, 'aria-current': job.name === chosen ? 'page' : undefined },
      row(html('b', {}, job.name), badge(job.state)),
      html('small', {}, `${job.code.split('.').pop()}, round ${count(job.round)}`))));
  show('controllers', controllers.map(each =>
    row(html('span', { title: each.address }, each.id), badge(each.leader ? 'leader' : 'standby'))));
  show('cluster',
    row('Workers', html('b', {}, count(workers.length))),
    row('Threads', html('b', {}, count(sum(workers.map(worker => worker.threads))))),
    row('Heap', html('b', {}, bytes(sum(workers.map(worker => worker.heap_bytes))))));
}

export function showTitle(job) {
  document.title = job ? `${job.name}: ${job.state} · Tessera` : 'Tessera';
  if (!job) return show('title', html('b', {}, 'No jobs yet'), faint('Start one with "tessera run --cluster DIR".'));
  const { seconds: took, ...loaded } = job.latest.loaded ?? {};
  const sizes = Object.entries(loaded).filter(([name, size]) => !NOT_SIZES.has(name) && size !== 0);
  const input = sizes.map(([name, size]) => `${count(size)} ${name.replaceAll('_', ' ')}`).join(', ');
  show('title', html('b', {}, job.name), badge(job.state), faint(job.code, input && ` · ${input}, loaded in ${seconds(took)}`));
}

export const elapsed = (job, events) => Math.max(events.at(-1)?.at ?? 0, hasStopped(job) ? 0 : job.age);

export function showFigures(job, events, { tables, workers }) {
  const figure = (name, value, note) => html('div', {}, faint(name), html('b', {}, value), faint(note));
  const rounds = events.filter(event => event.event === 'round').slice(-20);
  const typical = field => median(rounds.map(round => round[field]));
  const recoveries = events.filter(event => event.event === 'recovery');
  const held = sum(tables.map(table => table.bytes));
  const fullest = Math.max(0, ...workers.map(worker => (worker.memory ?? 0) / worker.heap_bytes));
  const expected = job.latest.round?.expected_rounds;
  show('figures',
    figure('Round', expected ? `${count(job.round)} of ${count(expected)}` : count(job.round), job.latest.checkpoint ? `saved up to ${count(job.saved_round)}` : 'nothing saved yet'),
    figure('A round takes', rounds.length ? seconds(typical('seconds')) : '–', rounds.length ? `and sends ${bytes(typical('bytes_sent'))}` : ''),
    figure('Elapsed', seconds(elapsed(job, events)),
      job.round < expected && !hasStopped(job) ? `about ${seconds((expected - job.round) * typical('seconds'))} of rounds left` : ''),
    figure('In memory', held ? bytes(held) : '–', held ? `at most ${Math.ceil(100 * fullest)}% of a heap` : ''),
    figure('Recoveries', count(recoveries.length), recoveries.length ? `${seconds(sum(recoveries.map(each => each.seconds)))} in all` : 'none needed'));
}

/** Only a step that lasts a second has progress worth showing, but the row stays so that the page does not jump. */
export function showStep(job) {
  const step = job.step?.seconds >= 1 ? job.step : undefined;
  const kernel = job.latest.round?.kernel;
  byId('step').hidden = hasStopped(job);
  show('step',
    row(html('b', {}, step?.place ?? (kernel ? `kernel ${kernel}` : job.state)), faint(step ? `${step.percent}% after ${seconds(step.seconds)}` : '')),
    html('div', { class: 'track' },
      html('div', { class: 'bar', style: { width: `${step?.percent ?? 0}%`, background: colour(step ? 'compute' : 'page') } })));
}

/** Workers report a few times a second, so in a shorter step their word is about an earlier one. */
export function awaited(job) {
  const usual = job?.latest.round?.seconds ?? 0;
  return (job?.waiting ?? []).filter(each => each.seconds > Math.max(1, 1.5 * usual));
}

function waitingFor(waiting) {
  const doing = ({ activity, partitions }) =>
    partitions.length ? `${activity}, partition${partitions.length > 1 ? 's' : ''} ${partitions.join(', ')}` : activity;
  return [
    'The barrier has waited ', html('b', {}, seconds(waiting[0].seconds)), ' for ',
    waiting.slice(0, MOST_NAMED).map((each, i) => [i > 0 && ', ', html('b', {}, each.worker), ` (${doing(each)})`]),
    waiting.length > MOST_NAMED && ` and ${count(waiting.length - MOST_NAMED)} more`, '. '];
}

export function showBarrier(job, { failure }) {
  const waiting = awaited(job);
  const calm = {
    running: 'Nothing is holding up the barrier.',
    recovering: 'Recovering from the last checkpoint.',
    waiting: 'Waiting to start.',
    done: 'Finished.',
    cancelled: 'Cancelled.',
  };
  const held = waiting.length > 0 || job.detail || job.state === 'recovering';
  byId('barrier').classList.toggle('broken', job.state === 'failed');
  byId('barrier').classList.toggle('held', Boolean(held));
  show('barrier',
    waiting.length > 0 && waitingFor(waiting),
    job.detail || (waiting.length === 0 && calm[job.state]),
    job.state === 'failed' && Boolean(failure?.stack) && html('pre', {}, failure.stack));
}
