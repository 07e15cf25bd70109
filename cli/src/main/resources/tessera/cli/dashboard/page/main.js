// Asks the controller for news about once a second, and redraws the page.

import { byId, hasStopped } from './dom.js';
import { awaited, elapsed } from './history.js';
import { showBarrier, showFigures, showNavigation, showTitle } from './summary.js';
import { showProgress } from './progress.js';
import { showReport } from './report.js';
import { noteRequests, requestsOf } from './requests.js';
import { showControllers, showLostControllers, showNoLeader, showWaysOut } from './trouble.js';
import { showAggregates } from './aggregates.js';
import { showRounds } from './rounds.js';
import { showTimeline } from './timeline.js';
import { showWorkers } from './workers.js';
import { showCheckpoints, showGraphs, showHotKeys, showPublished, showTables } from './tables.js';

const PAUSE_MILLIS = 1000;
const MOST_EVENTS = 20000;
const ROUTINE = new Set(['round', 'pass', 'checkpoint', 'note', 'stall']);

let cluster;
let overview;
let history = { events: [] };
let wake = () => {};

/** The page's own controller has not answered, so another one may. */
const gone = message => Object.assign(new Error(message), { controllerGone: true });

async function ask(path, parameters) {
  const response = await fetch(`${path}?${new URLSearchParams(parameters)}`, { signal: AbortSignal.timeout(10000) })
    .catch(() => Promise.reject(gone('its controller does not answer')));
  // Any process may take the port of a controller that has died.
  const answering = response.headers.get('Tessera-Cluster');
  cluster ??= answering;
  if (answering !== cluster) throw gone('something other than this cluster answers at its address');
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

const wantedJob = () => location.hash.slice(1);
const chosenJob = () => overview.jobs.find(job => job.name === overview.chosen);

async function catchUp(job) {
  if (history.id !== job?.id) history = { id: job?.id, events: [], after: '0', ended: false };
  if (!job || (history.ended && history.state === job.state)) return;
  let news;
  do {
    news = await ask('api/events', { job: job.name, after: history.after });
    const events = history.events.concat(news.events);
    const firstKept = events.length - MOST_EVENTS;
    history = { ...history, ...news, ended: hasStopped(news), state: job.state };
    history.events = events.filter((event, i) => i >= firstKept || !ROUTINE.has(event.event));
  } while (news.events.length > 1000);
}

function draw() {
  const job = chosenJob();
  const stopped = hasStopped(job);
  document.body.classList.remove('no-news');
  document.body.classList.toggle('no-job', !job || history.id !== job.id);
  showNavigation(overview);
  showTitle(job, wantedJob(), overview.shows_logs);
  const late = history.id === job?.id ? awaited(job, history.events, overview.workers) : [];
  showWorkers(overview.workers, overview.lost_workers, late, stopped);
  showGraphs(overview.graphs);
  showPublished(overview.published, overview.latency_bounds);
  if (job && history.id === job.id) {
    const requests = requestsOf('call', job.name, overview.latency_bounds);
    showFigures(job, history.events, overview, requests);
    showProgress(job, history.events, overview.jobs, Boolean(requests));
    showReport(job, history.events);
    showAggregates(history.events);
    showBarrier(job, history, late);
    showRounds(history.events);
    showTimeline(job, history.events, elapsed(job, history.events));
    showTables(overview.tables, stopped);
    showHotKeys(overview.hot_keys, stopped);
    showCheckpoints(history.events);
  }
}

addEventListener('hashchange', () => wake());
byId('filter').addEventListener('input', () => overview && draw());
addEventListener('resize', () => overview && draw());
document.addEventListener('visibilitychange', () => wake());

while (true) {
  try {
    if (!document.hidden || !overview) {
      overview = await ask('api/overview', { job: wantedJob() });
      noteRequests(overview);
      showControllers(overview.controllers, overview.lost_controllers);
      await catchUp(chosenJob());
      draw();
      showLostControllers(overview.lost_controllers);
    }
  } catch (error) {
    if (error.controllerGone) await showWaysOut(error, cluster);
    else showNoLeader(error, await ask('api/controllers').catch(() => undefined), Boolean(overview));
  }
  await new Promise(resolve => setTimeout(wake = resolve, PAUSE_MILLIS));
}
