// The side bar, a job's main figures, and what its barrier waits for.

import { badge, byId, bytes, count, colour, faint, hasStopped, html, seconds, show, sum } from './dom.js';
import { elapsed, losses, typical } from './history.js';

const MOST_NAMED = 4;
const NOT_SIZES = new Set(['event', 'count', 'at', 'slowest_worker', 'pages', 'links']);

const row = (...cells) => html('div', { class: 'row' }, cells);

export function showNavigation({ jobs, chosen, controllers, lost_controllers: lost, workers }) {
  const wanted = byId('filter').value.trim().toLowerCase();
  const matching = jobs.filter(job => `${job.name} ${job.code} ${job.state}`.toLowerCase().includes(wanted));
  show('jobs', matching.length === 0 ? faint(jobs.length ? 'No job matches' : 'None yet') : matching.map(job =>
    html('a', { href: `#${job.name}`, 'aria-current': job.name === chosen ? 'page' : undefined },
      row(html('b', {}, job.name), badge(job.state)),
      html('small', {}, `${job.code.split('.').pop()}, round ${count(job.round)}`))));
  show('controllers', controllers.map(each =>
    row(html('span', { title: each.address }, each.id), badge(each.leader ? 'leader' : 'standby'))), lost.map(id => row(id, badge('silent'))));
  show('cluster',
    row('Workers', html('b', {}, count(workers.length))),
    row('Threads', html('b', {}, count(sum(workers.map(worker => worker.threads))))),
    row('Heap', html('b', {}, bytes(sum(workers.map(worker => worker.heap_bytes))))));
}

/** Says why the page is out of date, with the way to the other controllers' pages if its own is gone; or which controllers are missing. */
export function showTrouble(overview, error) {
  const lost = overview?.lost_controllers ?? [];
  const others = (error?.controllerGone && overview?.controllers || []).filter(each => each.dashboard && each.dashboard !== location.origin);
  byId('trouble').hidden = !error && lost.length === 0;
  show('trouble', error
    ? [`This page is out of date, and keeps trying: ${error.message}. `, others.length > 0 && 'These controllers were answering until then:',
      others.map(each => html('a', { href: `${each.dashboard}/${location.hash}` }, each.id))]
    : `${lost.join(', ')} ${lost.length > 1 ? 'are' : 'is'} not answering. The cluster survives fewer faults until all controllers are back.`);
}

export function showTitle(job, wanted, showsLogs) {
  document.title = job ? `${job.name}: ${job.state} · Tessera` : 'Tessera';
  if (!job && wanted) return show('title', html('b', {}, 'No such job'), faint(`None is named ${wanted}. It may have been forgotten.`));
  if (!job) return show('title', html('b', {}, 'No jobs yet'), faint('Start one with "tessera run --cluster DIR".'));
  const { seconds: took, ...loaded } = job.latest.loaded ?? {};
  const sizes = Object.entries(loaded).filter(([name, size]) => !NOT_SIZES.has(name) && size !== 0);
  const input = sizes.map(([name, size]) => `${count(size)} ${name.replaceAll('_', ' ')}`).join(', ');
  show('title', html('b', {}, job.name), badge(job.state), faint(job.code, input && ` · ${input}, loaded in ${seconds(took)}`),
    showsLogs
      ? html('a', { class: 'log', href: `log?${new URLSearchParams({ job: job.name })}` }, 'Log')
      : html('span', { class: 'log faint' }, 'Its log: ', html('code', {}, `tessera logs ${job.name} --cluster DIR`)));
}

export function showFigures(job, events, { tables, workers }) {
  const figure = (name, value, note) => html('div', {}, faint(name), html('b', {}, value), faint(note));
  const usual = typical(events, 'seconds');
  const lost = losses(events);
  const held = sum(tables.map(table => table.bytes));
  const fullest = Math.max(0, ...workers.map(worker => (worker.memory ?? 0) / worker.heap_bytes));
  const expected = job.latest.round?.expected_rounds;
  show('figures',
    figure('Round', expected ? `${count(job.round)} of ${count(expected)}` : count(job.round), saved(job)),
    figure('A round takes', usual ? seconds(usual) : '–', usual ? `and sends ${bytes(typical(events, 'bytes_sent'))}` : ''),
    figure('Running time', seconds(elapsed(job, events)),
      job.round < expected && !hasStopped(job) ? `about ${seconds((expected - job.round) * usual)} of rounds left` : ''),
    figure('In memory', held ? bytes(held) : '–', held ? `at most ${Math.ceil(100 * fullest)}% of a heap` : ''),
    figure('Recoveries', count(lost.recoveries),
      lost.recoveries ? `${seconds(lost.seconds)} lost, ${count(lost.rounds)} round${lost.rounds === 1 ? '' : 's'} repeated` : 'none needed'));
}

function saved(job) {
  if (job.state === 'done' || job.state === 'cancelled') return '';
  return job.latest.checkpoint ? `saved up to ${count(job.saved_round)}` : 'nothing saved yet';
}

/** Where a finished job's time went. */
export function showPhases(job) {
  const phases = Object.entries(job.state === 'done' && job.latest.done?.phases || {}).filter(([, time]) => time > 0);
  byId('phases').hidden = phases.length === 0;
  show('phases', phases.map(([name, time]) => html('span', {}, faint(name.replaceAll('_', ' ')), ' ', html('b', {}, seconds(time)))));
}

/** Only a step that lasts a second has progress worth showing, but the row stays so that the page does not jump. */
export function showStep(job) {
  const step = job.step?.seconds >= 1 ? job.step : undefined;
  const between = job.state === 'running' && !job.latest.loaded && !job.latest.round ? 'loading' : job.state;
  const left = step?.percent >= 5 && step.percent < 100 && `, about ${seconds(Math.ceil(step.seconds * (100 / step.percent - 1)))} left`;
  byId('step').hidden = hasStopped(job);
  show('step',
    row(html('b', {}, job.step?.place ?? between), faint(step && [`${step.percent}% after ${seconds(step.seconds)}`, left])),
    html('div', { class: 'track' },
      html('div', { class: 'bar', style: { width: `${step?.percent ?? 0}%`, background: colour(step ? 'compute' : 'page') } })));
}

function waitingFor(waiting) {
  const doing = ({ activity, partitions }) =>
    partitions.length ? `${activity}, partition${partitions.length > 1 ? 's' : ''} ${partitions.join(', ')}` : activity;
  return [
    'The barrier has waited ', html('b', {}, seconds(waiting[0].seconds)), ' for ',
    waiting.slice(0, MOST_NAMED).map((each, i) => [i > 0 && ', ', html('b', {}, each.worker), ` (${doing(each)})`]),
    waiting.length > MOST_NAMED && ` and ${count(waiting.length - MOST_NAMED)} more`, '. '];
}

export function showBarrier(job, { failure }, waiting) {
  const failedOn = job.state === 'failed' && job.latest.failed?.worker;
  const calm = {
    running: 'Nothing is holding up the barrier.',
    recovering: job.saved_round > 0 ? 'Recovering from the last checkpoint.' : 'Recovering. There is no checkpoint yet.',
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
    Boolean(failedOn) && html('div', {}, 'It failed on ', html('b', {}, failedOn), '.'),
    job.state === 'failed' && Boolean(failure?.stack) && html('pre', {}, failure.stack));
}
