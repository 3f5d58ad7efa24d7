// Devices and users.

import {formatURL, formatUserURL, sendRequest, session} from './api.js';
import {createLimitBadge, describeLastUse, openTokenForm} from './devices.js';
import {openConfirmation, openForm, showSecretLink} from './dialogs.js';
import {createBadge, createButton, createElement, createField, createHeading, createRow, createToolbar} from './dom.js';
import {formatTime} from './format.js';
import {createListFilter} from './list-filter.js';
import {createTable} from './table.js';

async function showInvitation(user) {
  const {code, expires_at} = await sendRequest('POST', formatUserURL(user, '/invitations'), {});
  showSecretLink(`Sign-in link for ${user}`, `#/invitation/${encodeURIComponent(user)}/${code}`,
    `Open it in a browser, or pass it to "tessera login". It works once, until ${formatTime(expires_at)}, and replaces earlier links. Signing out of this browser cancels it.`);
}

export function createDevicesView([user = session.identity.user]) {
  const describeRevocation = (device) => device.id === session.identity.device
    ? 'This signs you out of this browser. The share links that it created and the devices that it signed in keep working.'
    : 'The device loses access within 5 seconds. So do the share links that it created and the devices that it signed in, except for this browser and what that has created.';
  const confirmRevocation = (device) => openConfirmation(`Revoke ${device.name}?`, describeRevocation(device), 'Revoke',
    () => sendRequest('DELETE', formatUserURL(user, `/devices/${device.id}`)).then(table.refresh));
  const table = createTable({
    headings: ['Name', 'Signed in', 'Last used', 'Expires', ''],
    emptyText: 'No devices.',
    load: async () => ({items: (await sendRequest('GET', formatUserURL(user, '/devices'))).devices}),
    renderCells: (device) => [
      createRow(device.name, device.id === session.identity.device && createBadge('This browser'), createLimitBadge(device)),
      formatTime(device.created_at),
      describeLastUse(device),
      formatTime(device.expires_at),
      createRow(createButton('Revoke', () => confirmRevocation(device), 'danger', {'aria-label': `Revoke ${device.name}`})),
    ],
  });
  const toolbar = createToolbar(createHeading(`Devices of ${user}`), createRow(
    user === session.identity.user && createButton('New token', () => openTokenForm(user, table.refresh)), createButton('Add device', () => showInvitation(user), 'primary')));
  return {content: [toolbar, table.element], refresh: table.refresh};
}

async function listUsers(count, query) {
  const items = [];
  let page;
  do {
    page = await sendRequest('GET', formatURL('/v1/users', {query, limit: count - items.length, after: items.at(-1)?.name}));
    items.push(...page.users);
  } while (page.has_more && items.length < count);
  return {items, hasMore: page.has_more};
}

export function createUsersView() {
  const createUpdateButton = (user, label, message, update) => createButton(label,
    () => openConfirmation(`${label} ${user.name}?`, message, label, () => sendRequest('PATCH', formatUserURL(user.name), update).then(table.refresh)),
    '', {'aria-label': `${label} ${user.name}`});
  const filter = createListFilter('Search by name', () => table.refresh());
  const table = createTable({
    headings: ['Name', 'Created', ''],
    emptyText: 'No user matches.',
    load: (count) => listUsers(count, filter.getText()),
    getID: (user) => user.name,
    renderCells: (user) => [
      createRow(
        createElement('a', {href: `#/devices/${encodeURIComponent(user.name)}`}, user.name),
        user.is_administrator && createBadge('Administrator'),
        user.is_disabled && createBadge('Disabled', 'error')),
      formatTime(user.created_at),
      createRow(
        createElement('a.button', {href: `#/namespaces/of/${encodeURIComponent(user.name)}`, 'aria-label': `Namespaces of ${user.name}`}, 'Namespaces'),
        !user.is_disabled && createButton('Invite', () => showInvitation(user.name), '', {'aria-label': `Invite ${user.name}`}),
        user.is_administrator
          ? createUpdateButton(user, 'Demote', 'They become an ordinary user.', {is_administrator: false})
          : createUpdateButton(user, 'Promote', 'An administrator manages the cluster and can sign in as any user.', {is_administrator: true}),
        user.is_disabled
          ? createUpdateButton(user, 'Enable', 'Their sync devices work again, and they can sign in. Their share links, invitations and browser sessions ended when they were disabled, and do not return.', {is_disabled: false})
          : createUpdateButton(user, 'Disable', 'Their devices stop working within 5 seconds. Their share links, invitations and browser sessions end for good.', {is_disabled: true})),
    ],
  });
  const openCreationForm = () => openForm('New user', [createField('Name (with single sign-on, usually the email address)', 'name')], 'Create',
    (user) => sendRequest('POST', '/v1/users', user).then(table.refresh));
  return {content: [createToolbar(createHeading('Users'), createButton('New user', openCreationForm, 'primary')), filter.element, table.element], refresh: table.refresh};
}
