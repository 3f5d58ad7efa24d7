import {commitOperations, readListing, readNamespace} from './api.js';
import {openDetails} from './details.js';
import {openForm} from './dialogs.js';
import {createBadge, createBreadcrumbs, createButton, createElement, createField, createFileLabel, createRow, createToolbar} from './dom.js';
import {encodePath, formatSize, formatTime, getBaseName, joinPath} from './format.js';
import {createTable} from './table.js';
import {acceptDrops, enqueueUpload} from './uploads.js';

function createEditorActions(namespace, path) {
  const picker = createElement('input', {type: 'file', multiple: true, hidden: true, onchange: () => {
    for (const file of picker.files) enqueueUpload(namespace, joinPath(path, file.name), file);
    picker.value = '';
  }});
  const createDirectory = ({name}) => commitOperations(namespace, [{op: 'mkdir', path: joinPath(path, name)}]);
  return createRow(
    createButton('New folder', () => openForm('New folder', [createField('Name', 'name')], 'Create', createDirectory)),
    createButton('Upload', () => picker.click(), 'primary'),
    picker);
}

export function createFilesView({namespace, path, signal, canEdit}) {
  const rootRoute = `#/n/${namespace.id}/files`;
  const table = createTable({
    headings: ['Name', 'Size', 'Modified', 'By', ''],
    emptyText: canEdit ? 'This folder is empty. Drop files here to upload them.' : 'This folder is empty.',
    async load(count) {
      const [listing, {locks}] = await Promise.all([
        readListing(count, (paging) => readNamespace(namespace, 'children', {path, ...paging})),
        readNamespace(namespace, 'locks'),
      ]);
      const holderByFile = new Map(locks?.map((lock) => [lock.file_id, lock.user]));
      return {...listing, items: listing.items.map((file) => ({...file, lockHolder: holderByFile.get(file.file_id)}))};
    },
    getID: (file) => file.file_id,
    renderCells(file) {
      const name = getBaseName(file.path);
      const label = createFileLabel(name, file.kind);
      const showDetails = () => openDetails({namespace, canEdit}, file);
      return [
        createRow(
          file.kind === 'directory' ? createElement('a.name', {href: `${rootRoute}/${encodePath(file.path)}`}, label) : createButton(label, showDetails, 'name'),
          file.conflict_of && createBadge('Conflict', 'warning'),
          file.lockHolder && createBadge(`Locked by ${file.lockHolder}`)),
        file.kind === 'file' && formatSize(file.size),
        formatTime(file.time),
        file.user,
        createRow(createButton('⋯', showDetails, 'details', {'aria-label': `Details of ${name}`})),
      ];
    },
  });
  if (canEdit) acceptDrops(namespace, path, signal);
  const toolbar = createToolbar(createBreadcrumbs(rootRoute, 'All files', path), canEdit && createEditorActions(namespace, path));
  return {content: [toolbar, table.element], refresh: table.refresh};
}
