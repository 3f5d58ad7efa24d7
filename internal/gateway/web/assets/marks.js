// @ts-check
// Supersession marks: saves that may lack the change of a revision that they replaced.

/** @import {Conflict, FileInfo, Namespace} from './types.js' */

import {commitOperations, formatNamespaceURL, readNamespace, sendRequest} from './api.js';
import {createDownloadLink, createFilePreview} from './details.js';
import {openDialog} from './dialogs.js';
import {createBadge, createButton, createElement, createFileLabel, createHint, createListRenderer, createRow, createToolbar, showNotification} from './dom.js';
import {describeRevision, formatSize, formatTime, getBaseName, getParentPath} from './format.js';

const MAX_COMPARED_FILES = 10;

/** @typedef {'current' | 'superseded' | 'both'} KeptVersion */
/** @typedef {{namespace: Namespace, canEdit: boolean, getSeq: () => number}} MarkContext getSeq returns the seq of the displayed list. */

/**
 * Returns the groups of items in the order of their keys.
 * @template Item
 * @param {Item[]} items
 * @param {(item: Item) => unknown[]} getKey
 * @returns {Map<string, Item[]>}
 */
function groupByKey(items, getKey) {
  const groups = new Map();
  for (const item of items) {
    const key = JSON.stringify(getKey(item));
    if (!groups.get(key)?.push(item)) groups.set(key, [item]);
  }
  return new Map([...groups.keys()].sort().map((key) => [key, groups.get(key)]));
}

/**
 * Ends marks in one commit, which conflicts if a document has changed since seq.
 * @param {Namespace} namespace
 * @param {Conflict[]} marks
 * @param {KeptVersion} keep
 * @param {number} seq
 */
async function resolveMarks(namespace, marks, keep, seq) {
  const request = {keep, marks, seq: Math.max(seq, ...marks.map(({copy}) => copy.revision)), history_id: namespace.history_id};
  const {operations, copy_paths} = await sendRequest('POST', formatNamespaceURL(namespace, 'resolution-plans'), request);
  await commitOperations(namespace, operations);
  return copy_paths ? `The replaced version is now ${copy_paths[0]}.` : `Kept the ${keep === 'current' ? keep : 'replaced'} version. Every version stays in the history.`;
}

/**
 * @param {Namespace} namespace
 * @param {string} title
 * @param {FileInfo} listed Its author is that of the marked save, so the revision is read again.
 * @param {boolean} isCurrent
 */
async function createVersion(namespace, title, listed, isCurrent) {
  const {file_id, revision, op} = listed;
  const file = !op && {...await readNamespace(namespace, 'stat', {file_id, revision}), seq: revision};
  const isFile = file.kind === 'file';
  const description = file.target ? `Symbolic link to ${file.target}` : file ? 'A folder.' : 'The file has been deleted.';
  return createElement('div.stack', {},
    createElement('h3', {}, title),
    createHint(file ? `${describeRevision(isCurrent ? file : listed)}${isFile ? ` · ${formatSize(file.size)}` : ''}` : 'Deleted'),
    isFile ? createFilePreview(namespace, file) : createElement('div.preview', {}, createHint(description)),
    createRow(isFile && createDownloadLink(namespace, file, isCurrent)));
}

/**
 * Shows both versions of each file of one document. Its actions conflict with any later change.
 * @param {MarkContext} context
 * @param {Conflict[]} marks
 */
