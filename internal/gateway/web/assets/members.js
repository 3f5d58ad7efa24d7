import {formatNamespaceURL, readNamespace, sendRequest, session} from './api.js';
import {openConfirmation, openForm} from './dialogs.js';
import {createButton, createElement, createField, createHint, createRow, createSelect, createToolbar} from './dom.js';
import {createTable} from './table.js';

const LABEL_BY_ROLE = {viewer: 'Viewer', editor: 'Editor', owner: 'Owner'};

export function createMembersView({namespace}) {
  const isOwner = namespace.role === 'owner';
  async function updateMember(method, user, body) {
    await sendRequest(method, formatNamespaceURL(namespace, `members/${user}`), body);
    if (user === session.identity.user) dispatchEvent(new Event('route-invalidated'));
    else await table.refresh();
  }
  /** The server refuses the change unless the user has shownRole. explainRefusal takes the member as it is now. */
  async function setRole(user, role, shownRole, explainRefusal) {
    try {
      await updateMember('PUT', user, {role, expected_role: shownRole});
    } catch (error) {
      if (error.code !== 'invalid_state') throw error;
      const current = (await readNamespace(namespace, 'members')).members.find((member) => member.user === user);
      throw (current?.role ?? 'none') === shownRole ? error : new Error(explainRefusal(current));
    }
  }
  const addMember = ({user, role}) => setRole(user, role, 'none',
    (current) => `The user ${user} is already a member, with the role ${LABEL_BY_ROLE[current.role]}. Use "Change role" to change it.`);
  const changeRole = (shown, role) => setRole(shown.user, role, shown.role, () => `The membership of ${shown.user} has changed since it was shown.`);
  const openMemberForm = (title, member) => openForm(title, [
    createField('User name', 'user', {value: member.user, readonly: Boolean(member.user)}),
    createElement('label', {}, 'Role', createSelect({name: 'role'}, Object.entries(LABEL_BY_ROLE), member.role)),
  ], 'Save', member.user ? ({role}) => changeRole(member, role) : addMember);
  const confirmRemoval = ({user}) => openConfirmation(`Remove ${user}?`,
    'They lose access, and their share links stop working. Files that they have synced stay on their devices.', 'Remove', () => updateMember('DELETE', user));
  const table = createTable({
    headings: ['User', 'Role', ''],
    load: async () => ({items: (await readNamespace(namespace, 'members')).members}),
    getID: (member) => member.user,
    renderCells: (member) => [
      member.user,
      LABEL_BY_ROLE[member.role],
      isOwner && createRow(createButton('Change role', () => openMemberForm('Change role', member)), createButton('Remove', () => confirmRemoval(member), 'danger')),
    ],
  });
  const toolbar = createToolbar(
    createHint('Viewers read. Editors also save, lock and create links. Owners also manage members and break locks.'),
    isOwner && createButton('Add member', () => openMemberForm('Add member', {role: 'editor'}), 'primary'));
  return {content: [toolbar, table.element], refresh: table.refresh};
}
