// @ts-check
// The selected entries of a listing, their checkboxes, and the bar with their actions.

/** @import {Entry} from './directory-listing.js' */

import {isStrayClick} from './clicks.js';
import {createButton, createElement, createRow, createToolbar} from './dom.js';
import {formatCount} from './format.js';

/**
 * @param {HTMLElement} table It contains the checkboxes.
 * @param {{label: string, run: (entries: Entry[]) => unknown, variant?: string}[]} actions
 */
export function createSelection(table, actions) {
  /** @type {Entry[]} */
  let entries = [];
  /** @type {Set<number>} */
  let selectedIDs = new Set();
  /** @type {number | undefined} A click with Shift extends the selection from this entry. */
  let anchorID;
  const listSelected = () => entries.filter(({file_id}) => selectedIDs.has(file_id));
  const summary = createElement('p', {role: 'status'});
  const allCheckbox = createElement('input', {type: 'checkbox', 'aria-label': 'Select all', onchange: () => selectEntries(allCheckbox.checked ? entries : [])});
  const bar = createElement('div.card.selection', {hidden: true}, createToolbar(summary, createRow(
    actions.map(({label, run, variant}) => createButton(label, () => run(listSelected()), variant, {'aria-label': `${label} the selection`})),
    createButton('✕', () => selectEntries([]), '', {'aria-label': 'Clear the selection'}))));

  // The API encodes a file ID as a string, so it equals the value of its checkbox.
  function displaySelection() {
    for (const checkbox of table.querySelectorAll('input')) checkbox.checked = selectedIDs.has(/** @type {any} */ (checkbox.value));
    allCheckbox.checked = selectedIDs.size > 0 && selectedIDs.size === entries.length;
    allCheckbox.indeterminate = selectedIDs.size > 0 && !allCheckbox.checked;
    summary.textContent = `${formatCount(selectedIDs.size)} selected`;
    bar.hidden = selectedIDs.size === 0;
  }

  /** @param {Entry[]} selected */
  function selectEntries(selected) {
    selectedIDs = new Set(selected.map(({file_id}) => file_id));
    displaySelection();
  }

  /** @type {(event: MouseEvent, fileID: number) => void} */
  function toggleEntry(event, fileID) {
    if (event.detail === 1 && isStrayClick(event)) return event.preventDefault();
    const [index, anchorIndex] = [fileID, event.shiftKey ? anchorID : fileID].map((id) => entries.findIndex(({file_id}) => file_id === id));
    const range = Math.min(index, anchorIndex) < 0 ? [{file_id: fileID}] : entries.slice(Math.min(index, anchorIndex), Math.max(index, anchorIndex) + 1);
    const wasSelected = selectedIDs.has(fileID);
    for (const {file_id} of range) selectedIDs[wasSelected ? 'delete' : 'add'](file_id);
    anchorID = fileID;
    displaySelection();
  }

  const wrapCheckbox = (/** @type {Element} */ checkbox) => createElement('label.selector', {}, checkbox);
  return {
    bar,
    allCheckbox: wrapCheckbox(allCheckbox),
    clear: () => selectEntries([]),
    /** Sets the entries in their displayed order, and deselects those that have left the directory. */
    setEntries(/** @type {Entry[]} */ listed, /** @type {boolean} */ isComplete) {
      entries = listed;
      allCheckbox.disabled = !isComplete;
      selectEntries(listSelected());
    },
    createCheckbox: (/** @type {Entry} */ {file_id, name}) => wrapCheckbox(createElement('input', {
      type: 'checkbox', value: file_id, checked: selectedIDs.has(file_id), 'aria-label': `Select ${name}`, onclick: (/** @type {MouseEvent} */ event) => toggleEntry(event, file_id),
    })),
  };
}
