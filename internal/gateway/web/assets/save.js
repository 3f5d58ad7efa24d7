// @ts-check
// Saves a local file, in one commit with its companions, without overwriting a revision that the user has not seen.
// Requests name the directory or the file by ID, so a concurrent rename cannot redirect them.

/** @import {Choice, Content, FileInfo, Outcome, SaveRequest, Upload} from './types.js' */

import {Problem, findEntry, formatNamespaceURL, readNamespace, readSeq, sendRequest, sendWithRetries} from './api.js';
import {hasUnseenEdit, readBase, readEdits, recordBase} from './bases.js';
import {MAX_SINGLE_REQUEST_BYTES, hasSameContent, prepareContent} from './content.js';
import {describeError} from './errors.js';
import {joinPath} from './format.js';
import {sendWithStallTimeout} from './transfers.js';
import {isDatabaseLog, removeLogSuffix, renameCompanion} from './upload-groups.js';

const MAX_NAME_BYTES = 255;
const MAX_LABEL_BYTES = 40;
const MAX_SAVE_ATTEMPTS = 5;

/** A commit got no answer. Calling saveFiles again repeats it under its idempotency key. */
export class UnknownOutcomeError extends Error {}

/**
 * @param {string} text
 * @param {number} maxBytes
 */
function truncateText(text, maxBytes) {
  return text.slice(0, new TextEncoder().encodeInto(text, new Uint8Array(maxBytes)).read);
}

/**
 * Inserts " (label)" before the extension of name.
 * @param {string} name
 * @param {string} label
 */
export function addLabel(name, label) {
  const [, stem, extension = ''] = name.match(/^(.+?)(\.\w{1,31})?$/s) ?? [];
  const suffix = ` (${label})${extension}`;
  return truncateText(stem, MAX_NAME_BYTES - '-journal'.length - new TextEncoder().encode(suffix).length) + suffix;
}

/**
 * Follows the sync client's convention: "cut (conflict ana browser 2027-01-08).prproj".
 * @param {string} name
 * @param {Upload['identity']} identity
 * @param {number} attempt
 */
export function formatConflictName(name, identity, attempt) {
  const author = [identity.user, identity.device_name].map((text) => truncateText(text.replace(/[^\p{L}\p{Nd}_@]/gu, '-'), MAX_LABEL_BYTES));
  return addLabel(name, `conflict ${author.join(' ')} ${new Date().toISOString().slice(0, 10)}${attempt > 1 ? ` ${attempt}` : ''}`);
}

/**
 * Returns the entry called name in the directory of upload, or null.
 * @param {Pick<Upload, 'namespace' | 'resolveDirectory'>} upload
 * @param {string} name
 * @returns {Promise<FileInfo | null>}
 */
export async function findSibling({namespace, resolveDirectory}, name) {
  const directoryID = await resolveDirectory();
  const seq = await readSeq(namespace);
  const directory = await readNamespace(namespace, 'stat', {file_id: directoryID, revision: seq})
    .catch((error) => Promise.reject(error.code === 'not_found' ? new Error('The folder has been deleted.') : error));
  return findEntry(namespace, {path: joinPath(directory.path, name), revision: seq});
}

/**
 * Commits contents, and resolves to the ID and revision of each file. Aborting the request would not undo it, so it ignores upload.signal.
 * @param {Upload} upload
 * @param {SaveRequest} request
 * @param {Content[]} contents
 */
async function commitContents({namespace, identity, onProgress}, {puts, idempotencyKey}, contents) {
  const headers = {'Idempotency-Key': idempotencyKey, 'Tessera-Session': identity.device};
  const {history_id} = namespace; // Revisions repeat after a restore.
  const [content] = contents;
  if (!(content instanceof Uint8Array)) {
    const operations = puts.map(({name, parameters, baseRevision = 0}, index) => ({op: 'put', path: name, ...parameters, base_revision: baseRevision, ...contents[index]}));
    return (await sendRequest('POST', formatNamespaceURL(namespace, 'commits'), {operations, history_id}, headers)).files;
  }
  const [{name, parameters, baseRevision}] = puts;
  const url = formatNamespaceURL(namespace, `files/${name}`, parameters);
  const conditions = {'Tessera-History-Id': history_id, ...baseRevision ? {'If-Match': `"${baseRevision}"`} : {'If-None-Match': '*'}};
  return [await sendWithRetries(() => sendWithStallTimeout('PUT', url, content, {...headers, ...conditions}, onProgress))];
}

/**
 * Returns null if the request is refused as a conflict or for a lock.
 * @param {Upload[]} uploads
 * @param {SaveRequest} request
 * @returns {Promise<Outcome | null>}
 */
