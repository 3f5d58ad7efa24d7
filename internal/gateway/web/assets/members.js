// The members of a namespace. A user has the field user, and a group the fields id and name.

import {formatNamespaceURL, formatURL, readNamespace, sendRequest, session} from './api.js';
import {openConfirmation, openDialog, openForm} from './dialogs.js';
import {createBadge, createButton, createElement, createField, createHint, createRow, createSelect, createToolbar} from './dom.js';
import {formatTime} from './format.js';
import {createGroupField, createGroupLink, findGroup} from './groups.js';
import {createTable} from './table.js';

const LABEL_BY_ROLE = {viewer: 'Viewer', editor: 'Editor', owner: 'Owner'};
const SECONDS_PER_DAY = 86_400;
const LIFETIME_DAYS = [1, 7, 30, 90, 365];

const getName = (member) => member.user ?? member.name;
const describeRole = (member) => LABEL_BY_ROLE[member.role] + (member.expires_at ? ` until ${formatTime(member.expires_at)}` : '');
export const getMemberPath = (member) => member.user ? `members/${member.user}` : `groups/${member.id}`;

/** Returns those of groups, which are members of a namespace, that user belongs to. */
export async function selectUserGroups(user, groups) {
  const userGroups = groups.length ? (await sendRequest('GET', formatURL('/v1/groups', {member: user, limit: 1000}))).groups : [];
  return groups.filter(({id}) => userGroups.some((group) => group.id === id));
}

/** Tells the owner about the groups that give member, a user, a higher role or a later end than their own membership does. */
function warnOfGroupAccess(member, userGroups) {
  const getRank = ({role}) => Object.keys(LABEL_BY_ROLE).indexOf(role);
  const getEnd = ({expires_at}) => expires_at ? Date.parse(expires_at) : Infinity;
  const groups = userGroups.filter((group) => getRank(group) > getRank(member) || getEnd(group) > getEnd(member));
  if (groups.length === 0) return;
  openDialog(`${member.user} has more access through a group`, [
    createElement('p', {}, `Their own membership is now ${describeRole(member)}, but the higher role and the later end apply.`),
    groups.map((group) => createHint(`${group.name}: ${describeRole(group)}`)),
  ], 'persistent');
}

function renderName(member) {
  if (!member.user) return createRow(createGroupLink(member), createBadge('Group'));
  return member.disabled ? createRow(member.user, createBadge('Disabled', 'warning')) : member.user;
}

/** The empty value keeps the expiry of member. */
function createExpiryField(member) {
  const options = LIFETIME_DAYS.map((days) => [String(days * SECONDS_PER_DAY), days === 1 ? 'After 1 day' : `After ${days} days`]);
  const firstOptions = member.expires_at ? [['', formatTime(member.expires_at)], ['0', 'Never']] : [['', 'Never']];
  return createElement('label', {}, 'Access ends', createSelect({name: 'lifetime'}, [...firstOptions, ...options], ''));
}

export function createMembersView({namespace}) {
  const isOwner = namespace.role === 'owner';
  async function listMembers() {
    const {members, groups = []} = await readNamespace(namespace, 'members');
    return [...groups, ...members];
  }
  const listUserGroups = async (user) => selectUserGroups(user, (await readNamespace(namespace, 'members')).groups ?? []);
  async function updateMember(method, member, body) {
    const userGroups = member.user && method === 'PUT' ? await listUserGroups(member.user) : [];
    const updated = await sendRequest(method, formatNamespaceURL(namespace, getMemberPath(member)), body);
    warnOfGroupAccess(updated, userGroups);
    if (!member.user || member.user === session.identity.user) dispatchEvent(new Event('route-invalidated')); // The user's own role may have changed.
    else await table.refresh();
  }
  /** The server refuses the change unless member has shownRole. explainRefusal takes the member as it is now. */
  async function setRole(member, {role, lifetime}, shownRole, explainRefusal) {
    try {
      await updateMember('PUT', member, {role, expected_role: shownRole, lifetime_s: lifetime ? Number(lifetime) : undefined});
    } catch (error) {
      if (error.code !== 'invalid_state') throw error;
      const current = (await listMembers()).find((listed) => getMemberPath(listed) === getMemberPath(member));
      throw (current?.role ?? 'none') === shownRole ? error : new Error(explainRefusal(current));
    }
  }
  const addMember = (member, values) => setRole(member, values, 'none', (current) =>
    `The ${member.user ? 'user' : 'group'} ${getName(member)} is already a member, with the role ${LABEL_BY_ROLE[current.role]}. Use "Change role" to change it.`);
  const openMemberForm = (title, nameField, member, submit) => openForm(title,
    [nameField, createElement('label', {}, 'Role', createSelect({name: 'role'}, Object.entries(LABEL_BY_ROLE), member.role)), createExpiryField(member)], 'Save', submit);
  const openChangeForm = (shown) => openMemberForm('Change role', createField(shown.user ? 'User name' : 'Group name', 'user', {value: getName(shown), readonly: true}), shown,
    (values) => setRole(shown, values, shown.role, () => `The membership of ${getName(shown)} has changed since it was shown.`));
  const openUserForm = () => openMemberForm('Add member', createField('User name', 'user'), {role: 'editor'}, (values) => addMember({user: values.user.trim()}, values));
  const openGroupForm = () => openMemberForm('Add group', createGroupField(), {role: 'editor'}, async (values) => addMember(await findGroup(values.group.trim()), values));

  async function describeRemoval({user}) {
    if (!user) return 'Its members lose the access that it gives, and the share links that depend on that stop working. Files that they have synced stay on their devices.';
    const names = (await listUserGroups(user)).map(getName);
    return names.length
      ? `Their own membership ends, but they keep access through these groups: ${names.join(', ')}.`
      : 'They lose access, and their share links stop working. Files that they have synced stay on their devices.';
  }
  const confirmRemoval = async (member) => openConfirmation(`Remove ${getName(member)}?`, await describeRemoval(member), 'Remove', () => updateMember('DELETE', member));
  const table = createTable({
    headings: ['Member', 'Role', ''],
    load: async () => ({items: await listMembers()}),
    getID: getMemberPath,
    renderCells: (member) => [
      renderName(member),
      describeRole(member),
      isOwner && createRow(createButton('Change role', () => openChangeForm(member)), createButton('Remove', () => confirmRemoval(member), 'danger')),
    ],
  });
  const toolbar = createToolbar(
    createHint('Viewers read. Editors also save, lock and create links. Owners also manage members and break locks.'),
    isOwner && createRow(createButton('Add group', openGroupForm), createButton('Add member', openUserForm, 'primary')));
  return {content: [toolbar, table.element], refresh: table.refresh};
}
