// @ts-check
// The "Rename or move" form.

/** @import {ListedFile, Namespace, Operation} from './types.js' */

import {createOperation} from './api.js';
import {createDestinationField} from './destination-picker.js';
import {openForm} from './dialogs.js';
import {createField} from './dom.js';
import {getBaseName, getParentPath} from './format.js';

/**
 * @param {Namespace} namespace
 * @param {ListedFile} file
 * @param {(operation: Operation) => Promise<void>} commit
 */
export function openMoveForm(namespace, file, commit) {
  const name = getBaseName(file.path);
  const directory = createDestinationField(namespace, {file_id: file.parent_id, path: getParentPath(file.path)}, [file]);
  openForm(`Rename or move ${name}`, [createField('Name', 'destination', {value: name}), directory.element], 'Save', async (/** @type {Record<string, string>} */ {destination}) => {
    if (destination.includes('/')) throw new Error('A name cannot contain "/". To move the entry, change Folder.');
    return commit(createOperation('move', file, {destination_parent_id: await directory.resolveDirectory(), destination}));
  });
}
