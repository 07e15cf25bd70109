// A job's life from left to right, and below it all that was out of the ordinary.

import { badge, byId, colour, faint, html, legend, seconds, show, svg, ticks } from './dom.js';
import { faultsOf, stagesOf, unevenness } from './history.js';

const MOST_LISTED = 200;
const SPANS = { loaded: 'loading', pass: 'exchange', round: 'compute', moved: 'waiting' };
const UNLISTED = new Set(['round', 'pass', 'checkpoint', 'loaded', 'fault', 'recovery']);
const LETTER_PIXELS = 6.5;

function faultStory({ cause, cost, recovery, inLoad, pending }) {
  const price = pending
    ? `What it costs is known once ${inLoad ? 'the load has ended' : 'the job has recovered'}`
    : cost !== undefined && `It cost ${seconds(cost)}`;
  const repeats = recovery?.repeated_rounds ? `, with ${recovery.repeated_rounds} to repeat` : '';
  const next = recovery && (inLoad ? `The load went on with ${recovery.workers} workers` : `Back at round ${recovery.from_round} on ${recovery.workers} workers${repeats}`);
  return [cause, price, next].filter(Boolean).join('. ');
}

function story(event, events) {
  switch (event.event) {
    case 'fault':
      return faultStory(event);
    case 'stall':
      return `The others waited ${seconds(event.seconds)} for ${
        unevenness(events, event.place) ? 'the reading of one large file' : event.workers}, in ${event.place}`;
    case 'moved':
      return `Moved partitions in ${seconds(event.seconds)}, with no rollback: ${event.cause}`;
    case 'continued':
      return `Went on from round ${event.round}, after giving way`;
    case 'cancelled':
      return event.by ? `Cancelled by ${event.by}` : '';
    case 'slow_machine':
      return `${event.worker} has a slow ${event.resource}: ${event.message}`;
    case 'bad_copy':
      return `Skipped a corrupt copy of ${event.file} on ${event.holder}`;
    case 'published':
      return `Published version ${event.version} of ${event.table}`;
    case 'kept':
      return event.columns ? `Saved ${event.columns} in the graph ${event.graph}` : `Kept version ${event.version} of the graph ${event.graph}`;
    case 'done':
      return `Finished in ${seconds(event.seconds)}`;
    default:
      return event.cause ?? event.message ?? '';
  }
}

/** Joins neighbours of one kind that are under two pixels apart, as there may be many thousands. */
function spansOf(events, x) {
  const spans = [];
  for (const event of events.filter(each => each.event in SPANS)) {
    const last = spans.at(-1);
    const from = x(Math.max(0, event.at - event.seconds));
    if (last?.event.event === event.event && from - last.to < 2) last.to = x(event.at);
    else spans.push({ event, from, to: x(event.at) });
  }
  return spans;
}

/** The stages end where the load does. A fault mixes them up, and leaves one bar. */
function stageSpans(job, faults, elapsed, x) {
  let end = job.latest.loaded?.at ?? elapsed;
  return (faults.some(fault => fault.inLoad) ? [] : stagesOf(job)).toReversed().map(stage => {
    const to = x(end);
    const from = x(end -= stage.seconds);
    return svg('g', { class: 'stage' },
      svg('title', {}, `${stage.name}: ${seconds(stage.seconds)}`),
      svg('rect', { x: from, y: 11, width: to - from, height: 18 }),
      to - from > LETTER_PIXELS * stage.name.length && svg('text', { x: (from + to) / 2, y: 24, 'text-anchor': 'middle' }, stage.name));
  });
}

/** As long as its cost. That of a fault in the rounds ends with the recovery, since it includes the work that was lost. */
function faultSpan(fault, x) {
  const from = fault.recovery && !fault.inLoad ? fault.recovery.at - fault.cost : fault.at;
  return svg('rect', { x: x(from), y: 11, width: Math.max(2, x(fault.cost ?? 0)), height: 18, style: { fill: colour('fault') } },
    svg('title', {}, faultStory(fault)));
}

export function showTimeline(job, events, elapsed) {
  const faults = faultsOf(events);
  show('timeline-legend', legend({
    loading: 'loading', compute: 'rounds', exchange: 'set-up and output', checkpoint: 'checkpoint', waiting: 'move', fault: 'lost to a fault' }));
  const width = byId('timeline').clientWidth;
  const end = Math.max(0.1, elapsed);
  const x = at => at / end * (width - 2);
  const marks = kind => [...new Set(events.filter(each => each.event === kind).map(each => Math.round(x(each.at))))];
  show('timeline', svg('svg', { width, height: 56, role: 'img', 'aria-label': 'The job over time' },
    svg('rect', { y: 11, width, height: 18, style: { fill: colour('page') } }),
    spansOf(events, x).map(({ event, from, to }) =>
      svg('rect', { x: from, y: 11, width: Math.max(2, to - from), height: 18, style: { fill: colour(SPANS[event.event]) } },
        svg('title', {}, story(event, events) || (event.kernel ? `kernel ${event.kernel}` : event.event)))),
    stageSpans(job, faults, end, x),
    faults.map(fault => faultSpan(fault, x)),
    marks('checkpoint').map(at => svg('rect', { x: at, y: 31, width: 2, height: 6, style: { fill: colour('checkpoint') } })),
    marks('fault').map(at => svg('path', { d: `M${at - 5} 0h10l-5 9z`, style: { fill: colour('fault') } })),
    ticks(end, 10).filter(at => x(at) < width - 40).map(at =>
      svg('text', { x: x(at), y: 51, 'text-anchor': at ? 'middle' : 'start' }, seconds(at)))));

  const listed = [...events.filter(event => !UNLISTED.has(event.event)), ...faults].sort((a, b) => a.at - b.at).slice(-MOST_LISTED).reverse();
  show('incidents', listed.length === 0 ? faint('No faults or stalls so far.') : html('table', {}, listed.map(event =>
    html('tr', {},
      html('td', { class: 'number faint' }, seconds(event.at)), html('td', {}, badge(event.event)), html('td', {}, story(event, events))))));
}
