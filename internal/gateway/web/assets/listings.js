// @ts-check
// Listings as the pages display them.

/** @import {Conflict, FileInfo, Namespace} from './types.js' */

import {readListing, readNamespace} from './api.js';
import {compareNames} from './format.js';

const MAX_LISTED_CONFLICTS = 1000;
// The server orders names by their bytes, so only a directory that is read whole can be sorted otherwise.
const MAX_SORTED_ENTRIES = 1000;

/**
 * Omits newParameters if the gateway refuses them, as one of the previous release does during an upgrade.
 * @type {(namespace: Namespace, suffix: string, parameters: object, newParameters: object) => Promise<any>}
 */
export const readWithNewParameters = (namespace, suffix, parameters, newParameters) => readNamespace(namespace, suffix, {...parameters, ...newParameters})
  .catch((error) => error.code === 'invalid_request' ? readNamespace(namespace, suffix, parameters) : Promise.reject(error));

/**
 * Returns the first conflict copies and supersession marks.
 * @param {Namespace} namespace
 */
export async function listConflicts(namespace) {
  /** @type {{items: Conflict[], hasMore: boolean}} */
  const {items: conflicts, hasMore} = await readListing(MAX_LISTED_CONFLICTS, async (/** @type {object} */ paging) => {
    const page = await readWithNewParameters(namespace, 'conflicts', paging, {include: 'superseded'});
    return {...page, files: page.conflicts};
  });
  const isMark = (/** @type {Conflict} */ {kind}) => kind === 'superseded';
  return {copies: conflicts.filter((conflict) => !isMark(conflict)), marks: conflicts.filter(isMark), hasMore};
}

/**
 * Is readListing for a directory, with numbers in names ordered by value.
 * @param {number} count
 * @param {(paging: object) => Promise<unknown>} readPage
 */
export async function readDirectory(count, readPage) {
  const {items, hasMore} = await readListing(Math.max(count, MAX_SORTED_ENTRIES), readPage);
  if (!hasMore && items.length <= MAX_SORTED_ENTRIES) items.sort((left, right) => compareNames(left.name ?? left.path, right.name ?? right.path));
  return {items: items.slice(0, count), hasMore: hasMore || items.length > count};
}

/**
 * Returns the files and symlinks beneath directory, with paths relative to it.
 * @param {Namespace} namespace
 * @param {FileInfo} directory
 * @param {number} [seq] The seq at which the path of directory is valid, if it is not the current one.
 */
export async function listTreeFiles(namespace, {path}, seq) {
  /** @type {FileInfo[]} */
  const files = [];
  let page;
  do {
    page = await readNamespace(namespace, 'tree', {path, seq, page_token: page?.next_page_token});
    for (const file of page.files ?? []) if (file.kind !== 'directory') files.push({...file, path: file.path.slice(path.length + 1)});
  } while (page.next_page_token);
  return files;
}
