// The HTTP API, authenticated by the session cookie.

import {encodePath} from './format.js';

const MAX_ATTEMPTS = 8;
const RETRY_DELAY_MS = 1000;
// Each attempt of a request may take this much longer than the one before.
const TIMEOUT_STEP_MS = 30_000;
const REQUEST_ID = 'Tessera-Request-Id';

/**
 * identity is the reply to GET /v1/me, or null before sign-in.
 * @type {{identity: any}}
 */
export const session = {identity: null};

/** An error response. A network failure, and a response that no gateway sent, have status 0. */
export class Problem extends Error {
  constructor(status, body) {
    super(body?.detail ?? (status ? `The server answered with status ${status}.` : 'The server is unreachable.'));
    this.status = status;
    this.code = body?.code;
    this.operationIndex = body?.operation_index;
    /** Whether an attempt of the request may have been applied. */
    this.isOutcomeUnknown = false;
  }
}

export const isRetryable = (error) => error.status === 0 || (error.status === 429 && error.code !== 'too_many_attempts') || (error.status >= 500 && error.status !== 507);

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/** Appends the non-empty parameters to path as a query. */
export function formatURL(path, parameters) {
  const query = String(new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)));
  return query ? `${path}?${query}` : path;
}

export const formatNamespaceURL = (namespace, suffix, parameters = {}) => formatURL(`${namespace.url ?? `/v1/namespaces/${namespace.id}`}/${encodePath(suffix)}`, parameters);

export const formatUserURL = (user, suffix = '') => `/v1/users/${encodeURIComponent(user)}${suffix}`;

/** Calls send(headers, attempt) until it has a definite outcome. All attempts share one idempotency key. */
export async function sendWithRetries(send) {
  const headers = {'Idempotency-Key': crypto.randomUUID()};
  if (session.identity) headers['Tessera-Session'] = session.identity.device;
  let isOutcomeUnknown = false;
  for (let attempt = 1; ; attempt++) {
    try {
      return await send(headers, attempt);
    } catch (error) {
      if (error.status === 401 && session.identity) dispatchEvent(new Event('session-changed'));
      isOutcomeUnknown ||= isRetryable(error) && error.status !== 429;
      if (error instanceof Problem) error.isOutcomeUnknown = isOutcomeUnknown;
      if (!isRetryable(error) || attempt === MAX_ATTEMPTS) throw error;
      await sleep(RETRY_DELAY_MS * (1 + Math.random()));
    }
  }
}

/** Reports whether a response without a request ID may be a gateway's. It mirrors checkRouteWithoutEcho in the Go SDK. */
async function isEchoMissingOnRoute() {
  const nonce = crypto.randomUUID();
  try {
    const reply = await fetch(`/v1/challenge/${nonce}`, {headers: {[REQUEST_ID]: nonce}, redirect: 'error', signal: AbortSignal.timeout(TIMEOUT_STEP_MS)});
    const isEchoExpected = reply.headers.has('Tessera-All-Gateways-Echo') && reply.headers.has(REQUEST_ID);
    return !isEchoExpected && (await reply.json()).detail === `no endpoint has the path "/v1/challenge/${nonce}"`;
  } catch {
    return false;
  }
}

/** Returns result, the decoded body of a response, or throws a Problem. Unless a gateway sent it for requestID, the outcome is unknown. */
async function settleRequest(requestID, status, getHeader, result) {
  const isSuccess = status < 300;
  const hasShape = isSuccess ? status === 204 || [Object, Uint8Array].includes(result?.constructor) : result?.status === status && result.code;
  const echoedID = getHeader(REQUEST_ID);
  if (!hasShape || (echoedID ? echoedID !== requestID : getHeader('Age') || !await isEchoMissingOnRoute())) {
    if (status === 413) throw new Problem(status, {detail: 'A proxy in front of the server refuses a request of this size.'});
    throw new Problem(0, {detail: `The server is unreachable. A proxy or another server answered with status ${status}.`});
  }
  if (!isSuccess) throw new Problem(status, result);
  return result;
}

/** Sends body as JSON and returns the decoded response, or throws a Problem. */
export const sendRequest = (method, url, body, extraHeaders) => fetchResult(method, url, body, extraHeaders, () => null);

/** Returns the size bytes at url, or throws a Problem. */
export const readBytes = (url, size) => fetchResult('GET', url, undefined, {}, async (response) => {
  const bytes = new Uint8Array(await response.arrayBuffer());
  return bytes.length === size ? bytes : null;
});

/** decodeOther returns the result in a response that is not JSON, or null. */
function fetchResult(method, url, body, extraHeaders, decodeOther) {
  return sendWithRetries(async (headers, attempt) => {
    const requestID = crypto.randomUUID();
    let response, result;
    try {
      response = await fetch(url, {
        method, headers: {'Content-Type': 'application/json', [REQUEST_ID]: requestID, ...headers, ...extraHeaders}, body: JSON.stringify(body),
        redirect: 'error', signal: AbortSignal.timeout(attempt * TIMEOUT_STEP_MS),
      });
      result = response.headers.get('Content-Type')?.includes('json') ? await response.json() : await decodeOther(response);
    } catch {
      throw new Problem(0);
    }
    return settleRequest(requestID, response.status, (name) => response.headers.get(name), result);
  });
}

/** Makes one attempt to send the bytes in body. It uses XMLHttpRequest, because fetch reports no upload progress. */
export function sendWithProgress(method, url, body, headers, onProgress, signal) {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const request = new XMLHttpRequest();
    const requestID = crypto.randomUUID();
    const abortRequest = () => request.abort();
    request.open(method, url);
    for (const [name, value] of Object.entries({...headers, [REQUEST_ID]: requestID})) request.setRequestHeader(name, value);
    request.responseType = 'json';
    request.upload.onprogress = (event) => onProgress(event.loaded);
    request.onload = () => resolve(settleRequest(requestID, request.status, (name) => request.getResponseHeader(name), request.response));
    request.onerror = () => reject(new Problem(0));
    request.onabort = () => reject(signal?.reason ?? new Problem(0));
    request.onloadend = () => signal?.removeEventListener('abort', abortRequest);
    signal?.addEventListener('abort', abortRequest);
    request.send(body);
  });
}

export const readNamespace = (namespace, suffix, parameters) => sendRequest('GET', formatNamespaceURL(namespace, suffix, parameters));

/** Resolves to the entry that parameters select, or to null if it is absent or purged. */
export const findEntry = (namespace, parameters) =>
  readNamespace(namespace, 'stat', parameters).catch((error) => ['not_found', 'purged'].includes(error.code) ? null : Promise.reject(error));

/** Resolves to the end of the journal, so that several reads can describe one state. */
export const readSeq = async (namespace) => (await sendRequest('GET', `/v1/namespaces/${namespace.id}`)).seq;

export const commitOperations = (namespace, operations) =>
  sendRequest('POST', formatNamespaceURL(namespace, 'commits'), {operations, history_id: namespace.history_id});

/** Returns an operation that conflicts if file, which was listed at file.seq, has changed since. */
export const createOperation = (op, file, fields) =>
  ({op, file_id: file.file_id, base_revision: file.kind === 'directory' ? file.seq : file.revision, ...fields});

/** Reads pages until it has count files. readPage takes the paging parameters and returns a Listing. */
export async function readListing(count, readPage) {
  const items = [];
  let page;
  do {
    page = await readPage({limit: count - items.length, page_token: page?.next_page_token});
    items.push(...page.files ?? []);
  } while (page.next_page_token && items.length < count);
  return {items, seq: page.seq, hasMore: Boolean(page.next_page_token)};
}
