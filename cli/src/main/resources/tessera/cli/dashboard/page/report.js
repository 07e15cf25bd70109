// Where a finished job's time went, what it used, and what to change.

import { byId, bytes, faint, html, percent, seconds, show, sum } from './dom.js';
import { costOf, faultsOf, stagesOf } from './history.js';
import { bar, cell, number } from './tables.js';

const LOST = 'lost to faults';
const COLOURS = { load: 'loading', rounds: 'compute', output: 'exchange', publish: 'exchange', [LOST]: 'fault' };
/** Advice is given only on what takes this share of a job. */
const LARGE_SHARE = 0.2;
const LARGE_BYTES = 1e8;

/** The phases, with all that faults cost taken out of them and shown as one. They still add up to the job's time. */
function netPhases({ recovery, ...phases }, faults) {
  let excess = costOf(faults) - recovery;
  const take = (name, most = Infinity) => {
    const taken = Math.min(excess, phases[name], most);
    phases[name] -= taken;
    excess -= taken;
  };
  take('load', costOf(faults.filter(fault => fault.inLoad)));
  ['rounds', 'output', 'publish', 'waiting', 'moves', 'load'].forEach(name => take(name));
  return { ...phases, [LOST]: costOf(faults) };
}

export const temporaryBytes = usage => sum(Object.values(usage.stages ?? {}).map(stage => stage.temporary_bytes));

function adviceOn(done, phases, parts, events) {
  const large = time => time > LARGE_SHARE * done.seconds;
  const uneven = events.filter(event => event.event === 'note' && event.stage);
  const idle = parts.filter(part => part.idle > 0.5 && large(part.seconds) && !uneven.some(note => note.stage === part.name));
  const parsing = parts.some(part => ['reading names', 'reading input'].includes(part.name));
  const slow = new Set(events.filter(event => event.event === 'slow_machine').map(event => `${event.worker} had a slow ${event.resource}`));
  return [
    ...new Set(uneven.map(note => `${note.message[0].toUpperCase()}${note.message.slice(1)}.`)),
    ...[...slow].map(finding => `${finding}. Repair or drain its machine.`),
    parsing && phases.load > done.seconds / 2 &&
      'The load took most of the time. If you use this graph again, keep it with "run import --keep NAME".',
    ...idle.map(part => `Workers were idle for ${percent(part.idle)} of "${part.name}". Unless a fault or stall below explains that, fewer would do.`),
    done.peak_heap_share > 0.7 && `Tables took ${percent(done.peak_heap_share)} of a heap. Add memory or workers before the input grows.`,
    // A load writes such files whatever the memory.
    done.stages?.rounds?.temporary_bytes > Math.max(LARGE_BYTES, done.peak_table_bytes) &&
      'The rounds wrote more to temporary files than the tables held. More memory or workers would spare the disks.',
    large(phases.waiting) && `It waited ${seconds(phases.waiting)} for workers, memory or its store. "tessera status" says which while a job waits.`,
    large(phases[LOST]) && 'Faults cost much of its time. With --store less of a load is lost, and with a lower --checkpoint-every, fewer rounds.',
  ].filter(Boolean);
}

export function showReport(job, events) {
  const done = job.state === 'done' ? job.latest.done : undefined;
  byId('report').hidden = !done?.phases;
  if (!done?.phases) return;
  const faults = faultsOf(events);
  const phases = netPhases(done.phases, faults);
  const stages = stagesOf(job).map(stage => ({ ...stage, ofLoad: true }));
  // The load's own samples are from between its stages, so their idleness says nothing of the whole.
  const usage = name => name === 'load' && stages.length
    ? { temporary_bytes: sum([...stages, done.stages.load].map(stage => stage?.temporary_bytes ?? 0)) }
    : done.stages?.[name === LOST ? 'recovery' : name];
  const parts = Object.entries(phases).filter(([, time]) => time > 0)
    .flatMap(([name, time]) => [{ ...usage(name), name, seconds: time }, ...name === 'load' ? stages : []]);
  show('phases', html('table', {},
    html('tr', {}, html('th', { colspan: 2 }), ['Time', 'Workers idle', 'To temporary files'].map(name => number(name, 'th'))),
    parts.map(part => html('tr', { class: part.ofLoad ? 'stage' : undefined },
      cell(part.name), bar(Math.min(1, part.seconds / done.seconds), part.ofLoad ? 'loading' : COLOURS[part.name] ?? 'waiting'),
      number(seconds(part.seconds)), number('idle' in part ? percent(part.idle) : '–'),
      number(part.temporary_bytes ? bytes(part.temporary_bytes) : '–')))),
  faults.some(fault => fault.inLoad) && faint('The stages include the work that faults made them repeat. Those under an earlier leader are missing.'));
  const advice = adviceOn(done, phases, parts, events);
  show('advice', advice.length ? html('ul', {}, advice.map(each => html('li', {}, each))) : faint('Nothing stands out.'));
}