async function openComparison({namespace, canEdit, getSeq}, marks) {
  const seq = getSeq();
  const [{document: documentPath, copy: {user, time}, original: {user: originalUser}}] = marks;
  const isGroup = marks.some(({copy}) => copy.path !== documentPath);
  /** @type {(label: string, keep: KeptVersion, variant?: string) => Element} */
  const createChoice = (label, keep, variant) => createButton(label, async () => {
    const message = await resolveMarks(namespace, marks, keep, seq);
    dialog.close();
    showNotification(message);
  }, variant);
  const comparisons = await Promise.all(marks.slice(0, MAX_COMPARED_FILES).map(async ({copy, original}) => [
    isGroup && createElement('h3', {}, copy.path),
    createElement('div.versions', {}, await Promise.all([createVersion(namespace, 'Replaced', original, false), createVersion(namespace, 'Current', copy, true)])),
  ]));
  const dialog = openDialog(getBaseName(documentPath), [
    createElement('p', {}, `The save by ${user}, ${formatTime(time)}, may lack the change by ${originalUser} that it replaced.`),
    isGroup && createHint('The files of this document are valid only together, so your choice applies to all of them.'),
    comparisons,
    marks.length > MAX_COMPARED_FILES && createHint(`Other replaced files in it: ${marks.length - MAX_COMPARED_FILES}.`),
    canEdit && createRow(createChoice('Keep current', 'current', 'primary'), createChoice('Restore replaced', 'superseded'), createChoice('Keep both', 'both')),
  ], 'wide');
}

/** @type {(context: MarkContext, label: string, ariaLabel: string, marks: Conflict[]) => Element} */
const createKeepButton = ({namespace, getSeq}, label, ariaLabel, marks) =>
  createButton(label, async () => showNotification(await resolveMarks(namespace, marks, 'current', getSeq())), '', {'aria-label': ariaLabel});

/**
 * @param {MarkContext} context
 * @param {Conflict[]} marks They name one superseded version of one document.
 */
function createVersionRow(context, marks) {
  const [{document: documentPath, copy, original}] = marks;
  const name = getBaseName(documentPath);
  return createToolbar(
    createElement('div', {},
      createRow(createElement('span.name', {}, createFileLabel(name, copy.kind)), copy.op && createBadge('Deleted', 'warning')),
      createHint(`Saved ${formatTime(copy.time)} over revision ${original.revision} of ${formatTime(original.time)}`)),
    createRow(
      createButton('Compare', () => openComparison(context, marks), '', {'aria-label': `Compare ${name}`}),
      context.canEdit && createKeepButton(context, 'Keep current', `Keep current ${name}`, marks)));
}

/**
 * Returns the card of the directory and authors of firstMark. An update keeps the unchanged rows, and so the keyboard focus.
 * @param {MarkContext} context
 * @param {Conflict} firstMark
 */
function createGroupCard(context, {document: firstPath, copy, original}) {
  const title = `Saves by ${copy.user} may lack changes by ${original.user}`;
  const directory = getParentPath(firstPath) || 'All files';
  const [actions, rows] = [createRow(), createElement('div.contents')];
  const renderRows = createListRenderer(rows, (/** @type {Conflict[]} */ marks) => createVersionRow(context, marks));
  const renderActions = createListRenderer(actions, (/** @type {Conflict[][]} */ versions) =>
    createKeepButton(context, `Keep all ${versions.length} current`, `Keep all ${versions.length} current in ${directory}`, versions.flat()));
  return {
    element: createElement('section.card.stack.marks', {'aria-label': `${title} in ${directory}`},
      createToolbar(createElement('div', {}, createElement('h2', {}, title), createHint(`In ${directory}`)), actions), rows),
    showVersions(/** @type {Conflict[][]} */ versions) {
      renderRows(versions);
      renderActions(context.canEdit && versions.length > 1 ? [versions] : []);
    },
  };
}

/**
 * Returns a function that displays marks in container, with one card for each pair of authors and directory.
 * @param {MarkContext} context
 * @param {Element} container
 */
export function createMarkRenderer(context, container) {
  let cardsByKey = new Map();
  const renderCards = createListRenderer(container, (/** @type {string} */ key) => cardsByKey.get(key).element);
  return (/** @type {Conflict[]} */ marks) => {
    const versions = groupByKey(marks, (mark) => [mark.document, mark.superseded_seq]);
    const groups = groupByKey([...versions.values()], ([mark]) => [getParentPath(mark.document), mark.copy.user, mark.original.user]);
    cardsByKey = new Map([...groups].map(([key, [[firstMark]]]) => [key, cardsByKey.get(key) ?? createGroupCard(context, firstMark)]));
    for (const [key, group] of groups) cardsByKey.get(key).showVersions(group);
    renderCards([...groups.keys()]);
  };
}
