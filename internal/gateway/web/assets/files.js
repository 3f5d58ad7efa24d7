// @ts-check
// The listing of one directory. The route names it, or a file in it, by path or ID; from then on the view follows its file ID.

/** @import {Entry} from './directory-listing.js' */
/** @import {ShownListing} from './selection-actions.js' */
/** @import {Conflict, DirectoryResolver, FileInfo, Namespace} from './types.js' */

import {commitOperations, formatNamespaceURL, readNamespace} from './api.js';
import {createDirectoryDownloadLink} from './archives.js';
import {isStrayClick} from './clicks.js';
import {openDetails} from './details.js';
import {openForm} from './dialogs.js';
import {DirectoryListing} from './directory-listing.js';
import {convertPickedFiles} from './directory-picker.js';
import {createBadge, createBreadcrumbs, createButton, createElement, createField, createFileLabel, createHint, createRow, createToolbar, showError} from './dom.js';
import {acceptDrops, enqueueEntry} from './drop.js';
import {describeError} from './errors.js';
import {formatCount, formatEntryRoute, formatSize, formatTime, joinPath} from './format.js';
import {downloadEntries, openSelectionDeletion, openSelectionMove} from './selection-actions.js';
import {createSelection} from './selection.js';
import {addSortButtons, readSortOrder} from './sorting.js';
import {createTable} from './table.js';
import {createThumbnailLoader} from './thumbnails.js';
import {enqueueUploads} from './uploads.js';

const SORTED_COLUMNS = ['Name', 'Size', 'Modified', 'By'];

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

/** @param {DirectoryListing} listing */
function describeListing({entries, isLoading, isTruncated}) {
  const count = formatCount(entries.length);
  if (isLoading) return `Reading this folder: ${count} entries so far. They are sorted when all have arrived.`;
  if (isTruncated) return `Only the first ${count} entries of this folder are listed. Use the search, or "tessera ls", for the others.`;
  return `${count} ${entries.length === 1 ? 'entry' : 'entries'}`;
}

/**
 * Calls open for a plain click. Any other click follows the link, as into a new tab.
 * @type {(open: () => Promise<void>) => (event: MouseEvent) => void}
 */
