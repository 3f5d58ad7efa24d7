// @ts-check
// The revision of each file that this browser last downloaded or uploaded.

/** @import {FileInfo, Namespace} from './types.js' */

import {readNamespace} from './api.js';

const HISTORY_LENGTH = 100;

/** @type {(user: string, namespace: Namespace, fileID: number) => string} */
const formatBaseKey = (user, namespace, fileID) => `base/${user}/${namespace.history_id}/${namespace.id}/${fileID}`;

/** @type {(user: string, namespace: Namespace, fileID: number) => {revision: number, copy?: {file_id: number, revision: number}} | null} */
export const readBase = (user, namespace, fileID) => JSON.parse(localStorage.getItem(formatBaseKey(user, namespace, fileID)) ?? 'null');

/**
 * @param {string} user
 * @param {Namespace} namespace
 * @param {{file_id: number, revision: number}} file
 * @param {{file_id: number, revision: number}} [copy] The conflict copy that this browser has since uploaded for it.
 */
export function recordBase(user, namespace, {file_id, revision}, copy) {
  const key = formatBaseKey(user, namespace, file_id);
  try {
    localStorage.setItem(key, JSON.stringify({revision, copy}));
  } catch {
    localStorage.clear(); // The quota is exhausted. Without a record, an upload asks before it replaces a file.
  }
}

/**
 * Returns the newest revisions of file, and those that changed its content.
 * @param {Namespace} namespace
 * @param {FileInfo} file
 */
export async function readEdits(namespace, file) {
  /** @type {{files: FileInfo[]}} */
  const {files: history} = await readNamespace(namespace, 'history', {file_id: file.file_id, limit: HISTORY_LENGTH});
  const revisions = history.filter((past) => past.op !== 'delete');
  const edits = revisions.filter((past, index) => past.content_id !== revisions[index + 1]?.content_id);
  return {revisions, edits, lastEdit: edits[0] ?? file};
}

/**
 * Reports whether another user has changed the content of file since its base, so that an upload lacks that change.
 * @param {string} user
 * @param {Namespace} namespace
 * @param {FileInfo} file
 */
export async function hasUnseenEdit(user, namespace, file) {
  const base = readBase(user, namespace, file.file_id);
  if (!base || base.revision === file.revision) return false;
  const {revisions, edits} = await readEdits(namespace, file);
  const copy = base.copy && await readNamespace(namespace, 'stat', base.copy).catch((error) => [404, 410].includes(error.status) ? null : Promise.reject(error));
  const keptCopy = edits.find((edit) => edit.revision > base.revision && copy && edit.content_id === copy.content_id);
  const baseFile = keptCopy ?? revisions.find((past) => past.revision <= base.revision);
  if (!baseFile) return true; // The revisions that were not read may have such a change.
  return baseFile.content_id !== file.content_id && edits.some((edit) => edit.revision > baseFile.revision && edit.user !== user);
}
