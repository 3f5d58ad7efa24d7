// The usage of one namespace, and what its owners and administrators can change.

import {formatNamespaceURL, readNamespace, sendRequest, session} from './api.js';
import {openConfirmation, openForm} from './dialogs.js';
import {createButton, createElement, createField, createHint, createRow, createSelect, showError} from './dom.js';
import {formatSize} from './format.js';
import {getMemberPath, selectUserGroups} from './members.js';
import {openPurgeForm} from './purge.js';

const BYTES_BY_UNIT = {MB: 1e6, GB: 1e9, TB: 1e12};

const reloadRoute = () => dispatchEvent(new Event('route-invalidated'));

const createMetric = (title, byteCount, ...details) =>
  createElement('section.card.stack', {}, createElement('h2.muted', {}, title), createElement('p.metric', {}, formatSize(byteCount)), details);

const createUsageMetrics = ({file_count, current_bytes, historical_bytes, total_bytes, quota_bytes}) => [
  createMetric('Current files', current_bytes, createHint(`in ${file_count.toLocaleString()} ${file_count === 1 ? 'file' : 'files'}`)),
  createMetric('History', historical_bytes, createHint('in earlier versions and deleted files')),
  createMetric('Total', total_bytes,
    quota_bytes > 0 && createElement('progress', {value: total_bytes, max: quota_bytes, 'aria-label': 'Quota used'}),
    createHint(quota_bytes > 0 ? `of a quota of ${formatSize(quota_bytes)}` : 'without a quota')),
];

/** Mirrors TransferNamespace in the Go SDK. */
async function transferNamespace(namespace, user) {
  const setMember = (path, body) => sendRequest('PUT', formatNamespaceURL(namespace, path), body);
  await setMember(`members/${user}`, {role: 'owner'});
  const {members, groups = []} = await readNamespace(namespace, 'members');
  const staysOwner = (member) => member.user === user || (namespace.home && member.user === namespace.name);
  const owners = [...members.filter((member) => member.user && !staysOwner(member)), ...groups].filter(({role}) => role === 'owner');
  const callerGroups = await selectUserGroups(session.identity.user, groups);
  const isCaller = (member) => member.user === session.identity.user || callerGroups.includes(member);
  // The caller may need the role for the other changes.
  for (const owner of owners.sort((left, right) => isCaller(left) - isCaller(right))) await setMember(getMemberPath(owner), {role: 'editor', expected_role: 'owner'});
}

function createActions(summary, isOwner, onPurged) {
  const {administrator} = session.identity;
  const update = (fields) => sendRequest('PATCH', `/v1/namespaces/${summary.id}`, fields).then(reloadRoute);
  const openRenameForm = () => openForm(`Rename ${summary.name}`, [
    createField('Name', 'name', {value: summary.name}),
    createHint('Synced folders and links keep working. The folder on each member\'s drive gets the new name.'),
  ], 'Rename', update);
  const confirmArchiving = () => openConfirmation(`Archive ${summary.name}?`,
    'It becomes read-only for everyone until it is unarchived. Devices keep their unsent changes.', 'Archive', () => update({archived: true}));
  const openTransferForm = () => openForm(`Hand over ${summary.name}`, [
    createField('New owner', 'user'), createHint('The present owners, also groups, become editors.'),
  ], 'Hand over', ({user}) => transferNamespace(summary, user.trim()).then(reloadRoute));
  const quotaUnit = Object.keys(BYTES_BY_UNIT).findLast((unit) => BYTES_BY_UNIT[unit] <= (summary.quota_bytes || BYTES_BY_UNIT.GB)) ?? 'MB';
  const openQuotaForm = () => openForm(`Quota of ${summary.name}`, [
    createField('Size', 'size', {type: 'number', min: 1e-6, max: 1e6, step: 'any', required: false, value: summary.quota_bytes / BYTES_BY_UNIT[quotaUnit] || ''}),
    createElement('label', {}, 'Unit', createSelect({name: 'unit'}, Object.keys(BYTES_BY_UNIT).map((unit) => [unit, unit]), quotaUnit)),
    createHint('It limits the total, history included. Leave the size empty for no quota.'),
  ], 'Save', ({size, unit}) => update({quota_bytes: Math.round(size * BYTES_BY_UNIT[unit])}));
  return [
    (isOwner || administrator) && [
      !summary.home && createButton('Rename', openRenameForm),
      summary.archived ? createButton('Unarchive', () => update({archived: false})) : createButton('Archive', confirmArchiving),
      createButton('Hand over', openTransferForm),
    ],
    administrator && [createButton('Set quota', openQuotaForm), createButton('Purge old versions', () => openPurgeForm(summary, onPurged), 'danger')],
  ].flat().filter(Boolean);
}

/** A measurement reads every revision, so it runs once and does not delay the page. */
export function createSettingsView({namespace}) {
  const metrics = createElement('div.grid', {}, createElement('p.muted.loading', {}, 'Measuring the usage…'));
  const actions = createRow();
  const measureUsage = () => readNamespace(namespace, 'usage')
    .then((usage) => metrics.replaceChildren(...createUsageMetrics(usage)), showError);
  let shownKey;
  async function refresh() {
    const summary = await readNamespace(namespace, 'summary');
    const key = JSON.stringify([summary.name, summary.archived, summary.quota_bytes]);
    if (key === shownKey) return;
    shownKey = key;
    actions.replaceChildren(...createActions(summary, namespace.role === 'owner', measureUsage));
    measureUsage();
  }
  return {content: [metrics, actions], refresh};
}
