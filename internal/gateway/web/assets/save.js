// @ts-check
// Saves one local file without overwriting a revision that the user has not seen.
// Requests name the directory or the file by ID, so a concurrent rename cannot redirect them.

/** @import {Choice, Content, FileInfo, Outcome, PutRequest, Upload} from './types.js' */

import {Problem, findEntry, formatNamespaceURL, readNamespace, readSeq, sendRequest, sendWithProgress, sendWithRetries} from './api.js';
import {hasUnseenEdit, readEdits, recordBase} from './bases.js';
import {prepareContent} from './content.js';
import {joinPath} from './format.js';

const MAX_NAME_BYTES = 255;
const MAX_LABEL_BYTES = 40;
const MAX_SAVE_ATTEMPTS = 5;

/** A commit got no answer. Calling saveFile again repeats it under its idempotency key. */
export class UnknownOutcomeError extends Error {}

/**
 * @param {string} text
 * @param {number} maxBytes
 */
function truncateText(text, maxBytes) {
  return text.slice(0, new TextEncoder().encodeInto(text, new Uint8Array(maxBytes)).read);
}

/**
 * Follows the sync client's convention: "cut (conflict ana browser 2027-01-08).prproj".
 * @param {Upload} upload
 * @param {number} attempt
 */
function formatConflictName({content: {name}, identity}, attempt) {
  const [, stem, extension = ''] = name.match(/^(.+?)(\.\w{1,31})?$/s) ?? [];
  const author = [identity.user, identity.device_name].map((text) => truncateText(text.replace(/[^\p{L}\p{Nd}_@]/gu, '-'), MAX_LABEL_BYTES));
  const suffix = ` (conflict ${author.join(' ')} ${new Date().toISOString().slice(0, 10)}${attempt > 1 ? ` ${attempt}` : ''})${extension}`;
  return truncateText(stem, MAX_NAME_BYTES - new TextEncoder().encode(suffix).length) + suffix;
}

/**
 * Returns the entry called name in the directory of upload, or null.
 * @param {Upload} upload
 * @param {string} name
 * @returns {Promise<FileInfo | null>}
 */
async function findSibling({namespace, resolveDirectory}, name) {
  const directoryID = await resolveDirectory();
  const seq = await readSeq(namespace);
  const directory = await readNamespace(namespace, 'stat', {file_id: directoryID, revision: seq})
    .catch((error) => Promise.reject(error.code === 'not_found' ? new Error('The folder has been deleted.') : error));
  return findEntry(namespace, {path: joinPath(directory.path, name), revision: seq});
}

/**
 * Commits content, and resolves to the file's ID and revision. Aborting the request would not undo it, so it ignores upload.signal.
 * @param {Upload} upload
 * @param {PutRequest} request
 * @param {Content} content
 */
async function commitContent({namespace, identity, onProgress}, {name, parameters, baseRevision = 0, idempotencyKey}, content) {
  const headers = {'Idempotency-Key': idempotencyKey, 'Tessera-Session': identity.device};
  const {history_id} = namespace; // Revisions repeat after a restore.
  if (!(content instanceof Uint8Array)) {
    const operations = [{op: 'put', path: name, ...parameters, base_revision: baseRevision, ...content}];
    return (await sendRequest('POST', formatNamespaceURL(namespace, 'commits'), {operations, history_id}, headers)).files[0];
  }
  const url = formatNamespaceURL(namespace, `files/${name}`, parameters);
  const conditions = {'Tessera-History-Id': history_id, ...baseRevision ? {'If-Match': `"${baseRevision}"`} : {'If-None-Match': '*'}};
  return sendWithRetries(() => sendWithProgress('PUT', url, content, {...headers, ...conditions}, onProgress, undefined));
}

/**
 * Returns null if the request is refused as a conflict or for a lock.
 * @param {Upload} upload
 * @param {PutRequest} request
 * @returns {Promise<Outcome | null>}
 */
async function putFile(upload, request, attempt = 1) {
  const content = upload.preparedContent ??= await prepareContent(upload);
  const isRepeated = request === upload.unansweredRequest;
  if (!isRepeated) upload.signal.throwIfAborted();
  request.idempotencyKey ??= crypto.randomUUID();
  delete upload.unansweredRequest;
  try {
    recordBase(upload.identity.user, upload.namespace, await commitContent(upload, request, content));
    return request.parameters.conflict_of ? 'conflict' : 'saved';
  } catch (error) {
    if (!(error instanceof Problem)) throw error;
    if (['conflict', 'locked'].includes(error.code)) return null;
    if (error.code === 'missing_blocks' && attempt < MAX_SAVE_ATTEMPTS) {
      delete upload.preparedContent; // Garbage collection has removed uploaded blocks.
      return putFile(upload, request, attempt + 1);
    }
    if (error.code === 'missing_blocks' || !(isRepeated || error.isOutcomeUnknown)) throw error;
    upload.unansweredRequest = request;
    throw new UnknownOutcomeError(`The file may have been saved. ${error.message}`);
  }
}

/**
 * @param {Upload} upload
 * @param {FileInfo} original
 */
async function saveConflictCopy(upload, original) {
  for (let attempt = 1; ; attempt++) {
    const name = formatConflictName(upload, attempt);
    if (await findSibling(upload, name)) continue;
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
  const existing = await findSibling(upload, name);
  if (!existing) return putFile(upload, {name, parameters: {parent_id: await upload.resolveDirectory()}});
  /** @type {Choice} */
  let choice = 'Keep both';
  if (existing.kind === 'file' && !await hasUnseenEdit(upload.identity.user, namespace, existing)) {
    const {user, time} = (await readEdits(namespace, existing)).lastEdit; // The last revision may be another user's move.
    choice = await chooseReplacement({...existing, user, time});
  }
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
  try {
    for (let attempt = 0; attempt < MAX_SAVE_ATTEMPTS; attempt++) {
      const outcome = await attemptSave(upload, chooseReplacement);
      if (outcome) return outcome;
    }
  } finally {
    if (!upload.unansweredRequest) delete upload.preparedContent;
  }
  throw new Error(`The server refused the name ${MAX_SAVE_ATTEMPTS} times, because other changes conflict with it.`);
}
