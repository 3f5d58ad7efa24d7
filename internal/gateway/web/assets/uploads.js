// @ts-check
// The upload queue.

/** @import {Choice, DirectoryResolver, FileInfo, Namespace, Upload} from './types.js' */

import {readNamespace, readSeq, session} from './api.js';
import {promptChoice} from './dialogs.js';
import {createBadge, createButton, createElement, createHint, createRow, createToolbar} from './dom.js';
import {describeError} from './errors.js';
import {formatSize, formatTime} from './format.js';
import {UnknownOutcomeError, saveFiles} from './save.js';
import {retryAcrossOutages} from './transfers.js';
import {groupFiles} from './upload-groups.js';
import {displayRow} from './upload-panel.js';

const MAX_CONCURRENT_UPLOADS = 3;
// An upload with one of these refusals is repeated at this interval, until it is saved or canceled.
const TEMPORARY_REFUSALS = ['quota_exceeded', 'namespace_archived'];
const REFUSAL_RETRY_INTERVAL_MS = 15_000;
const BADGE_LABELS = {
  saved: 'Saved', identical: 'Already on the server', conflict: 'Saved as a conflict copy', locked: 'Saved as a conflict copy',
  skipped: 'Skipped', canceled: 'Canceled', unknown: 'Result unknown',
};

/** @typedef {keyof BADGE_LABELS} TaskOutcome */
/** @typedef {{label: string, openFile: () => Promise<File>}} LocalFile label is the path of the file within its selection. */
/**
 * The files of one drop or pick. choice is the answer for all of them. It replaces no revision after choiceSeq.
 * @typedef {{choice?: Choice, choiceSeq?: number, wasLastNameFree?: boolean}} Selection
 */

/** @type {Set<() => Promise<void>>} */
const queue = new Set();
let activeCount = 0;
/** @type {Promise<unknown>} */
let lastPrompt = Promise.resolve();

/**
 * Shows one prompt at a time.
 * @param {FileInfo} existing
 * @param {Upload} upload
 * @param {Selection} selection
 * @returns {Promise<Choice>}
 */
function chooseReplacement(existing, {namespace, identity, content, signal}, selection) {
  const answer = lastPrompt.then(async () => {
    signal.throwIfAborted();
    if (selection.choice && (selection.choice !== 'Replace' || existing.revision <= (selection.choiceSeq ?? 0))) return selection.choice;
    const promptSeq = readSeq(namespace).catch(() => existing.revision);
    const {locks} = await readNamespace(namespace, 'locks');
    const lock = locks?.find((/** @type {FileInfo} */ {file_id, user}) => file_id === existing.file_id && user !== identity.user);
    const checkbox = createElement('input', {type: 'checkbox'});
    const choice = await promptChoice(`${existing.path} already exists`, [
      createElement('p', {}, `On the server: ${formatSize(existing.size)}. Revision ${existing.revision}, saved by ${existing.user}, ${formatTime(existing.time)}.`),
      createElement('p', {}, `Your file: ${formatSize(content.size)}, modified ${formatTime(content.lastModified)}.`),
      lock && createElement('p.card.warning', {}, `${lock.user} has locked this file. While the lock lasts, Replace saves your file as a conflict copy.`),
      createHint('Replace it only if your file is a newer version of it. A replaced revision stays in the history.'),
      createElement('label.checkbox', {}, checkbox, 'Do the same for the other files of this upload'),
    ], ['Keep both', 'Replace', 'Skip']);
    if (checkbox.checked) Object.assign(selection, {choice, choiceSeq: await promptSeq});
    return choice ?? 'Skip';
  });
  lastPrompt = answer.catch(() => {});
  return answer;
}

/**
 * Reports whether a dropped package becomes a conflict copy of existing. Otherwise it is skipped.
 * @param {FileInfo} existing
 * @param {Selection} selection
 */
export function confirmPackageCopy(existing, selection) {
  const answer = lastPrompt.then(() => selection.choice ?? promptChoice(`${existing.path} already exists`, [
    createHint('The files of two versions of this document cannot be mixed. To replace it, keep both, and then keep the copy on the Conflicts tab.'),
  ], ['Keep both', 'Skip']));
  lastPrompt = answer.catch(() => {});
  return answer.then((choice) => (choice ?? 'Skip') !== 'Skip');
}

async function drainQueue() {
  if (activeCount === MAX_CONCURRENT_UPLOADS) return;
  activeCount++;
  for (const task of queue) {
    queue.delete(task);
    await task();
  }
  activeCount--;
}

