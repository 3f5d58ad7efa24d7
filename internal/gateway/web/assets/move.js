// @ts-check
// The "Rename or move" form.

/** @import {ListedFile, Namespace, Operation} from './types.js' */

import {createOperation, findEntry} from './api.js';
import {openForm} from './dialogs.js';
import {createField} from './dom.js';
import {getBaseName, getParentPath, joinPath} from './format.js';

/**
 * @param {Namespace} namespace
 * @param {ListedFile} file
 * @param {(operation: Operation) => Promise<void>} commit
 */
export function openMoveForm(namespace, file, commit) {
  const name = getBaseName(file.path);
  const parentPath = getParentPath(file.path);
  const fields = [createField('Name', 'destination', {value: name}), createField('Folder', 'directory', {value: `/${parentPath}`})];
  openForm(`Rename or move ${name}`, fields, 'Save', async (/** @type {Record<string, string>} */ {destination, directory}) => {
    if (destination.includes('/')) throw new Error('A name cannot contain "/". To move the entry, change Folder.');
    const directoryPath = joinPath(...directory.split('/'));
    const parent = directoryPath === parentPath ? {file_id: file.parent_id, kind: 'directory'} : await findEntry(namespace, {path: directoryPath});
    if (parent?.kind !== 'directory') throw new Error(`There is no folder called /${directoryPath}. Check its spelling, or create it first.`);
    return commit(createOperation('move', file, {destination_parent_id: parent.file_id, destination}));
  });
}
