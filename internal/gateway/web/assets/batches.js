// @ts-check
// Operations that may exceed the limits of one commit.

/** @import {Namespace, Operation} from './types.js' */

import {commitOperations} from './api.js';
import {describeError} from './errors.js';

const MAX_OPERATIONS_PER_COMMIT = 4096;

/**
 * Commits operations in as few commits as the limits allow. Returns the number that were left out because they conflict.
 * @param {Namespace} namespace
 * @param {Operation[]} operations
 * @param {number} requiredCount The number of leading operations that cannot be left out.
 * @param {(appliedCount: number) => string} describeProgress It starts the message of a failure after the first commit.
 */
export async function commitInBatches(namespace, operations, requiredCount, describeProgress) {
  let skippedCount = 0;
  for (let start = 0, batchLength = MAX_OPERATIONS_PER_COMMIT; start < operations.length;) {
    await commitOperations(namespace, operations.slice(start, start + batchLength)).then(() => { start += batchLength; }, (error) => {
      if (error.code === 'too_large' && batchLength > 1) batchLength /= 2;
      else if (['conflict', 'purged'].includes(error.code) && start + error.operationIndex >= requiredCount) skippedCount += operations.splice(start + error.operationIndex, 1).length;
      else throw start ? new Error(`${describeProgress(start)}: ${describeError(error).replace(', so nothing was done', '')}`) : error;
    });
  }
  return skippedCount;
}
