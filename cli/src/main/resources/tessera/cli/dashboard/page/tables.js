// The lists at the foot of the page.

import { age, bytes, colour, count, faint, html, roughly, seconds, show } from './dom.js';
import { requestsOf } from './requests.js';

const MOST_ROWS = 8;
const STOPPED = 'The job has stopped, and workers hold nothing of it.';

export const cell = (...content) => html('td', {}, content);
export const number = (text, tag = 'td') => html(tag, { class: 'number' }, text);
export const bar = (fraction, name) =>
  cell(html('div', { class: 'bar', style: { width: `${100 * fraction}%`, background: colour(name) } }));

const origin = ({ job, owner }) => cell(job, ' ', faint(owner ? `owner ${owner}` : ''));

function list(id, rows, otherwise, heading) {
  show(id, rows.length === 0 ? faint(otherwise) : html('table', {}, heading, rows.map(cells => html('tr', {}, cells))));
}

export function showTables(tables, stopped) {
  const largest = tables.filter(table => table.bytes > 0).sort((a, b) => b.bytes - a.bytes);
  const rows = largest.map(table => [cell(table.name), bar(table.bytes / largest[0].bytes, 'compute'), number(bytes(table.bytes))]);
  list('tables', rows, stopped ? STOPPED : 'Nothing yet.');
}

export function showHotKeys(keys, stopped) {
  const rows = keys.map(each =>
    [cell(each.key, ' ', faint(each.table)), bar(each.updates / keys[0].updates, 'waiting'), number(roughly(each.updates))]);
  list('hot-keys', rows, stopped ? STOPPED : 'No key stands out.');
}

export function showCheckpoints(events) {
  const latest = events.filter(event => event.event === 'checkpoint').slice(1 - MOST_ROWS).reverse();
  const rows = latest.map(each => [cell(count(each.round)), number(seconds(each.at)), number(bytes(each.bytes)), number(seconds(each.seconds))]);
  list('checkpoints', rows, 'None yet.',
    html('tr', {}, html('th', {}, 'Round'), ['At', 'Size', 'Took'].map(name => number(name, 'th'))));
}

function lookups(requests) {
  if (requests?.mean === undefined && !requests?.failed) return '–';
  const figures = [`${roughly(requests.callRate ?? 0)}/s`, requests.mean !== undefined && `${seconds(requests.mean)} each`, requests.failed > 0 && `${count(requests.failed)} failed`];
  return figures.filter(Boolean).join(', ');
}

export function showPublished(tables, latencyBounds) {
  const rows = tables.map(each => [
    cell(each.name), origin(each), number(count(each.version)), number(each.published ? age((Date.now() - Date.parse(each.published)) / 1000) : '–'),
    number(count(each.rows)), number(bytes(each.bytes)), number(each.copies || 'unreadable'), number(lookups(requestsOf('lookup', each.name, latencyBounds)))]);
  list('published', rows, 'None. A job publishes its result with --publish NAME.',
    html('tr', {}, ['Name', 'From job'].map(name => html('th', {}, name)), ['Version', 'Age', 'Rows', 'Size', 'Copies', 'Lookups'].map(name => number(name, 'th'))));
}

const IN_STORE = { no_store: '–', not_yet: 'not yet', older: 'an older version', current: 'yes', unknown: 'unknown' };

export function showGraphs(graphs) {
  const row = (name, about, piece) => [
    cell(name, ' ', faint(about)), origin(piece), number(count(piece.version)), number(bytes(piece.bytes)),
    number(piece.copies || 'unreadable'), number(IN_STORE[piece.in_store])];
  const rows = graphs.flatMap(graph => [
    row(html('b', {}, graph.name), `${count(graph.vertices)} vertices, ${count(graph.edges)} edges`, graph),
    ...graph.columns.map(column => row(`${graph.name}.${column.name}`, column.type, column))]);
  list('graphs', rows, 'None. "run import --keep NAME" leaves a graph here for later jobs.',
    html('tr', {}, ['Graph or column', 'From job'].map(name => html('th', {}, name)), ['Version', 'Size', 'Copies', 'In the store'].map(name => number(name, 'th'))));
}
