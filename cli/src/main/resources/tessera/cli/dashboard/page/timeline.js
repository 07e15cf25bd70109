// A job's life from left to right, and below it all that was out of the ordinary.

import { badge, byId, colour, faint, html, legend, seconds, show, svg, ticks } from './dom.js';

const MOST_LISTED = 200;
const SPANS = { loaded: 'loading', pass: 'exchange', round: 'compute', moved: 'waiting', recovery: 'fault' };
const UNLISTED = new Set(['round', 'pass', 'checkpoint', 'loaded']);

function story(event) {
  switch (event.event) {
    case 'recovery':
      return `Back at round ${event.from_round} on ${event.workers} workers after ${seconds(event.seconds)}${
        event.repeated_rounds ? `, with ${event.repeated_rounds} to repeat` : ''}: ${event.cause}`;
    case 'stall':
      return `The others waited ${seconds(event.seconds)} for ${event.workers}, in ${event.place}`;
    case 'moved':
      return `Moved partitions in ${seconds(event.seconds)}, with no rollback: ${event.cause}`;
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

export function showTimeline(events, elapsed) {
  show('timeline-legend', legend({
    loading: 'loading', compute: 'rounds', exchange: 'set-up and output', checkpoint: 'checkpoint', waiting: 'move', fault: 'fault and recovery' }));
  const width = byId('timeline').clientWidth;
  const end = Math.max(0.1, elapsed);
  const x = at => at / end * (width - 2);
  const marks = kind => [...new Set(events.filter(each => each.event === kind).map(each => Math.round(x(each.at))))];
  show('timeline', svg('svg', { width, height: 56, role: 'img', 'aria-label': 'The job over time' },
    svg('rect', { y: 11, width, height: 18, style: { fill: colour('page') } }),
    spansOf(events, x).map(({ event, from, to }) =>
      svg('rect', { x: from, y: 11, width: Math.max(2, to - from), height: 18, style: { fill: colour(SPANS[event.event]) } },
        svg('title', {}, story(event) || (event.kernel ? `kernel ${event.kernel}` : event.event)))),
    marks('checkpoint').map(at => svg('rect', { x: at, y: 31, width: 2, height: 6, style: { fill: colour('checkpoint') } })),
    marks('fault').map(at => svg('path', { d: `M${at - 5} 0h10l-5 9z`, style: { fill: colour('fault') } })),
    ticks(end, 10).filter(at => x(at) < width - 40).map(at =>
      svg('text', { x: x(at), y: 51, 'text-anchor': at ? 'middle' : 'start' }, seconds(at)))));

  const listed = events.filter(event => !UNLISTED.has(event.event)).slice(-MOST_LISTED).reverse();
  show('incidents', listed.length === 0 ? faint('No faults or stalls so far.') : html('table', {}, listed.map(event =>
    html('tr', {},
      html('td', { class: 'number faint' }, seconds(event.at)), html('td', {}, badge(event.event)), html('td', {}, story(event))))));
}
