// @ts-check
// The revision of each file that this browser last downloaded or uploaded. An archive has one record for all its files.

/** @import {FileInfo, Namespace} from './types.js' */

import {findEntry, readNamespace} from './api.js';

const HISTORY_LENGTH = 100;
// For each namespace. The files of an older archive have no base, so their upload asks before it replaces them.
const MAX_RECORDED_ARCHIVES = 100;

/** @typedef {{path: string, seq: number, children?: string}} Archive The directory at path as of seq. children has ranges of file IDs, such as "4-9,12". */

/** @type {(key: string, value: object) => void} */
function storeRecord(key, value) {
  try {
    localStorage.setItem(key, JSON.stringify(value));
  } catch {
    localStorage.clear(); // The quota is exhausted. Without a record, an upload asks before it replaces a file.
  }
}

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
  storeRecord(formatBaseKey(user, namespace, file_id), {revision, copy});
}

/** @type {(user: string, namespace: Namespace) => string} */
const formatArchivesKey = (user, namespace) => `archives/${user}/${namespace.history_id}/${namespace.id}`;

/** @type {(user: string, namespace: Namespace) => Archive[]} The highest seq is first. */
const readArchives = (user, namespace) => JSON.parse(localStorage.getItem(formatArchivesKey(user, namespace)) ?? '[]');

/** @type {(user: string, namespace: Namespace, archive: Archive) => void} */
export function recordArchive(user, namespace, archive) {
  const archives = [archive, ...readArchives(user, namespace)].sort((left, right) => right.seq - left.seq);
  storeRecord(formatArchivesKey(user, namespace), archives.slice(0, MAX_RECORDED_ARCHIVES));
}

/** @type {(namespace: Namespace, archive: Archive, file: FileInfo) => Promise<boolean>} file is as of archive.seq. */
async function isInArchive(namespace, {path, seq, children}, file) {
  const prefix = path && `${path}/`;
  if (!file.path.startsWith(prefix)) return false;
  if (!children) return true;
  const childPath = prefix + file.path.slice(prefix.length).split('/')[0];
  const {file_id} = childPath === file.path ? file : await readNamespace(namespace, 'stat', {path: childPath, revision: seq});
  return children.split(',').map((range) => range.split('-').map(Number)).some(([first, last = first]) => first <= file_id && file_id <= last);
}

/**
 * Returns the base of file, after it has recorded the revision in the newest archive that had a later one.
 * @param {string} user
 * @param {Namespace} namespace
 * @param {FileInfo} file
 */
async function resolveBase(user, namespace, {file_id, revision}) {
  const baseRevision = readBase(user, namespace, file_id)?.revision ?? 0;
  for (const archive of baseRevision === revision ? [] : readArchives(user, namespace)) {
    if (archive.seq <= baseRevision) break;
    const archived = await findEntry(namespace, {file_id, revision: archive.seq});
    if (!archived || !await isInArchive(namespace, archive, archived)) continue;
    if (archived.revision > baseRevision) recordBase(user, namespace, archived);
    break;
  }
  return readBase(user, namespace, file_id);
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
  const base = await resolveBase(user, namespace, file);
  if (!base || base.revision === file.revision) return false;
  const {revisions, edits} = await readEdits(namespace, file);
  const copy = base.copy && await readNamespace(namespace, 'stat', base.copy).catch((error) => [404, 410].includes(error.status) ? null : Promise.reject(error));
  const keptCopy = edits.find((edit) => edit.revision > base.revision && copy && edit.content_id === copy.content_id);
  const baseFile = keptCopy ?? revisions.find((past) => past.revision <= base.revision);
  if (!baseFile) return true; // The revisions that were not read may have such a change.
  return baseFile.content_id !== file.content_id && edits.some((edit) => edit.revision > baseFile.revision && edit.user !== user);
}
