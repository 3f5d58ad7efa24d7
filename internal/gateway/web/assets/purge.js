// The purge of superseded versions: a dry run, then a confirmation.

import {formatNamespaceURL, readNamespace, sendRequest} from './api.js';
import {openForm} from './dialogs.js';
import {createElement, createField, createHint, showNotification} from './dom.js';
import {formatSize, formatTime} from './format.js';

const DAY_MS = 86_400_000;
const MAX_VERSIONS_PER_PURGE = 256;
const MAX_SHOWN_VERSIONS = 100;

async function* listPlanPages(namespace, parameters) {
  let page;
  do {
    page = await readNamespace(namespace, 'superseded', {...parameters, page_token: page?.next_page_token});
    yield page;
  } while (page.next_page_token);
}

async function summarizePlan(namespace, parameters) {
  const summary = {count: 0, size: 0, shown: []};
  for await (const {files, history_id} of listPlanPages(namespace, {...parameters, limit: 10_000})) {
    summary.historyID ??= history_id;
    summary.count += files.length;
    summary.size += files.reduce((total, file) => total + file.size, 0);
    summary.shown.push(...files.slice(0, MAX_SHOWN_VERSIONS - summary.shown.length));
  }
  return summary;
}

/** Resolves to the number of purged versions. The server refuses the requests in any history but historyID. */
async function executePlan(namespace, parameters, historyID) {
  let purgedCount = 0;
  for await (const {files} of listPlanPages(namespace, {...parameters, limit: MAX_VERSIONS_PER_PURGE})) {
    const request = {versions: files.map(({file_id, revision}) => ({file_id, revision})), before: parameters.before, history_id: historyID, confirm: true};
    for (let hasMore = files.length > 0; hasMore;) {
      const result = await sendRequest('POST', formatNamespaceURL(namespace, 'superseded/purge'), request);
      purgedCount += result.purged.length;
      hasMore = result.has_more;
    }
  }
  return purgedCount;
}

const formatVersionCount = (count) => `${count.toLocaleString()} ${count === 1 ? 'version' : 'versions'}`;

export function openPurgeForm(namespace, onPurged) {
  openForm(`Purge old versions of ${namespace.name}`, [
    createField('File or folder (empty for all)', 'path', {required: false}),
    createField('Replaced at least this many days ago', 'days', {type: 'number', min: 0, max: 36_500, value: 90}),
    createHint('The last version of every file is kept, and so is what an open conflict needs. The next step erases nothing yet.'),
  ], 'List versions', async ({path, days}) => {
    const {time} = await sendRequest('GET', '/v1/me');
    const parameters = {path: path.replace(/^\/+|\/+$/g, ''), before: new Date(Date.parse(time) - days * DAY_MS).toISOString()};
    const {count, size, shown, historyID} = await summarizePlan(namespace, parameters);
    if (count === 0) throw new Error('No version was replaced that long ago, or all of them are needed.');
    openForm(`Purge ${formatVersionCount(count)}?`, [
      createElement('p', {}, `This frees at most ${formatSize(size)}, and cannot be undone.`),
      createElement('div.scrolling', {},
        shown.map((file) => createHint(`${file.path}, revision ${file.revision} of ${formatTime(file.time)}, ${formatSize(file.size)}`)),
        count > shown.length && createHint(`and ${(count - shown.length).toLocaleString()} more`)),
    ], 'Erase permanently', async () => {
      const purgedCount = await executePlan(namespace, parameters, historyID).finally(onPurged);
      setTimeout(showNotification, 0, `Purged ${formatVersionCount(purgedCount)}.`); // After the dialog has closed.
    });
  });
}
