import {createConflictsView} from './conflicts.js';
import {createDeletedView} from './deleted.js';
import {createBadge, createElement, createHeading, createToolbar} from './dom.js';
import {createFilesView} from './files.js';
import {joinPath} from './format.js';
import {createLinksView} from './links.js';
import {listConflicts} from './listings.js';
import {createLocksView} from './locks.js';
import {createMembersView} from './members.js';
import {createSettingsView} from './namespace-settings.js';
import {watchNamespace} from './watch.js';

const TABS = [
  {name: 'files', label: 'Files', createView: createFilesView},
  {name: 'conflicts', label: 'Conflicts', createView: createConflictsView},
  {name: 'deleted', label: 'Deleted', createView: createDeletedView},
  {name: 'locks', label: 'Locks', createView: createLocksView},
  {name: 'links', label: 'Links', createView: createLinksView, requiresEditor: true, isOutsideJournal: true},
  {name: 'members', label: 'Members', createView: createMembersView, isOutsideJournal: true},
  {name: 'settings', label: 'Settings', createView: createSettingsView, isOutsideJournal: true},
];

export function createNamespaceView(namespace, [tabName, ...names], signal) {
  const isEditor = namespace.role !== 'viewer';
  const canEdit = isEditor && !namespace.archived;
  const tabs = TABS.filter((tab) => isEditor || !tab.requiresEditor);
  const currentTab = tabs.find((tab) => tab.name === tabName) ?? tabs[0];
  const target = tabName === 'entry' ? {path: '', fileID: names[0]} : {path: joinPath(...names)};
  let conflicts; // A promise of the current refresh.
  const view = currentTab.createView({namespace, ...target, signal, canEdit, getConflicts: () => conflicts});
  const conflictCount = createElement('span.badge.warning', {hidden: true});
  const connection = createElement('span.badge', {role: 'status'}, 'Connecting');
  const tabLinks = tabs.map((tab) =>
    createElement('a', {href: `#/n/${namespace.id}/${tab.name}`, 'aria-current': tab === currentTab && 'page'}, tab.label, tab.name === 'conflicts' && [' ', conflictCount]));

  async function countConflicts() {
    const {copies, marks, hasMore} = await (conflicts = listConflicts(namespace));
    const count = copies.length + new Set(marks.map((mark) => `${mark.superseded_seq}/${mark.document}`)).size;
    conflictCount.textContent = hasMore ? `${count}+` : count || '';
    conflictCount.hidden = count === 0;
  }
  function setConnected(isConnected) {
    connection.textContent = isConnected ? 'Live' : 'Reconnecting';
    connection.classList.toggle('warning', !isConnected);
  }
  const settingsLink = tabLinks.pop(); // A phone has no room for it among the tabs.
  return {
    content: [createToolbar(createHeading(namespace.name), namespace.archived && createBadge('Archived', 'warning'), connection, settingsLink), createElement('nav.tabs', {'aria-label': 'Sections'}, tabLinks), ...view.content],
    refresh: () => Promise.all([countConflicts(), view.refresh()]),
    subscribe: (refresh) => watchNamespace(namespace, signal, refresh, setConnected, currentTab.isOutsideJournal),
  };
}
