// @ts-check
// Download, move and deletion of several entries of one directory. Each acts on the entries as they were listed.

/** @import {Entry} from './directory-listing.js' */
/** @import {FileInfo, Namespace, Operation} from './types.js' */

import {createOperation} from './api.js';
import {downloadArchive} from './archives.js';
import {commitInBatches} from './batches.js';
import {createDestinationField} from './destination-picker.js';
import {createDownloadLink} from './details.js';
import {openForm} from './dialogs.js';
import {createElement, createHint} from './dom.js';
import {formatCount, joinPath} from './format.js';

const MAX_DISPLAYED_NAMES = 100;

/** @typedef {{namespace: Namespace, directory: FileInfo, seq: number, entries: Entry[], isComplete: boolean, clearSelection: () => void}} ShownListing */

const describeEntries = (/** @type {Entry[]} */ entries) => entries.length === 1 ? entries[0].name : `${formatCount(entries.length)} entries`;

/**
 * Returns the children parameter of an archive, such as "4-9,12". A range spans the IDs between two unselected entries.
 * Without the complete listing it has no gaps, in which unlisted entries may be.
 * @param {ShownListing} shown
 * @param {Entry[]} selected
 */
function formatIDRanges({entries, isComplete}, selected) {
  const selectedIDs = new Set(selected.map(({file_id}) => file_id));
  const ids = entries.map(({file_id}) => file_id).sort((left, right) => left - right);
  /** @type {number[][]} */
  const ranges = [];
  for (const [index, id] of ids.entries()) {
    if (!selectedIDs.has(id)) continue;
    if (selectedIDs.has(ids[index - 1]) && (isComplete || id - ids[index - 1] === 1)) ranges[ranges.length - 1][1] = id;
    else ranges.push([id]);
  }
  return ranges.map((range) => range.join('-')).join();
}

/** @type {(shown: ShownListing, selected: Entry[]) => void} */
export function downloadEntries(shown, selected) {
  const {namespace, directory, seq} = shown;
  const [first] = selected;
  if (selected.length === 1 && first.kind === 'file') return createDownloadLink(namespace, {...first, path: joinPath(directory.path, first.name), seq}, true).click();
  downloadArchive(namespace, directory.file_id, {path: directory.path, seq, children: formatIDRanges(shown, selected)});
}

/** @type {(shown: ShownListing, operations: Operation[], participle: string) => Promise<void>} */
async function commitSelection({namespace, clearSelection}, operations, participle) {
  await commitInBatches(namespace, operations, operations.length, (count) => `Only ${formatCount(count)} of ${formatCount(operations.length)} entries are ${participle}`);
  clearSelection();
}

/** @type {(shown: ShownListing, selected: Entry[]) => void} */
export function openSelectionMove(shown, selected) {
  const {namespace, directory, seq} = shown;
  const destination = createDestinationField(namespace, directory, selected);
  openForm(`Move ${describeEntries(selected)}`, [destination.element], 'Move here', async () => {
    const destination_parent_id = await destination.resolveDirectory();
    if (destination_parent_id === directory.file_id) throw new Error('The selection is already in this folder. Choose another one.');
    await commitSelection(shown, selected.map((entry) => createOperation('move', {...entry, seq}, {destination_parent_id, destination: entry.name})), 'moved');
  }, `Moved ${describeEntries(selected)}.`);
  destination.list.focus(); // The focus in the path field would open the keyboard of a phone.
}

/** @type {(shown: ShownListing, selected: Entry[]) => void} */
export function openSelectionDeletion(shown, selected) {
  const hiddenCount = selected.length - MAX_DISPLAYED_NAMES;
  openForm(`Delete ${describeEntries(selected)}?`, [
    createElement('div.scrolling', {tabindex: 0},
      selected.slice(0, MAX_DISPLAYED_NAMES).map(({name, kind}) => createHint([createElement('bdi', {}, name), kind === 'directory' && ', with everything in it'])),
      hiddenCount > 0 && createHint(`and ${formatCount(hiddenCount)} more`)),
    createElement('p', {}, 'You can restore each entry from the Deleted tab.'),
  ], 'Delete', () => commitSelection(shown, selected.map((entry) => createOperation('delete', {...entry, seq: shown.seq})), 'deleted'), `Deleted ${describeEntries(selected)}.`);
}
