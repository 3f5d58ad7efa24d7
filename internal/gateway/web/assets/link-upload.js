// The page of an upload link.

import {sendRequest} from './api.js';
import {uploadBlocks} from './content.js';
import {createBrand, createButton, createElement, createField, createHeading, createHint, createRow} from './dom.js';
import {listenForDrops} from './drop.js';
import {formatSize, formatTime} from './format.js';
import {formatSharedURL} from './link-password.js';
import {UnknownOutcomeError} from './save.js';
import {enqueueTask} from './uploads.js';

const MAX_COMMIT_ATTEMPTS = 3;

/** The task runs again after an outage or a retry, and continues from the state that it has reached. */
function enqueueFile(url, link, content, sender) {
  const description = {name: content.name, sender};
  const headers = {'Idempotency-Key': crypto.randomUUID()};
  let transfer, blockList;
  let isOutcomeUnknown = false;
  enqueueTask(content.name, async (signal, progress) => {
    progress.max = content.size || 1;
    for (let attempt = 1; ; attempt++) {
      if (!transfer) {
        await sendRequest('POST', `${url}/upload`, {...description, size: content.size});
        const onProgress = (byteCount) => { progress.value = byteCount; };
        transfer = {content, signal, onProgress, destinationKey: `/link/${link.id}`, blockSize: link.block_size, formatURL: (suffix) => `${url}/${suffix}`};
      }
      blockList ??= await uploadBlocks(transfer);
      if (!isOutcomeUnknown) signal.throwIfAborted();
      try {
        await sendRequest('POST', `${url}/commits`, {...description, ...blockList}, headers);
        return 'saved';
      } catch (error) {
        if (error.code === 'missing_blocks' && attempt < MAX_COMMIT_ATTEMPTS) transfer = blockList = undefined;
        else if (isOutcomeUnknown ||= error.isOutcomeUnknown) throw new UnknownOutcomeError(`The file may have arrived. ${error.message}`, {cause: error});
        else throw error;
      }
    }
  });
}

export async function createUploadPage([token], signal) {
  const url = formatSharedURL(token);
  const link = await sendRequest('GET', `${url}/upload`);
  const senderField = createField('Your name (optional)', 'sender', {required: false, maxlength: 32, autocomplete: 'name', autocapitalize: 'words'});
  function enqueueFiles(files) {
    for (const file of files) enqueueFile(url, link, file, senderField.querySelector('input').value.trim());
  }
  const picker = createElement('input', {type: 'file', multiple: true, hidden: true, onchange: () => {
    enqueueFiles([...picker.files]);
    picker.value = '';
  }});
  listenForDrops(signal, (files, directories) => {
    enqueueFiles(files);
    for (const {name} of directories) enqueueTask(name, () => Promise.reject(new Error('This link takes files only. Select the files in the folder, or send it as a ZIP file.')));
  });
  return createElement('main.public.stack', {},
    createBrand(), createHeading(link.label || 'Send files'),
    createHint(`This link accepts up to ${formatSize(link.limit_bytes)} in total, until ${formatTime(link.expires_at)}. Its other users cannot see your files.`),
    createElement('div.card.stack', {}, senderField, createRow(createButton('Select files', () => picker.click(), 'primary'), picker, createHint('or drop them on this page.'))),
    createHint('Keep this page open until each file is marked Saved. When its bar is full, a large file is checked once more. After a network failure, the upload continues by itself. '
      + 'If the page was closed or reloaded, select the same file again, and only the rest is sent.'));
}
