// The page of an upload link.

import {sendRequest} from './api.js';
import {formatHash, uploadBlocks} from './content.js';
import {promptChoice} from './dialogs.js';
import {createBrand, createButton, createElement, createField, createHeading, createHint, createRow} from './dom.js';
import {listenForDrops} from './drop.js';
import {formatCount, formatSize, formatTime} from './format.js';
import {formatSharedURL} from './link-password.js';
import {UnknownOutcomeError} from './save.js';
import {recordSentFile, wasFileSent} from './upload-checkpoints.js';
import {groupFiles} from './upload-groups.js';
import {enqueueTask} from './uploads.js';

const MAX_COMMIT_ATTEMPTS = 3;
const FILE_SET_ID_BYTES = 16;

const formatDestinationKey = (link) => `/link/${link.id}`;

/** The task runs again after an outage or a retry, and continues from the state that it has reached. */
function enqueueFile(url, link, {content, fileSetID, sentKey}, sender) {
  const description = {name: content.name, sender, file_set: fileSetID};
  const headers = {'Idempotency-Key': crypto.randomUUID()};
  let transfer, blockList;
  let isOutcomeUnknown = false;
  enqueueTask(content.name, async (signal, progress) => {
    progress.max = content.size || 1;
    for (let attempt = 1; ; attempt++) {
      if (!transfer) {
        await sendRequest('POST', `${url}/upload`, {...description, size: content.size});
        const onProgress = (byteCount) => { progress.value = byteCount; };
        transfer = {content, signal, onProgress, destinationKey: formatDestinationKey(link), blockSize: link.block_size, formatURL: (suffix) => `${url}/${suffix}`};
      }
      blockList ??= await uploadBlocks(transfer);
      if (!isOutcomeUnknown) signal.throwIfAborted();
      try {
        await sendRequest('POST', `${url}/commits`, {...description, ...blockList}, headers);
        await recordSentFile(sentKey, content);
        return 'saved';
      } catch (error) {
        if (error.code === 'missing_blocks' && attempt < MAX_COMMIT_ATTEMPTS) transfer = blockList = undefined;
        else if (isOutcomeUnknown ||= error.isOutcomeUnknown) throw new UnknownOutcomeError(`The file may have arrived. ${error.message}`, {cause: error});
        else throw error;
      }
    }
  });
}

/** Returns the ID of files that are valid only together. It is the same after a reload, when some of them may be saved already. */
async function computeFileSetID(files) {
  if (files.length === 1) return undefined;
  const description = files.map(({name, size, lastModified}) => `${name}/${size}/${lastModified}`).sort().join('/');
  return formatHash((await crypto.subtle.digest('SHA-256', new TextEncoder().encode(description))).slice(0, FILE_SET_ID_BYTES));
}

/** A link cannot list its files, and a member may have deleted one, so the sender decides about those that this browser has sent. */
async function enqueueSelection(url, link, files, sender) {
  const groups = await Promise.all(groupFiles(files.map((content) => ({label: content.name, content}))).map(async (members) => {
    const contents = members.map(({content}) => content);
    const fileSetID = await computeFileSetID(contents);
    const sentKey = `${formatDestinationKey(link)}/${fileSetID ?? ''}`;
    return Promise.all(contents.map(async (content) => ({content, fileSetID, sentKey, wasSent: await wasFileSent(sentKey, content)})));
  }));
  const uploads = groups.flat();
  const sent = uploads.filter(({wasSent}) => wasSent);
  const choice = sent.length > 0 && await promptChoice(`${sent.length === 1 ? sent[0].content.name : `${formatCount(sent.length)} files`}: already sent`, [
    createHint('This browser has sent the same name, size and modification time through this link. Sending again adds a second copy.'),
  ], ['Skip', 'Send again']);
  for (const upload of uploads) {
    if (upload.wasSent && choice !== 'Send again') enqueueTask(upload.content.name, async () => 'skipped');
    else enqueueFile(url, link, upload, sender);
  }
}

export async function createUploadPage([token], signal) {
  const url = formatSharedURL(token);
  const link = await sendRequest('GET', `${url}/upload`);
  const senderField = createField('Your name (optional)', 'sender', {required: false, maxlength: 32, autocomplete: 'name', autocapitalize: 'words'});
  const enqueueFiles = (files) => enqueueSelection(url, link, [...files], senderField.querySelector('input').value.trim());
  const picker = createElement('input', {type: 'file', multiple: true, hidden: true, onchange: () => {
    enqueueFiles(picker.files);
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
      + 'If the page was closed or reloaded, select the same files again, and only the rest is sent.'));
}
