// Search by name: the form in the sidebar, and the view of the route #/search/QUERY.

import {formatURL, sendRequest} from './api.js';
import {createElement, createFileLabel, createHeading, createHint} from './dom.js';
import {describeError} from './errors.js';
import {encodePath, formatSize, formatTime, getBaseName, getParentPath, joinPath} from './format.js';
import {createTable} from './table.js';

function getCurrentQuery() {
  const [, section, query = ''] = location.hash.split('/');
  return section === 'search' ? decodeURIComponent(query) : '';
}

export function createSearchForm() {
  const input = createElement('input', {
    type: 'search', name: 'query', value: getCurrentQuery(), required: true, placeholder: 'Search by name', 'aria-label': 'Search by name',
    autocomplete: 'off', autocapitalize: 'off', enterkeyhint: 'search',
  });
  function submitQuery(event) {
    event.preventDefault();
    const query = input.value.trim();
    if (query === getCurrentQuery()) dispatchEvent(new Event('route-invalidated'));
    else location.hash = `#/search/${encodeURIComponent(query)}`;
  }
  return createElement('form.search', {role: 'search', onsubmit: submitQuery}, input);
}

function renderMatch(match) {
  const formatRoute = (path) => `#/n/${match.namespace}/files/${encodePath(path)}`;
  const parentPath = getParentPath(match.path);
  return [
    createElement('a.name', {href: formatRoute(match.path)}, createFileLabel(getBaseName(match.path), match.kind)),
    createElement('a', {href: formatRoute(parentPath)}, createElement('bdi', {}, joinPath(match.namespace_name, parentPath))),
    match.kind === 'file' ? formatSize(match.size ?? 0) : '',
    formatTime(match.time),
  ];
}

export function createSearchView([query], signal) {
  if (!query) return {content: [createHeading('Search'), createHint('Type a part of a name into the search box.')]};
  const matches = [];
  let pageToken = '';
  let isComplete = false;
  let requestedCount = 0;
  let isReading = false;
  const status = createElement('p.muted', {role: 'status'});
  const errorMessage = createElement('p.card.error', {role: 'alert', hidden: true});
  const needsPage = () => !isComplete && matches.length < requestedCount && !signal.aborted;

  // A page may be short or empty, so the table shows each one while the next is read.
  async function readPages() {
    isReading = true;
    errorMessage.hidden = true;
    try {
      while (needsPage()) {
        status.textContent = 'Searching…';
        const page = await sendRequest('GET', formatURL('/v1/search', {query, page_token: pageToken, limit: requestedCount - matches.length}));
        matches.push(...page.matches);
        pageToken = page.next_page_token;
        isComplete = !pageToken;
        table.element.hidden = !matches.length;
        await table.refresh();
      }
      status.textContent = isComplete ? `Matches: ${matches.length}` : `Matches so far: ${matches.length}. Scroll down for more, or add a word.`;
    } catch (error) {
      status.textContent = 'The search is incomplete.';
      errorMessage.textContent = describeError(error);
      errorMessage.hidden = false;
    }
    isReading = false;
  }
  const table = createTable({
    headings: ['Name', 'Folder', 'Size', 'Changed'],
    emptyText: '',
    async load(count) {
      requestedCount = count;
      if (!isReading) readPages();
      return {items: [...matches], hasMore: !isComplete && matches.length >= count};
    },
    renderCells: renderMatch,
  });
  table.element.hidden = true;
  return {content: [createHeading(`Search for “${query}”`), status, errorMessage, table.element], refresh: table.refresh};
}
