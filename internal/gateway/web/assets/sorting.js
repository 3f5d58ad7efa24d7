// @ts-check
// Column headings that select the order of a listing. A tab keeps its order across directories and reloads.

/** @import {SortOrder} from './directory-listing.js' */

import {createButton} from './dom.js';

const STORAGE_KEY = 'sort-order';
// The first click on these shows the largest or the newest entry first.
const DESCENDING_COLUMNS = ['Size', 'Modified'];

/** @returns {SortOrder} */
export const readSortOrder = () => JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? 'null') ?? {column: 'Name', isDescending: false};

/**
 * Puts a button into each of cells, whose text names a column.
 * @param {HTMLElement[]} cells
 * @param {() => Promise<unknown>} onChange
 */
export function addSortButtons(cells, onChange) {
  const cellByColumn = new Map(cells.map((cell) => [cell.textContent, cell]));
  function displayOrder() {
    const order = readSortOrder();
    const direction = order.isDescending ? 'descending' : 'ascending';
    for (const [column, cell] of cellByColumn) cell.ariaSort = column === order.column ? direction : null;
  }
  for (const [column, cell] of cellByColumn) {
    cell.replaceChildren(createButton(column, () => {
      const order = readSortOrder();
      sessionStorage.setItem(STORAGE_KEY, JSON.stringify({column, isDescending: column === order.column ? !order.isDescending : DESCENDING_COLUMNS.includes(column)}));
      displayOrder();
      return onChange();
    }, 'sort', {'aria-label': `Sort by ${column}`}));
  }
  displayOrder();
}
