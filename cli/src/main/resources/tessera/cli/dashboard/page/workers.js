// The heat map: a cell for each worker, in order of rack and name, sized to fit however many there are.

import { byId, bytes, html, median, seconds, show } from './dom.js';

const HEIGHT = 196;
const MOST_NAMED = 20;
const UNUSED = 'no part in this job';
const MEASURES = { compute: seconds, exchange: seconds, received: bytes, memory: bytes };
const RAMP = [[236, 242, 251], [146, 183, 232], [59, 111, 212], [60, 42, 140], [34, 10, 60]];
const inOrder = new Intl.Collator('en', { numeric: true }).compare;

let measure = 'compute';
/** Whether the job has stopped. Workers then report nothing of it, though they may have run it. */
let stopped = false;
let redraw = () => {};

byId('measures').addEventListener('click', ({ target }) => {
  measure = target.dataset.measure ?? measure;
  redraw();
});

function shade(fraction) {
  const place = Math.min(fraction, 0.9999) * (RAMP.length - 1);
  const [from, to] = RAMP.slice(Math.floor(place));
  return `rgb(${from.map((level, i) => Math.round(level + (to[i] - level) * (place % 1)))})`;
}

function remark(worker) {
  return [worker.excluded, worker.slow && `has a slow ${worker.slow}`].filter(Boolean).join('; ');
}

// A worker that is starting has no figures, and the job may wait for it before it has reported at all.
function doing(worker, late) {
  if (stopped) return worker.partitions > 0 ? 'runs other jobs' : 'free now';
  return worker.activity ?? (late.has(worker.id) ? 'not heard from' : UNUSED);
}

function tooltip(worker, late) {
  const figures = Object.entries(MEASURES).filter(([name]) => name in worker);
  return [
    `${worker.id} at ${worker.address} ${worker.rack}`,
    `${worker.partitions} partitions`,
    remark(worker),
    doing(worker, late),
    ...figures.map(([name, format]) => `${name} ${format(worker[name])}`)].filter(Boolean).join('\n');
}

function cell(worker, top, named, late) {
  const value = worker.excluded ? undefined : worker[measure];
  const style = value === undefined ? {} : { background: shade(value / top), color: value / top > 0.42 ? '#fff' : '#1c2330' };
  const marks = [worker.excluded && 'excluded', worker.lost && 'lost', worker.slow && 'slow', late.has(worker.id) && 'awaited'].filter(Boolean).join(' ');
  const figure = value !== undefined ? MEASURES[measure](value) : remark(worker) || doing(worker, late);
  return html('div', { class: marks, style, title: tooltip(worker, late) }, named && [worker.id, html('b', {}, figure)]);
}

export function showWorkers(answering, lost, awaited, jobHasStopped) {
  redraw = () => showWorkers(answering, lost, awaited, jobHasStopped);
  stopped = jobHasStopped;
  const workers = [...answering, ...lost.map(worker => ({ ...worker, partitions: 0, excluded: 'stopped answering', lost: true }))];
  show('measures', stopped ? 'as they are now' : Object.keys(MEASURES).map(name =>
    html('button', { 'data-measure': name, 'aria-pressed': name === measure }, name)));
  const format = MEASURES[measure];
  const working = workers.filter(worker => measure in worker).sort((a, b) => b[measure] - a[measure]);
  const usual = median(working.map(worker => worker[measure]));
  // The usual worker is always pale, so that an even cluster looks even and only outliers are dark.
  const top = 3 * usual || working[0]?.[measure] || 1;
  const named = workers.length <= MOST_NAMED;
  const fitting = Math.sqrt(workers.length * byId('workers').clientWidth / HEIGHT / (named ? 2 : 1));
  const rows = Math.max(2, Math.round(workers.length / fitting) || 0);
  const grid = `repeat(${rows}, 1fr) / repeat(${Math.max(2, Math.ceil(workers.length / rows))}, 1fr)`;
  const late = new Set(awaited.map(each => each.worker));
  show('workers',
    html('div', { class: named ? 'heat named' : 'heat', style: { gridTemplate: grid } },
      workers
        .toSorted((a, b) => inOrder(a.rack, b.rack) || inOrder(a.id, b.id))
        .map(worker => cell(worker, top, named, late))),
    working.length > 0 && html('div', { class: 'scale faint' },
      '0', html('i', { style: { background: `linear-gradient(90deg, ${RAMP.map(each => `rgb(${each})`)})` } }), format(top),
      html('span', {}, `median ${format(usual)} · most: ${working[0].id}, ${format(working[0][measure])}`)),
    ...workers.filter(worker => worker.slow || worker.lost).map(worker => html('div', { class: 'scale' }, `${worker.id} ${remark(worker)}`)));
}
