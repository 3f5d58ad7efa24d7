// Groups of users. Every user can see them, and administrators change them.

import {formatURL, sendRequest, session} from './api.js';
import {openConfirmation, openForm} from './dialogs.js';
import {createButton, createElement, createField, createHeading, createHint, createRow, createToolbar} from './dom.js';
import {createListFilter} from './list-filter.js';
import {createTable} from './table.js';

const formatGroupURL = (id, suffix = '') => `/v1/groups/${encodeURIComponent(id)}${suffix}`;

export const createGroupLink = ({id, name}) => createElement('a', {href: `#/groups/${id}`}, name);

/** Resolves to the group called name, in any case. */
export async function findGroup(name) {
  const {groups: [group]} = await sendRequest('GET', formatURL('/v1/groups', {name}));
  if (!group) throw new Error(`There is no group called ${name}.`);
  return group;
}

/** Returns a field that suggests the groups whose names contain its text. */
export function createGroupField() {
  const suggestions = createElement('datalist', {id: 'group-names'});
  const suggestNames = (query) => sendRequest('GET', formatURL('/v1/groups', {query, limit: 20}))
    .then(({groups}) => suggestions.replaceChildren(...groups.map(({name}) => createElement('option', {value: name}))), () => {}); // The form reports an error.
  suggestNames('');
  return [createField('Group name', 'group', {list: 'group-names', oninput: (event) => suggestNames(event.target.value)}), suggestions];
}

/** Returns a table with a search field. The reply from path has its items in itemsField, ordered by name. */
function createSearchableTable(label, path, itemsField, getName, options) {
  const filter = createListFilter(label, () => table.refresh());
  async function load(count) {
    const items = [];
    let page;
    do {
      page = await sendRequest('GET', formatURL(path, {query: filter.getText(), limit: count - items.length, after: items.length ? getName(items.at(-1)) : undefined}));
      items.push(...page[itemsField]);
    } while (page.has_more && items.length < count);
    return {items, hasMore: page.has_more};
  }
  const table = createTable({...options, load, getID: getName});
  return {element: [filter.element, table.element], refresh: table.refresh};
}

function createGroupListView() {
  const table = createSearchableTable('Search groups', '/v1/groups', 'groups', (group) => group.name, {
    headings: ['Name', 'Members'],
    emptyText: 'No groups.',
    renderCells: (group) => [createGroupLink(group), group.member_count.toLocaleString()],
  });
  const createGroup = async (request) => { location.hash = `#/groups/${(await sendRequest('POST', '/v1/groups', request)).id}`; };
  const toolbar = createToolbar(createHeading('Groups'),
    session.identity.administrator && createButton('New group', () => openForm('New group', [createField('Name', 'name')], 'Create', createGroup), 'primary'));
  return {content: [toolbar, table.element], refresh: table.refresh};
}

function createGroupView(id) {
  const {administrator} = session.identity;
  const heading = createHeading('Group');
  const summary = createHint('');
  let group;
  async function refresh() {
    group = await sendRequest('GET', formatGroupURL(id));
    heading.textContent = group.name;
    summary.textContent = `Members: ${group.member_count.toLocaleString()}. Each has the role of the group in every namespace that is shared with it.`;
    await table.refresh();
  }
  const confirmRemoval = (user) => openConfirmation(`Remove ${user}?`,
    'Within 5 seconds they lose the access that this group gives, and the share links that depend on it stop working. Files that they have synced stay on their devices.',
    'Remove', () => sendRequest('POST', formatGroupURL(id, '/members/remove'), {users: [user]}).then(refresh));
  const table = createSearchableTable('Search members', formatGroupURL(id, '/members'), 'users', (user) => user, {
    headings: ['User', ''],
    emptyText: 'No members.',
    renderCells: (user) => [user, administrator && createRow(createButton('Remove', () => confirmRemoval(user), 'danger', {'aria-label': `Remove ${user}`}))],
  });
  const addUsers = ({users}) => sendRequest('POST', formatGroupURL(id, '/members'), {users: users.split('\n').map((user) => user.trim()).filter(Boolean)}).then(refresh);
  const openAdditionForm = () => openForm('Add users',
    [createElement('label', {}, 'User names, one on each line', createElement('textarea', {name: 'users', rows: 6, required: true, autofocus: true, autocapitalize: 'off'}))], 'Save', addUsers);
  const openRenameForm = () => openForm('Rename group', [createField('Name', 'name', {value: group.name})], 'Save',
    (request) => sendRequest('PATCH', formatGroupURL(id), request).then(refresh));
  const confirmDeletion = () => openConfirmation(`Delete ${group.name}?`, 'Its members lose all access that it gives. A new group of the same name does not get that access.', 'Delete',
    () => sendRequest('DELETE', formatGroupURL(id)).then(() => { location.hash = '#/groups'; }));
  const actions = administrator && createRow(createButton('Rename', openRenameForm), createButton('Delete group', confirmDeletion, 'danger'), createButton('Add users', openAdditionForm, 'primary'));
  return {content: [createToolbar(heading, actions), summary, table.element], refresh};
}

export const createGroupsView = ([id]) => id ? createGroupView(id) : createGroupListView();
