// Says why the page is out of date, or which controllers are missing.

import { badge, byId, html, row, show } from './dom.js';

const PROBE_MILLIS = 2000;

/** Every controller's page that this one has heard of, by name. */
const pages = new Map();

const listed = names => `${names.join(', ')} ${names.length > 1 ? 'are' : 'is'} not answering.`;

export function showControllers(answering, silent) {
  answering.forEach(each => each.dashboard && pages.set(each.id, each.dashboard));
  show('controllers',
    answering.map(each => row(html('span', { title: each.address }, each.id), badge(each.leader ? 'leader' : 'standby'))),
    silent.map(id => row(id, badge('silent'))));
}

function say(...words) {
  byId('trouble').hidden = words.length === 0;
  show('trouble', words);
}

export function showLostControllers(lost) {
  if (lost.length === 0) say();
  else say(`${listed(lost)} The cluster survives fewer faults until all controllers are back.`);
}

/** Only a controller of this cluster lets the page read its answer. */
async function isAlive(page, cluster) {
  const asked = fetch(`${page}/health/live?${new URLSearchParams({ cluster })}`, { signal: AbortSignal.timeout(PROBE_MILLIS) });
  return asked.then(response => response.ok && response.type === 'cors', () => false);
}

/** The page's own controller is gone, so it offers those that answer now. */
export async function showWaysOut(error, cluster) {
  const known = [...pages];
  const alive = await Promise.all(known.map(([, page]) => isAlive(page, cluster)));
  const live = known.filter((_, i) => alive[i]);
  show('controllers', known.map(([id], i) => row(id, badge(alive[i] ? 'answering' : 'unreachable'))));
  say(`This page is out of date, and keeps trying: ${error.message}. `,
    live.length ? 'These controllers answer:' : 'This browser reaches no other controller. "tessera status" lists those that run.',
    live.map(([id, page]) => html('a', { href: `${page}/${location.hash}` }, id)));
}

/** The page's own controller answers, but has no news. The view is what it hears of the others, if it has said. */
export function showNoLeader(error, view, hadNews) {
  const stale = hadNews ? 'This page is out of date, and keeps trying' : 'The cluster cannot be shown';
  if (view) showControllers(view.answering, view.silent.map(each => each.id));
  const problems = (view?.answering ?? []).filter(each => each.problem).map(each => html('div', {}, `${each.id} ${each.problem}`));
  if (!view || view.answering.length >= view.needed) return say(`${stale}: ${error.message}`, problems);
  const lacking = view.needed - view.answering.length;
  say(html('b', {}, `${stale}: no controller leads. `),
    `${listed(view.silent.map(each => `${each.id} (${each.address})`))} `,
    `A leader needs ${view.needed} of the ${view.answering.length + view.silent.length} controllers. Until then jobs and requests wait.`,
    html('div', {}, `Start at least ${lacking} of them again, with the same state directory: `,
      html('code', {}, 'tessera controller --cluster DIR --state STATE --id N'), ' on its machine, or ', html('code', {}, 'tessera cluster up DIR'),
      ' for a cluster on one machine. If they run, check the network. If their disks are lost, read "When controllers wait" in docs/operations.md first.'),
    problems);
}
