// @ts-check
// Requests with file content, over a network that may be cut or fall silent.

import {Problem, isRetryable, sendWithProgress, sleep} from './api.js';

const STALL_TIMEOUT_MS = 60_000;
const PROBE_TIMEOUT_MS = 10_000;
const PROBE_INTERVAL_MS = 1000;
// Each failure is a series of attempts that takes about ten seconds. An outage may end just before the first probe.
const MAX_NETWORK_FAILURES = 2;
const MAX_SERVER_FAILURES = 60;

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

/** Reports whether a gateway answers. It needs no session. */
const probeGateway = () => fetch('/assets/logo.svg', {method: 'HEAD', cache: 'no-store', redirect: 'error', signal: AbortSignal.timeout(PROBE_TIMEOUT_MS)})
  .then((response) => response.ok, () => false);

/**
 * Calls operation again after each network outage, however long that lasts. operation must be safe to repeat.
 * It throws the last error if signal aborts, or if operation keeps failing although a gateway answers.
 * @template Result
 * @param {() => Promise<Result>} operation
 * @param {AbortSignal} signal
 * @param {(isWaiting: boolean) => void} setWaiting
 */
export async function retryAcrossOutages(operation, signal, setWaiting) {
  for (let failureCount = 1; ; failureCount++) {
    try {
      return await operation();
    } catch (error) {
      const problem = /** @type {any} */ (error).cause ?? error;
      if (!isRetryable(problem)) throw error;
      while (!signal.aborted && !await probeGateway()) {
        failureCount = 0;
        setWaiting(true);
        await sleep(PROBE_INTERVAL_MS);
      }
      setWaiting(false);
      if (signal.aborted || failureCount >= (problem.status === 0 ? MAX_NETWORK_FAILURES : MAX_SERVER_FAILURES)) throw error;
    }
  }
}