const createClickHandler = (open) => (event) => {
  if (event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
  event.preventDefault();
  if (!isStrayClick(event)) open().catch(showError);
};

/** @param {{namespace: Namespace, path: string, fileID?: string, signal: AbortSignal, canEdit: boolean, getConflicts: () => Promise<{marks: Conflict[]}>}} context */
export function createFilesView({namespace, path, fileID, signal, canEdit, getConflicts}) {
  const rootRoute = `#/n/${namespace.id}/files`;
  const breadcrumbs = createBreadcrumbs(rootRoute, 'All files', path);
  const archiveLink = createDirectoryDownloadLink(namespace, {path}, resolveDirectory);
  const summary = createHint('');
  const addThumbnail = createThumbnailLoader(namespace, signal);
  const listing = new DirectoryListing(namespace, signal, (error) => {
    summary.textContent = error ? `The listing is incomplete. ${describeError(error)}` : describeListing(listing);
    if (!error && !listing.isLoading) table.refresh().catch(showError);
  });
  /** @type {ShownListing} */
  let shown;
  /** @type {number | undefined} */
  let directoryID;
  /** @type {number | undefined} The file that the route names, until its details are open. */
  let routeFileID;

  /** @type {DirectoryResolver} */
  async function resolveDirectory() {
    if (directoryID) return directoryID;
    const entry = await readNamespace(namespace, 'stat', fileID ? {file_id: fileID} : {path});
    if (entry.kind !== 'directory') routeFileID = entry.file_id;
    return directoryID = /** @type {number} */ (routeFileID ? entry.parent_id : entry.file_id);
  }

  /** @param {FileInfo} directory */
  function followRename(directory) {
    if ((directory.path === path && !fileID) || signal.aborted) return;
    [path, fileID] = [directory.path, undefined];
    history.replaceState(null, '', formatEntryRoute(namespace, path));
    breadcrumbs.replaceChildren(...createBreadcrumbs(rootRoute, 'All files', path).children);
  }

  /** @param {Map<number, Lock>} lockByFile */
  function openRouteFile(lockByFile) {
    const file_id = routeFileID;
    if (!file_id) return;
    routeFileID = undefined;
    const showDetails = () => openDetails({namespace, canEdit, signal}, {file_id, lock: lockByFile.get(file_id)}).catch(showError);
    if (breadcrumbs.isConnected) showDetails();
    else addEventListener('route-rendered', showDetails, {signal, once: true}); // Rendering a route closes all dialogs.
  }

  /**
   * The path of the directory and its entries are those of one seq.
   * @param {number} file_id
   * @returns {Promise<ShownListing>}
   */
  async function readSnapshot(file_id) {
    await listing.update(file_id);
    listing.sort(readSortOrder());
    const state = {seq: listing.seq, entries: [...listing.entries], isComplete: !listing.isLoading && !listing.isTruncated};
    return {...state, namespace, directory: await readNamespace(namespace, 'stat', {file_id, revision: state.seq}), clearSelection: selection.clear};
  }

  const table = createTable({
    headings: [...SORTED_COLUMNS, ''],
    emptyText: canEdit ? 'This folder is empty. Drop files here to upload them.' : 'This folder is empty.',
    /** @param {number} count */
    async load(count) {
      const file_id = await resolveDirectory();
      archiveLink.setAttribute('href', formatNamespaceURL(namespace, 'archive', {file_id}));
      /** @type {[ShownListing, {locks?: Lock[]}, {marks: Conflict[]}]} */
      const [snapshot, {locks}, {marks}] = await Promise.all([
        readSnapshot(file_id),
        readNamespace(namespace, 'locks'),
        getConflicts(),
      ]).catch((error) => Promise.reject(error.code === 'not_found' ? new Error('This folder has been deleted.') : error));
      const {directory} = shown = snapshot;
      followRename(directory);
      selection.setEntries(shown.entries, shown.isComplete);
      summary.textContent = listing.entries.length > 0 ? describeListing(listing) : '';
      const lockByFile = new Map(locks?.map((lock) => [lock.file_id, lock]));
      const markedPaths = new Set(marks.filter(({copy}) => !copy.op).flatMap((mark) => [mark.copy.path, mark.document]));
      openRouteFile(lockByFile);
      const items = shown.entries.slice(0, count).map((entry) => {
        const entryPath = joinPath(directory.path, entry.name);
        return {...entry, path: entryPath, lock: lockByFile.get(entry.file_id), isMarked: markedPaths.has(entryPath)};
      });
      return {items, hasMore: shown.entries.length > count};
    },
    getID: (/** @type {Entry} */ file) => file.file_id,
    /** @param {Entry & {path: string, lock: Lock | undefined, isMarked: boolean}} file */
    renderCells(file) {
      const label = createFileLabel(file.name, file.kind);
      const showDetails = () => openDetails({namespace, canEdit, signal}, file);
      addThumbnail(label[0], file);
      return [
        createElement('div.entry', {}, selection.createCheckbox(file), createRow(
          createElement('a.name', {href: formatEntryRoute(namespace, file.path), ...file.kind !== 'directory' && {onclick: createClickHandler(showDetails)}}, label),
          file.conflict_of && createBadge('Conflict', 'warning'),
          file.isMarked && createElement('a.badge.warning', {href: `#/n/${namespace.id}/conflicts`}, 'May lack a change'),
          file.lock && createBadge(`Locked by ${file.lock.user}`))),
        file.kind === 'file' && formatSize(file.size),
        formatTime(file.time),
        file.author,
        createRow(createButton('⋯', showDetails, 'details', {'aria-label': `Details of ${file.name}`})),
      ];
    },
  });
  const selection = createSelection(table.element, [
    {label: 'Download', run: (selected) => downloadEntries(shown, selected)},
    ...canEdit ? [
      {label: 'Move', run: (/** @type {Entry[]} */ selected) => openSelectionMove(shown, selected)},
      {label: 'Delete', run: (/** @type {Entry[]} */ selected) => openSelectionDeletion(shown, selected), variant: 'danger'},
    ] : [],
  ]);
  const headingCells = [...table.element.querySelectorAll('th')].slice(0, SORTED_COLUMNS.length);
  addSortButtons(headingCells, table.refresh);
  headingCells[0].prepend(selection.allCheckbox);
  table.element.classList.add('listing');
  if (canEdit) acceptDrops(namespace, resolveDirectory, signal);
  const toolbar = createToolbar(breadcrumbs, createElement('div.row.actions', {}, archiveLink, canEdit && createEditorActions(namespace, resolveDirectory)));
  return {content: [toolbar, summary, table.element, selection.bar], refresh: table.refresh};
}
