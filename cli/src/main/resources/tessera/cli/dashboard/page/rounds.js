// The rounds as stacked bars: where the busiest worker's time went.

import { byId, bytes, colour, faint, legend, seconds, show, svg, ticks } from './dom.js';
import { roundsOf } from './history.js';

const HEIGHT = 224;
const MARGIN = { left: 52, top: 14, bottom: 20 };
const LEAST_BAR_PIXELS = 4;
const LABELS = { compute: 'compute', exchange: 'exchange and merge', waiting: 'barrier' };

function parts({ seconds: whole, compute_seconds: compute, exchange_seconds: exchange }) {
  return { compute, exchange, waiting: Math.max(0, whole - compute - exchange) };
}

/** Where rounds outnumber the bars, each bar is the slowest of several, with the marks of all. */
function atMost(bars, rounds) {
  const each = Math.ceil(rounds.length / bars);
  return Array.from({ length: Math.ceil(rounds.length / each) }, (_, i) => {
    const group = rounds.slice(i * each, (i + 1) * each);
    const any = mark => group.some(round => round[mark]);
    const slowest = group.reduce((a, b) => b.seconds > a.seconds ? b : a);
    return { ...slowest, first: group[0].round, among: group.length, saved: any('saved'), recovered: any('recovered') };
  });
}

function column(round, x, width, y) {
  const split = Object.entries(parts(round));
  const fill = name => ({ fill: colour(name) });
  let below = 0;
  return svg('g', { class: round.repeated ? 'column repeated' : 'column' },
    svg('title', {}, [
      `Round ${round.round}${round.kernel ? `, kernel ${round.kernel}` : ''}: ${seconds(round.seconds)}, ${bytes(round.bytes_sent)} sent`,
      ...round.repeated ? ['repeated after a fault'] : [],
      ...round.among > 1 ? [`the slowest of ${round.among} rounds`] : [],
      ...split.map(([name, time]) => `${LABELS[name]} ${seconds(time)}`)].join('\n')),
    split.map(([name, time]) =>
      svg('rect', { x, width, height: y(below) - y(below + time), y: y(below += time), style: fill(round.repeated ? 'repeated' : name) })),
    round.saved && svg('circle', { cx: x + width / 2, cy: y(below) - 6, r: 2.5, style: fill('checkpoint') }),
    round.recovered && svg('rect', { x: x - 1.5, width: 2, y: 0, height: y(0), style: fill('fault') }));
}

export function showRounds(events) {
  show('rounds-legend', legend({ ...LABELS, checkpoint: 'saved', fault: 'recovery', repeated: 'repeated' }));
  const width = byId('rounds').clientWidth;
  const all = roundsOf(events);
  if (all.length === 0) return show('rounds', faint('No round has ended yet.'));
  const rounds = atMost(Math.max(1, Math.floor((width - MARGIN.left) / LEAST_BAR_PIXELS)), all);
  // One stalled round must not flatten the rest, so the axis stops short of it and its bar is cut.
  const times = rounds.map(round => round.seconds).sort((a, b) => a - b);
  const levels = ticks(Math.max(1e-4, Math.min(times.at(-1), 4 * times[Math.floor(times.length * 0.75)])), 5);
  const floor = HEIGHT - MARGIN.bottom;
  const y = time => floor - Math.min(1, time / levels.at(-1)) * (floor - MARGIN.top);
  const pitch = Math.min(30, (width - MARGIN.left) / rounds.length);
  const x = i => MARGIN.left + i * pitch;
  const labelEvery = Math.ceil(56 / pitch);
  show('rounds', svg('svg', { width, height: HEIGHT, role: 'img', 'aria-label': 'The time of each round' },
    levels.map(level => [
      svg('line', { x1: MARGIN.left, x2: width, y1: y(level), y2: y(level) }),
      svg('text', { x: MARGIN.left - 7, y: y(level) + 4, 'text-anchor': 'end' }, seconds(level))]),
    rounds.map((round, i) => [
      column(round, x(i), pitch * 0.78, y),
      i % labelEvery === 0 && x(i) < width - 20 &&
        svg('text', { x: x(i) + pitch * 0.39, y: HEIGHT - 4, 'text-anchor': 'middle' }, round.first)])));
}
