// @ts-check
// The unresolved conflicts of a namespace, with both versions side by side.

/** @import {FileInfo, ListedFile, Namespace, Operation} from './types.js' */

import {commitOperations, createOperation, findEntry, readNamespace, readSeq} from './api.js';
import {planCompanions} from './companions.js';
import {createDownloadLink, createFilePreview} from './details.js';
import {confirmDirectoryDeletion} from './directory-deletion.js';
import {createButton, createElement, createHint, createListRenderer, createToolbar, showNotification} from './dom.js';
import {describeRevision, formatSize, formatTime, getBaseName, joinPath} from './format.js';
import {listConflicts, listTreeFiles} from './listings.js';
import {createMarkRenderer} from './marks.js';
import {isPackageName} from './upload-groups.js';

const CHANGED_MESSAGE = 'Something in this conflict has changed since it was shown, so nothing was done. Review it again.';
// As in the Go package names.
const CONFLICT_SUFFIX = / \(conflict [^()]* \d{4}-\d\d-\d\d( \d+)?\)/;

/**
 * Throws if copy may be a fragment of the package original, by the rule of "tessera resolve".
 * @param {Namespace} namespace
 * @param {FileInfo} original
 * @param {FileInfo} copy
 */
async function checkPackageMembers(namespace, original, copy) {
  const name = getBaseName(copy.path);
  if (original.kind !== 'directory' || copy.kind !== 'directory' || !isPackageName(name) || CONFLICT_SUFFIX.test(name)) return;
  const copyPaths = new Set((await listTreeFiles(namespace, copy)).map(({path}) => path.toLowerCase()));
  const missingPath = (await listTreeFiles(namespace, original)).find(({path}) => !copyPaths.has(path.toLowerCase()))?.path;
  if (missingPath) throw new Error(`${copy.path} lacks ${missingPath}, so it may be only part of ${original.path}. Add the missing files, or delete the original first.`);
}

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
 * Returns each of files with its path at its own revision. The list of conflicts does not say at which seq its paths are valid.
 * @param {Namespace} namespace
 * @param {FileInfo[]} files
 * @returns {Promise<Record<number, ListedFile>>}
 */
const readRevisions = async (namespace, files) => Object.fromEntries(await Promise.all(files.filter(({kind}) => kind === 'file')
  .map(async ({file_id, revision}) => [file_id, {...await readNamespace(namespace, 'stat', {file_id, revision}), seq: revision}])));

/**
 * @param {Namespace} namespace
 * @param {string} title
 * @param {ListedFile} file
 * @param {Element | false} keepButton
 * @param {Promise<Record<number, ListedFile>>} revisions
 */
function createVersion(namespace, title, file, keepButton, revisions) {
  const isFile = file.kind === 'file';
  const preview = createElement('div.preview', {}, !isFile && createHint(`A ${file.kind}.`));
  const actions = createElement('div.row', {}, keepButton);
  if (isFile) {
    revisions.then((byFileID) => {
      preview.replaceWith(createFilePreview(namespace, byFileID[file.file_id]));
      actions.append(createDownloadLink(namespace, byFileID[file.file_id], true));
    }, (error) => preview.append(createHint(error.message)));
  }
  return createElement('div.stack', {},
    createElement('h3', {}, title),
    createHint(isFile ? `${describeRevision(file)} · ${formatSize(file.size)}` : `Changed by ${file.user}, ${formatTime(file.time)}`),
    preview,
    actions);
}

/**
 * @param {FileInfo} deletion
 * @param {Element | false} keepButton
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
 * @param {boolean} canEdit
 */
function createConflictCard(namespace, original, copy, canEdit) {
  const hasOriginal = original.file_id !== copy.file_id && !['delete', 'purge'].includes(original.op ?? '');
  const revisions = readRevisions(namespace, hasOriginal ? [original, copy] : [copy]);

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
  async function discardOriginal() {
    await checkPackageMembers(namespace, original, copy);
    return discardVersion(original, async (shown) => [...planReplacement(shown, copy), ...await planCompanions(namespace, copy, original)]);
  }
  const keepBoth = () => resolveConflict([createOperation('resolve', copy)]);
  async function takeOriginalName() {
    if (original.file_id === copy.file_id) return keepBoth();
    const parent = await findEntry(namespace, {file_id: original.parent_id}) ?? await readNamespace(namespace, 'stat', {file_id: copy.parent_id});
    const destination = getBaseName(original.path);
    const path = joinPath(parent.path, destination);
    if (path.toLowerCase() === copy.path.toLowerCase()) return keepBoth();
    if (await findEntry(namespace, {path})) throw new Error(`Another entry is now called ${path}. Rename or delete it, or select "Keep both".`);
    const move = createOperation('move', copy, {destination_parent_id: parent.file_id, destination});
    return resolveConflict([createOperation('resolve', copy), move, ...await planCompanions(namespace, copy, {path})]);
  }
  const createChoice = (/** @type {string} */ label, /** @type {() => unknown} */ resolve) => canEdit && createButton(label, resolve);
  const hasTwoNames = hasOriginal || getBaseName(original.path) !== getBaseName(copy.path);
  return createElement('section.card.stack', {'aria-label': copy.path},
    createToolbar(createElement('h2', {}, original.path || copy.path), hasTwoNames && createChoice('Keep both', keepBoth)),
    createElement('div.versions', {},
      hasOriginal ? createVersion(namespace, 'Original', original, createChoice('Keep original', discardCopy), revisions) : createDeletion(original, createChoice('Keep deleted', discardCopy)),
      createVersion(namespace, 'Conflict copy', copy, createChoice('Keep copy', hasOriginal ? discardOriginal : takeOriginalName), revisions)));
}

/** @param {{namespace: Namespace, canEdit: boolean}} context */
export function createConflictsView({namespace, canEdit}) {
  let listedSeq = 0;
  const list = createElement('div.stack');
  const markList = createElement('div.stack');
  const renderMarks = createMarkRenderer({namespace, canEdit, getSeq: () => listedSeq}, markList);
  const placeholder = createElement('div.card.table', {hidden: true}, createElement('p', {}, 'No unresolved conflicts.'));
  const moreHint = createElement('p.card', {hidden: true}, 'More conflicts exist. They appear as you resolve these, and "tessera conflicts" lists all.');
  const addSeq = (/** @type {FileInfo} */ file) => ({...file, seq: Math.max(listedSeq, file.revision)});
  const renderCards = createListRenderer(list,
    (/** @type {{original: FileInfo, copy: FileInfo}} */ {original, copy}) => createConflictCard(namespace, addSeq(original), addSeq(copy), canEdit));
  async function refresh() {
    // The seq is read first, so that it covers no change that the list lacks.
    const seq = await readSeq(namespace);
    const {copies, marks, hasMore} = await listConflicts(namespace);
    moreHint.hidden = !hasMore;
    listedSeq = seq;
    renderCards(copies);
    renderMarks(marks);
    list.hidden = copies.length === 0;
    markList.hidden = marks.length === 0;
    placeholder.hidden = copies.length + marks.length > 0;
  }
  return {content: [moreHint, list, markList, placeholder], refresh};
}
