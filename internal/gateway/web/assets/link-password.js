// The page that asks the holder of a link for its password.

import {sendRequest} from './api.js';
import {createForm} from './dialogs.js';
import {createField, createHint} from './dom.js';
import {createStandalonePage} from './sign-in.js';

export const formatSharedURL = (token) => `/v1/shared/${encodeURIComponent(token)}`;

/** Wraps createPage([token, ...], signal). The response to a correct password sets a cookie, which every later request sends. */
export const requireLinkPassword = (createPage) => (parameters, signal) => createPage(parameters, signal).catch((error) => {
  if (error.code !== 'password_required') throw error;
  async function unlockLink({password}) {
    await sendRequest('POST', `${formatSharedURL(parameters[0])}/unlock`, {password});
    dispatchEvent(new Event('route-invalidated'));
  }
  return createStandalonePage('This link has a password', createHint('Ask the person who sent you the link.'),
    createForm([createField('Password', 'password', {type: 'password'})], 'Open', unlockLink));
});
