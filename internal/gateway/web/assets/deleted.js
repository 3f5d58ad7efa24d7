import {readListing} from './api.js';
import {createButton, createElement, createFileLabel, createRow, showNotification} from './dom.js';
import {formatTime} from './format.js';
import {readWithNewParameters} from './listings.js';
import {createTable} from './table.js';
import {undeleteEntry} from './undelete.js';

async function restoreTree(namespace, deletion) {
  const {omittedCount, earlierDeletionCount} = await undeleteEntry(namespace, deletion);
  const omissions = omittedCount ? `, except for entries of which another version exists: ${omittedCount}` : '';
  const earlierDeletions = earlierDeletionCount ? ` Entries that were deleted from it earlier stay in this list: ${earlierDeletionCount}.` : '';
  showNotification(`Restored ${deletion.path}${omissions}.${earlierDeletions}`);
}

export function createDeletedView({namespace, canEdit}) {
  const table = createTable({
    headings: ['Path', 'Deleted', 'By', ''],
    emptyText: 'No deleted files.',
    load: (count) => readListing(count, (paging) => readWithNewParameters(namespace, 'deleted', paging, {restorable: true})),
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