/**
 * Queues task, and displays it in a row until the user clears that. A task runs again after a network outage, and a failed one can be retried.
 * @param {string} label
 * @param {(signal: AbortSignal, progress: HTMLProgressElement) => Promise<keyof BADGE_LABELS>} task
 * @returns {Promise<TaskOutcome>} It stays pending while a failed task can be retried.
 */
export function enqueueTask(label, task) {
  /** @type {(outcome: TaskOutcome) => void} */
  let resolveOutcome;
  const finalOutcome = new Promise((resolve) => { resolveOutcome = resolve; });
  const controller = new AbortController();
  let isUnknown = false;
  let retryTimer = 0;
  /** @type {Element | undefined} */
  let outageHint;
  const row = createElement('div', {onretry: scheduleTask, oncancel: cancelTask});
  const progress = createElement('progress', {value: 0, 'aria-label': label});
  /** @type {(controls: Element[], detail?: Element) => void} */
  const renderRow = (controls, detail) => row.replaceChildren(createToolbar(createElement('p', {}, label), createRow(controls)), detail ?? '');

  /** @param {keyof BADGE_LABELS} outcome */
  function finishTask(outcome) {
    clearTimeout(retryTimer);
    const detail = outcome === 'locked' ? createHint('Another user has locked the file.') : undefined;
    renderRow([createBadge(BADGE_LABELS[outcome], outcome === 'saved' || outcome === 'identical' ? '' : 'warning')], detail);
    displayRow(row, outcome === 'locked' ? 'conflict' : outcome);
    resolveOutcome(outcome);
  }
  /** @param {boolean} isWaiting */
  function setWaiting(isWaiting) {
    if (isWaiting) progress.after(outageHint ??= createHint('Waiting for the network. The upload continues by itself.'));
    else outageHint?.remove();
  }
  async function runTask() {
    displayRow(row, 'running');
    try {
      finishTask(await retryAcrossOutages(() => task(controller.signal, progress), controller.signal, setWaiting));
    } catch (error) {
      isUnknown = error instanceof UnknownOutcomeError;
      if (controller.signal.aborted && !isUnknown) return finishTask('canceled');
      const controls = [
        createBadge(isUnknown ? BADGE_LABELS.unknown : 'Failed', 'error'),
        createButton('Retry', scheduleTask),
        createButton(isUnknown ? 'Dismiss' : 'Cancel', () => finishTask(isUnknown ? 'unknown' : 'canceled')),
      ];
      const isTemporary = TEMPORARY_REFUSALS.includes(/** @type {any} */ (error).code);
      if (isTemporary) retryTimer = setTimeout(scheduleTask, REFUSAL_RETRY_INTERVAL_MS);
      renderRow(controls, createHint(describeError(/** @type {Error} */ (error)) + (isTemporary ? ' The upload then continues by itself while this page is open.' : '')));
      displayRow(row, 'failed');
    }
  }
  function cancelTask() {
    if (queue.delete(runTask)) finishTask(isUnknown ? 'unknown' : 'canceled');
    else controller.abort();
  }
  function scheduleTask() {
    clearTimeout(retryTimer);
    renderRow([createButton('Cancel', cancelTask)], progress);
    displayRow(row, 'waiting');
    queue.add(runTask);
    drainQueue();
  }
  scheduleTask();
  return finalOutcome;
}

/**
 * @param {Namespace} namespace
 * @param {DirectoryResolver} resolveDirectory
 * @param {LocalFile[]} group
 * @param {Selection} selection
 */
function enqueueGroup(namespace, resolveDirectory, group, selection) {
  /** @type {Upload[] | undefined} */
  let uploads;
  const {identity} = session;
  return enqueueTask(group.map(({label}) => label).join(', '), async (signal, progress) => {
    let totalBytes = 0;
    uploads ??= (await Promise.all(group.map(({openFile}) => openFile()))).map((content) => {
      const offset = totalBytes;
      progress.max = (totalBytes += content.size) || 1;
      return {namespace, identity, resolveDirectory, selection, content, signal, onProgress: (byteCount) => { progress.value = offset + byteCount; }};
    });
    if (session.identity?.user === identity.user) for (const upload of uploads) upload.identity = session.identity; // The user may have signed in again.
    return saveFiles(uploads, (existing, upload) => chooseReplacement(existing, upload, selection));
  });
}

/**
 * Queues files of one directory. Those that are valid only together share a row and a commit.
 * @param {Namespace} namespace
 * @param {DirectoryResolver} resolveDirectory
 * @param {LocalFile[]} files
 * @param {Selection} selection
 */
export function enqueueUploads(namespace, resolveDirectory, files, selection) {
  return groupFiles(files).map((group) => enqueueGroup(namespace, resolveDirectory, group, selection));
}
