// @ts-check
// The field that names the directory to which entries move: a path, and a list that browses the tree.

/** @import {FileInfo, Namespace} from './types.js' */

import {commitOperations, findEntry, readListing, readNamespace} from './api.js';
import {openForm} from './dialogs.js';
import {createButton, createElement, createField, createFileLabel, createHint, createToolbar, showError} from './dom.js';
import {compareNames, formatCount, getBaseName, getParentPath, joinPath} from './format.js';

const MAX_READ_ENTRIES = 20_000;
const MAX_DISPLAYED_DIRECTORIES = 2000;

/** @typedef {Pick<FileInfo, 'file_id' | 'path'>} Directory */

/**
 * @param {Namespace} namespace
 * @param {Directory} initialDirectory
 * @param {{file_id: number}[]} movedEntries They are not offered, because a directory cannot move into itself.
 */
export function createDestinationField(namespace, initialDirectory, movedEntries) {
  const movedIDs = new Set(movedEntries.map(({file_id}) => file_id));
  const field = createField('Folder', 'directory', {onchange: () => findTypedDirectory().then(openDirectory, () => {})}); // Submitting reports the error.
  const input = field.querySelector('input');
  const list = createElement('div.scrolling.destinations', {tabindex: -1});
  const parentButton = createButton('↑ Up', async () => openDirectory(await readNamespace(namespace, 'stat', {path: getParentPath(current.path)})), '', {'aria-label': 'Up to the parent folder'});
  let current = initialDirectory;

  async function findTypedDirectory() {
    const path = joinPath(...input.value.split('/'));
    if (path === current.path) return current;
    const entry = await findEntry(namespace, {path});
    if (entry?.kind !== 'directory') throw new Error(`There is no folder called /${path}. Check its spelling, or create it first.`);
    return entry;
  }

  /** @param {Directory} directory */
  async function openDirectory(directory) {
    current = directory;
    input.value = `/${directory.path}`;
    parentButton.disabled = !directory.path;
    if (list.contains(document.activeElement)) list.focus();
    list.replaceChildren(createHint('Loading…'));
    /** @type {{items: FileInfo[], hasMore: boolean}} */
    const {items, hasMore} = await readListing(MAX_READ_ENTRIES, (/** @type {object} */ paging) => readNamespace(namespace, 'children', {file_id: directory.file_id, ...paging}))
      .catch((error) => (showError(error), {items: [], hasMore: false}));
    if (current !== directory) return;
    const children = items.filter(({kind, file_id}) => kind === 'directory' && !movedIDs.has(file_id)).sort((left, right) => compareNames(left.path, right.path));
    list.replaceChildren(...children.slice(0, MAX_DISPLAYED_DIRECTORIES).map((child) =>
      createButton(createFileLabel(getBaseName(child.path), child.kind), () => openDirectory(child), 'name', {'aria-label': `Open ${getBaseName(child.path)}`})));
    if (hasMore || children.length > MAX_DISPLAYED_DIRECTORIES) list.append(createHint(`Of ${formatCount(items.length)} or more entries, not all folders are listed. Type the path of another.`));
    else if (children.length === 0) list.append(createHint('No subfolders.'));
  }

  async function createDirectory(/** @type {{name: string}} */ {name}) {
    const {files: [{file_id}]} = await commitOperations(namespace, [{op: 'mkdir', parent_id: (await findTypedDirectory()).file_id, path: name}]);
    await openDirectory(await readNamespace(namespace, 'stat', {file_id}));
  }

  openDirectory(initialDirectory);
  const newButton = createButton('New folder', () => openForm('New folder', [createField('Name', 'name')], 'Create', createDirectory));
  return {
    element: createElement('div.stack', {}, field, createToolbar(createElement('div', {}, parentButton), newButton), list),
    list,
    resolveDirectory: async () => (await findTypedDirectory()).file_id,
  };
}
