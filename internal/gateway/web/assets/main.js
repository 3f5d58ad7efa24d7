// Routing and the page frame. The route is the URL fragment.
//
// A view is {content, refresh, subscribe}: its elements, a function that reloads their data, and an
// optional function that calls its argument whenever that data may have changed.

import {createDevicesView, createUsersView} from './accounts.js';
import {createAllNamespacesView} from './all-namespaces.js';
import {sendRequest, session} from './api.js';
import {createAuditView} from './audit.js';
import {isStrayClick} from './clicks.js';
import {createClusterView} from './cluster.js';
import {openForm} from './dialogs.js';
import {clearNotification, createBrand, createButton, createElement, createField, createHeading, createHint, createListRenderer, createToolbar} from './dom.js';
import {describeError} from './errors.js';
import {compareNames} from './format.js';
import {createGroupsView} from './groups.js';
import {requireLinkPassword} from './link-password.js';
import {createUploadPage} from './link-upload.js';
import {createSharedPage} from './links.js';
import {createNamespaceView} from './namespace.js';
import {createSearchForm, createSearchView} from './search.js';
import {createAuthorizationPage, createInvitationPage, createSignInPage, createStandalonePage, restoreReturnRoute} from './sign-in.js';
import {pollWhileVisible} from './watch.js';

const PUBLIC_PAGES = new Map([
  ['shared', requireLinkPassword(createSharedPage)], ['upload', requireLinkPassword(createUploadPage)], ['invitation', createInvitationPage], ['sign-in-failed', createSignInPage],
]);
const VIEWS = new Map([['search', createSearchView], ['devices', createDevicesView], ['users', createUsersView], ['cluster', createClusterView],
  ['namespaces', createAllNamespacesView], ['audit', createAuditView], ['groups', createGroupsView]]);

// A list of namespaces reads every shard.
const SIDEBAR_POLL_INTERVAL_MS = 30_000;

let routeController = new AbortController();

const listNamespaces = () => sendRequest('GET', '/v1/namespaces?partial=true');

function createSidebar(namespaces, currentRoute, signal) {
  const createLink = (route, label) => createElement('a', {href: `#/${route}`, 'aria-current': route === currentRoute && 'page'}, label);
  const namespaceLinks = createElement('div.contents');
  const renderLinks = createListRenderer(namespaceLinks, ({id, name}) => createLink(`n/${id}`, name));
  const showNamespaces = (listed) => renderLinks(listed.map(({id, name}) => ({id, name})).sort((left, right) => compareNames(left.name, right.name)));
  showNamespaces(namespaces);
  pollWhileVisible(signal, SIDEBAR_POLL_INTERVAL_MS, () => listNamespaces().then((list) => list.incomplete || showNamespaces(list.namespaces)));
  const createNamespace = async (request) => { location.hash = `#/n/${(await sendRequest('POST', '/v1/namespaces', request)).id}`; };
  const toggleMenu = () => { menuButton.ariaExpanded = String(menuButton.ariaExpanded !== 'true'); };
  const menuButton = createButton('Menu', toggleMenu, 'menu', {'aria-expanded': 'false'});
  return createElement('header.sidebar', {}, createToolbar(createBrand(), menuButton), createElement('nav', {'aria-label': 'Main'},
    createSearchForm(),
    createElement('h2', {}, 'Namespaces'),
    namespaceLinks,
    createButton('+ New namespace', () => openForm('New namespace', [createField('Name', 'name')], 'Create', createNamespace)),
    session.identity.administrator && [createElement('h2', {}, 'Administration'), createLink('cluster', 'Cluster'), createLink('users', 'Users'),
      createLink('namespaces', 'All namespaces'), createLink('audit', 'Audit log')],
    createElement('h2', {}, `Signed in as ${session.identity.user}`),
    createLink('devices', 'Devices'),
    createLink('groups', 'Groups'),
    createButton('Sign out', () => sendRequest('DELETE', '/v1/session').then(() => location.replace('/')))));
}

/** Loads the data of view and returns its main element, which displays the error of the latest refresh. */
async function mountView(view) {
  const errorMessage = createElement('p.card.error', {role: 'alert', hidden: true});
  async function refresh() {
    try {
      await view.refresh?.();
      errorMessage.hidden = true;
    } catch (error) {
      errorMessage.textContent = describeError(error);
      errorMessage.hidden = false;
      throw error;
    }
  }
  await refresh().catch(() => {}); // refresh displays its error.
  view.subscribe?.(refresh);
  return createElement('main.stack', {}, errorMessage, view.content);
}

async function createPage(signal) {
  const [, section, ...parameters] = location.hash.split('/').map(decodeURIComponent);
  if (PUBLIC_PAGES.has(section)) return PUBLIC_PAGES.get(section)(parameters, signal);
  session.identity ??= await sendRequest('GET', '/v1/me');
  if (section === 'authorize') return createAuthorizationPage(parameters);
  const {namespaces, stale} = await listNamespaces().catch((error) => section === 'cluster' && error.status !== 401 ? {namespaces: []} : Promise.reject(error));
  const [namespaceID = session.identity.home_namespace, ...namespaceRoute] = parameters;
  const namespace = namespaces.find(({id}) => id === namespaceID);
  let view = {content: [createHeading('Namespace not found'), createHint('It does not exist, or you are not a member of it.')]};
  if (VIEWS.has(section)) view = VIEWS.get(section)(parameters, signal);
  else if (namespace ? namespace.unavailable : stale) view = {content: [createHeading('Namespace unavailable'), createHint('Too few of its metadata nodes are running.'), createButton('Try again', renderRoute)]};
  else if (namespace) view = createNamespaceView(namespace, namespaceRoute, signal);
  return createElement('div.shell', {}, createSidebar(namespaces, VIEWS.has(section) ? section : `n/${namespaceID}`, signal), await mountView(view));
}

const createErrorPage = (error) =>
  createStandalonePage('This page is unavailable', createElement('p.card.error', {role: 'alert'}, error.message), createButton('Try again', renderRoute));

async function renderRoute() {
  routeController.abort();
  routeController = new AbortController();
  const {signal} = routeController;
  const page = await createPage(signal).catch((error) => error.status === 401 ? createSignInPage() : Promise.reject(error)).catch(createErrorPage);
  if (signal.aborted) return;
  clearNotification();
  for (const dialog of document.querySelectorAll('dialog:not(.persistent)')) dialog.close();
  document.getElementById('application').replaceChildren(page);
  const heading = page.querySelector('h1');
  document.title = `${heading.textContent} · Tessera Drive`;
  heading.focus();
  dispatchEvent(new Event('route-rendered'));
}

function resetSession() {
  session.identity = null;
  return renderRoute();
}

// The second click of a double click would follow the link that the first one has brought under the pointer.
addEventListener('click', (event) => event.target.closest('a') && isStrayClick(event) && event.preventDefault());
addEventListener('hashchange', renderRoute);
addEventListener('route-invalidated', renderRoute);
addEventListener('session-changed', resetSession);
restoreReturnRoute();
renderRoute();
