// @ts-check
// The panel that displays the uploads: totals, then failed, running, waiting and finished rows.

import {createButton, createElement, createRow, createToolbar} from './dom.js';

/** @typedef {'failed' | 'running' | 'waiting' | 'unknown' | 'conflict' | 'skipped' | 'canceled' | 'identical' | 'saved'} State */

/** @type {[State, string][]} */
const TOTAL_LABELS = [
  ['failed', 'failed'], ['running', 'uploading'], ['waiting', 'waiting'],
  ['unknown', 'unknown'], ['conflict', 'in conflict'], ['skipped', 'skipped'], ['canceled', 'canceled'], ['identical', 'already on the server'], ['saved', 'saved'],
];
/** @type {State[]} */
const FINISHED_STATES = ['unknown', 'conflict', 'skipped', 'canceled', 'identical', 'saved'];

const panel = /** @type {HTMLElement} */ (document.getElementById('uploads'));
const groups = /** @type {Record<State, HTMLElement>} */ (Object.fromEntries(TOTAL_LABELS.map(([state]) => [state, createElement('div')])));
const totals = createElement('p', {role: 'status'});
const retryAllButton = createButton('Retry all', () => {
  for (const row of [...groups.failed.children]) row.dispatchEvent(new Event('retry'));
}, 'primary');
const cancelAllButton = createButton('Cancel all', () => {
  for (const row of [...groups.waiting.children, ...groups.running.children]) row.dispatchEvent(new Event('cancel'));
}, '', {'aria-label': 'Stop uploading: cancel all'});
const clearButton = createButton('Clear finished', () => {
  for (const state of FINISHED_STATES) groups[state].replaceChildren();
  updateTotals();
});
let isUpdateScheduled = false;

panel.classList.add('card', 'stack');
panel.append(
  createToolbar(createElement('h2', {}, 'Uploads'), createRow(retryAllButton, cancelAllButton, clearButton)), totals, createElement('div.scrolling', {}, Object.values(groups)));
// The page ends with as much space as the panel covers.
new ResizeObserver(() => document.body.style.setProperty('--upload-panel-height', `${panel.offsetHeight}px`)).observe(panel);

function updateTotals() {
  const counts = TOTAL_LABELS.map(([state, label]) => ({count: groups[state].childElementCount, label})).filter(({count}) => count > 0);
  isUpdateScheduled = false;
  totals.textContent = counts.map(({count, label}) => `${count} ${label}`).join(' · ');
  retryAllButton.hidden = !groups.failed.firstChild;
  cancelAllButton.hidden = !groups.waiting.firstChild && !groups.running.firstChild;
  panel.hidden = counts.length === 0;
}

/**
 * Moves row to the group of state. "Retry all" dispatches a "retry" event to each failed row, and "Cancel all" a "cancel" event to each active one.
 * @param {HTMLElement} row
 * @param {State} state
 */
export function displayRow(row, state) {
  groups[state].append(row);
  if (!isUpdateScheduled) setTimeout(updateTotals); // Counting takes time in proportion to the rows.
  isUpdateScheduled = true;
}

addEventListener('beforeunload', (event) => {
  if (groups.failed.firstChild || groups.running.firstChild || groups.waiting.firstChild) event.preventDefault();
});