async function putFiles(uploads, request, attempt = 1) {
  const [upload] = uploads;
  const contents = [];
  for (const member of uploads) contents.push(member.preparedContent ??= await prepareContent(member, uploads.length > 1));
  const isRepeated = request === upload.unansweredRequest;
  if (!isRepeated) upload.signal.throwIfAborted();
  request.idempotencyKey ??= crypto.randomUUID();
  delete upload.unansweredRequest;
  try {
    const {identity: {user}, namespace} = upload;
    const files = await commitContents(upload, request, contents);
    for (const file of files) recordBase(user, namespace, file);
    const originalID = request.puts[0].parameters.conflict_of;
    const base = originalID && readBase(user, namespace, originalID);
    if (base) recordBase(user, namespace, {file_id: originalID, revision: base.revision}, {file_id: files[0].file_id, revision: files[0].revision});
    if (request.puts[0].name === upload.content.name) return 'saved';
    return upload.wasLocked ? 'locked' : 'conflict';
  } catch (error) {
    if (!(error instanceof Problem)) throw error;
    if (['conflict', 'locked'].includes(error.code)) {
      upload.lastRefusal = describeError(error);
      upload.wasLocked = error.code === 'locked';
      return null;
    }
    if (error.code === 'missing_blocks') { // Garbage collection has removed uploaded blocks.
      for (const member of uploads) member.preparedContent = member.transfer = undefined;
      if (attempt < MAX_SAVE_ATTEMPTS) return putFiles(uploads, request, attempt + 1);
    }
    if (error.code === 'missing_blocks' || !(isRepeated || error.isOutcomeUnknown)) throw error;
    upload.unansweredRequest = request;
    throw new UnknownOutcomeError(`The file may have been saved. ${error.message}`, {cause: error});
  }
}

/**
 * Returns the deleted file that had the name of upload beside companion, if there is one.
 * @param {Upload} upload
 * @param {FileInfo} companion
 * @returns {Promise<FileInfo | undefined>}
 */
async function findDeletedPrimary({namespace, content: {name}}, companion) {
  const path = joinPath(...companion.path.split('/').slice(0, -1), name);
  const {files} = await readNamespace(namespace, 'history', {path, limit: 1}).catch((error) => [404, 410].includes(error.status) ? {files: []} : Promise.reject(error));
  return files.find((/** @type {FileInfo} */ file) => file.op === 'delete');
}

/**
 * The copies get names under which they again belong together. Only the primary file is marked, because a resolution starts from it.
 * @param {Upload[]} uploads
 * @param {(FileInfo | null)[]} originals
 */
async function saveConflictCopy(uploads, originals) {
  const [primary] = uploads;
  const original = originals[0] ?? await findDeletedPrimary(primary, originals.filter((file) => file !== null)[0]);
  for (let attempt = 1; ; attempt++) {
    const primaryName = formatConflictName(primary.content.name, primary.identity, attempt);
    const names = uploads.map(({content: {name}}, index) => index === 0 ? primaryName : renameCompanion(name, primaryName));
    if ((await Promise.all(names.map((name) => findSibling(primary, name)))).some(Boolean)) continue;
    const parent_id = await primary.resolveDirectory();
    const puts = names.map((name, index) => ({name, parameters: {parent_id, ...index === 0 && original && {conflict_of: original.file_id}}}));
    return putFiles(uploads, {puts});
  }
}

/**
 * Throws if upload is the log of a database that has changed on the server, which it would corrupt.
 * @param {Upload} upload
 */
async function checkSeparateLog(upload) {
  const databaseName = removeLogSuffix(upload.content.name);
  const database = await isDatabaseLog(upload.content) && await findSibling(upload, databaseName);
  if (database && await hasUnseenEdit(upload.identity.user, upload.namespace, database)) {
    throw new Error(`Another user has edited ${databaseName}, so this log does not belong to it. Upload both files together.`);
  }
}

/**
 * Reports whether this browser has downloaded primary without companion, and another user has written companion since. A log counts at any time.
 * @param {Upload} upload
 * @param {FileInfo} primary
 * @param {FileInfo} companion
 */
async function hasUnseenCompanion({identity: {user}, namespace}, primary, companion) {
  const base = readBase(user, namespace, primary.file_id);
  if (!base || readBase(user, namespace, companion.file_id) || companion.size === 0) return false;
  const {edits, lastEdit} = await readEdits(namespace, companion);
  const isLog = removeLogSuffix(companion.path) !== companion.path;
  return (isLog && lastEdit.user !== user) || edits.some((edit) => edit.revision > base.revision && edit.user !== user);
}

/**
 * Records the names of uploads, and reports whether another file of their selection has one that the server treats as equal.
 * Every upload calls it before its commit, so it finds each file that the selection may have saved.
 * @param {Upload[]} uploads
 */
