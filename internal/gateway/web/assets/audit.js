// The audit log, newest first.

import {formatURL, sendRequest} from './api.js';
import {createButton, createElement, createHeading, createHint, createToolbar} from './dom.js';
import {formatTime} from './format.js';
import {createListFilter} from './list-filter.js';
import {createTable} from './table.js';

const MAX_PAGE_LENGTH = 10_000;
// A search examines this many events for each row that the table asks for.
const EXAMINED_EVENTS_PER_ROW = 250;
const MAX_DETAIL_LENGTH = 300;

const readPage = (after, limit) => sendRequest('GET', formatURL('/v1/audit', {after, limit}));

/** Returns the IDs of the namespaces whose names contain word. Events name a namespace only by its ID. */
async function findNamespaceIDs(word) {
  const ids = [];
  let page;
  do {
    page = await sendRequest('GET', formatURL('/v1/cluster/namespaces', {query: word, limit: 1000, page_token: page?.next_page_token}))
      .catch((error) => ['upgrade_pending', 'invalid_request'].includes(error.code) ? {namespaces: []} : Promise.reject(error));
    ids.push(...page.namespaces.map(({id}) => id));
  } while (page.next_page_token);
  return new Set(ids);
}

/** Returns the newest count events that contain every word of text, and how many events it has examined. */
async function listNewestEvents(count, text) {
  const {last_seq: lastSeq = 0} = await readPage(0, 1);
  const words = text.split(/\s+/).filter(Boolean);
  const idsOfWords = await Promise.all(words.map(findNamespaceIDs));
  const isMatch = (event) => words.every((word, index) =>
    idsOfWords[index].has(event.target.split(':')[0]) || [event.user, event.action, event.target, event.detail].some((field) => field.toLowerCase().includes(word)));
  const items = [];
  let endSeq = lastSeq;
  let examinedCount = 0;
  while (endSeq > 0 && items.length < count && examinedCount < count * EXAMINED_EVENTS_PER_ROW) {
    const limit = Math.min(text ? MAX_PAGE_LENGTH : count - items.length, MAX_PAGE_LENGTH, endSeq);
    const page = await readPage(endSeq - limit, limit);
    const events = page.events.filter((event) => event.seq <= endSeq);
    examinedCount += events.length;
    items.push(...events.filter(isMatch).reverse());
    endSeq = page.previous_seq ?? (events.length < limit ? 0 : endSeq - limit); // Cluster version 4 skips no seq, but drops its oldest events.
  }
  return {items: items.slice(0, count), hasMore: endSeq > 0 || items.length > count, examinedCount: endSeq > 0 ? examinedCount : 0};
}

function createTargetLink(target) {
  const [namespaceID] = target.match(/^[0-9a-f]{16}(?=:|$)/) ?? [];
  return namespaceID ? createElement('a', {href: `#/namespaces/${namespaceID}`}, target) : target;
}

export function createAuditView() {
  const filter = createListFilter('Search the events', () => table.refresh());
  const scopeHint = createHint('Saves, moves and deletions of files are not in this log. They are in the history and the Deleted tab of their namespace.');
  const extentHint = createHint('');
  const table = createTable({
    headings: ['Action', 'Time', 'User', 'Target', 'Detail'],
    emptyText: 'No event matches.',
    async load(count) {
      const text = filter.getText().toLowerCase();
      const result = await listNewestEvents(count, text);
      extentHint.textContent = text && result.examinedCount ? `Searched the newest ${result.examinedCount.toLocaleString()} events.` : '';
      return result;
    },
    getID: (event) => event.seq,
    renderCells: ({action, time, user, target, detail}) => [
      createElement('strong', {}, action), formatTime(time), user, createTargetLink(target),
      detail.length > MAX_DETAIL_LENGTH ? `${detail.slice(0, MAX_DETAIL_LENGTH)}…` : detail,
    ],
  });
  return {content: [createToolbar(createHeading('Audit log'), createButton('Refresh', table.refresh)), scopeHint, filter.element, table.element, extentHint], refresh: table.refresh};
}
