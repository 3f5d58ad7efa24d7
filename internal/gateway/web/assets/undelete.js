// @ts-check
// Undeletes an entry with everything that was beneath it, by the plan of the server.

/** @import {FileInfo, Namespace, Operation} from './types.js' */

import {findEntry, readNamespace} from './api.js';
import {commitInBatches} from './batches.js';
import {getBaseName, joinPath} from './format.js';
import {listTreeFiles} from './listings.js';

/**
 * Reports whether the directory occupant, as of seq, holds a file that is not from the deleted directory. Without one, it results from a partial undeletion.
 * @param {Namespace} namespace
 * @param {FileInfo} deletion
 * @param {FileInfo} occupant
 * @param {number} seq
 */
async function hasUnrelatedFile(namespace, deletion, occupant, seq) {
  const formatVersion = (/** @type {FileInfo} */ {path, content_id, target}) => JSON.stringify([path, content_id, target]);
  const deletedDirectory = await readNamespace(namespace, 'stat', {file_id: deletion.file_id, revision: deletion.revision - 1});
  const deletedFiles = await listTreeFiles(namespace, deletedDirectory, deletion.revision - 1);
  const [deletedIDs, deletedVersions] = [new Set(deletedFiles.map(({file_id}) => file_id)), new Set(deletedFiles.map(formatVersion))];
  return (await listTreeFiles(namespace, occupant, seq)).some((file) => !deletedIDs.has(file.file_id) && !deletedVersions.has(formatVersion(file)));
}

/**
 * Returns the directory that is at the destination of deletion as of seq, or null. The destination is beneath the nearest ancestor that exists.
 * @param {Namespace} namespace
 * @param {FileInfo} deletion
 * @param {number} seq
 */
async function findOccupant(namespace, deletion, seq) {
  const names = [];
  for (let file_id = deletion.file_id; ;) {
    const past = await readNamespace(namespace, 'stat', {file_id, revision: deletion.revision - 1});
    names.unshift(getBaseName(past.path));
    file_id = past.parent_id;
    const ancestor = await findEntry(namespace, {file_id, revision: seq});
    if (ancestor) return findEntry(namespace, {path: joinPath(ancestor.path, ...names), revision: seq});
  }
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
  let omittedCount = 0, earlierDeletionCount = 0, seq = 0, pageToken;
  do {
    /** @type {any} */
    const page = await readNamespace(namespace, 'undeletion', {file_id, seq: revision - 1, page_token: pageToken})
      .catch((error) => Promise.reject(error.code === 'conflict' ? occupiedError : error));
    for (const step of page.steps) operations.push(step.operation);
    omittedCount += page.omitted_paths?.length ?? 0;
    earlierDeletionCount += page.earlier_deletion_count ?? 0;
    [seq, pageToken] = [page.seq, page.next_page_token];
  } while (pageToken);
  const occupant = deletion.kind === 'directory' && await findOccupant(namespace, deletion, seq);
  if (occupant && await hasUnrelatedFile(namespace, deletion, occupant, seq)) throw occupiedError;
  if (operations.length === 0) throw new Error(`Nothing of ${path} can be restored. Its files have been purged, or have returned already.`);
  omittedCount += await commitInBatches(namespace, operations, operations[0]?.file_id === file_id ? 1 : 0,
    (count) => `Only ${count} of ${operations.length} entries are restored, and "tessera restore" completes the rest`);
  return {omittedCount, earlierDeletionCount};
}
