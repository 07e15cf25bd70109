// The side bar, a job's main figures, and what its barrier waits for.

import { badge, byId, bytes, count, faint, html, percent, roughly, row, seconds, show, sum } from './dom.js';
import { costOf, elapsed, faultsOf, typical, unevenness, usageOf } from './history.js';
import { temporaryBytes } from './report.js';

const MOST_NAMED = 4;
const NOT_SIZES = new Set(['event', 'count', 'at', 'slowest_worker', 'pages', 'links']);

const figure = (name, value, note) => html('div', {}, faint(name), html('b', {}, value), faint(note));
const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? '' : 's'}`;

const standing = ({ owner, priority }) => [owner && `owner ${owner}`, priority !== 0 && `priority ${priority}`].filter(Boolean).join(', ');

export function showNavigation({ jobs, chosen, workers }) {
  const wanted = byId('filter').value.trim().toLowerCase();
  const matching = jobs.filter(job => `${job.name} ${job.code} ${job.state} ${job.owner ?? ''}`.toLowerCase().includes(wanted));
  show('jobs', matching.length === 0 ? faint(jobs.length ? 'No job matches' : 'None yet') : matching.map(job =>
    html('a', { href: `#${job.name}`, 'aria-current': job.name === chosen ? 'page' : undefined },
      row(html('b', {}, job.name), badge(job.state)),
      html('small', {}, `${job.code.split('.').pop()}, round ${count(job.round)}`),
      html('small', {}, standing(job)),
      job.state === 'waiting' && html('small', { class: 'reason' }, job.detail))));
  show('cluster',
    row('Workers', html('b', {}, count(workers.length))),
    row('Threads', html('b', {}, count(sum(workers.map(worker => worker.threads))))),
    row('Heap', html('b', {}, bytes(sum(workers.map(worker => worker.heap_bytes))))));
}

export function showTitle(job, wanted, showsLogs) {
  document.title = job ? `${job.name}: ${job.state} · Tessera` : 'Tessera';
  if (!job && wanted) return show('title', html('b', {}, 'No such job'), faint(`None is named ${wanted}. It may have been forgotten.`));
  if (!job) return show('title', html('b', {}, 'No jobs yet'), faint('Start one with "tessera run --cluster DIR".'));
  const { seconds: took, ...loaded } = job.latest.loaded ?? {};
  const sizes = Object.entries(loaded).filter(([name, size]) => !NOT_SIZES.has(name) && size !== 0);
  const input = sizes.map(([name, size]) => `${count(size)} ${name.replaceAll('_', ' ')}`).join(', ');
  show('title', html('b', {}, job.name), badge(job.state), faint(job.code, standing(job) && ` · ${standing(job)}`, input && ` · ${input}, loaded in ${seconds(took)}`),
    showsLogs
      ? html('a', { class: 'log', href: `log?${new URLSearchParams({ job: job.name })}` }, 'Log')
      : html('span', { class: 'log faint' }, 'Its log: ', html('code', {}, `tessera logs ${job.name} --cluster DIR`)));
}

function roundFigures(job, events) {
  const usual = typical(events, 'seconds');
  const expected = job.latest.round?.expected_rounds;
  return [
    figure('Round', expected ? `${count(job.round)} of ${count(expected)}` : count(job.round), saved(job)),
    figure('A round takes', usual ? seconds(usual) : '–', usual ? `and sends ${bytes(typical(events, 'bytes_sent'))}` : '')];
}

/** A client waits for a round and then for its checkpoint, so a round's time would mislead. */
function requestFigures({ itemRate, callRate, items, mean, slowest, failed, busy }) {
  return [
    figure('Reads and updates', itemRate === undefined ? '–' : `${roughly(itemRate)}/s`,
      `${callRate ? `${roughly(callRate)} calls/s; ` : ''}${roughly(items)} so far`),
    figure('A call takes', mean === undefined ? '–' : seconds(mean), mean !== undefined && (slowest < Infinity ? `99% within ${seconds(slowest)}` : 'over 1% are very slow')),
    figure('Errors', count(failed), `${counted(busy, 'call')} told to try again`)];
}

