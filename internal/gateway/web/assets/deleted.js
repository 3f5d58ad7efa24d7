import {commitOperations, readListing, readNamespace} from './api.js';
import {createButton, createElement, createFileLabel, createRow, showNotification} from './dom.js';
import {formatTime} from './format.js';
import {createTable} from './table.js';

const MAX_OPERATIONS_PER_COMMIT = 4096;

/** Undeletes root and everything that was beneath it, in one commit. */
async function restoreTree(namespace, root) {
  const seq = root.revision - 1;
  const entries = [await readNamespace(namespace, 'stat', {file_id: root.file_id, revision: seq})];
  for (const entry of entries) {
    if (entry.kind !== 'directory') continue;
    const {items} = await readListing(MAX_OPERATIONS_PER_COMMIT, (paging) => readNamespace(namespace, 'children', {path: entry.path, seq, ...paging}));
    if (entries.push(...items) > MAX_OPERATIONS_PER_COMMIT) {
      throw new Error(`${root.path} has more than ${MAX_OPERATIONS_PER_COMMIT} entries. Use "tessera restore" with --revision ${seq}.`);
    }
  }
  await commitOperations(namespace, entries.map(({file_id}) => ({op: 'restore', file_id, base_revision: 0, source_revision: seq})));
  showNotification(`Restored ${root.path}.`);
}

export function createDeletedView({namespace, canEdit}) {
  const table = createTable({
    headings: ['Path', 'Deleted', 'By', ''],
    emptyText: 'No deleted files.',
    load: (count) => readListing(count, (paging) => readNamespace(namespace, 'deleted', paging)),
    getID: (file) => file.file_id,
    renderCells: (file) => [
      createElement('span.name', {}, createFileLabel(file.path, file.kind)),
      formatTime(file.time),
      file.user,
      createRow(canEdit && createButton('Restore', () => restoreTree(namespace, file), '', {'aria-label': `Restore ${file.path}`})),
    ],
  });
  return {content: [table.element], refresh: table.refresh};
}