async function recordNames(uploads) {
  const [{selection, resolveDirectory}] = uploads;
  const directoryID = await resolveDirectory();
  const uploadsByName = selection.uploadsByName ??= new Map();
  const namesakeSets = uploads.map((upload) => {
    const key = `${directoryID}/${upload.content.name.normalize('NFD').toLowerCase().toUpperCase().normalize('NFD')}`;
    uploadsByName.set(key, (uploadsByName.get(key) ?? new Set()).add(upload));
    return uploadsByName.get(key);
  });
  return namesakeSets.some((namesakes) => namesakes.size > 1);
}

/**
 * Returns 'Replace' only if that is the choice for each of originals.
 * @param {Upload} upload
 * @param {FileInfo[]} originals
 * @param {(file: FileInfo, original: FileInfo) => Promise<Choice>} chooseReplacement
 * @returns {Promise<Choice>}
 */
async function chooseForGroup(upload, originals, chooseReplacement) {
  const {identity, namespace} = upload;
  for (const original of originals) {
    if (original.kind !== 'file' || await hasUnseenEdit(identity.user, namespace, original)) return 'Keep both';
    if (await hasUnseenCompanion(upload, originals[0], original)) return 'Keep both';
  }
  for (const original of originals) {
    const {user, time} = (await readEdits(namespace, original)).lastEdit; // The last revision may be another user's move.
    const choice = await chooseReplacement({...original, user, time}, original);
    if (choice !== 'Replace') return choice;
  }
  return 'Replace';
}

/**
 * Returns the entry that has the name of each upload, or null. After a name that was free, it assumes that of the next small
 * file to be free too, which saves three round trips of four. The server refuses the save if that is wrong.
 * @param {Upload[]} uploads
 * @param {boolean} isFirstAttempt
 */
async function findOriginals(uploads, isFirstAttempt) {
  const [primary] = uploads;
  if (isFirstAttempt && primary.selection.wasLastNameFree && uploads.length === 1 && primary.content.size <= MAX_SINGLE_REQUEST_BYTES) return [null];
  const originals = await Promise.all(uploads.map(({content: {name}}) => findSibling(primary, name)));
  primary.selection.wasLastNameFree = !originals.some(Boolean);
  return originals;
}

/**
 * Returns null if another save has taken a name meanwhile.
 * @param {Upload[]} uploads
 * @param {(file: FileInfo, upload: Upload) => Promise<Choice>} chooseReplacement
 * @param {boolean} isFirstAttempt
 * @returns {Promise<Outcome | null>}
 */
async function attemptSave(uploads, chooseReplacement, isFirstAttempt) {
  const [primary] = uploads;
  if (primary.unansweredRequest) return putFiles(uploads, primary.unansweredRequest);
  const originals = await findOriginals(uploads, isFirstAttempt);
  const existing = originals.filter((original) => original !== null);
  if ((await Promise.all(uploads.map((upload, index) => hasSameContent(upload, originals[index])))).every(Boolean)) {
    for (const original of existing) recordBase(primary.identity.user, primary.namespace, original);
    return 'identical';
  }
  await checkSeparateLog(primary);
  const choice = await recordNames(uploads) && existing.length > 0 ? 'Keep both'
    : await chooseForGroup(primary, existing, (file, original) => chooseReplacement(file, uploads[originals.indexOf(original)]));
  if (choice === 'Skip') return 'skipped';
  const parent_id = await primary.resolveDirectory();
  const puts = originals.map((original, index) =>
    ({name: uploads[index].content.name, parameters: original ? {file_id: original.file_id} : {parent_id}, baseRevision: original?.revision}));
  const outcome = choice === 'Replace' ? await putFiles(uploads, {puts}) : null;
  return outcome ?? (existing.length > 0 ? saveConflictCopy(uploads, originals) : null);
}

/**
 * Saves the content of each upload, the primary file first, in their directory. A browser cannot tell an edit of an
 * existing file from another file of the same name, so only chooseReplacement(file, upload) can decide to replace one.
 * @param {Upload[]} uploads
 * @param {(file: FileInfo, upload: Upload) => Promise<Choice>} chooseReplacement
 */
export async function saveFiles(uploads, chooseReplacement) {
  try {
    for (let attempt = 0; attempt < MAX_SAVE_ATTEMPTS; attempt++) {
      const outcome = await attemptSave(uploads, chooseReplacement, attempt === 0);
      if (!outcome) continue;
      for (const member of uploads) delete member.transfer;
      return outcome;
    }
  } finally {
    if (!uploads[0].unansweredRequest) for (const member of uploads) delete member.preparedContent;
  }
  throw new Error(`The server refused the name ${MAX_SAVE_ATTEMPTS} times, because other changes conflict with it: ${uploads[0].lastRefusal}`);
}
