// @ts-check
// Requests with file content, over a network that may be cut or fall silent.

import {Problem, isRetryable, sendWithProgress, sendWithRetries} from './api.js';

const STALL_TIMEOUT_MS = 60_000;
const MAX_OUTAGE_MS = 10 * 60_000;

/**
 * Is sendWithProgress, but fails as a network error does when the request makes no progress for STALL_TIMEOUT_MS.
 * @param {string} method
 * @param {string} url
 * @param {Uint8Array} body
 * @param {object} headers
 * @param {(byteCount: number) => void} onProgress
 * @param {AbortSignal} [signal]
 */
export function sendWithStallTimeout(method, url, body, headers, onProgress, signal) {
  const controller = new AbortController();
  const startTimer = () => setTimeout(() => controller.abort(new Problem(0)), STALL_TIMEOUT_MS);
  let timer = startTimer();
  const recordProgress = (/** @type {number} */ byteCount) => {
    clearTimeout(timer);
    timer = startTimer();
    onProgress(byteCount);
  };
  return sendWithProgress(method, url, body, headers, recordProgress, AbortSignal.any([controller.signal, signal ?? controller.signal])).finally(() => clearTimeout(timer));
}

/**
 * Is sendWithRetries for a request that commits nothing, and continues for MAX_OUTAGE_MS.
 * @param {(headers: object) => Promise<any>} send
 */
export async function sendAcrossOutage(send) {
  for (const deadline = performance.now() + MAX_OUTAGE_MS; ;) {
    try {
      return await sendWithRetries(send);
    } catch (error) {
      if (!isRetryable(error) || performance.now() > deadline) throw error;
    }
  }
}
