// Builds elements and formats numbers. Text from the cluster only ever becomes text nodes.

function dress(element, { style, ...attributes }, children) {
  Object.assign(element.style, style);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter(child => child !== undefined && child !== false));
  return element;
}

export const html = (tag, attributes, ...children) => dress(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  dress(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const byId = id => document.getElementById(id);

/** Changes only the nodes that differ, so that focus, selections, tooltips and a click that has begun all last. */
function update(parent, wanted) {
  wanted.forEach((next, i) => {
    const present = parent.childNodes[i];
    if (!present) {
      parent.append(next);
    } else if (present.nodeName !== next.nodeName) {
      present.replaceWith(next);
    } else if (next instanceof Text) {
      if (present.data !== next.data) present.data = next.data;
    } else if (!present.isEqualNode(next)) {
      for (const name of present.getAttributeNames()) {
        if (!next.hasAttribute(name)) present.removeAttribute(name);
      }
      for (const { name, value } of next.attributes) {
        // The page's security policy forbids the attribute "style", but not the property.
        if (name === 'style') present.style.cssText = next.style.cssText;
        else if (present.getAttribute(name) !== value) present.setAttribute(name, value);
      }
      update(present, [...next.childNodes]);
    }
  });
  [...parent.childNodes].slice(wanted.length).forEach(node => node.remove());
}

export function show(id, ...children) {
  update(byId(id), [...html('div', {}, children).childNodes]);
}

export const hasStopped = job => ['done', 'failed', 'cancelled'].includes(job?.state);

export const colour = name => `var(--${name})`;
export const faint = (...text) => html('span', { class: 'faint' }, text);
export const row = (...cells) => html('div', { class: 'row' }, cells);
export const badge = word => html('span', { class: `badge ${word}` }, word.replace('_', ' '));
export const legend = names =>
  Object.entries(names).map(([name, label]) =>
    html('span', { class: 'key' }, html('i', { style: { background: colour(name) } }), label));

export function seconds(value) {
  if (value === 0) return '0';
  if (value < 0.9995) return `${+(value * 1000).toPrecision(3)} ms`;
  if (value < 120) return `${+value.toPrecision(3)} s`;
  const minutes = Math.floor(value / 60);
  return minutes < 120 ? `${minutes} min ${Math.floor(value % 60)} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export const age = value => value < 120 ? `${Math.max(0, Math.round(value))} s` : value < 7200 ? `${Math.floor(value / 60)} min` : `${Math.floor(value / 3600)} h`;

export function bytes(value) {
  const power = Math.max(0, Math.floor(Math.log10(value || 1) / 3));
  return `${+(value / 1000 ** power).toPrecision(3)} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][power]}`;
}

export const count = value => value.toLocaleString('en-US');
export const percent = share => `${Math.round(100 * share)}%`;
export const roughly = value => value.toLocaleString('en-US', { notation: 'compact', maximumSignificantDigits: 2 });
export const sum = values => values.reduce((total, value) => total + value, 0);
export const median = values => values.toSorted((a, b) => a - b)[values.length >> 1] ?? 0;

/** Round numbers from 0 up to about this one, for an axis. */
export function ticks(most, wanted) {
  const unit = 10 ** Math.floor(Math.log10(most / wanted));
  const step = [1, 2, 5, 10].map(factor => factor * unit).find(each => each * wanted >= most * 0.999);
  return Array.from({ length: Math.ceil(most / step) + 1 }, (_, i) => i * step);
}
