// Refreshes the status page in place, which keeps the scroll positions and the selection.
"use strict";

const REFRESH_INTERVAL_MS = 5000;
const REQUEST_TIMEOUT_MS = 15000;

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

async function refreshPage() {
  let isCurrent = false;
  try {
    // Not `location.href`, which may contain the credentials.
    const response = await fetch(location.origin + "/" + location.search,
                                 {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    updateNode(document.querySelector("main"), page.querySelector("main"));
    isCurrent = true;
  } catch (error) {
    console.warn("cannot refresh the page:", error);
  }
  document.getElementById("stale").hidden = isCurrent;
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MS);
