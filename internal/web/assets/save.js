// Saves one local file without overwriting a revision that the user has not seen.

import {Problem, formatNamespaceURL, readNamespace, sendWithRetries, session} from './api.js';
import {getBaseName, getParentPath, joinPath} from './format.js';

const MAX_NAME_BYTES = 255;
const MAX_LABEL_BYTES = 40;

const formatBaseKey = (namespace, file) => `base/${session.identity.user}/${namespace.history_id}/${namespace.id}/${file.file_id}`;

const readBase = (namespace, file) => JSON.parse(localStorage.getItem(formatBaseKey(namespace, file)));

/** Records the revision of file that this browser last downloaded or uploaded: the base of its next upload. */
function recordBase(namespace, file, isAmbiguous = false) {
  try {
    localStorage.setItem(formatBaseKey(namespace, file), JSON.stringify({revision: file.revision, time: Date.now(), isAmbiguous}));
  } catch {
    localStorage.clear(); // The quota is exhausted. Without a record, an upload asks before it replaces a file.
  }
}

/** With local copies of two revisions, the next upload may be an edit of either. */
export function recordDownload(namespace, file) {
  const previous = readBase(namespace, file);
  recordBase(namespace, file, Boolean(previous) && (previous.isAmbiguous || previous.revision !== file.revision));
}

function truncateText(text, maxBytes) {
  return text.slice(0, new TextEncoder().encodeInto(text, new Uint8Array(maxBytes)).read);
}

/** Follows the sync client's convention: "cut (conflict ana browser 2027-01-08).prproj". */
function formatConflictName(name, attempt) {
  const [, stem, extension = ''] = name.match(/^(.+?)(\.\w{1,31})?$/s);
  const author = [session.identity.user, session.identity.device_name].map((text) => truncateText(text.replace(/[^\p{L}\p{Nd}_@]/gu, '-'), MAX_LABEL_BYTES));
  const suffix = ` (conflict ${author.join(' ')} ${new Date().toISOString().slice(0, 10)}${attempt > 1 ? ` ${attempt}` : ''})${extension}`;
  return truncateText(stem, MAX_NAME_BYTES - new TextEncoder().encode(suffix).length) + suffix;
}

function findEntry(namespace, path) {
  return readNamespace(namespace, 'stat', {path}).catch((error) => ['not_found', 'purged'].includes(error.code) ? null : Promise.reject(error));
}

/** Uses XMLHttpRequest, because fetch reports no upload progress. */
function putFile({namespace, content, signal, onProgress}, path, baseRevision, parameters) {
  const condition = baseRevision ? {'If-Match': `"${baseRevision}"`} : {'If-None-Match': '*'};
  condition['Tessera-History-Id'] = namespace.history_id; // Revisions repeat after a restore.
  return sendWithRetries((headers) => new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const request = new XMLHttpRequest();
    request.open('PUT', formatNamespaceURL(namespace, `files/${path}`, parameters));
    for (const [name, value] of Object.entries({...headers, ...condition})) request.setRequestHeader(name, value);
    request.responseType = 'json';
    request.upload.onprogress = (event) => onProgress(event.loaded);
    request.onload = () => request.status < 300 ? resolve(request.response) : reject(new Problem(request.status, request.response));
    request.onerror = () => reject(new Problem(0));
    request.onabort = () => reject(signal.reason);
    signal.onabort = () => request.abort();
    request.send(content);
  }));
}

/** After a directory move, the base of a path can be the seq of that move although its file is unchanged. */
async function replaceFile(upload, existing) {
  try {
    return await putFile(upload, upload.path, existing?.revision);
  } catch (error) {
    const current = existing && error.currentRevision && await findEntry(upload.namespace, upload.path);
    if (!current || current.file_id !== existing.file_id || current.revision !== existing.revision) throw error;
    return putFile(upload, upload.path, error.currentRevision);
  }
}

async function saveConflictCopy(upload, original) {
  for (let attempt = 1; ; attempt++) {
    const name = formatConflictName(getBaseName(upload.path), attempt);
    const path = joinPath(getParentPath(upload.path), name);
    if (await findEntry(upload.namespace, path)) continue;
    return putFile(upload, path, 0, {conflict_of: original.file_id});
  }
}

/**
 * Saves upload.content at upload.path, and returns "saved", "conflict" or "skipped". If a file exists there and its
 * base revision is unknown, confirmReplacement(file) resolves to true (replace), false (keep both) or null (skip).
 */
export async function saveFile(upload, confirmReplacement) {
  const {namespace, path} = upload;
  let existing = await findEntry(namespace, path);
  let isCurrent = !existing;
  if (existing?.kind === 'file') {
    const base = readBase(namespace, existing);
    isCurrent = base?.revision === existing.revision;
    // A local file that was last modified before the download is not an edit of that download.
    if (!base || (isCurrent && (base.isAmbiguous || upload.content.lastModified < base.time))) isCurrent = await confirmReplacement(existing);
  }
  if (isCurrent === null) return 'skipped';
  if (isCurrent) {
    try {
      recordBase(namespace, await replaceFile(upload, existing));
      return 'saved';
    } catch (error) {
      if (!['conflict', 'locked'].includes(error.code)) throw error;
      existing = await findEntry(namespace, path) ?? existing;
      if (!existing) throw error;
    }
  }
  await saveConflictCopy(upload, existing);
  return 'conflict';
}
