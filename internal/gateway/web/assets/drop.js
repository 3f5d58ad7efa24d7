// @ts-check
// Drag and drop of files and directories.

/** @import {DirectoryResolver, Namespace} from './types.js' */
/** @import {Selection} from './uploads.js' */

import {commitOperations, session} from './api.js';
import {joinPath} from './format.js';
import {findSibling, formatConflictName} from './save.js';
import {isPackageName} from './upload-groups.js';
import {confirmPackageCopy, enqueueTask, enqueueUploads} from './uploads.js';

/**
 * Returns a resolver that creates the directory once, unless it exists, and keeps its ID from then on.
 * @param {Namespace} namespace
 * @param {DirectoryResolver} resolveParent
 * @param {string} name
 * @returns {DirectoryResolver}
 */
function createSubdirectoryResolver(namespace, resolveParent, name) {
  /** @type {Promise<number> | undefined} */
  let creation;
  const createDirectory = async () => (await commitOperations(namespace, [{op: 'mkdir', parent_id: await resolveParent(), path: name}])).files[0].file_id;
  return () => creation ??= createDirectory().catch((error) => {
    creation = undefined;
    throw error;
  });
}

/**
 * Creates an empty directory for the package called name, as a conflict copy if that name is in use. Returns null if the user skips it.
 * @param {Namespace} namespace
 * @param {DirectoryResolver} resolveParent
 * @param {string} name
 * @param {Selection} selection
 * @returns {Promise<{fileID: number, isCopy: boolean} | null>}
 */
async function createPackage(namespace, resolveParent, name, selection) {
  const parent = {namespace, resolveDirectory: resolveParent};
  const existing = await findSibling(parent, name);
  if (existing && !await confirmPackageCopy(existing, selection)) return null;
  let destination = name;
  for (let attempt = 1; existing && await findSibling(parent, destination); attempt++) destination = formatConflictName(name, session.identity, attempt);
  // mkdir accepts a directory that another user has just created, and move does not.
  const temporary = {parent_id: await resolveParent(), path: crypto.randomUUID()};
  const {files} = await commitOperations(namespace, [
    {op: 'mkdir', ...temporary, conflict_of: existing?.file_id},
    {op: 'move', ...temporary, destination_parent_id: temporary.parent_id, destination},
  ]);
  return {fileID: files[0].file_id, isCopy: Boolean(existing)};
}

const formatLabel = (/** @type {FileSystemEntry} */ entry) => joinPath(...entry.fullPath.split('/'));

/** @type {(entry: FileSystemEntry) => Promise<File>} */
const openEntry = (entry) => new Promise((resolve, reject) => /** @type {FileSystemFileEntry} */ (entry).file(resolve, reject));

/** @param {FileSystemDirectoryEntry} directory */
async function listEntries(directory) {
  const reader = directory.createReader();
  /** @type {() => Promise<FileSystemEntry[]>} */
  const readBatch = () => new Promise((resolve, reject) => reader.readEntries(resolve, reject));
  const entries = [];
  for (let batch = await readBatch(); batch.length > 0; batch = await readBatch()) entries.push(...batch);
  return entries;
}

/**
 * @param {Namespace} namespace
 * @param {DirectoryResolver} resolveParent
 * @param {FileSystemEntry} entry
 * @param {Selection} selection
 */
async function enqueueEntry(namespace, resolveParent, entry, selection) {
  const label = formatLabel(entry);
  if (!entry.name) {
    // Chromium gives no name to an entry whose name is not UTF-8. The entry then denotes its parent.
    enqueueTask(`${label}/?`, () => Promise.reject(new Error(`A name in ${label} is not valid UTF-8. Rename that file or folder, and drop it again.`)));
    return;
  }
  let resolveDirectory = isPackageName(entry.name) ? null : createSubdirectoryResolver(namespace, resolveParent, entry.name);
  async function enqueueChildren() {
    const children = await listEntries(/** @type {FileSystemDirectoryEntry} */ (entry));
    if (children.length === 0) return 'saved';
    let isCopy = false;
    if (!resolveDirectory) {
      const created = await createPackage(namespace, resolveParent, entry.name, selection);
      if (!created) return 'skipped';
      resolveDirectory = async () => created.fileID;
      isCopy = created.isCopy;
    }
    const isNamedFile = (/** @type {FileSystemEntry} */ child) => child.isFile && child.name;
    enqueueUploads(namespace, resolveDirectory, children.filter(isNamedFile).map((child) => ({label: formatLabel(child), openFile: () => openEntry(child)})), selection);
    for (const child of children) if (!isNamedFile(child)) await enqueueEntry(namespace, resolveDirectory, child, selection);
    return isCopy ? 'conflict' : 'saved';
  }
  // A directory that cannot be read gets a row of its own, so that its failure stays visible.
  const outcome = await enqueueChildren().catch(() => enqueueTask(label, enqueueChildren));
  if (outcome && outcome !== 'saved') enqueueTask(label, async () => outcome);
}

/**
 * Uploads files and directories that are dropped anywhere on the page, until signal aborts.
 * @param {Namespace} namespace
 * @param {DirectoryResolver} resolveDirectory
 * @param {AbortSignal} signal
 */
export function acceptDrops(namespace, resolveDirectory, signal) {
  const setDragging = (/** @type {boolean} */ isDragging) => document.body.classList.toggle('is-dragging', isDragging);
  addEventListener('dragover', (event) => {
    if (setDragging(event.dataTransfer?.types.includes('Files') ?? false)) event.preventDefault();
  }, {signal});
  addEventListener('dragleave', () => setDragging(false), {signal});
  addEventListener('drop', (event) => {
    event.preventDefault();
    setDragging(false);
    const selection = {};
    const files = [];
    for (const item of event.dataTransfer?.items ?? []) {
      const entry = item.webkitGetAsEntry();
      const file = item.getAsFile();
      if (entry?.isDirectory) enqueueEntry(namespace, resolveDirectory, entry, selection);
      else if (file) files.push({label: file.name, openFile: async () => file});
    }
    enqueueUploads(namespace, resolveDirectory, files, selection);
  }, {signal});
}
