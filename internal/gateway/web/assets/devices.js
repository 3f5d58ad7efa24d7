// What the list of devices shows about each one, and tokens for scripts.

import {formatUserURL, sendRequest} from './api.js';
import {openDialog, openForm} from './dialogs.js';
import {createBadge, createButton, createElement, createField, createHint, createSelect, showNotification} from './dom.js';
import {compareNames, formatTime} from './format.js';

export const describeLastUse = (device) => formatTime(device.last_used_at) || 'Not recorded';

export const createLimitBadge = (device) => device.namespace && createElement('a', {href: `#/n/${device.namespace}`}, createBadge('One namespace'));

function showToken({name, token}) {
  openDialog(`Token for ${name}`, [
    createField('Token', 'token', {value: token, readonly: true, onfocus: (event) => event.target.select()}),
    createHint('Give it to the program as TESSERA_TOKEN, or as the password for WebDAV. It is not shown again.'),
    createButton('Copy token', () => navigator.clipboard.writeText(token).then(() => showNotification('Token copied.')), 'primary'),
  ]);
}

/** Creates a device of user, who is signed in, and then calls refresh. */
export async function openTokenForm(user, refresh) {
  const {namespaces} = await sendRequest('GET', '/v1/namespaces?partial=true');
  const options = namespaces.map(({id, name}) => [id, name]).sort(([, left], [, right]) => compareNames(left, right));
  openForm('New token', [
    createField('Name of the program', 'name'),
    createElement('label', {}, 'Namespace', createSelect({name: 'namespace'}, options)),
    createHint('The token can read and edit the files of this namespace as you, and do nothing else.'),
  ], 'Create', async (request) => {
    showToken(await sendRequest('POST', formatUserURL(user, '/devices'), request));
    await refresh();
  });
}
