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
// A group holds its rows in chunks, and the style sheet skips the layout and painting of a chunk that is out of view.
const ROWS_PER_CHUNK = 50;

const panel = /** @type {HTMLElement} */ (document.getElementById('uploads'));
const groups = /** @type {Record<State, HTMLElement>} */ (Object.fromEntries(TOTAL_LABELS.map(([state]) => [state, createElement('div')])));
const listRows = (/** @type {State} */ state) => [...groups[state].children].flatMap((chunk) => [...chunk.children]);
const countRows = (/** @type {State} */ state) => [...groups[state].children].reduce((rowCount, chunk) => rowCount + chunk.childElementCount, 0);
const totals = createElement('p', {role: 'status'});
const retryAllButton = createButton('Retry all', () => {
  for (const row of listRows('failed')) row.dispatchEvent(new Event('retry'));
}, 'primary');
const cancelAllButton = createButton('Cancel all', () => {
  for (const row of [...listRows('waiting'), ...listRows('running')]) row.dispatchEvent(new Event('cancel'));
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
  const counts = TOTAL_LABELS.map(([state, label]) => ({count: countRows(state), label})).filter(({count}) => count > 0);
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
  const previousChunk = row.parentElement;
  const lastChunk = groups[state].lastElementChild;
  (lastChunk && lastChunk.childElementCount < ROWS_PER_CHUNK ? lastChunk : groups[state].appendChild(createElement('div.chunk'))).append(row);
  if (previousChunk && !previousChunk.firstChild) previousChunk.remove();
  if (!isUpdateScheduled) setTimeout(updateTotals); // Counting takes time in proportion to the rows.
  isUpdateScheduled = true;
}

addEventListener('beforeunload', (event) => {
  if (groups.failed.firstChild || groups.running.firstChild || groups.waiting.firstChild) event.preventDefault();
});
