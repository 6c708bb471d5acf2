// Refreshes the status page in place, which keeps the scroll positions and the selection.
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
  const children = [...node.childNodes];
  const sources = [...source.childNodes];
  for (const child of children.slice(sources.length)) child.remove();
  sources.forEach((child, index) => index < children.length ? updateNode(children[index], child) : node.append(child));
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
      updateNode(document.querySelector("main"), page.querySelector("main"));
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
