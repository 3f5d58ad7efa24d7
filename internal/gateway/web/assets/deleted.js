import {readListing, readNamespace} from './api.js';
import {createButton, createElement, createFileLabel, createRow, showNotification} from './dom.js';
import {formatTime} from './format.js';
import {createTable} from './table.js';
import {undeleteEntry} from './undelete.js';

async function restoreTree(namespace, deletion) {
  const skippedCount = await undeleteEntry(namespace, deletion);
  showNotification(`Restored ${deletion.path}${skippedCount ? `, except for entries that are elsewhere or whose names are in use: ${skippedCount}` : ''}.`);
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
