import {commitOperations, createOperation, readNamespace, sendRequest} from './api.js';
import {createDownloadLink, createFilePreview} from './details.js';
import {createButton, createElement, createHint, createListRenderer, createToolbar, showNotification} from './dom.js';
import {describeRevision, formatSize, getBaseName} from './format.js';

/** Returns the operations that put copy at the path of original. */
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

function createVersion(namespace, title, file, keepButton) {
  const isFile = file?.kind === 'file';
  return createElement('div.stack', {},
    createElement('h3', {}, title),
    createHint(file && describeRevision(file) + (isFile ? ` · ${formatSize(file.size)}` : '')),
    isFile ? createFilePreview(namespace, file) : createElement('div.preview', {}, createHint(file ? `A ${file.kind}.` : 'The original was deleted.')),
    createElement('div.row', {}, keepButton, isFile && createDownloadLink(namespace, file)));
}

function createConflictCard(namespace, original, copy) {
  const hasOriginal = Boolean(original.file_id) && original.file_id !== copy.file_id && !['delete', 'purge'].includes(original.op);
  const keepCopy = [createOperation('resolve', copy)];
  const createResolveButton = (label, operations) => createButton(label, async () => {
    await commitOperations(namespace, operations);
    showNotification('Conflict resolved. Every version stays in the history.');
  });
  return createElement('section.card.stack', {'aria-label': copy.path},
    createToolbar(createElement('h2', {}, original.path || copy.path), hasOriginal && createResolveButton('Keep both', keepCopy)),
    createElement('div.versions', {},
      createVersion(namespace, 'Original', hasOriginal ? original : null,
        createResolveButton(hasOriginal ? 'Keep original' : 'Keep deleted', [createOperation('delete', copy)])),
      createVersion(namespace, 'Conflict copy', copy, createResolveButton('Keep copy', hasOriginal ? planReplacement(original, copy) : keepCopy))));
}

export function createConflictsView({namespace}) {
  let listedSeq = 0;
  const list = createElement('div.stack');
  const placeholder = createElement('div.card.table', {hidden: true}, createElement('p', {}, 'No unresolved conflicts.'));
  const addSeq = (file) => ({...file, seq: Math.max(listedSeq, file.revision)});
  const renderCards = createListRenderer(list, ({original, copy}) => createConflictCard(namespace, addSeq(original), addSeq(copy)));
  async function refresh() {
    // The seq is read first, so that it covers no change that the list lacks.
    const {seq} = await sendRequest('GET', `/v1/namespaces/${namespace.id}`);
    const {conflicts} = await readNamespace(namespace, 'conflicts');
    listedSeq = seq;
    renderCards(conflicts ?? []);
    placeholder.hidden = conflicts?.length > 0;
    list.hidden = !placeholder.hidden;
  }
  return {content: [list, placeholder], refresh};
}
