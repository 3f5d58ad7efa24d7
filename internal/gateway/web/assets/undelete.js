// @ts-check
// Undeletes an entry with everything that was beneath it, by the plan of the server.

/** @import {FileInfo, Namespace, Operation} from './types.js' */

import {commitOperations, readNamespace} from './api.js';

const MAX_OPERATIONS_PER_COMMIT = 4096;

/**
 * Commits operations in as few commits as the limits allow. Returns the number that were left out because they conflict.
 * @param {Namespace} namespace
 * @param {Operation[]} operations
 * @param {number} requiredCount The number of leading operations that cannot be left out.
 */
async function commitInBatches(namespace, operations, requiredCount) {
  let skippedCount = 0;
  for (let start = 0, batchLength = MAX_OPERATIONS_PER_COMMIT; start < operations.length;) {
    await commitOperations(namespace, operations.slice(start, start + batchLength)).then(() => { start += batchLength; }, (error) => {
      if (error.code === 'too_large' && batchLength > 1) batchLength /= 2;
      else if (['conflict', 'purged'].includes(error.code) && start + error.operationIndex >= requiredCount) skippedCount += operations.splice(start + error.operationIndex, 1).length;
      else throw start ? new Error(`Only ${start} of ${operations.length} entries are restored, and "tessera restore" completes the rest: ${error.message}`) : error;
    });
  }
  return skippedCount;
}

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
  omittedCount += await commitInBatches(namespace, operations, operations[0]?.file_id === file_id ? 1 : 0);
  return {omittedCount, earlierDeletionCount};
}
