import {createButton, createElement, createListRenderer} from './dom.js';

const PAGE_LENGTH = 200;

/**
 * Returns a table that grows as the user scrolls. load(count) resolves to {items, hasMore} for the
 * first count items, and renderCells(item) returns one cell for each heading. A table whose items
 * can change passes getID(item), so that a row keeps the focus.
 */
export function createTable({headings, emptyText, load, getID, renderCells}) {
  let rowLimit = PAGE_LENGTH;
  let startedLoadCount = 0;
  let displayedLoadNumber = 0;
  const body = createElement('tbody');
  const table = createElement('table', {hidden: true},
    createElement('thead', {}, createElement('tr', {}, headings.map((heading) => createElement('th', {scope: 'col', 'aria-label': heading || 'Actions'}, heading)))),
    body);
  const placeholder = createElement('p.loading', {}, 'Loading…');
  const renderRows = createListRenderer(body, (item) => createElement('tr', {}, renderCells(item).map((cell, index) => createElement('td', {'data-heading': index > 0 && headings[index] || false}, cell))), getID);
  const moreButton = createButton('Show more', () => {
    rowLimit += Math.max(PAGE_LENGTH, Math.floor(rowLimit / 2));
    return refresh();
  }, '', {hidden: true});
  new IntersectionObserver((entries) => entries.at(-1).isIntersecting && moreButton.click(), {rootMargin: '600px'}).observe(moreButton);

  async function refresh() {
    const loadNumber = ++startedLoadCount;
    const {items, hasMore} = await load(rowLimit);
    if (loadNumber < displayedLoadNumber) return;
    displayedLoadNumber = loadNumber;
    renderRows(items ?? []);
    table.hidden = !items?.length;
    placeholder.hidden = !table.hidden;
    placeholder.textContent = emptyText;
    placeholder.classList.remove('loading');
    moreButton.hidden = !hasMore;
  }
  return {element: createElement('div.card.table', {}, table, placeholder, moreButton), refresh};
}
