// @ts-check
// Reads and uploads one whole version of a local file, before anything is committed. A browser
// does not notice a change to a file that it streams, and some notice none, so each byte is read twice.

/** @import {BlockClaim, BlockList, Content, FileInfo, Transfer, Upload} from './types.js' */

import {Problem, formatNamespaceURL, readNamespace, sendRequest, sendWithRetries} from './api.js';
import {sendWithStallTimeout} from './transfers.js';
import {deleteCheckpoints, readCheckpoint, writeCheckpoint} from './upload-checkpoints.js';

export const MAX_SINGLE_REQUEST_BYTES = 1 << 20;
const BATCH_BYTES = 4 << 20;
const PARALLEL_BATCH_COUNT = 3;
const PAGE_LENGTH = 1024;
const BLOCKS_MEDIA_TYPE = 'application/vnd.tessera.blocks.v1';

// All uploads share the slots, because HTTP/1.1 has only six connections for everything that the page does.
let freeSlotCount = PARALLEL_BATCH_COUNT;
/** @type {((value?: unknown) => void)[]} */
const slotWaiters = [];

/** @param {() => Promise<unknown>} send */
async function runInSlot(send) {
  if (--freeSlotCount < 0) await new Promise((resolve) => slotWaiters.push(resolve));
  return send().finally(() => {
    freeSlotCount++;
    slotWaiters.shift()?.();
  });
}

class FileChangeError extends Error {}

const createChangeError = () => new FileChangeError('The file has changed or cannot be read, so nothing was saved. Select it again when it is complete.');

/** @param {Blob} blob */
const readBytes = (blob) => blob.arrayBuffer().catch(() => Promise.reject(createChangeError()));

/** @param {ArrayBuffer} digest */
export const formatHash = (digest) => Array.from(new Uint8Array(digest), (byte) => byte.toString(16).padStart(2, '0')).join('');

/**
 * Splits blob into hashed blocks.
 * @param {Blob} blob
 * @param {number} blockSize
 */
async function readBlocks(blob, blockSize) {
  const bytes = new Uint8Array(await readBytes(blob));
  if (bytes.length !== blob.size) throw createChangeError();
  return Promise.all(Array.from({length: Math.ceil(bytes.length / blockSize)}, async (_, index) => {
    const data = bytes.subarray(index * blockSize, (index + 1) * blockSize);
    const digest = await crypto.subtle.digest('SHA-256', data);
    return {data, digest, hash: formatHash(digest)};
  }));
}

/**
 * Throws unless blob still consists of expectedBlocks.
 * @param {Blob} blob
 * @param {number} blockSize
 * @param {{hash: string}[]} expectedBlocks
 */
async function verifyBlocks(blob, blockSize, expectedBlocks) {
  if ((await readBlocks(blob, blockSize)).some(({hash}, index) => hash !== expectedBlocks[index].hash)) throw createChangeError();
}

/** @param {{data: Uint8Array<ArrayBuffer>, digest: ArrayBuffer}} block */
function encodeFrame({data, digest}) {
  const size = new DataView(new ArrayBuffer(4));
  size.setUint32(0, data.length);
  return [new Uint8Array(digest), new Uint8Array(size.buffer), data];
}

/**
 * A Blob would avoid the copy, but Blobs count against a quota until they are garbage collected.
 * @param {Uint8Array[]} parts
 */
