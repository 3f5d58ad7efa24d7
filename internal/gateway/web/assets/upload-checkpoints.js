// @ts-check
// The acknowledged batches of unfinished uploads, and the files that links have received, kept in IndexedDB so that an upload resumes after a reload.
// A checkpoint is only a hint: its hashes are compared with the file, and the server verifies its tokens.
// A storage error therefore only makes the upload send the batch again.

/** @import {BlockClaim, Transfer} from './types.js' */

const STORE_NAME = 'batches';
const MAX_AGE_MS = 7 * 24 * 3600_000;

/** @type {Promise<IDBDatabase> | undefined} */
let database;

/** @type {<Result>(request: IDBRequest<Result>) => Promise<Result>} */
const waitForResult = (request) => new Promise((resolve, reject) => {
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error);
});

/** It also deletes the checkpoints that are older than MAX_AGE_MS. */
async function openDatabase() {
  const request = indexedDB.open('upload-checkpoints');
  request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME).createIndex('time', 'time');
  const opened = await waitForResult(request);
  const expired = opened.transaction(STORE_NAME, 'readwrite').objectStore(STORE_NAME).index('time').openCursor(IDBKeyRange.upperBound(Date.now() - MAX_AGE_MS));
  expired.onsuccess = () => {
    expired.result?.delete();
    expired.result?.continue();
  };
  return opened;
}

/**
 * Resolves to the result of the request, or to undefined after any error.
 * @param {(store: IDBObjectStore) => IDBRequest} createRequest
 */
const accessStore = (createRequest) => (database ??= openDatabase())
  .then((opened) => waitForResult(createRequest(opened.transaction(STORE_NAME, 'readwrite', {durability: 'relaxed'}).objectStore(STORE_NAME))))
  .catch(() => undefined);

/** @type {(transfer: Transfer, batchIndex: number) => IDBValidKey} */
const createKey = ({destinationKey, blockSize, content}, batchIndex) => [destinationKey, blockSize, content.name, content.size, batchIndex];

/** @type {(transfer: Transfer, batchIndex: number) => Promise<BlockClaim[] | undefined>} */
export const readCheckpoint = async (transfer, batchIndex) => (await accessStore((store) => store.get(createKey(transfer, batchIndex))))?.claims;

/** @type {(transfer: Transfer, batchIndex: number, claims: BlockClaim[]) => Promise<unknown>} */
export const writeCheckpoint = (transfer, batchIndex, claims) => accessStore((store) => store.put({claims, time: Date.now()}, createKey(transfer, batchIndex)));

/** @type {(destinationKey: string, file: File) => IDBValidKey} */
const createSentKey = (destinationKey, {name, size, lastModified}) => [destinationKey, 'sent', name, size, lastModified];

/** @type {(destinationKey: string, file: File) => Promise<unknown>} */
export const recordSentFile = (destinationKey, file) => accessStore((store) => store.put({time: Date.now()}, createSentKey(destinationKey, file)));

/** @type {(destinationKey: string, file: File) => Promise<boolean>} It compares the name, the size and the modification time. */
export const wasFileSent = async (destinationKey, file) => await accessStore((store) => store.count(createSentKey(destinationKey, file))) > 0;

/** @param {Transfer} transfer */
export const deleteCheckpoints = (transfer) => accessStore((store) => store.delete(IDBKeyRange.bound(createKey(transfer, 0), createKey(transfer, Infinity))));