function memoryFigure(job, { tables, workers }) {
  const usage = usageOf(job);
  const spilled = temporaryBytes(usage) ? `; ${bytes(temporaryBytes(usage))} to temporary files` : '';
  if (job.state === 'done') {
    const peak = usage.peak_table_bytes;
    return figure('Peak of its tables', peak ? bytes(peak) : '–', peak ? `${percent(Math.max(0.01, usage.peak_heap_share))} of the fullest heap${spilled || '; no temporary files'}` : 'not sampled');
  }
  const held = sum(tables.map(table => table.bytes));
  const fullest = Math.max(0, ...workers.map(worker => (worker.memory ?? 0) / worker.heap_bytes));
  return figure('In memory', held ? bytes(held) : '–', held ? `at most ${Math.ceil(100 * fullest)}% of a heap${spilled}` : spilled.slice(2));
}

function faultFigure(job, faults) {
  const settled = faults.filter(fault => 'cost' in fault);
  const rounds = sum(faults.map(fault => fault.recovery?.repeated_rounds ?? 0));
  const notes = [
    settled.length > 0 && `${seconds(costOf(settled))} lost, ${counted(rounds, 'round')} repeated`,
    settled.length < faults.length && `the cost of ${faults.length - settled.length} is not known${faults.some(fault => fault.pending) ? ' yet' : ''}`];
  return figure('Faults', count(faults.length), notes.filter(Boolean).join('; ') || (job.state === 'recovering' ? 'recovering now' : 'none'));
}

/** The requests are undefined unless the job serves. */
export function showFigures(job, events, overview, requests) {
  show('figures',
    requests ? requestFigures(requests) : roundFigures(job, events),
    figure('Running time', seconds(elapsed(job, events)), ''),
    memoryFigure(job, overview),
    faultFigure(job, faultsOf(events)));
}

function saved(job) {
  if (job.state === 'done' || job.state === 'cancelled') return '';
  return job.latest.checkpoint ? `saved up to ${count(job.saved_round)}` : 'nothing saved yet';
}

function waitingFor(waiting) {
  const doing = ({ activity, partitions }) =>
    partitions.length ? `${activity}, partition${partitions.length > 1 ? 's' : ''} ${partitions.join(', ')}` : activity;
  return [
    'The barrier has waited ', html('b', {}, seconds(waiting[0].seconds)), ' for ',
    waiting.slice(0, MOST_NAMED).map((each, i) => [i > 0 && ', ', html('b', {}, each.worker), ` (${doing(each)})`]),
    waiting.length > MOST_NAMED && ` and ${count(waiting.length - MOST_NAMED)} more`, '. '];
}

export function showBarrier(job, { events, failure }, waiting) {
  const uneven = unevenness(events, job.step?.place)?.message;
  const failedOn = job.state === 'failed' && job.latest.failed?.worker;
  const calm = {
    running: 'Nothing is holding up the barrier.',
    recovering: job.saved_round > 0 ? 'Recovering from the last checkpoint.' : 'Recovering. There is no checkpoint yet.',
    waiting: 'Waiting to start.',
    done: 'Finished.',
    cancelled: 'Cancelled.',
  };
  const held = waiting.length > 0 || job.detail || uneven || job.state === 'recovering';
  byId('barrier').classList.toggle('broken', job.state === 'failed');
  byId('barrier').classList.toggle('held', Boolean(held));
  show('barrier',
    waiting.length > 0 && waitingFor(waiting),
    job.detail || uneven || (waiting.length === 0 && calm[job.state]),
    Boolean(failedOn) && html('div', {}, 'It failed on ', html('b', {}, failedOn), '.'),
    job.state === 'failed' && Boolean(failure?.stack) && html('pre', {}, failure.stack));
}
