// @ts-check
// Saves one local file without overwriting a revision that the user has not seen.
// Requests name the directory or the file by ID, so a concurrent rename cannot redirect them.

/** @import {Choice, FileInfo, Outcome, PutRequest, Upload} from './types.js' */

import {Problem, formatNamespaceURL, isRetryable, readNamespace, readSeq, sendWithRetries, session} from './api.js';
import {hasUnseenEdit, recordBase} from './bases.js';
import {joinPath} from './format.js';

const MAX_NAME_BYTES = 255;
const MAX_LABEL_BYTES = 40;
const MAX_SAVE_ATTEMPTS = 5;

/**
 * @param {string} text
 * @param {number} maxBytes
 */
function truncateText(text, maxBytes) {
  return text.slice(0, new TextEncoder().encodeInto(text, new Uint8Array(maxBytes)).read);
}

/**
 * Follows the sync client's convention: "cut (conflict ana browser 2027-01-08).prproj".
 * @param {string} name
 * @param {number} attempt
 */
function formatConflictName(name, attempt) {
  const [, stem, extension = ''] = name.match(/^(.+?)(\.\w{1,31})?$/s) ?? [];
  const author = [session.identity.user, session.identity.device_name].map((text) => truncateText(text.replace(/[^\p{L}\p{Nd}_@]/gu, '-'), MAX_LABEL_BYTES));
  const suffix = ` (conflict ${author.join(' ')} ${new Date().toISOString().slice(0, 10)}${attempt > 1 ? ` ${attempt}` : ''})${extension}`;
  return truncateText(stem, MAX_NAME_BYTES - new TextEncoder().encode(suffix).length) + suffix;
}

/**
 * Returns the entry called name in the directory of upload, or null.
 * @param {Upload} upload
 * @param {string} name
 * @returns {Promise<FileInfo | null>}
 */
async function findEntry({namespace, resolveDirectory}, name) {
  const directoryID = await resolveDirectory();
  const seq = await readSeq(namespace);
  const directory = await readNamespace(namespace, 'stat', {file_id: directoryID, revision: seq})
    .catch((error) => Promise.reject(error.code === 'not_found' ? new Error('The folder has been deleted.') : error));
  return readNamespace(namespace, 'stat', {path: joinPath(directory.path, name), revision: seq})
    .catch((error) => ['not_found', 'purged'].includes(error.code) ? null : Promise.reject(error));
}

/**
 * Uses XMLHttpRequest, because fetch reports no upload progress.
 * @param {Upload} upload
 * @param {string} url
 * @param {Record<string, string>} headers
 */
function sendContent({content, signal, onProgress}, url, headers) {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const request = new XMLHttpRequest();
    request.open('PUT', url);
    for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
    request.responseType = 'json';
    request.upload.onprogress = (event) => onProgress(event.loaded);
    request.onload = () => request.status < 300 ? resolve(request.response) : reject(new Problem(request.status, request.response));
    request.onerror = () => reject(new Problem(0));
    request.onabort = () => reject(signal.reason);
    signal.onabort = () => request.abort();
    request.send(content);
  });
}

/**
 * Returns null if the request is refused as a conflict or for a lock.
 * @param {Upload} upload
 * @param {PutRequest} request
 * @returns {Promise<Outcome | null>}
 */
async function putFile(upload, request) {
  const {namespace} = upload;
  const url = formatNamespaceURL(namespace, `files/${request.name}`, request.parameters);
  const headers = {
    'Idempotency-Key': request.idempotencyKey ??= crypto.randomUUID(),
    'Tessera-History-Id': namespace.history_id, // Revisions repeat after a restore.
    ...request.baseRevision ? {'If-Match': `"${request.baseRevision}"`} : {'If-None-Match': '*'},
  };
  delete upload.unansweredRequest;
  try {
    recordBase(namespace, await sendWithRetries((/** @type {object} */ sessionHeaders) => sendContent(upload, url, {...sessionHeaders, ...headers})));
    return request.parameters.conflict_of ? 'conflict' : 'saved';
  } catch (error) {
    if (error instanceof Problem && ['conflict', 'locked'].includes(error.code)) return null;
    if (isRetryable(error)) upload.unansweredRequest = request;
    throw error;
  }
}

/**
 * @param {Upload} upload
 * @param {FileInfo} original
 */
async function saveConflictCopy(upload, original) {
  for (let attempt = 1; ; attempt++) {
    const name = formatConflictName(upload.content.name, attempt);
    if (await findEntry(upload, name)) continue;
    return putFile(upload, {name, parameters: {parent_id: await upload.resolveDirectory(), conflict_of: original.file_id}});
  }
}

/**
 * Returns null if another save has taken the name meanwhile.
 * @param {Upload} upload
 * @param {(file: FileInfo) => Promise<Choice>} chooseReplacement
 * @returns {Promise<Outcome | null>}
 */
async function attemptSave(upload, chooseReplacement) {
  const {namespace, content: {name}} = upload;
  if (upload.unansweredRequest) return putFile(upload, upload.unansweredRequest);
  const existing = await findEntry(upload, name);
  if (!existing) return putFile(upload, {name, parameters: {parent_id: await upload.resolveDirectory()}});
  const choice = existing.kind !== 'file' || await hasUnseenEdit(namespace, existing) ? 'Keep both' : await chooseReplacement(existing);
  if (choice === 'Skip') return 'skipped';
  const outcome = choice === 'Replace' && await putFile(upload, {name, parameters: {file_id: existing.file_id}, baseRevision: existing.revision});
  return outcome || saveConflictCopy(upload, existing);
}

/**
 * Saves upload.content in its directory. A browser cannot tell an edit of an existing file from
 * another file of the same name, so only chooseReplacement(file) can decide to replace one.
 * @param {Upload} upload
 * @param {(file: FileInfo) => Promise<Choice>} chooseReplacement
 */
export async function saveFile(upload, chooseReplacement) {
  for (let attempt = 0; attempt < MAX_SAVE_ATTEMPTS; attempt++) {
    const outcome = await attemptSave(upload, chooseReplacement);
    if (outcome) return outcome;
  }
  throw new Error(`The server refused the name ${MAX_SAVE_ATTEMPTS} times, because other changes conflict with it.`);
}
