// The upload queue, its progress panel, and drag and drop.

import {promptChoice} from './dialogs.js';
import {createBadge, createButton, createElement, createHint, createToolbar, showError} from './dom.js';
import {describeRevision, formatSize, getBaseName, joinPath} from './format.js';
import {saveFile} from './save.js';

const MAX_CONCURRENT_UPLOADS = 3;
const BADGE_BY_OUTCOME = {saved: ['Saved'], conflict: ['Saved as a conflict copy', 'warning'], skipped: ['Skipped', 'warning']};
const REPLACEMENT_BY_LABEL = {'Keep both': false, 'Replace': true, 'Skip': null};

const panel = document.getElementById('uploads');
const queue = [];
let activeCount = 0;
let lastPrompt = Promise.resolve();

panel.classList.add('card', 'stack');
panel.append(createToolbar(createElement('h2', {}, 'Uploads'), createButton('Clear finished', () => {
  for (const row of panel.querySelectorAll('.is-finished')) row.remove();
  panel.hidden = activeCount === 0;
})));
addEventListener('beforeunload', (event) => activeCount > 0 && event.preventDefault());

/** Shows one prompt at a time. */
function confirmReplacement(file) {
  const message = `${describeRevision(file)}. This browser cannot tell whether your file includes the changes of that revision. A replaced revision stays in the history.`;
  lastPrompt = lastPrompt.then(() => promptChoice(`${getBaseName(file.path)} already exists`, message, Object.keys(REPLACEMENT_BY_LABEL)));
  return lastPrompt.then((label) => REPLACEMENT_BY_LABEL[label] ?? null);
}

async function drainQueue() {
  if (activeCount === MAX_CONCURRENT_UPLOADS) return;
  activeCount++;
  while (queue.length > 0) await queue.shift()();
  activeCount--;
}

export function enqueueUpload(namespace, path, content) {
  const controller = new AbortController();
  const progress = createElement('progress', {max: content.size || 1, value: 0, 'aria-label': path});
  const cancelButton = createButton('Cancel', () => controller.abort());
  const row = createElement('div', {}, createToolbar(createElement('p', {}, `${getBaseName(path)} · ${formatSize(content.size)}`), cancelButton), progress);
  const upload = {namespace, path, content, signal: controller.signal, onProgress: (byteCount) => { progress.value = byteCount; }};
  panel.append(row);
  panel.hidden = false;
  queue.push(async () => {
    row.ariaLive = 'polite';
    try {
      cancelButton.replaceWith(createBadge(...BADGE_BY_OUTCOME[await saveFile(upload, confirmReplacement)]));
    } catch (error) {
      cancelButton.replaceWith(createBadge(controller.signal.aborted ? 'Canceled' : 'Failed', 'error'));
      if (!controller.signal.aborted) row.append(createHint(error.message));
    }
    progress.remove();
    row.classList.add('is-finished');
  });
  drainQueue();
}

async function enqueueEntry(namespace, directoryPath, entry) {
  const path = joinPath(directoryPath, entry.name);
  if (entry.isFile) {
    enqueueUpload(namespace, path, await new Promise((resolve, reject) => entry.file(resolve, reject)));
    return;
  }
  const reader = entry.createReader();
  const readBatch = () => new Promise((resolve, reject) => reader.readEntries(resolve, reject));
  for (let batch = await readBatch(); batch.length > 0; batch = await readBatch()) {
    for (const child of batch) await enqueueEntry(namespace, path, child).catch(showError);
  }
}

/** Uploads files and directories that are dropped anywhere on the page, until signal aborts. */
export function acceptDrops(namespace, directoryPath, signal) {
  const setDragging = (isDragging) => document.body.classList.toggle('is-dragging', isDragging);
  addEventListener('dragover', (event) => {
    if (setDragging(event.dataTransfer.types.includes('Files'))) event.preventDefault();
  }, {signal});
  addEventListener('dragleave', () => setDragging(false), {signal});
  addEventListener('drop', (event) => {
    event.preventDefault();
    setDragging(false);
    for (const item of event.dataTransfer.items) {
      const entry = item.webkitGetAsEntry();
      const file = item.getAsFile();
      if (entry?.isDirectory) enqueueEntry(namespace, directoryPath, entry).catch(showError);
      else if (file) enqueueUpload(namespace, joinPath(directoryPath, file.name), file);
    }
  }, {signal});
}