function concatenateBytes(parts) {
  const bytes = new Uint8Array(parts.reduce((byteCount, part) => byteCount + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

/**
 * Calls processBatch with each part of the file, a few at a time, and returns the results in order. The first error aborts the others.
 * @template Result
 * @param {Transfer} transfer
 * @param {number} batchSize
 * @param {(batch: Blob, index: number, signal: AbortSignal) => Promise<Result>} processBatch
 */
async function mapBatches({content, signal: uploadSignal}, batchSize, processBatch) {
  const controller = new AbortController();
  const signal = AbortSignal.any([uploadSignal, controller.signal]);
  /** @type {Result[]} */
  const results = [];
  let nextIndex = 0;
  async function runWorker() {
    for (let index = nextIndex++; index * batchSize < content.size; index = nextIndex++) {
      signal.throwIfAborted();
      results[index] = await processBatch(content.slice(index * batchSize, (index + 1) * batchSize), index, signal);
    }
  }
  await Promise.all(Array.from({length: PARALLEL_BATCH_COUNT}, runWorker)).finally(() => controller.abort());
  return results;
}

/**
 * @param {Transfer} transfer
 * @param {BlockClaim[]} blocks
 */
async function stagePages({formatURL, signal}, blocks) {
  const pages = [];
  for (let start = 0; start < blocks.length; start += PAGE_LENGTH) {
    signal.throwIfAborted();
    pages.push((await sendRequest('POST', formatURL('pages'), {blocks: blocks.slice(start, start + PAGE_LENGTH)})).page);
  }
  return pages;
}

/**
 * @param {Transfer} transfer
 * @returns {Promise<BlockList>}
 */
async function sendBatches(transfer) {
  const {blockSize} = transfer;
  const batchSize = blockSize * Math.min(PAGE_LENGTH, Math.ceil(BATCH_BYTES / blockSize));
  const url = transfer.formatURL('blocks');
  let totalSentBytes = 0;
  const batches = transfer.uploadedBatches ??= [];
  await mapBatches(transfer, batchSize, async (batch, batchIndex, signal) => {
    if (batches[batchIndex]) return transfer.onProgress(totalSentBytes += batch.size);
    const blocks = await readBlocks(batch, blockSize);
    const checkpoint = await readCheckpoint(transfer, batchIndex);
    if (blocks.every(({hash}, index) => hash === checkpoint?.[index]?.hash)) {
      batches[batchIndex] = checkpoint ?? [];
      return transfer.onProgress(totalSentBytes += batch.size);
    }
    const body = concatenateBytes(blocks.flatMap(encodeFrame));
    let sentBytes = 0;
    const onProgress = (/** @type {number} */ byteCount) => {
      transfer.onProgress(totalSentBytes += byteCount - sentBytes);
      sentBytes = byteCount;
    };
    const {tokens} = await sendWithRetries((/** @type {object} */ headers) =>
      runInSlot(() => sendWithStallTimeout('POST', url, body, {...headers, 'Content-Type': BLOCKS_MEDIA_TYPE}, onProgress, signal)));
    batches[batchIndex] = blocks.map(({data, hash}, index) => ({hash, size: data.length, token: tokens[index]}));
    if (batchSize < transfer.content.size) await writeCheckpoint(transfer, batchIndex, batches[batchIndex]);
  });
  const claims = batches.flat();
  const list = claims.length > PAGE_LENGTH ? {pages: await stagePages(transfer, claims)} : {blocks: claims};
  await mapBatches(transfer, batchSize, (batch, index) => verifyBlocks(batch, blockSize, batches[index]));
  await deleteCheckpoints(transfer); // If the commit reports missing blocks, the next attempt must send them.
  return list;
}

/**
 * Uploads the blocks of transfer.content and returns their list. A later call with the same transfer sends only the
 * batches that are not acknowledged. A caller whose commit fails with missing_blocks needs a new transfer.
 * @param {Transfer} transfer
 * @returns {Promise<BlockList>}
 */
export async function uploadBlocks(transfer, attempt = 1) {
  try {
    return await sendBatches(transfer);
  } catch (error) {
    // A page is refused if garbage collection has removed its blocks.
    const areBlocksMissing = error instanceof Problem && error.code === 'missing_blocks';
    if (areBlocksMissing || error instanceof FileChangeError) delete transfer.uploadedBatches;
    if (areBlocksMissing) await deleteCheckpoints(transfer);
    if (areBlocksMissing && attempt === 1) return uploadBlocks(transfer, attempt + 1);
    throw error;
  }
}

/**
 * Reports whether upload has the bytes of file. It reads no further than the first block that differs.
 * @param {Upload} upload
 * @param {FileInfo | null} file
 */
export async function hasSameContent({namespace, content, signal, onProgress}, file) {
  if (file?.kind !== 'file' || file.size !== content.size) return false;
  if ((await sendRequest('GET', '/v1/losses')).version !== 0) return false; // The upload may be the only copy of a lost block.
  for (let start = 0, offset = 0; start < content.size;) {
    const {blocks} = await readNamespace(namespace, 'block-list', {file_id: file.file_id, revision: file.revision, offset});
    for (const {hash, size} of blocks) {
      signal.throwIfAborted();
      if ((await readBlocks(content.slice(start, start += size), size))[0].hash !== hash) return false;
      onProgress(start);
    }
    offset += blocks.length;
  }
  return true;
}

/**
 * Returns the bytes of a small file. Of a larger one, or with needsBlocks, it uploads the blocks and returns their list.
 * @param {Upload} upload
 * @returns {Promise<Content>}
 */
export async function prepareContent(upload, needsBlocks = false) {
  if (needsBlocks || upload.content.size > MAX_SINGLE_REQUEST_BYTES) {
    const {namespace, identity, content, signal, onProgress} = upload;
    const formatURL = (/** @type {string} */ suffix) => formatNamespaceURL(namespace, suffix);
    const destinationKey = `${identity.user}/${namespace.id}`;
    return uploadBlocks(upload.transfer ??= {content, destinationKey, signal, onProgress, formatURL, blockSize: identity.chunking.block_size});
  }
  const blocks = await readBlocks(upload.content, MAX_SINGLE_REQUEST_BYTES);
  await verifyBlocks(upload.content, MAX_SINGLE_REQUEST_BYTES, blocks);
  return blocks[0]?.data ?? new Uint8Array();
}
