// The dialog of one entry: preview, actions and history.

import {commitOperations, createOperation, formatNamespaceURL, readListing, readNamespace, readSeq, sendRequest, session} from './api.js';
import {createDirectoryDownloadLink} from './archives.js';
import {recordBase} from './bases.js';
import {planCompanionRestore} from './companions.js';
import {openConfirmation, openDialog, showRouteWhileOpen} from './dialogs.js';
import {createBadge, createButton, createElement, createHint, createRow, createToolbar, showNotification} from './dom.js';
import {describeAuthor, describeRevision, formatEntryRoute, formatSize, formatTime, getBaseName} from './format.js';
import {openShareForm} from './links.js';
import {createUnlockButton} from './locks.js';
import {openMoveForm} from './move.js';
import {createPreview} from './preview.js';
import {createTable} from './table.js';
import {formatThumbnailURL} from './thumbnails.js';

const PREVIEW_EDGE_PIXELS = 1024;
const LABEL_BY_OP = {create: 'Created', mkdir: 'Created', update: 'Edited', move: 'Moved', delete: 'Deleted', purge: 'Purged'};

/** file.path is valid at file.seq. The path at file.revision differs if an ancestor has moved since. */
const formatContentURL = (namespace, file, preview) => formatNamespaceURL(namespace, `files/${file.path}`, {revision: file.seq, preview});

/** Most browsers cannot decode TIFF, so its thumbnail is shown. */
export const createFilePreview = (namespace, file) => createPreview(getBaseName(file.path), file.size,
  /\.tiff?$/i.test(file.path) ? formatThumbnailURL(namespace, file, PREVIEW_EDGE_PIXELS) : formatContentURL(namespace, file, true));

/** Only a current revision becomes the base of the next upload. An earlier one is downloaded for reference. */
export const createDownloadLink = (namespace, file, isCurrent) => createElement('a.button',
  {href: formatContentURL(namespace, file), download: getBaseName(file.path), onclick: () => { if (isCurrent) recordBase(session.identity.user, namespace, file); }}, 'Download');

function createHistoryTable({namespace, canEdit}, file, commitAndClose, showRevision) {
  return createTable({
    headings: ['Revision', 'Size', 'Time', 'By', ''],
    emptyText: 'No revisions.',
    load: (count) => readListing(count, (paging) => readNamespace(namespace, 'history', {file_id: file.file_id, ...paging})),
    renderCells(past) {
      const hasContent = past.kind === 'file' && !['delete', 'purge'].includes(past.op) && !past.content_purged;
      async function restoreRevision() {
        const companionOperations = await planCompanionRestore(namespace, file, past);
        const hasCurrentContent = past.content_id === file.content_id && past.executable === file.executable;
        if (hasCurrentContent && companionOperations.length === 0) {
          throw new Error(`The file already has the content of revision ${past.revision}. To change its name or folder, select "Rename or move".`);
        }
        await commitAndClose([createOperation('restore', file, {source_revision: past.revision}), ...companionOperations], `Restored revision ${past.revision}.`);
      }
      const actions = past.revision === file.revision ? createBadge('Current') : hasContent && [
        createButton('Preview', () => showRevision({...past, seq: past.revision}), '', {'aria-label': `Preview revision ${past.revision}`}),
        createDownloadLink(namespace, {...past, seq: past.revision}, false),
        canEdit && createButton('Restore', restoreRevision, '', {'aria-label': `Restore revision ${past.revision}`}),
      ];
      return [`${past.revision} · ${LABEL_BY_OP[past.op] ?? past.op}`, past.content_purged ? 'Purged' : hasContent && formatSize(past.size), formatTime(past.time), describeAuthor(past), createRow(actions)];
    },
  });
}

function createEditorActions(namespace, file, closeDialog, commitAndClose) {
  const name = getBaseName(file.path);
  const deleteEntry = () => commitAndClose(createOperation('delete', file));
  const lockFile = () => sendRequest('PUT', formatNamespaceURL(namespace, `locks/${file.path}`, {file_id: file.file_id})).then(closeDialog);
  return [
    createButton('Share link', () => openShareForm(namespace, file)),
    file.kind === 'file' && (file.lock ? createUnlockButton(namespace, {...file.lock, path: file.path}, closeDialog) : createButton('Lock', lockFile)),
    createButton('Rename or move', () => openMoveForm(namespace, file, commitAndClose)),
    createButton('Delete', () => openConfirmation(`Delete ${name}?`, 'You can restore it from the Deleted tab.', 'Delete', deleteEntry), 'danger'),
  ];
}

/** The address has the file ID, so it survives renames and moves. */
const copyAddress = (namespace, {file_id}) => navigator.clipboard.writeText(`${location.origin}/#/n/${namespace.id}/entry/${file_id}`)
  .then(() => showNotification('Address copied. It opens for members of this namespace only.'));

/** Shows the entry as of now. The dialog does not update, so its actions conflict with any later change. */
export async function openDetails(context, {file_id, lock}) {
  const {namespace, canEdit} = context;
  const seq = await readSeq(namespace);
  const file = {...await readNamespace(namespace, 'stat', {file_id, revision: seq}), seq, lock};
  const closeDialog = () => dialog.close();
  const commitAndClose = async (operationOrList, message) => {
    await commitOperations(namespace, [operationOrList].flat());
    closeDialog();
    if (message) showNotification(message);
  };
  if (context.signal.aborted) return;
  const preview = createElement('div.stack', {tabindex: -1}, file.kind === 'file' && createFilePreview(namespace, file));
  function showRevision(shown) {
    const returnButton = createButton('Show current', () => showRevision(file));
    const notice = shown === file ? [] : [createElement('div.card.warning', {}, createToolbar(createElement('p', {}, `Earlier version: ${describeRevision(shown)}`), returnButton))];
    preview.replaceChildren(...notice, createFilePreview(namespace, shown));
    preview.focus();
  }
  const history = createHistoryTable(context, file, commitAndClose, showRevision);
  const dialog = openDialog(getBaseName(file.path), [
    file.kind === 'file' && preview,
    createHint(file.kind === 'symlink' ? `Symbolic link to ${file.target}` : `Current version: ${describeRevision(file)}`),
    createRow(
      file.kind === 'file' && createDownloadLink(namespace, file, true),
      file.kind === 'directory' && createDirectoryDownloadLink(namespace, {file_id}, async () => file_id),
      createButton('Copy address', () => copyAddress(namespace, file)),
      canEdit && createEditorActions(namespace, file, closeDialog, commitAndClose)),
    createElement('h3', {}, 'History'),
    history.element,
  ], 'wide');
  if (file.kind !== 'directory') showRouteWhileOpen(dialog, formatEntryRoute(namespace, file.path));
  await history.refresh();
}
