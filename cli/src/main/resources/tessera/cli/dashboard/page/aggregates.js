// One small plot for each of the job's aggregates, by round.

import { byId, colour, faint, html, roughly, show, svg } from './dom.js';

const WIDTH = 240;
const HEIGHT = 56;
const MOST_PLOTS = 8;
/** The fields that every round has. The others are the job's aggregates. */
const ROUND_FIELDS = new Set(['event', 'count', 'round', 'seconds', 'at', 'bytes_sent', 'compute_seconds', 'exchange_seconds',
  'kernel', 'expected_rounds', 'kept_parts', 'published_rows', 'kept_lines', 'slowest_worker']);

const format = value => Number.isInteger(value) ? roughly(value) : value.toPrecision(4);

/** By aggregate, its value in each round. A round that was repeated after a recovery counts once. */
function seriesOf(events) {
  const series = new Map();
  for (const event of events.filter(each => each.event === 'round')) {
    for (const [name, value] of Object.entries(event)) {
      if (ROUND_FIELDS.has(name) || typeof value !== 'number') continue;
      if (!series.has(name)) series.set(name, new Map());
      series.get(name).set(event.round, value);
    }
  }
  return [...series].slice(0, MOST_PLOTS).map(([name, values]) => [name, [...values].sort((a, b) => a[0] - b[0])]);
}

function plot(name, points) {
  const values = points.map(([, value]) => value);
  const [least, most] = [Math.min(...values), Math.max(...values)];
  // A value that converges falls by orders of magnitude, which a linear axis would hide.
  const logarithmic = least > 0 && most > 1000 * least;
  const scale = logarithmic ? Math.log : value => value;
  const [firstRound, lastRound] = [points[0][0], points.at(-1)[0]];
  const x = round => 3 + (round - firstRound) / (lastRound - firstRound || 1) * (WIDTH - 6);
  const y = value => most === least ? HEIGHT / 2 : 3 + (scale(most) - scale(value)) / (scale(most) - scale(least)) * (HEIGHT - 6);
  const line = points.map(([round, value]) => `${x(round).toFixed(1)},${y(value).toFixed(1)}`).join(' ');
  return html('div', {},
    html('div', { class: 'row' }, name, html('b', {}, format(values.at(-1)))),
    svg('svg', { width: WIDTH, height: HEIGHT, role: 'img', 'aria-label': `${name} by round` },
      svg('polyline', { points: line, style: { fill: 'none', stroke: colour('compute'), strokeWidth: 1.5 } }),
      svg('circle', { cx: x(lastRound), cy: y(values.at(-1)), r: 2.5, style: { fill: colour('compute') } })),
    faint(`${format(least)} to ${format(most)}`, logarithmic && ', log scale'));
}

export function showAggregates(events) {
  const series = seriesOf(events);
  byId('aggregates-section').hidden = series.length === 0;
  show('aggregates', series.map(([name, points]) => plot(name, points)));
}
