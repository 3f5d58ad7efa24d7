// @ts-check
// Undeletes an entry with everything that was beneath it, by the plan of the server.

/** @import {FileInfo, Namespace, Operation} from './types.js' */

import {readNamespace} from './api.js';
import {commitInBatches} from './batches.js';

/**
 * Undoes deletion, an item of the Deleted listing. Returns the numbers of entries that stay deleted.
 * @param {Namespace} namespace
 * @param {FileInfo} deletion
 */
export async function undeleteEntry(namespace, deletion) {
  const {file_id, path, revision} = deletion;
  const {files: [lastEvent]} = await readNamespace(namespace, 'history', {file_id, limit: 1});
  if (lastEvent.revision !== revision) throw new Error(`${path} has changed since it was shown, so nothing was done.`);
  const occupiedError = new Error(`Another entry is now called ${path}. Rename it, and then restore this one.`);
  /** @type {Operation[]} */
  const operations = [];
  let omittedCount = 0, earlierDeletionCount = 0, pageToken;
  do {
    /** @type {any} */
    const page = await readNamespace(namespace, 'undeletion', {file_id, seq: revision - 1, page_token: pageToken})
      .catch((error) => Promise.reject(error.code === 'conflict' ? occupiedError : error));
    for (const step of page.steps) operations.push(step.operation);
    omittedCount += page.omitted_paths?.length ?? 0;
    earlierDeletionCount += page.earlier_deletion_count ?? 0;
    pageToken = page.next_page_token;
  } while (pageToken);
  omittedCount += await commitInBatches(namespace, operations, operations[0]?.file_id === file_id ? 1 : 0,
    (count) => `Only ${count} of ${operations.length} entries are restored, and "tessera restore" completes the rest`);
  return {omittedCount, earlierDeletionCount};
}
