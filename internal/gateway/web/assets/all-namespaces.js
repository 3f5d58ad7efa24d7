// An administrator's view of all namespaces. It shows no content.

import {formatURL, readNamespace, sendRequest} from './api.js';
import {createBadge, createElement, createHeading, createHint, createRow, createToolbar} from './dom.js';
import {compareNames, formatSize, formatTime} from './format.js';
import {createListFilter} from './list-filter.js';
import {createLocksView} from './locks.js';
import {createMembersView} from './members.js';
import {createSettingsView} from './namespace-settings.js';
import {createTable} from './table.js';

/** The server lists by ID, so only a complete list is sorted by name. */
async function listNamespaces(count, filter) {
  const items = [];
  let page;
  do {
    page = await sendRequest('GET', formatURL('/v1/cluster/namespaces', {...filter, limit: count - items.length, page_token: page?.next_page_token}));
    items.push(...page.namespaces);
  } while (page.next_page_token && items.length < count);
  const hasMore = Boolean(page.next_page_token);
  return {items: hasMore ? items : items.sort((left, right) => compareNames(left.name, right.name)), hasMore};
}

const formatOwners = ({owners, disabled_owners = [], groups = []}) => [
  ...owners.map((user) => disabled_owners.includes(user) ? `${user} (disabled)` : user),
  ...groups.filter(({role}) => role === 'owner').map(({name}) => `${name} (group)`),
].join(', ');

function formatMemberCounts({member_count, user_count = member_count, groups = []}) {
  const groupMemberCount = groups.reduce((sum, group) => sum + (group.member_count ?? 0), 0);
  return user_count.toLocaleString() + (groups.length ? `, and ${groupMemberCount.toLocaleString()} in groups` : '');
}

function createListView(member) {
  const filter = createListFilter('Search by name or ID', () => table.refresh());
  const table = createTable({
    headings: ['Name', 'Owners', 'Members', 'Changed', 'Quota'],
    emptyText: 'No namespace matches.',
    load: (count) => listNamespaces(count, {query: filter.getText(), member}),
    getID: (summary) => summary.id,
    renderCells: (summary) => [
      createRow(createElement('a.name', {href: `#/namespaces/${summary.id}`}, createElement('bdi', {}, summary.name)), summary.archived && createBadge('Archived', 'warning')),
      formatOwners(summary),
      formatMemberCounts(summary),
      formatTime(summary.changed_at),
      summary.quota_bytes > 0 && `${formatSize(summary.stored_bytes)} of ${formatSize(summary.quota_bytes)}`,
    ],
  });
  return {content: [createHeading(member ? `Namespaces of ${member}` : 'All namespaces'), filter.element, table.element], refresh: table.refresh};
}

function createDetailView(id, signal) {
  const namespace = {id: encodeURIComponent(id), role: 'owner'}; // An administrator has the rights of an owner in these views.
  const [settings, members, locks] = [createSettingsView, createMembersView, createLocksView].map((createView) => createView({namespace, signal}));
  const heading = createHeading('Namespace');
  const badges = createRow();
  async function refresh() {
    const summary = await readNamespace(namespace, 'summary');
    heading.textContent = namespace.name = summary.name;
    badges.replaceChildren(summary.archived ? createBadge('Archived', 'warning') : '');
    await Promise.all([settings, members, locks].map((view) => view.refresh()));
  }
  return {
    content: [
      createToolbar(heading, badges),
      createHint(`ID ${id}. To read its files, add yourself as a member. The members see that, and the audit log records it.`),
      settings.content, createElement('h2', {}, 'Members'), members.content, createElement('h2', {}, 'Locks'), locks.content,
    ],
    refresh,
  };
}

/** The routes are namespaces, namespaces/ID and namespaces/of/USER. */
export const createAllNamespacesView = ([id, member], signal) => id && !member ? createDetailView(id, signal) : createListView(member);
