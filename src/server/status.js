// Refreshes the status page in place, which keeps the scroll positions, the selection and the focus.
"use strict";

const REFRESH_INTERVAL_MS = 5000;
const REQUEST_TIMEOUT_MS = 15000;
const MAX_SILENCE_MS = 3000;
const SILENT_NODE = "its node does not answer. Try another node.";

// Makes `node` equal to `source`, and changes only the descendants that differ.
function updateNode(node, source) {
  if (node.isEqualNode(source)) return;
  if (node.nodeName !== source.nodeName || node.nodeType !== Node.ELEMENT_NODE) {
    node.replaceWith(source);
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!source.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const {name, value} of source.attributes) node.setAttribute(name, value);
  updateChildren(node, [...source.childNodes]);
}

// A child with an ID stays the same element at any index, so a link never turns into that of another job.
function updateChildren(node, sources) {
  const oldChildren = [...node.childNodes];
  const childrenById = new Map(oldChildren.filter(child => child.id).map(child => [child.id, child]));
  const childrenWithoutId = oldChildren.filter(child => !child.id);
  const children = sources.map(source => (source.id ? childrenById.get(source.id) : childrenWithoutId.shift()) ?? source);
  const keptChildren = new Set(children);
  for (const child of oldChildren) {
    if (!keptChildren.has(child)) child.remove();
  }
  children.forEach((child, index) => {
    if (node.childNodes[index] !== child) node.insertBefore(child, node.childNodes[index] ?? null);
    updateNode(child, sources[index]);
  });
}

function explainHttpStatus(status) {
  return status === 401 ? "its token is no longer valid. Reload it, and enter the current token."
                        : `its node answers with HTTP status ${status}. Try another node.`;
}

function showProblem(problem) {
  const banner = document.getElementById("stale");
  banner.hidden = problem === null;
  if (problem !== null) banner.textContent = `This page is out of date: ${problem}`;
}

async function refreshPage() {
  let problem = null;
  const silenceTimer = setTimeout(showProblem, MAX_SILENCE_MS, SILENT_NODE);
  try {
    // Not `location.href`, which may contain the credentials.
    const response = await fetch(location.origin + "/" + location.search,
                                 {headers: {"X-Requested-With": "fetch"}, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    if (response.ok) {
      const page = new DOMParser().parseFromString(await response.text(), "text/html");
      const focusedElement = document.activeElement;
      updateNode(document.querySelector("main"), page.querySelector("main"));
      // An element loses the focus when it moves.
      if (document.activeElement !== focusedElement) focusedElement.focus({preventScroll: true});
    } else {
      problem = explainHttpStatus(response.status);
    }
  } catch (error) {
    console.warn("cannot refresh the page:", error);
    problem = SILENT_NODE;
  }
  clearTimeout(silenceTimer);
  showProblem(problem);
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MS);
