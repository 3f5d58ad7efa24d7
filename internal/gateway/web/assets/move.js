// @ts-check
// The "Rename or move" form.

/** @import {ListedFile, Operation} from './types.js' */

import {createOperation} from './api.js';
import {openForm} from './dialogs.js';
import {createField} from './dom.js';
import {getBaseName, getParentPath, joinPath} from './format.js';

/**
 * @param {ListedFile} file
 * @param {(operation: Operation) => Promise<void>} commit
 */
export function openMoveForm(file, commit) {
  const name = getBaseName(file.path);
  const parentPath = getParentPath(file.path);
  const fields = [createField('Name', 'destination', {value: name}), createField('Folder', 'directory', {value: `/${parentPath}`})];
  openForm(`Rename or move ${name}`, fields, 'Save', (/** @type {Record<string, string>} */ {destination, directory}) => {
    if (destination.includes('/')) throw new Error('A name cannot contain "/". To move the entry, change Folder.');
    const directoryPath = joinPath(...directory.split('/'));
    const isRename = directoryPath === parentPath;
    return commit(createOperation('move', file, isRename ? {destination_parent_id: file.parent_id, destination} : {destination: joinPath(directoryPath, destination)}));
  });
}
