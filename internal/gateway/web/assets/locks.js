import {formatNamespaceURL, readNamespace, sendRequest, session} from './api.js';
import {openConfirmation} from './dialogs.js';
import {createButton, createElement, createFileLabel, createRow} from './dom.js';
import {formatTime} from './format.js';
import {createTable} from './table.js';

/** Returns a button that releases or breaks lock, or false if the user may do neither. */
export function createUnlockButton(namespace, lock, onReleased) {
  const expected = {file_id: lock.file_id, holder: lock.user, time: lock.time};
  const releaseLock = (force) => sendRequest('DELETE', formatNamespaceURL(namespace, `locks/${lock.path}`, {force, ...expected})).then(onReleased);
  if (lock.user === session.identity.user) return createButton('Unlock', () => releaseLock(false));
  const message = `${lock.user} may still be editing ${lock.path}. Breaking the lock is recorded in the audit log.`;
  return namespace.role === 'owner' && createButton('Break lock', () => openConfirmation('Break the lock?', message, 'Break lock', () => releaseLock(true)), 'danger');
}

export function createLocksView({namespace}) {
  const table = createTable({
    headings: ['Path', 'Locked by', 'Since', ''],
    emptyText: 'No locked files. Open a file to lock it.',
    load: async () => ({items: (await readNamespace(namespace, 'locks')).locks}),
    getID: (lock) => lock.file_id,
    renderCells: (lock) => [createElement('span.name', {}, createFileLabel(lock.path)), lock.user, formatTime(lock.time), createRow(createUnlockButton(namespace, lock))],
  });
  return {content: [table.element], refresh: table.refresh};
}
