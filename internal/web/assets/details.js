// The dialog of one entry: preview, actions and history.

import {commitOperations, createOperation, formatNamespaceURL, readListing, readNamespace, sendRequest} from './api.js';
import {openConfirmation, openDialog, openForm} from './dialogs.js';
import {createBadge, createButton, createElement, createField, createHint, createRow, showNotification} from './dom.js';
import {describeRevision, formatSize, formatTime, getBaseName} from './format.js';
import {openShareForm} from './links.js';
import {createUnlockButton} from './locks.js';
import {createPreview} from './preview.js';
import {recordDownload} from './save.js';
import {createTable} from './table.js';

const LABEL_BY_OP = {create: 'Created', mkdir: 'Created', update: 'Edited', move: 'Moved', delete: 'Deleted', purge: 'Purged'};

/** file.path is valid at file.seq. The path at file.revision differs if an ancestor has moved since. */
const formatContentURL = (namespace, file, preview) => formatNamespaceURL(namespace, `files/${file.path}`, {revision: file.seq, preview});

export const createFilePreview = (namespace, file) => createPreview(getBaseName(file.path), file.size, formatContentURL(namespace, file, true));

export const createDownloadLink = (namespace, file, properties) =>
  createElement('a.button', {href: formatContentURL(namespace, file), download: getBaseName(file.path), ...properties}, 'Download');

const createBaseDownloadLink = (namespace, file) => createDownloadLink(namespace, file, {onclick: () => recordDownload(namespace, file)});

function createHistoryTable({namespace, canEdit}, file, commitAndClose) {
  return createTable({
    headings: ['Revision', 'Size', 'Time', 'By', ''],
    emptyText: 'No revisions.',
    load: (count) => readListing(count, (paging) => readNamespace(namespace, 'history', {file_id: file.file_id, ...paging})),
    renderCells(past) {
      const hasContent = past.kind === 'file' && !['delete', 'purge'].includes(past.op);
      const restoreRevision = () => commitAndClose(createOperation('restore', file, {source_revision: past.revision}), `Restored revision ${past.revision}.`);
      const actions = past.revision === file.revision ? createBadge('Current') : hasContent && [
        createBaseDownloadLink(namespace, {...past, seq: past.revision}),
        canEdit && createButton('Restore', restoreRevision, '', {'aria-label': `Restore revision ${past.revision}`}),
      ];
      return [`${past.revision} · ${LABEL_BY_OP[past.op] ?? past.op}`, hasContent && formatSize(past.size), formatTime(past.time), past.user, createRow(actions)];
    },
  });
}

function createEditorActions(namespace, file, closeDialog, commitAndClose) {
  const name = getBaseName(file.path);
  const moveEntry = ({destination}) => commitAndClose(createOperation('move', file, {destination}));
  const deleteEntry = () => commitAndClose(createOperation('delete', file));
  const lockFile = () => sendRequest('PUT', formatNamespaceURL(namespace, `locks/${file.path}`)).then(closeDialog);
  return [
    createButton('Share link', () => openShareForm(namespace, file.path)),
    file.kind === 'file' && (file.lockHolder ? createUnlockButton(namespace, {path: file.path, user: file.lockHolder}, closeDialog) : createButton('Lock', lockFile)),
    createButton('Rename or move', () => openForm(`Move ${name}`, [createField('New path', 'destination', {value: file.path})], 'Move', moveEntry)),
    createButton('Delete', () => openConfirmation(`Delete ${name}?`, 'You can restore it from the Deleted tab.', 'Delete', deleteEntry), 'danger'),
  ];
}

/** Shows the entry as of now. The dialog does not update, so its actions conflict with any later change. */
export async function openDetails(context, {file_id, lockHolder}) {
  const {namespace, canEdit} = context;
  const {seq} = await sendRequest('GET', `/v1/namespaces/${namespace.id}`);
  const file = {...await readNamespace(namespace, 'stat', {file_id, revision: seq}), seq, lockHolder};
  const closeDialog = () => dialog.close();
  const commitAndClose = async (operation, message) => {
    await commitOperations(namespace, [operation]);
    closeDialog();
    if (message) showNotification(message);
  };
  const history = createHistoryTable(context, file, commitAndClose);
  const dialog = openDialog(getBaseName(file.path), [
    file.kind === 'file' && createFilePreview(namespace, file),
    createHint(file.kind === 'symlink' ? `Symbolic link to ${file.target}` : describeRevision(file)),
    createRow(file.kind === 'file' && createBaseDownloadLink(namespace, file), canEdit && createEditorActions(namespace, file, closeDialog, commitAndClose)),
    createElement('h3', {}, 'History'),
    history.element,
  ], 'wide');
  await history.refresh();
}
