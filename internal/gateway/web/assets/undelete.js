// @ts-check
// Undeletes an entry with everything that was beneath it, as PlanUndelete of the Go SDK does.

/** @import {FileInfo, Namespace, Operation} from './types.js' */

import {commitOperations, findEntry, readNamespace, readSeq} from './api.js';
import {getDatabasePath, getPrimaryPath} from './companions.js';
import {getBaseName, getParentPath, joinPath} from './format.js';

const MAX_OPERATIONS_PER_COMMIT = 4096;
const PAGE_LENGTH = 1000;
// The longest interval between two commits of one recursive deletion.
const MAX_DELETION_PAUSE_MS = 60_000;

/**
 * @param {Namespace} namespace
 * @param {string} listing
 * @param {object} parameters
 * @returns {AsyncGenerator<FileInfo>}
 */
async function* iterateListing(namespace, listing, parameters) {
  /** @type {{files?: FileInfo[], next_page_token?: string}} */
  let page = {};
  do {
    page = await readNamespace(namespace, listing, {...parameters, limit: PAGE_LENGTH, page_token: page.next_page_token});
    yield* page.files ?? [];
  } while (page.next_page_token);
}

/**
 * Returns root and its descendants as of seq, parents first.
 * @param {Namespace} namespace
 * @param {FileInfo | null} root
 * @param {number} seq
 */
async function listTree(namespace, root, seq) {
  const entries = root ? [root] : [];
  if (root?.kind === 'directory') for await (const entry of iterateListing(namespace, 'tree', {path: root.path, seq})) entries.push(entry);
  return entries;
}

/**
 * Returns deletion and its earlier parts, newest first. A sync client commits a recursive deletion while it is in progress.
 * @param {Namespace} namespace
 * @param {FileInfo} deletion
 */
async function listParts(namespace, deletion) {
  const parts = [deletion];
  if (deletion.kind !== 'directory') return parts;
  for await (const other of iterateListing(namespace, 'deleted', {})) {
    if (Date.parse(parts[parts.length - 1].time) - Date.parse(other.time) > MAX_DELETION_PAUSE_MS) break;
    if (other.revision <= deletion.revision && other.device === deletion.device && other.path.startsWith(`${deletion.path}/`)) parts.push(other);
  }
  return parts;
}

/**
 * Returns a key that is equal for paths beneath rootPath that may be valid only together: a file and its
 * companions, or the contents of a directory with an extension, which may be a package or ".git".
 * @param {string} rootPath
 * @param {string} path
 */
function getUnitKey(rootPath, path) {
  const relativePath = path.split('/').slice(rootPath.split('/').length - 1).join('/').toLowerCase();
  return relativePath.match(/^.*?\.[a-z][\w-]*\//s)?.[0] ?? getPrimaryPath(relativePath);
}

/**
 * Returns every entry that deletion and its earlier parts deleted, parents first, with the seq of its last state.
 * An earlier deletion is no such part if its device wrote to the tree afterwards, or if anyone wrote to its unit.
 * @param {Namespace} namespace
 * @param {FileInfo} deletion
 */
async function listDeletedTree(namespace, deletion) {
  /** @type {Map<string, FileInfo & {seq: number}>} */
  const entryByPath = new Map();
  const writeSeqByUnit = new Map();
  let deviceWriteSeq = 0;
  for (const part of await listParts(namespace, deletion)) {
    const partPath = part.path.toLowerCase();
    const isVacant = entryByPath.get(getParentPath(partPath))?.file_id === part.parent_id && !entryByPath.has(partPath);
    const writeSeq = Math.max(deviceWriteSeq, writeSeqByUnit.get(getUnitKey(deletion.path, partPath)) ?? 0);
    if (part !== deletion && (!isVacant || part.revision <= writeSeq)) continue;
    const seq = part.revision - 1;
    const root = await findEntry(namespace, {file_id: part.file_id, revision: seq});
    const isCheckpointedLog = (entryByPath.get(getDatabasePath(partPath))?.revision ?? 0) > root?.revision;
    for (const entry of isCheckpointedLog ? [] : await listTree(namespace, root, seq)) {
      const path = (part.path + entry.path.slice(root.path.length)).toLowerCase(); // The deleting commit may have moved root.
      const unitKey = getUnitKey(deletion.path, path);
      entryByPath.set(path, {...entry, seq});
      writeSeqByUnit.set(unitKey, Math.max(writeSeqByUnit.get(unitKey) ?? 0, entry.revision));
      if (entry.device === deletion.device) deviceWriteSeq = Math.max(deviceWriteSeq, entry.revision);
    }
  }
  return entryByPath;
}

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
 * Undoes deletion, an item of the Deleted listing. If a directory has taken the path of a deleted one, it receives the
 * entries whose names are free. Returns the number of entries that are left out because another one has their name.
 * @param {Namespace} namespace
 * @param {FileInfo} deletion
 */
export async function undeleteEntry(namespace, deletion) {
  const seq = await readSeq(namespace);
  const {files: [lastEvent]} = await readNamespace(namespace, 'history', {file_id: deletion.file_id, limit: 1});
  if (lastEvent.revision !== deletion.revision) throw new Error(`${deletion.path} has changed since it was shown, so nothing was done.`);
  const parent = await findEntry(namespace, {file_id: deletion.parent_id, revision: seq});
  const targetPath = parent ? joinPath(parent.path, getBaseName(deletion.path)) : deletion.path;
  const occupant = await findEntry(namespace, {path: targetPath, revision: seq});
  if (occupant && (occupant.kind !== 'directory' || deletion.kind !== 'directory' || targetPath !== deletion.path)) {
    throw new Error(`Another ${occupant.kind === 'directory' ? 'folder' : 'file'} is now called ${occupant.path}. Rename it, and then restore this one.`);
  }
  const existing = await listTree(namespace, occupant, seq);
  const kindByPath = new Map(existing.map(({path, kind}) => [path.toLowerCase(), kind])).set(getParentPath(deletion.path).toLowerCase(), 'directory');
  const presentIDs = new Set(existing.map(({file_id}) => file_id));
  const deletedByPath = await listDeletedTree(namespace, deletion);
  const unitsWithOtherVersion = new Set(existing
    .filter(({kind, path, content_id}) => kind === 'file' && deletedByPath.get(path.toLowerCase())?.content_id !== content_id)
    .map(({path}) => getUnitKey(deletion.path, path)));
  const operations = [];
  let occupiedCount = 0;
  for (const [path, {file_id, path: pastPath, kind, conflict_of, seq: source_revision}] of deletedByPath) {
    if (presentIDs.has(file_id) || (kind === 'directory' && kindByPath.get(path) === kind)) continue;
    if (kindByPath.has(path) || kindByPath.get(getParentPath(path)) !== 'directory' || unitsWithOtherVersion.has(getUnitKey(deletion.path, path))) {
      occupiedCount++;
      continue;
    }
    kindByPath.set(path, kind);
    presentIDs.add(file_id);
    operations.push({op: 'restore', ...occupant ? {path: pastPath} : {file_id}, base_revision: 0, source_revision, conflict_of});
  }
  return occupiedCount + await commitInBatches(namespace, operations, occupant ? 0 : 1);
}
