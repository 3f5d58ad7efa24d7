// The pages that start a session or authorize "tessera login".

import {formatURL, formatUserURL, sendRequest, session} from './api.js';
import {createForm} from './dialogs.js';
import {createBrand, createButton, createElement, createField, createHeading, createHint} from './dom.js';

const SHORT_INVITATION = {lifetime_s: 120};
const RETURN_ROUTE_KEY = 'return-route';
const MESSAGE_BY_FAILURE = new Map([
  ['account', 'You have no enabled account here. Ask an administrator for one.'],
  ['provider', 'Single sign-on failed. Try again, or ask an administrator to check the gateway’s log.'],
]);

export const createStandalonePage = (title, ...content) => createElement('main.standalone.card.stack', {}, createBrand(), createHeading(title), ...content);

/** Returns to the route that was open before the redirect to the OpenID Connect provider. */
export function restoreReturnRoute() {
  const route = sessionStorage.getItem(RETURN_ROUTE_KEY);
  sessionStorage.removeItem(RETURN_ROUTE_KEY);
  if (route && !location.hash) history.replaceState(null, '', route);
}

const getReturnRoute = () => /^#\/(invitation|sign-in-failed)\//.test(location.hash) ? '#/' : location.hash || '#/';

async function startSession({user, code}, deviceName = 'browser') {
  await sendRequest('POST', '/v1/session', {user, code, device_name: deviceName}, {'Tessera-Session': 'new'});
  history.replaceState(null, '', getReturnRoute());
  dispatchEvent(new Event('session-changed'));
}

/** Accepts an invitation link, or a device token, which it exchanges for a session and does not store. */
async function signInWithCredential({credential}) {
  const [, user, code] = credential.trim().match(/#\/invitation\/([^/]+)\/(.+)$/) ?? [];
  if (code) return startSession({user: decodeURIComponent(user), code});
  const headers = {Authorization: `Bearer ${encodeURIComponent(credential.trim())}`};
  const identity = await sendRequest('GET', '/v1/me', undefined, headers);
  return startSession(await sendRequest('POST', formatUserURL(identity.user, '/invitations'), SHORT_INVITATION, headers));
}

function startOIDCSignIn() {
  sessionStorage.setItem(RETURN_ROUTE_KEY, getReturnRoute());
  location.assign('/v1/oidc/start');
}

export async function createSignInPage([failure] = []) {
  const {oidc} = await sendRequest('GET', '/v1/sign-in');
  return createStandalonePage('Sign in',
    MESSAGE_BY_FAILURE.has(failure) && createElement('p.card.error', {role: 'alert'}, MESSAGE_BY_FAILURE.get(failure)),
    oidc && createButton('Continue with single sign-on', startOIDCSignIn, 'primary'),
    createForm([createField('Invitation link or device token', 'credential', {type: 'password'})], 'Sign in', signInWithCredential, oidc ? '' : 'primary'),
    createHint('An administrator can send you an invitation link. So can a device of yours that is signed in.'));
}

/** The invitation is redeemed only after a click, so that a link scanner does not use it up. */
export const createInvitationPage = ([user, code]) => createStandalonePage(`Sign in as ${user}`,
  createForm([createField('Name of this device', 'name', {value: 'browser'})], 'Accept invitation', ({name}) => startSession({user, code}, name)),
  createHint('This link works once.'));

export function createAuthorizationPage([port, state, deviceName]) {
  if (!/^\d{1,5}$/.test(port)) throw new Error('The authorization link has no valid port.');
  async function authorizeDevice() {
    const {user, code} = await sendRequest('POST', formatUserURL(session.identity.user, '/invitations'), SHORT_INVITATION);
    location.replace(formatURL(`http://127.0.0.1:${port}/`, {state, user, code}));
  }
  return createStandalonePage('Authorize a device',
    createElement('p', {}, `A program on this computer asks for access as ${session.identity.user}, under the device name “${deviceName}”.`),
    createHint('Continue only if you have just run "tessera login".'),
    createButton('Authorize', authorizeDevice, 'primary'),
    createElement('a.button', {href: '#/'}, 'Cancel'));
}
