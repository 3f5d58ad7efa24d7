import {recordShift} from './clicks.js';
import {createButton, createElement, createField, createHint, createRow, createToolbar, showNotification} from './dom.js';

/** Opens a modal dialog, which Escape closes. So does a change of the route, unless variant is 'persistent'. */
export function openDialog(title, content, variant = '') {
  const dialog = createElement(`dialog.${variant}`, {'aria-label': title, onclose: () => dialog.remove()},
    createElement('div.stack', {}, createToolbar(createElement('h2', {}, title), createButton('Close', () => dialog.close())), content));
  document.body.append(dialog);
  dialog.showModal();
  dialog.querySelector('input, select')?.focus();
  return dialog;
}

/** Puts route into the address bar, without a navigation, until dialog closes. */
export function showRouteWhileOpen(dialog, route) {
  const previousURL = location.href;
  history.replaceState(null, '', route);
  const shownURL = location.href;
  dialog.addEventListener('close', () => location.href === shownURL && history.replaceState(null, '', previousURL));
}

/** Returns a form that passes its values to submit. */
export function createForm(fields, submitLabel, submit, variant = 'primary') {
  const submitForm = () => form.reportValidity() && submit(Object.fromEntries(new FormData(form)));
  const form = createElement('form.stack', {onsubmit: (event) => event.preventDefault()},
    fields, createButton(submitLabel, submitForm, variant, {type: 'submit'}));
  return form;
}

/** Opens a form in a dialog, which stays open if submit throws. */
export function openForm(title, fields, submitLabel, submit, successMessage = '') {
  const dialog = openDialog(title, createForm(fields, submitLabel, async (values) => {
    await submit(values);
    dialog.close();
    if (successMessage) showNotification(successMessage);
  }));
}

export const openConfirmation = (title, message, submitLabel, submit) => openForm(title, [createElement('p', {}, message)], submitLabel, submit);

let lastAnswerTime = -Infinity;

/** Resolves to the selected label, or to null if the dialog is closed. */
export function promptChoice(title, content, labels) {
  return new Promise((resolve) => {
    const buttons = labels.map((label, index) => createButton(label, () => dialog.close(label), index ? '' : 'primary'));
    const dialog = openDialog(title, [content, createRow(buttons)], 'persistent');
    recordShift(dialog, lastAnswerTime); // It takes the position of the previous prompt.
    dialog.addEventListener('close', () => {
      lastAnswerTime = performance.now();
      resolve(dialog.returnValue || null);
    });
  });
}

/** Displays the absolute URL of route for copying. */
export function showSecretLink(title, route, hint) {
  const url = `${location.origin}/${route}`;
  const copyLink = () => navigator.clipboard.writeText(url).then(() => showNotification('Link copied.'));
  openDialog(title, [
    createField('Link', 'link', {value: url, readonly: true, onfocus: (event) => event.target.select()}),
    createHint(`${hint} It is not shown again.`),
    createButton('Copy link', copyLink, 'primary'),
  ]);
}
