import {createElement, showError} from './dom.js';

const INPUT_DELAY_MS = 200;

/** Returns a search box that calls refresh after each change of its text. */
export function createListFilter(label, refresh) {
  let timer;
  const scheduleRefresh = () => {
    clearTimeout(timer);
    timer = setTimeout(() => refresh().catch(showError), INPUT_DELAY_MS);
  };
  const element = createElement('input',
    {type: 'search', name: 'filter', placeholder: label, 'aria-label': label, maxlength: 63, autocomplete: 'off', autocapitalize: 'off', oninput: scheduleRefresh});
  return {element, getText: () => element.value.trim()};
}
