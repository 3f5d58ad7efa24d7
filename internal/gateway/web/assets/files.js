// @ts-check
// The listing of one directory. The route names it by path; from then on the view follows its file ID.

/** @import {Conflict, DirectoryResolver, FileInfo, Namespace} from './types.js' */

import {commitOperations, formatNamespaceURL, readNamespace} from './api.js';
import {openDetails} from './details.js';
import {openForm} from './dialogs.js';
import {convertPickedFiles} from './directory-picker.js';
import {createArchiveLink, createBadge, createBreadcrumbs, createButton, createElement, createField, createFileLabel, createRow, createToolbar} from './dom.js';
import {acceptDrops, enqueueEntry} from './drop.js';
import {describeAuthor, encodePath, formatSize, formatTime, getBaseName} from './format.js';
import {readDirectory} from './listings.js';
import {createTable} from './table.js';
import {enqueueUploads} from './uploads.js';

/** @typedef {{file_id: number, user: string}} Lock */

/**
 * @param {Namespace} namespace
 * @param {DirectoryResolver} resolveDirectory
 */
function createEditorActions(namespace, resolveDirectory) {
  const picker = createElement('input', {type: 'file', multiple: true, hidden: true, onchange: () => {
    enqueueUploads(namespace, resolveDirectory, [...picker.files].map((file) => ({label: file.name, openFile: async () => file})), {});
    picker.value = '';
  }});
  const directoryPicker = createElement('input', {type: 'file', webkitdirectory: true, hidden: true, onchange: () => {
    for (const entry of convertPickedFiles([...directoryPicker.files])) enqueueEntry(namespace, resolveDirectory, entry, {});
    directoryPicker.value = '';
  }});
  const createDirectory = async (/** @type {{name: string}} */ {name}) =>
    commitOperations(namespace, [{op: 'mkdir', parent_id: await resolveDirectory(), path: name}]);
  return createRow(
    createButton('New folder', () => openForm('New folder', [createField('Name', 'name')], 'Create', createDirectory)),
    createButton('Upload folder', () => directoryPicker.click()),
    createButton('Upload', () => picker.click(), 'primary'),
    picker, directoryPicker);
}

/** @param {{namespace: Namespace, path: string, signal: AbortSignal, canEdit: boolean, getConflicts: () => Promise<{marks: Conflict[]}>}} context */
export function createFilesView({namespace, path, signal, canEdit, getConflicts}) {
  const rootRoute = `#/n/${namespace.id}/files`;
  const breadcrumbs = createBreadcrumbs(rootRoute, 'All files', path);
  const archiveLink = createArchiveLink(formatNamespaceURL(namespace, 'archive', {path}));
  /** @type {number | undefined} */
  let directoryID;
  /** @type {DirectoryResolver} */
  const resolveDirectory = async () => directoryID ??= (await readNamespace(namespace, 'stat', {path})).file_id;

  /** @param {FileInfo} directory */
  function followRename(directory) {
    if (directory.path === path || signal.aborted) return;
    path = directory.path;
    history.replaceState(null, '', `${rootRoute}/${encodePath(path)}`);
    breadcrumbs.replaceChildren(...createBreadcrumbs(rootRoute, 'All files', path).children);
  }
  const table = createTable({
    headings: ['Name', 'Size', 'Modified', 'By', ''],
    emptyText: canEdit ? 'This folder is empty. Drop files here to upload them.' : 'This folder is empty.',
    /** @param {number} count */
    async load(count) {
      const file_id = await resolveDirectory();
      archiveLink.setAttribute('href', formatNamespaceURL(namespace, 'archive', {file_id}));
      /** @type {[{items: FileInfo[]}, {locks?: Lock[]}, FileInfo, {marks: Conflict[]}]} */
      const [listing, {locks}, directory, {marks}] = await Promise.all([
        readDirectory(count, (/** @type {object} */ paging) => readNamespace(namespace, 'children', {file_id, ...paging})),
        readNamespace(namespace, 'locks'),
        readNamespace(namespace, 'stat', {file_id}),
        getConflicts(),
      ]).catch((error) => Promise.reject(error.code === 'not_found' ? new Error('This folder has been deleted.') : error));
      followRename(directory);
      const lockByFile = new Map(locks?.map((lock) => [lock.file_id, lock]));
      const markedPaths = new Set(marks.filter(({copy}) => !copy.op).flatMap((mark) => [mark.copy.path, mark.document]));
      return {...listing, items: listing.items.map((file) => ({...file, lock: lockByFile.get(file.file_id), isMarked: markedPaths.has(file.path)}))};
    },
    getID: (/** @type {FileInfo} */ file) => file.file_id,
    /** @param {FileInfo & {lock: Lock | undefined, isMarked: boolean}} file */
    renderCells(file) {
      const name = getBaseName(file.path);
      const label = createFileLabel(name, file.kind);
      const showDetails = () => openDetails({namespace, canEdit}, file);
      return [
        createRow(
          file.kind === 'directory' ? createElement('a.name', {href: `${rootRoute}/${encodePath(file.path)}`}, label) : createButton(label, showDetails, 'name'),
          file.conflict_of && createBadge('Conflict', 'warning'),
          file.isMarked && createElement('a.badge.warning', {href: `#/n/${namespace.id}/conflicts`}, 'May lack a change'),
          file.lock && createBadge(`Locked by ${file.lock.user}`)),
        file.kind === 'file' && formatSize(file.size),
        formatTime(file.time),
        describeAuthor(file),
        createRow(createButton('⋯', showDetails, 'details', {'aria-label': `Details of ${name}`})),
      ];
    },
  });
  if (canEdit) acceptDrops(namespace, resolveDirectory, signal);
  return {content: [createToolbar(breadcrumbs, createRow(archiveLink, canEdit && createEditorActions(namespace, resolveDirectory))), table.element], refresh: table.refresh};
}
