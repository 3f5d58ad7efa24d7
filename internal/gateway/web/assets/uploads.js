// @ts-check
// The upload queue.

/** @import {Choice, DirectoryResolver, FileInfo, Namespace, Upload} from './types.js' */

import {readSeq, session} from './api.js';
import {getDatabasePath} from './companions.js';
import {promptChoice} from './dialogs.js';
import {createBadge, createButton, createElement, createHint, createRow, createToolbar} from './dom.js';
import {formatSize, formatTime} from './format.js';
import {UnknownOutcomeError, saveFile} from './save.js';
import {displayRow} from './upload-panel.js';

const MAX_CONCURRENT_UPLOADS = 3;
const BADGE_LABELS = {saved: 'Saved', conflict: 'Saved as a conflict copy', skipped: 'Skipped', canceled: 'Canceled', unknown: 'Result unknown'};

/** @typedef {{lastSave: Promise<unknown>, savedLogs: Upload[]}} Group A database and its logs. */
/**
 * The files of one drop or pick. choice is the answer for all of them. It replaces no revision after choiceSeq.
 * @typedef {{choice?: Choice, choiceSeq?: number, groups?: Map<string, Group>}} Selection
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
function chooseReplacement(existing, {namespace, content, signal}, selection) {
  const answer = lastPrompt.then(async () => {
    signal.throwIfAborted();
    if (selection.choice && (selection.choice !== 'Replace' || existing.revision <= (selection.choiceSeq ?? 0))) return selection.choice;
    const promptSeq = readSeq(namespace).catch(() => existing.revision);
    const checkbox = createElement('input', {type: 'checkbox'});
    const choice = await promptChoice(`${existing.path} already exists`, [
      createElement('p', {}, `On the server: ${formatSize(existing.size)}. Revision ${existing.revision}, saved by ${existing.user}, ${formatTime(existing.time)}.`),
      createElement('p', {}, `Your file: ${formatSize(content.size)}, modified ${formatTime(content.lastModified)}.`),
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
 * Saving a database deletes its logs on the server, so it is followed by those of selection that were saved first.
 * @param {Upload} upload
 * @param {string} label
 * @param {Selection} selection
 */
function saveInGroup(upload, label, selection) {
  const databasePath = getDatabasePath(label);
  const group = (selection.groups ??= new Map()).get(databasePath) ?? {lastSave: Promise.resolve(), savedLogs: []};
  selection.groups.set(databasePath, group);
  const save = group.lastSave.then(async () => {
    const outcome = await saveFile(upload, (existing) => chooseReplacement(existing, upload, selection));
    if (outcome !== 'saved') return outcome;
    if (label !== databasePath) group.savedLogs.push(upload);
    else for (const log of group.savedLogs) await saveFile(log, async () => 'Skip');
    return outcome;
  });
  group.lastSave = save.catch(() => {});
  return save;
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
 * Queues task, and displays it in a row until the user clears that. A failed task can be retried.
 * @param {string} label
 * @param {(signal: AbortSignal, progress: HTMLProgressElement) => Promise<keyof BADGE_LABELS>} task
 */
export function enqueueTask(label, task) {
  const controller = new AbortController();
  let isUnknown = false;
  const row = createElement('div', {onretry: scheduleTask});
  const progress = createElement('progress', {value: 0, 'aria-label': label});
  /** @type {(controls: Element[], detail?: Element) => void} */
  const renderRow = (controls, detail) => row.replaceChildren(createToolbar(createElement('p', {}, label), createRow(controls)), detail ?? '');

  /** @param {keyof BADGE_LABELS} outcome */
  function finishTask(outcome) {
    renderRow([createBadge(BADGE_LABELS[outcome], outcome === 'saved' ? '' : 'warning')]);
    displayRow(row, outcome);
  }
  async function runTask() {
    displayRow(row, 'running');
    try {
      finishTask(await task(controller.signal, progress));
    } catch (error) {
      isUnknown = error instanceof UnknownOutcomeError;
      if (controller.signal.aborted && !isUnknown) return finishTask('canceled');
      const controls = [
        createBadge(isUnknown ? BADGE_LABELS.unknown : 'Failed', 'error'),
        createButton('Retry', scheduleTask),
        createButton(isUnknown ? 'Dismiss' : 'Cancel', () => finishTask(isUnknown ? 'unknown' : 'canceled')),
      ];
      renderRow(controls, createHint(/** @type {Error} */ (error).message));
      displayRow(row, 'failed');
    }
  }
  function scheduleTask() {
    renderRow([createButton('Cancel', () => queue.delete(runTask) ? finishTask(isUnknown ? 'unknown' : 'canceled') : controller.abort())], progress);
    displayRow(row, 'waiting');
    queue.add(runTask);
    drainQueue();
  }
  scheduleTask();
}

/**
 * @param {Namespace} namespace
 * @param {DirectoryResolver} resolveDirectory
 * @param {string} label The path of the file within selection.
 * @param {() => Promise<File>} openFile
 * @param {Selection} selection
 */
export function enqueueUpload(namespace, resolveDirectory, label, openFile, selection) {
  /** @type {Upload | undefined} */
  let upload;
  const {identity} = session;
  enqueueTask(label, async (signal, progress) => {
    upload ??= {namespace, identity, resolveDirectory, content: await openFile(), signal, onProgress: (byteCount) => { progress.value = byteCount; }};
    if (session.identity?.user === identity.user) upload.identity = session.identity; // The user may have signed in again.
    const {content} = upload;
    progress.max = content.size || 1;
    return saveInGroup(upload, label, selection);
  });
}
