// DOM construction. Strings always become text nodes; nothing in the application parses HTML.

import {isStrayClick, recordShift} from './clicks.js';
import {describeError} from './errors.js';
import {encodePath, getMediaKind} from './format.js';

const NOTIFICATION_DURATION_MS = 8000;
const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const ICON_PATHS = {
  directory: 'M3 5h6l2 2.5h10V19H3z',
  file: 'M6 3h8l5 5v13H6zM14 3v5h5',
  image: 'M3 5h18v14H3zM3 16l5-5 5 5 3-3 5 5M16 9h.1',
  video: 'M3 5h18v14H3zM10 9l5 3-5 3z',
  audio: 'M4 10v4M8 7v10M12 4v16M16 8v8M20 11v2',
};

/** selector is "tag.class.class". A property named onEVENT is a listener, and any other an attribute. */
export function createElement(selector, properties = {}, ...children) {
  const [tag, ...classNames] = selector.split('.');
  const element = document.createElement(tag);
  element.classList.add(...classNames.filter(Boolean));
  for (const [name, value] of Object.entries(properties)) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (value !== false && value !== undefined) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

let notification;

export const clearNotification = () => notification?.remove();

/** Shows message for a few seconds, inside the topmost dialog if one is open. */
export function showNotification(message, variant = '') {
  clearNotification();
  notification = createElement(`p.card.${variant}`, {role: variant === 'error' ? 'alert' : 'status'}, message);
  ([...document.querySelectorAll('dialog[open]')].at(-1) ?? document.getElementById('notifications')).append(notification);
  setTimeout((element) => element.remove(), NOTIFICATION_DURATION_MS, notification);
}

export const showError = (error) => showNotification(describeError(error).replace(/^./, (letter) => letter.toUpperCase()), 'error');

/** Returns a button that reports errors of action, and ignores clicks while action runs. */
export function createButton(label, action, variant = '', attributes = {}) {
  const button = createElement(`button.${variant}`, {type: 'button', ...attributes}, label);
  button.addEventListener('click', async (event) => {
    if (button.ariaBusy || isStrayClick(event)) return;
    button.ariaBusy = 'true'; // The disabled attribute would remove the keyboard focus.
    try {
      await action();
    } catch (error) {
      showError(error);
    }
    button.ariaBusy = null;
  });
  return button;
}

export const createRow = (...children) => createElement('div.row', {}, ...children);

export const createToolbar = (...children) => createElement('div.row.split', {}, ...children);

/** The server names the archive. */
export const createArchiveLink = (href) => createElement('a.button', {href, download: ''}, 'ZIP download');

export const createHint = (text) => createElement('p.muted', {}, text);

export const createBadge = (text, variant = '') => createElement(`span.badge.${variant}`, {}, text);

export const createHeading = (text) => createElement('h1', {tabindex: -1}, text);

export const createBrand = () => createElement('div.brand', {}, createElement('img', {src: '/assets/logo.svg', alt: '', width: 24}), 'Tessera Drive');

export const createField = (label, name, attributes) =>
  createElement('label', {}, label, createElement('input', {name, required: true, autocomplete: 'off', autocapitalize: 'off', ...attributes}));

/** options is a list of [value, label] pairs. */
export const createSelect = (properties, options, selectedValue) =>
  createElement('select', properties, options.map(([value, label]) => createElement('option', {value, selected: value === selectedValue}, label)));

/** Returns the icon and the name of a tree entry. */
export function createFileLabel(name, kind) {
  const iconName = kind === 'directory' ? kind : getMediaKind(name);
  const icon = document.createElementNS(SVG_NAMESPACE, 'svg');
  icon.setAttribute('viewBox', '0 0 24 24');
  icon.setAttribute('aria-hidden', 'true');
  icon.classList.add('icon', iconName);
  icon.appendChild(document.createElementNS(SVG_NAMESPACE, 'path')).setAttribute('d', ICON_PATHS[iconName]);
  return [icon, createElement('bdi', {}, name)];
}

export function createBreadcrumbs(rootRoute, rootName, path) {
  const names = path ? path.split('/') : [];
  return createElement('nav.breadcrumbs', {'aria-label': 'Path'},
    [rootName, ...names].map((name, depth) => createElement('a', {href: `${rootRoute}/${encodePath(names.slice(0, depth).join('/'))}`}, name)));
}

const listControls = (element) => [...element.querySelectorAll('a, button')];

/** Focuses the control of replacement that has the index of control in original, or the first one if their counts differ. */
function transferFocus(control, original, replacement) {
  const [originalControls, controls] = [original, replacement].map(listControls);
  controls[controls.length === originalControls.length ? originalControls.indexOf(control) : 0]?.focus({preventScroll: true});
}

/**
 * Returns a function that makes container display a list of items. An unchanged item keeps its element, and
 * so the focus. With getID, the focus also moves to the new element of a changed item that has the same ID.
 */
export function createListRenderer(container, renderItem, getID = JSON.stringify) {
  let rowsByKey = new Map();
  return (items) => {
    const previous = rowsByKey;
    const focusedControl = document.activeElement;
    const previousIDs = [...previous.values()].map(({id}) => id);
    rowsByKey = new Map(items.map((item) => {
      const key = JSON.stringify(item);
      return [key, previous.get(key) ?? {id: getID(item), element: renderItem(item)}];
    }));
    let removedFocusedRow;
    for (const [key, row] of previous) {
      if (rowsByKey.has(key)) continue;
      if (row.element.contains(focusedControl)) removedFocusedRow = row;
      row.element.remove();
    }
    let next = container.firstChild;
    for (const [index, {id, element}] of [...rowsByKey.values()].entries()) {
      if (index < previousIDs.length && id !== previousIDs[index]) recordShift(element);
      if (element === next) next = next.nextSibling;
      else container.insertBefore(element, next);
      if (removedFocusedRow && id === removedFocusedRow.id) transferFocus(focusedControl, removedFocusedRow.element, element);
    }
  };
}
