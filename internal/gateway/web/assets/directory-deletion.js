// @ts-check
// The confirmation that shows what the deletion of a directory removes.

/** @import {FileInfo, ListedFile, Namespace} from './types.js' */

import {readListing, readNamespace, readSeq} from './api.js';
import {openForm} from './dialogs.js';
import {createElement, createHint} from './dom.js';
import {formatTime} from './format.js';

const MAX_LISTED_ENTRIES = 5000;
const MAX_LISTED_DIRECTORIES = 200;
const MAX_DISPLAYED_FILES = 100;

/**
 * Returns the files beneath root, newest first. isComplete is false if a limit ended the search.
 * @param {Namespace} namespace
 * @param {ListedFile} root
 */
async function listFiles(namespace, root) {
  /** @type {FileInfo[]} */
  const entries = [root];
  let isComplete = true;
  let directoryCount = 0;
  for (const {kind, file_id} of entries) {
    if (kind !== 'directory') continue;
    isComplete &&= entries.length < MAX_LISTED_ENTRIES && ++directoryCount <= MAX_LISTED_DIRECTORIES;
    if (!isComplete) break;
    const {items, hasMore} = await readListing(MAX_LISTED_ENTRIES, (/** @type {object} */ paging) => readNamespace(namespace, 'children', {file_id, seq: root.seq, ...paging}));
    entries.push(...items);
    isComplete = !hasMore;
  }
  return {files: entries.filter(({kind}) => kind !== 'directory').sort((left, right) => right.revision - left.revision), isComplete};
}

/**
 * Passes deleteDirectory the directory with the seq that was shown. A deletion with that base conflicts with any later change beneath it.
 * @param {Namespace} namespace
 * @param {FileInfo} directory
 * @param {(shown: ListedFile) => Promise<unknown>} deleteDirectory
 */
export async function confirmDirectoryDeletion(namespace, {file_id}, deleteDirectory) {
  const seq = await readSeq(namespace);
  const shown = {...await readNamespace(namespace, 'stat', {file_id, revision: seq}), seq};
  const {files, isComplete} = await listFiles(namespace, shown);
  const count = `${isComplete ? '' : 'at least '}${files.length} ${files.length === 1 ? 'file' : 'files'}`;
  openForm(`Delete ${shown.path}?`, [
    createElement('p', {}, `It holds ${count}, newest first. You can restore it from the Deleted tab.`),
    createElement('div.scrolling', {tabindex: 0}, files.slice(0, MAX_DISPLAYED_FILES).map((file) => createHint(`${file.path} · ${file.user}, ${formatTime(file.time)}`))),
  ], 'Delete', () => deleteDirectory(shown));
}
