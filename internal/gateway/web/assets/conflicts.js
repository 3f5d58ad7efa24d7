// @ts-check
// The unresolved conflicts of a namespace, with both versions side by side.

/** @import {FileInfo, ListedFile, Namespace, Operation} from './types.js' */

import {commitOperations, createOperation, readNamespace, readSeq} from './api.js';
import {planCompanions} from './companions.js';
import {createDownloadLink, createFilePreview} from './details.js';
import {confirmDirectoryDeletion} from './directory-deletion.js';
import {createButton, createElement, createHint, createListRenderer, createToolbar, showNotification} from './dom.js';
import {describeRevision, formatSize, formatTime, getBaseName} from './format.js';

const CHANGED_MESSAGE = 'Something in this conflict has changed since it was shown, so nothing was done. Review it again.';

/**
 * Returns the operations that put copy at the path of original.
 * @param {ListedFile} original
 * @param {ListedFile} copy
 */
function planReplacement(original, copy) {
  if (original.kind === copy.kind && copy.kind !== 'directory') {
    // A new revision of the original keeps its history and lock.
    return [createOperation('copy', original, {source_file_id: copy.file_id}), createOperation('delete', copy)];
  }
  return [
    createOperation('resolve', copy),
    createOperation('delete', original),
    createOperation('move', copy, {destination_parent_id: original.parent_id, destination: getBaseName(original.path)}),
  ];
}

/**
 * @param {Namespace} namespace
 * @param {string} title
 * @param {ListedFile} file
 * @param {Element} keepButton
 */
function createVersion(namespace, title, file, keepButton) {
  const isFile = file.kind === 'file';
  return createElement('div.stack', {},
    createElement('h3', {}, title),
    createHint(isFile ? `${describeRevision(file)} · ${formatSize(file.size)}` : `Changed by ${file.user}, ${formatTime(file.time)}`),
    isFile ? createFilePreview(namespace, file) : createElement('div.preview', {}, createHint(`A ${file.kind}.`)),
    createElement('div.row', {}, keepButton, isFile && createDownloadLink(namespace, file)));
}

/**
 * @param {FileInfo} deletion
 * @param {Element} keepButton
 */
const createDeletion = (deletion, keepButton) => createElement('div.stack', {},
  createElement('h3', {}, 'Original'),
  createHint(`Deleted by ${deletion.user}, ${formatTime(deletion.time)}`),
  createElement('div.preview', {}, createHint('The original was deleted.')),
  createElement('div.row', {}, keepButton));

/**
 * @param {Namespace} namespace
 * @param {ListedFile} original
 * @param {ListedFile} copy
 */
function createConflictCard(namespace, original, copy) {
  const hasOriginal = original.file_id !== copy.file_id && !['delete', 'purge'].includes(original.op ?? '');

  /** @param {Operation[]} operations */
  async function resolveConflict(operations) {
    await commitOperations(namespace, operations).catch((error) => Promise.reject(error.code === 'conflict' ? new Error(CHANGED_MESSAGE) : error));
    showNotification('Conflict resolved. Every version stays in the history.');
  }
  /** @type {(file: ListedFile, plan: (shown: ListedFile) => Promise<Operation[]>) => Promise<void>} */
  function discardVersion(file, plan) {
    const commitPlan = (/** @type {ListedFile} */ shown) => plan(shown).then(resolveConflict);
    return file.kind === 'directory' ? confirmDirectoryDeletion(namespace, file, commitPlan) : commitPlan(file);
  }
  const discardCopy = () => discardVersion(copy, async (shown) =>
    [...hasOriginal ? [createOperation('check', original)] : [], createOperation('delete', shown), ...await planCompanions(namespace, copy)]);
  const discardOriginal = () => discardVersion(original, async (shown) => [...planReplacement(shown, copy), ...await planCompanions(namespace, copy, original)]);
  const keepBoth = () => resolveConflict([createOperation('resolve', copy)]);
  return createElement('section.card.stack', {'aria-label': copy.path},
    createToolbar(createElement('h2', {}, original.path || copy.path), hasOriginal && createButton('Keep both', keepBoth)),
    createElement('div.versions', {},
      hasOriginal ? createVersion(namespace, 'Original', original, createButton('Keep original', discardCopy)) : createDeletion(original, createButton('Keep deleted', discardCopy)),
      createVersion(namespace, 'Conflict copy', copy, createButton('Keep copy', hasOriginal ? discardOriginal : keepBoth))));
}

/** @param {{namespace: Namespace}} context */
export function createConflictsView({namespace}) {
  let listedSeq = 0;
  const list = createElement('div.stack');
  const placeholder = createElement('div.card.table', {hidden: true}, createElement('p', {}, 'No unresolved conflicts.'));
  const moreHint = createElement('p.card', {hidden: true}, 'More conflicts exist. They appear as you resolve these, and "tessera conflicts" lists all.');
  const addSeq = (/** @type {FileInfo} */ file) => ({...file, seq: Math.max(listedSeq, file.revision)});
  const renderCards = createListRenderer(list,
    (/** @type {{original: FileInfo, copy: FileInfo}} */ {original, copy}) => createConflictCard(namespace, addSeq(original), addSeq(copy)));
  async function refresh() {
    // The seq is read first, so that it covers no change that the list lacks.
    const seq = await readSeq(namespace);
    const {conflicts, next_page_token} = await readNamespace(namespace, 'conflicts');
    moreHint.hidden = !next_page_token;
    listedSeq = seq;
    renderCards(conflicts ?? []);
    placeholder.hidden = conflicts?.length > 0;
    list.hidden = !placeholder.hidden;
  }
  return {content: [moreHint, list, placeholder], refresh};
}
