// @ts-check
// Drag and drop of files and directories.

/** @import {DirectoryResolver, Namespace} from './types.js' */
/** @import {Selection, TaskOutcome} from './uploads.js' */

import {commitOperations, readNamespace, session} from './api.js';
import {getBaseName, joinPath} from './format.js';
import {addLabel, findSibling, formatConflictName} from './save.js';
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
 * Returns null if the user skips the package called name. Otherwise its files go to a directory with a temporary name, so that an
 * interrupted upload is no version of the package. publishPackage gives that directory the name, or a conflict name if that is in use.
 * @param {Namespace} namespace
 * @param {DirectoryResolver} resolveParent
 * @param {string} name
 * @param {Selection} selection
 */
async function preparePackage(namespace, resolveParent, name, selection) {
  const parent = {namespace, resolveDirectory: resolveParent};
  const existing = await findSibling(parent, name);
  if (existing && !await confirmPackageCopy(existing, selection)) return null;
  const temporaryName = addLabel(name, `incomplete upload ${crypto.randomUUID().slice(0, 8)}`);
  const resolveDirectory = createSubdirectoryResolver(namespace, resolveParent, temporaryName);
  /** @type {(memberOutcomes: TaskOutcome[]) => Promise<TaskOutcome>} */
  async function publishPackage(memberOutcomes) {
    if (memberOutcomes.some((outcome) => outcome === 'canceled' || outcome === 'unknown')) {
      throw new Error(`The upload of ${name} is incomplete. Any files that were saved are in ${temporaryName}. Delete that folder, and drop ${name} again.`);
    }
    const {file_id, path, revision, conflict_of} = await readNamespace(namespace, 'stat', {file_id: await resolveDirectory()});
    if (getBaseName(path).normalize() !== temporaryName.normalize()) return conflict_of ? 'conflict' : 'saved'; // An unanswered commit has moved it.
    const original = await findSibling(parent, name);
    let destination = name;
    for (let attempt = 1; original && await findSibling(parent, destination); attempt++) destination = formatConflictName(name, session.identity, attempt);
    await commitOperations(namespace, [{op: 'move', file_id, base_revision: revision, destination_parent_id: await resolveParent(), destination, conflict_of: original?.file_id}]);
    return original ? 'conflict' : 'saved';
  }
  return {resolveDirectory, publishPackage};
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
 * @param {Promise<TaskOutcome>[]} [packageOutcomes] Receives the outcome of each task if entry is in a package.
 */
export async function enqueueEntry(namespace, resolveParent, entry, selection, packageOutcomes) {
  const label = formatLabel(entry);
  if (!entry.name) {
    // Chromium gives no name to an entry whose name is not UTF-8. The entry then denotes its parent.
    const outcome = enqueueTask(`${label}/?`, () => Promise.reject(new Error(`A name in ${label} is not valid UTF-8. Rename that file or folder, and drop it again.`)));
    packageOutcomes?.push(outcome);
    return;
  }
  async function enqueueChildren() {
    const children = await listEntries(/** @type {FileSystemDirectoryEntry} */ (entry));
    const packageUpload = !packageOutcomes && isPackageName(entry.name) ? await preparePackage(namespace, resolveParent, entry.name, selection) : undefined;
    if (packageUpload === null) return 'skipped';
    const resolveDirectory = packageUpload?.resolveDirectory ?? createSubdirectoryResolver(namespace, resolveParent, entry.name);
    const memberOutcomes = packageUpload ? [] : packageOutcomes;
    const isNamedFile = (/** @type {FileSystemEntry} */ child) => child.isFile && child.name;
    const files = children.filter(isNamedFile).map((child) => ({label: formatLabel(child), openFile: () => openEntry(child)}));
    for (const outcome of enqueueUploads(namespace, resolveDirectory, files, selection)) memberOutcomes?.push(outcome);
    if (children.length === 0) {
      const outcome = enqueueTask(`${label}/`, () => resolveDirectory().then(() => 'saved'));
      memberOutcomes?.push(outcome);
    }
    for (const child of children) if (!isNamedFile(child)) await enqueueEntry(namespace, resolveDirectory, child, selection, memberOutcomes);
    if (packageUpload && memberOutcomes) collectOutcomes(memberOutcomes).then((outcomes) => enqueueTask(label, () => packageUpload.publishPackage(outcomes)));
    return 'saved';
  }
  try {
    if (await enqueueChildren() === 'skipped') enqueueTask(label, async () => 'skipped');
  } catch {
    // A directory that cannot be read gets a row of its own, so that its failure stays visible.
    const outcome = enqueueTask(label, enqueueChildren);
    packageOutcomes?.push(outcome);
  }
}

/** Unlike Promise.all, it also waits for the elements that a retried directory appends to pendingOutcomes. */
async function collectOutcomes(/** @type {Promise<TaskOutcome>[]} */ pendingOutcomes) {
  const outcomes = /** @type {TaskOutcome[]} */ ([]);
  for (const outcome of pendingOutcomes) outcomes.push(await outcome);
  return outcomes;
}

/**
 * Calls onDrop with what is dropped anywhere on the page, until signal aborts.
 * @param {AbortSignal} signal
 * @param {(files: File[], directories: FileSystemEntry[]) => void} onDrop
 */
export function listenForDrops(signal, onDrop) {
  const setDragging = (/** @type {boolean} */ isDragging) => document.body.classList.toggle('is-dragging', isDragging);
  addEventListener('dragover', (event) => {
    if (setDragging(event.dataTransfer?.types.includes('Files') ?? false)) event.preventDefault();
  }, {signal});
  addEventListener('dragleave', () => setDragging(false), {signal});
  addEventListener('drop', (event) => {
    event.preventDefault();
    setDragging(false);
    const files = [], directories = [];
    for (const item of event.dataTransfer?.items ?? []) {
      const entry = item.webkitGetAsEntry();
      const file = item.getAsFile();
      if (entry?.isDirectory) directories.push(entry);
      else if (file) files.push(file);
    }
    onDrop(files, directories);
  }, {signal});
}

/**
 * Uploads the files and directories that are dropped, until signal aborts.
 * @param {Namespace} namespace
 * @param {DirectoryResolver} resolveDirectory
 * @param {AbortSignal} signal
 */
export function acceptDrops(namespace, resolveDirectory, signal) {
  listenForDrops(signal, (files, directories) => {
    const selection = {};
    for (const entry of directories) enqueueEntry(namespace, resolveDirectory, entry, selection);
    enqueueUploads(namespace, resolveDirectory, files.map((file) => ({label: file.name, openFile: async () => file})), selection);
  });
}
